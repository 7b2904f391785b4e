//! A withdrawal can outlast the record of the replacement that caused it, if a ledger is damaged or
//! gives up its numbers while the directory goes back. The run would then have no reading. So the lab
//! reports a [loss](directory::Loss) before a confirmed directory hears of that withdrawal.

use directory::{Era, Losses, Sighting};
use spectra::shorten;

use super::inventory::Inventory;
use super::marks::Mark;

/// What the directory must still hear of in this era. Once it has, the runs count as withdrawn, and
/// their replacements can still be adopted or sent again.
pub fn unreported(inventory: &mut Inventory, losses: &Losses, era: Era) -> Option<Sighting> {
    let replaced = Vec::from_iter(inventory.chains().replaced_by_nothing());
    let count = inventory.ledger().count();
    let is_reported = losses.open().chain(losses.closed()).any(|loss| {
        loss.era == era && matches!(loss.what, Sighting::Deposits(it) if it.deposits > count)
    });
    if !is_reported {
        return replaced.first().map(|_| Sighting::of_count(count + 1));
    }
    replaced.iter().for_each(|old| inventory.ledger_mut().mark(Mark::Closed(shorten(old))));
    None
}

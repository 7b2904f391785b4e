//! What a restore can do to a [replacement chain](super::chains) that only a curator can judge. The
//! lab reports each as a [loss](directory::Loss), before a confirmed directory gets its records.
//!
//! - A withdrawal has outlasted the record of the replacement that caused it, since a ledger was damaged
//!   or gave up its numbers. The run would have no reading.
//! - One history has published a replacement, and another has withdrawn its run. Both may have been
//!   confirmed, and nothing tells which was the later.

use directory::{DepositPage, Losses, Sighting};

use super::inventory::Inventory;
use super::marks::{Mark, run_link};

pub fn has_any(inventory: &Inventory, page: &DepositPage) -> bool {
    let chains = inventory.chains();
    chains.replaced_by_nothing().next().is_some()
        || chains.published_despite_withdrawal(page.published).next().is_some()
}

/// One that the directory must still hear of in this era. Once it has, a run without a reading counts
/// as withdrawn. Its replacement can still be adopted, or sent again.
pub fn unreported(
    inventory: &mut Inventory,
    losses: &Losses,
    page: &DepositPage,
) -> Option<Sighting> {
    let reported = || {
        let all = losses.open().chain(losses.closed());
        all.filter(|loss| loss.era == page.era).map(|loss| loss.what)
    };
    let count = inventory.ledger().count();
    for old in Vec::from_iter(inventory.chains().replaced_by_nothing()) {
        if !reported().any(|it| matches!(it, Sighting::Deposits(it) if it.deposits > count)) {
            return Some(Sighting::of_count(count + 1));
        }
        inventory.ledger_mut().mark(Mark::Closed(run_link(&old)));
    }
    let revived = inventory.chains().published_despite_withdrawal(page.published);
    revived.map(Sighting::Removal).find(|&lost| reported().all(|it| it != lost))
}

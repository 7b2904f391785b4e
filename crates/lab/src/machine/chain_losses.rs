//! What a restore can do to a [replacement chain](super::chains) that only a curator can judge. The
//! lab reports each as a [loss](directory::Loss), before a confirmed directory gets its records.
//!
//! - A withdrawal has outlasted the record of the replacement that caused it, since a ledger was damaged
//!   or gave up its numbers. The run would have no reading.
//! - One history has replaced or revived a run, and another has withdrawn it. Both may have been
//!   confirmed, and nothing tells which was the later.

use directory::{DepositPage, Losses, Sighting};

use super::inventory::Inventory;
use super::marks::{Mark, run_link};

pub fn has_any(inventory: &Inventory, page: &DepositPage) -> bool {
    inventory.chains().replaced_by_nothing().next().is_some()
        || revived(inventory, page).next().is_some()
}

/// A confirmed directory's own records were looked at when it got them.
fn revived(inventory: &Inventory, page: &DepositPage) -> impl Iterator<Item = Sighting> {
    let after = if page.is_confirmed { page.count } else { 0 };
    inventory.chains().live_despite_withdrawal(after).map(Sighting::Removal)
}

/// One that the directory must still hear of in this era. Once it has, a run without a reading counts
/// as withdrawn. Its replacement can still be adopted, or sent again.
pub fn unreported(
    inventory: &mut Inventory,
    losses: &Losses,
    page: &DepositPage,
) -> Option<Sighting> {
    let known = || losses.open().chain(losses.closed());
    let reported = || known().filter(|loss| loss.era == page.era).map(|loss| loss.what);
    let count = inventory.ledger().count();
    for old in Vec::from_iter(inventory.chains().replaced_by_nothing()) {
        if !reported().any(|it| matches!(it, Sighting::Deposits(it) if it.deposits > count)) {
            return Some(Sighting::of_count(count + 1));
        }
        inventory.ledger_mut().mark(Mark::Closed(run_link(&old)));
    }
    revived(inventory, page).find(|&lost| known().all(|it| it.what != lost))
}

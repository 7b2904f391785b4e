//! What a restore can do to a [replacement chain](super::chains) that only a curator can judge. The
//! lab reports each as a [loss](directory::Loss), before a confirmed directory gets its records.
//!
//! - A withdrawal has outlasted the record of the replacement that caused it, since a ledger was damaged
//!   or gave up its numbers. The run would have no reading.
//! - One history has replaced or revived a run, and another has withdrawn it. Both may have been
//!   confirmed, and nothing tells which was the later.

use directory::{DepositPage, Losses, Sighting};
use library::Digest;

use super::inventory::Inventory;
use super::marks::{Mark, name_of, run_link};

pub fn has_any(inventory: &Inventory, page: &DepositPage) -> bool {
    inventory.chains().replaced_by_nothing().next().is_some()
        || revived(inventory, page).next().is_some()
}

/// A confirmed directory's own records were looked at when it got them.
fn revived(inventory: &Inventory, page: &DepositPage) -> impl Iterator<Item = (u32, Digest)> {
    let after = if page.is_confirmed { page.count } else { 0 };
    inventory.chains().live_despite_withdrawal(after).map(|it| (it.number, it.digest))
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
    for (number, file) in Vec::from_iter(revived(inventory, page)) {
        let (lost, asked) = (Sighting::Removal(number), Mark::Questioned(name_of(&file)));
        let ledger = inventory.ledger_mut();
        if losses.closed().all(|it| it.what != lost) {
            ledger.mark(asked);
            if losses.open().all(|it| it.what != lost) {
                return Some(lost);
            }
        } else if !ledger.marks().has_exactly(asked) {
            // That loss was accepted before the file came back, and cannot be opened again.
            tracing::error!(deposit = number, "retiring a deposit whose run has been withdrawn");
            ledger.mark_retired(&file);
        }
    }
    None
}

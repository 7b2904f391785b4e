//! Whose word stands when the directory and the ledger give one number to different files.
//!
//! A number is given twice only if its first record was lost or never committed. So the later one
//! stands, if it is sure to be committed. A ledger's always is, but a directory's unpublished record
//! may be from a deposed leader's tail. For that reason the ledger's is also the later within one era.
//! Eras have random names, and are ordered only where one is known to descend from another.

use directory::{DepositPage, Dispute, RecordedDeposit, Side};

use super::ledger::Ledger;

/// The first of these records of the directory for which the ledger has another file.
pub fn first_dispute(ledger: &Ledger, records: &[RecordedDeposit]) -> Option<Dispute> {
    records.iter().find_map(|&RecordedDeposit { number, digest: in_directory, .. }| {
        let in_ledger = ledger.record(number)?.digest;
        (in_ledger != in_directory).then_some(Dispute { number, in_directory, in_ledger })
    })
}

/// Nothing if only an operator can tell.
pub fn judge(dispute: Dispute, ledger: &Ledger, page: &DepositPage) -> Option<Side> {
    if page.is_confirmed {
        return Some(Side::Directory);
    }
    if let Some(word) = page.numbering.settlement.filter(|word| word.dispute == dispute) {
        return Some(word.keep);
    }
    let given_in = page.era_of(dispute.number);
    let agreed = || ledger.agreements().iter().filter(|it| it.through >= dispute.number);
    if agreed().any(|it| it.is_as_late_as(given_in)) {
        // A published record may have a receipt as well.
        return (dispute.number > page.published).then_some(Side::Ledger);
    }
    let is_ledger_older =
        agreed().next().is_some() && agreed().all(|it| page.is_before(it.era, given_in));
    let is_committed = dispute.number <= page.published;
    (given_in == page.era || is_ledger_older && is_committed).then_some(Side::Directory)
}

/// What stands in the way of the records in doubt, if nothing decides it.
pub fn undecided(ledger: &Ledger, page: &DepositPage) -> Option<Dispute> {
    first_dispute(ledger, &page.deposits).filter(|&it| judge(it, ledger, page).is_none())
}

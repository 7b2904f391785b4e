//! Whose word stands when the directory and the ledger give one number to different files.
//!
//! A number is given twice only if its first record was lost or never committed. So the later one
//! stands, if it is sure to be committed. A ledger's always is, but a directory's unpublished record
//! may be from a deposed leader's tail. For that reason the ledger's is also the later within one era.
//! Eras have random names, and are ordered only where one is known to descend from another.
//!
//! Where none of that decides, the ledger's record gives way if neither the directory nor any node's
//! [tip](super::tip) has its number published.

use directory::{DepositPage, Dispute, RecordedDeposit, Side};
use library::Digest;

use super::ledger::Ledger;

/// The first of these records of the directory for which the ledger has another file, or another
/// reading of the same one.
pub fn first_dispute(ledger: &Ledger, records: &[RecordedDeposit]) -> Option<Dispute> {
    records.iter().filter(|record| !ledger.has_record(record)).find_map(|record| {
        let in_ledger = ledger.record(record.number)?.digest;
        Some(Dispute { number: record.number, in_directory: record.digest, in_ledger })
    })
}

/// What an operator calls a side. That is its file's digest, unless both are readings of one file.
pub fn name_of_side(dispute: Dispute, side: Side) -> Digest {
    match (side, dispute.in_directory == dispute.in_ledger) {
        (Side::Directory, false) => dispute.in_directory,
        (Side::Ledger, false) => dispute.in_ledger,
        (_, true) => blake3::keyed_hash(&dispute.in_ledger, &[side as u8]).into(),
    }
}

/// A receipt has the digest that both readings share, so the operator needs their counts of spectra.
pub fn log_readings(dispute: Dispute, ledger: &Ledger, page: &DepositPage) {
    let (deposit, spectra) = (dispute.number, |it: &RecordedDeposit| it.reading.spectra());
    let in_directory = page.deposits.iter().find(|it| it.number == deposit).map(spectra);
    let at_lab = ledger.record(deposit).map(spectra);
    tracing::error!(deposit, in_directory, at_lab, "the counts of spectra that are in dispute");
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

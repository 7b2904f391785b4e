//! The deposits of which an upload is a whole copy in other bytes, such as gzip or another format.
//!
//! The `deposit` command is asked about those. All of this blocks.

use std::collections::HashSet;

use super::error::DepositError;
use super::parse::{self, DepositRequest};
use super::samples::{Samples, wholly_repeated_by};
use crate::machine::{Candidate, Comparison, ListedDeposit};
use crate::storage::Storage;

/// Adds each deposit that is searched, and has as many entries as the upload, its spectra, and no
/// sampled peptide that the upload lacks.
pub fn add_to(
    comparison: &mut Comparison,
    request: &DepositRequest,
    mut deposits: Vec<ListedDeposit>,
    (disk, samples): (&Storage, &Samples),
) -> Result<(), DepositError> {
    let compared = HashSet::<u32>::from_iter(comparison.candidates.iter().map(Candidate::number));
    deposits
        .retain(|it| !it.is_withdrawn && !it.is_retired && !compared.contains(&it.record.number));
    if deposits.is_empty() {
        return Ok(());
    }
    // Staging says better what is wrong with a file.
    let survey = match parse::survey(request, |_| ()) {
        Err(DepositError::Unreadable(_)) => return Ok(()),
        survey => survey?,
    };
    deposits.retain(|it| it.record.reading.spectra() == survey.spectra);
    let sampled =
        deposits.iter().enumerate().filter_map(|(at, it)| Some((at, samples.of(disk, it)?)));
    let repeated = wholly_repeated_by(request, &Vec::from_iter(sampled))?;
    for (place, deposit) in deposits.into_iter().enumerate() {
        // The digest serves also at a node that is still fetching the deposit's file.
        if deposit.record.reading.provenance.entries == Some(survey.entries) && !deposit.is_lost
            || repeated.contains(&place) && has_peptides_of(&deposit, request, disk)?
        {
            let copy = Candidate { deposit, shares_spectra: Some(true), has_same_name: false };
            comparison.candidates.push(copy);
        }
    }
    comparison.candidates.sort_by_key(Candidate::number);
    Ok(())
}

fn has_peptides_of(
    deposit: &ListedDeposit,
    request: &DepositRequest,
    disk: &Storage,
) -> Result<bool, DepositError> {
    let sampled = disk.library.sample_peptides(&deposit.record.digest)?;
    let mut lacking = HashSet::<String>::from_iter(sampled);
    parse::survey(request, |entry| _ = lacking.remove(&entry.peptide))?;
    Ok(lacking.is_empty())
}

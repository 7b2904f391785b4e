//! The deposits of which an upload is a whole copy in other bytes, such as gzip or another format.
//!
//! The `deposit` command is asked about those. All of this blocks.

use std::collections::HashSet;

use library::{Digest, Manifest};

use super::error::DepositError;
use super::parse::{self, DepositRequest};
use super::samples::{Sample, Samples, wholly_repeated_by};
use crate::machine::{Candidate, Comparison, ToCompare};
use crate::storage::Storage;

/// The largest share of a deposit's sampled peptides that a copy from the same file may lack.
const MOST_LACKED: f64 = 0.5;

/// Adds each deposit that is searched, and has as many entries as the upload, its spectra, and no
/// sampled peptide that the upload lacks. For those `of_same_file`, half of the peptides suffice.
pub fn add_to(
    comparison: &mut Comparison,
    request: &DepositRequest,
    ToCompare { recorded: mut deposits, unnumbered, .. }: ToCompare,
    of_same_file: &[u32],
    (disk, samples): (&Storage, &Samples),
) -> Result<(), DepositError> {
    let compared = HashSet::<u32>::from_iter(comparison.candidates.iter().map(Candidate::number));
    deposits
        .retain(|it| !it.is_withdrawn && !it.is_retired && !compared.contains(&it.record.number));
    if deposits.is_empty() && unnumbered.is_empty() {
        return Ok(());
    }
    // Staging says better what is wrong with a file.
    let survey = match parse::survey(request, |_| ()) {
        Err(DepositError::Unreadable(_)) => return Ok(()),
        survey => survey?,
    };
    for digest in &unnumbered {
        comparison.repeats_unnumbered |= is_copy_of_upload(request, survey.spectra, digest, disk)?;
    }
    let is_of_same_file = |number| of_same_file.contains(&number);
    deposits.retain(|it| {
        it.record.reading.spectra() == survey.spectra || is_of_same_file(it.record.number)
    });
    let sampled =
        deposits.iter().enumerate().filter_map(|(at, it)| Some((at, samples.of(disk, it)?)));
    let repeated = wholly_repeated_by(request, &Vec::from_iter(sampled))?;
    for (place, deposit) in deposits.into_iter().enumerate() {
        let lacked = || share_lacked(request, &deposit.record.digest, disk);
        // The digest serves also at a node that is still fetching the deposit's file.
        if deposit.record.reading.provenance.entries == Some(survey.entries) && !deposit.is_lost
            || repeated.contains(&place) && lacked()? == Some(0.0)
            || is_of_same_file(deposit.record.number)
                && lacked()?.is_none_or(|it| it <= MOST_LACKED)
        {
            let copy = Candidate { deposit, shares_spectra: Some(true), has_same_name: false };
            comparison.candidates.push(copy);
        }
    }
    comparison.candidates.sort_by_key(Candidate::number);
    Ok(())
}

/// The upload with this `digest` has no number yet. A replacement may never get one, so nothing
/// waits for that.
fn is_copy_of_upload(
    request: &DepositRequest,
    spectra: u64,
    digest: &Digest,
    disk: &Storage,
) -> Result<bool, DepositError> {
    let Some(sample) = Sample::of(disk, digest) else { return Ok(false) };
    if wholly_repeated_by(request, &[(0, sample)])?.is_empty() {
        return Ok(false);
    }
    let Ok(Manifest { spectra: held, provenance, .. }) = disk.library.verify(digest) else {
        return Ok(false);
    };
    let is_of_same_file = request.origin().is_some_and(|it| provenance.was_converted_from(&it));
    let is_copy = |lacked| match is_of_same_file {
        true => lacked <= MOST_LACKED,
        false => lacked == 0.0,
    };
    Ok(provenance.replaces.is_none()
        && (is_of_same_file || held == spectra)
        && share_lacked(request, digest, disk)?.is_some_and(is_copy))
}

/// The share of a deposit's sampled peptides that the upload lacks, if this node has its file.
fn share_lacked(
    request: &DepositRequest,
    digest: &Digest,
    disk: &Storage,
) -> Result<Option<f64>, DepositError> {
    if !disk.library.holds(digest) {
        return Ok(None);
    }
    let mut lacking = HashSet::<String>::from_iter(disk.library.sample_peptides(digest)?);
    let sampled = lacking.len().max(1);
    parse::survey(request, |entry| _ = lacking.remove(&entry.peptide))?;
    Ok(Some(lacking.len() as f64 / sampled as f64))
}

//! Finding the deposits that have an upload's spectra, by a sample of each. All of this blocks.

use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::sync::{Arc, Mutex};

use formats::marks;
use library::Digest;

use super::error::DepositError;
use super::parse::{self, DepositRequest};
use super::peptide_rows::{self, Row};
use crate::machine::ListedDeposit;
use crate::storage::Storage;

/// The marks of entries from all over a deposit.
pub struct Sample {
    exact: Vec<u64>,
    coarse: Vec<u64>,
    rows: Vec<u64>,
}

impl Sample {
    pub fn of(disk: &Storage, digest: &Digest) -> Option<Arc<Sample>> {
        let entries = disk.library.sample(digest).ok()?;
        let spectra = || entries.iter().map(|entry| &entry.spectrum);
        let exact = spectra().map(marks::exact).collect();
        let rows = peptide_rows::sample(&disk.library.sample_peptides(digest).ok()?);
        Some(Arc::new(Sample {
            exact,
            rows,
            coarse: spectra().filter_map(marks::coarse).collect(),
        }))
    }
}

/// A deposit's file is sampled once for each start.
#[derive(Default)]
pub struct Samples(Mutex<HashMap<Digest, Arc<Sample>>>);

impl Samples {
    /// Nothing if the deposit's entries are not to be had.
    pub fn of(&self, disk: &Storage, deposit: &ListedDeposit) -> Option<Arc<Sample>> {
        let digest = &deposit.record.digest;
        if deposit.is_withdrawn || !disk.library.holds(digest) {
            return None;
        }
        if let Some(sample) = self.0.lock().unwrap().get(digest) {
            return Some(sample.clone());
        }
        let sample = Sample::of(disk, digest)?;
        self.0.lock().unwrap().insert(*digest, sample.clone());
        Some(sample)
    }
}

pub fn repeats_any(
    request: &DepositRequest,
    files: &[Digest],
    disk: &Storage,
) -> Result<bool, DepositError> {
    let samples = files.iter().filter_map(|digest| Sample::of(disk, digest));
    Ok(!repeated_by(request, &Vec::from_iter(samples.enumerate()))?.is_empty())
}

/// The places of the samples whose spectra the upload has, or the files that it was made from.
pub fn repeated_by(
    request: &DepositRequest,
    samples: &[(usize, Arc<Sample>)],
) -> Result<Vec<usize>, DepositError> {
    those_that(request, samples, |it, [exact, coarse, rows]| {
        exact > 0
            || marks::show_a_copy(coarse, it.coarse.len())
            || peptide_rows::show_a_copy(rows, it.rows.len())
    })
}

/// Likewise, of those of which it seems to have every spectrum. A conversion changes all spectra or
/// none, so a file that has only some to the last bit lacks the others.
pub fn wholly_repeated_by(
    request: &DepositRequest,
    samples: &[(usize, Arc<Sample>)],
) -> Result<Vec<usize>, DepositError> {
    those_that(request, samples, |it, [exact, coarse, _]| match exact {
        0 => marks::show_a_copy(coarse, it.coarse.len()),
        _ => exact == it.exact.len(),
    })
}

/// `is_repeated` is told how many of a sample's exact marks, coarse marks and rows the upload has.
fn those_that(
    request: &DepositRequest,
    samples: &[(usize, Arc<Sample>)],
    is_repeated: fn(&Sample, [usize; 3]) -> bool,
) -> Result<Vec<usize>, DepositError> {
    if samples.is_empty() {
        return Ok(Vec::new());
    }
    let sought =
        samples.iter().flat_map(|(_, it)| it.exact.iter().chain(&it.coarse).chain(&it.rows));
    let mut found = HashMap::<u64, bool>::from_iter(sought.map(|&mark| (mark, false)));
    let mut note = |mark| _ = found.entry(mark).and_modify(|is_found| *is_found = true);
    // Rows only raise a question. They are no evidence on which a deposit is replaced.
    let mut row = (request.only_new && request.answer.replace.is_none()).then(Row::default);
    parse::survey(request, |entry| {
        let row = row.as_mut().and_then(|it| it.push(&entry.peptide));
        marks::both(&entry.spectrum).chain(row).for_each(&mut note)
    })?;
    if let Some(file) = &request.marks {
        let (mut source, mut mark) =
            (BufReader::new(file.read().map_err(library::Error::from)?), [0; 8]);
        for _ in 0..file.written() / mark.len() as u64 {
            source.read_exact(&mut mark).map_err(library::Error::from)?;
            note(u64::from_le_bytes(mark));
        }
    }
    let shared = |marks: &[u64]| marks.iter().filter(|mark| found[mark]).count();
    let is_repeated =
        |it: &Sample| is_repeated(it, [shared(&it.exact), shared(&it.coarse), shared(&it.rows)]);
    Ok(samples.iter().filter(|(_, it)| is_repeated(it)).map(|(place, _)| *place).collect())
}

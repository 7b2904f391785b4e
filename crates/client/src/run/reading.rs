//! A file's spectra, in batches.

use api::QuerySpectrum;
use formats::{Problem, QueryReader};

use super::Batch;
use crate::Misfits;

/// After a problem it goes on as far as the reader does, and no spectrum is lost by that.
pub struct Batches<'a> {
    entries: QueryReader<'a>,
    size: usize,
    empty: Batch,
    filling: Batch,
    /// Among the spectra so far.
    pub misfits: Misfits,
}

impl<'a> Batches<'a> {
    /// Each batch begins as a copy of `empty`, and gets up to `size` spectra.
    pub fn new(entries: QueryReader<'a>, empty: Batch, size: usize) -> Self {
        Batches { entries, size, filling: empty.clone(), empty, misfits: Misfits::default() }
    }

    /// As [`QueryReader::warnings`].
    pub fn warnings(&self) -> Vec<Problem> {
        self.entries.warnings()
    }
}

impl Iterator for Batches<'_> {
    type Item = Result<Batch, Problem>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.filling.spectra.len() < self.size {
            let named = match self.entries.next() {
                Some(Ok(named)) => named,
                Some(Err(problem)) => return Some(Err(problem)),
                None if self.filling.spectra.is_empty() => return None,
                None => break,
            };
            self.misfits.note(&named.acquisition, &named.spectrum);
            let spectrum = QuerySpectrum::new(named.id, named.spectrum);
            self.filling.push(named.index, named.native_id, spectrum);
        }
        Some(Ok(std::mem::replace(&mut self.filling, self.empty.clone())))
    }
}

//! What a reader has corrected, left out or found odd, although nothing is faulty.

use crate::Acquisition;
use crate::problem::{Fault, Finding, Problem};

const MAX_LISTED: usize = 100;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Remarks {
    /// A library's entries that got their peptide's m/z in place of the file's precursor.
    pub corrected_precursors: u64,
    /// Those that were left out since their ions show another form of the peptide.
    pub other_forms: u64,
    /// Those that were left out for their own q-values.
    pub above_max_q: u64,
    /// Those that are faulty only because their q-values cannot be held against the cut.
    pub unreadable_q_values: u64,
    /// Spectra that are the raw signal, and not centroids.
    pub profile_spectra: u64,
    /// Query spectra of data-independent acquisition.
    pub dia_spectra: u64,
    /// It is a database whose newest entries may be in a second file, which the reader cannot look for.
    pub may_lack_its_log: bool,
    listed: Vec<Problem>,
}

impl Remarks {
    pub(crate) fn list(&mut self, file: &str, finding: impl FnOnce() -> Finding) {
        if self.listed.len() < MAX_LISTED {
            self.listed.push(finding().in_file(file));
        }
    }

    pub(crate) fn note_profile(&mut self, acquisition: Acquisition) {
        self.profile_spectra += u64::from(acquisition.profile == Some(true));
    }

    /// The sound entries of a library that are left out all the same.
    pub fn left_out(&self) -> u64 {
        self.other_forms + self.above_max_q
    }

    /// The first hundred about single entries, and then one for each count that needs a word.
    pub(crate) fn warnings(&self, file: &str) -> Vec<Problem> {
        let counts = [
            (
                self.other_forms,
                "entries are left out because their ions show another form of their peptide",
            ),
            (
                self.above_max_q,
                "entries are left out because their q-values are above the cut. To keep them, give \
                 `spectramesh deposit` a higher --max-q, or --prefiltered",
            ),
            (
                self.profile_spectra,
                "spectra are profile scans, in which one ion takes many of the 50 peaks that are \
                 scored, so they match badly. Convert the run with msconvert --filter \"peakPicking vendor\"",
            ),
            (self.dia_spectra, &format!("spectra {}", crate::DIA_ADVICE)),
        ];
        let counted = counts.into_iter().filter(|(count, _)| *count > 0).map(|(count, words)| {
            Finding::between_entries(Fault::Cell(format!("{count} {words}")), None).in_file(file)
        });
        self.listed.iter().cloned().chain(counted).collect()
    }
}

//! Each file by itself. A sample is what people report, and the pool says little about one.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use api::{Coverage, QValues};
use serde::Serialize;

use super::reach::KeptDeposits;
use super::searched::SearchedFile;
use super::{Identification, State};
use crate::printable;

/// More files than these get one warning together.
const DOUBTS_NAMED: usize = 3;

#[derive(Clone, Debug, Serialize)]
pub struct FileCounts {
    pub file: String,
    pub spectra: usize,
    pub confident_spectra: usize,
    /// The share of them that this file's own decoys estimate to be wrong. `None` if there are none.
    pub confident_q_value: Option<f64>,
    pub identified_spectra: usize,
    /// The lowest of a confident match.
    pub least_margin: Option<f64>,
    /// How many rows of the table of samples have each state. `None` without a FASTA file.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protein_groups: Option<BTreeMap<State, usize>>,
    /// What all its batches covered.
    #[serde(skip)]
    pub(super) coverage: Arc<Coverage>,
    #[serde(skip)]
    pub(super) kept: Arc<KeptDeposits>,
    /// Its spectra among the run's.
    #[serde(skip)]
    pub(super) places: Range<usize>,
}

impl FileCounts {
    /// `q_values` are those of all the run's spectra.
    pub(super) fn new(
        path: &Path,
        places: Range<usize>,
        SearchedFile { winners, coverage, .. }: &SearchedFile,
        q_values: &[QValues],
    ) -> FileCounts {
        let own = &q_values[places.clone()];
        FileCounts {
            file: path.to_string_lossy().into_owned(),
            spectra: own.len(),
            confident_spectra: own.iter().filter(|it| it.confident).count(),
            confident_q_value: identify::error_of_confident(winners),
            identified_spectra: own.iter().filter(|it| it.identified).count(),
            least_margin: Some(identify::least_margin(winners)).filter(|it| it.is_finite()),
            protein_groups: None,
            coverage: coverage.clone(),
            kept: Arc::default(),
            places,
        }
    }

    /// That its matches are identified only thanks to the other files.
    fn doubt(&self, fdr: f64) -> Option<String> {
        let error = self.confident_q_value.filter(|&it| it > fdr && self.identified_spectra > 0)?;
        Some(format!(
            "By itself it does not meet --fdr {fdr}: its own decoys estimate that {:.1}% of its {} \
             confident matches are wrong. Confirm a match before you report it for this sample alone.",
            error * 100.0,
            self.confident_spectra
        ))
    }
}

impl fmt::Display for FileCounts {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let FileCounts { spectra, confident_spectra, identified_spectra, .. } = self;
        write!(
            out,
            "{}: of {spectra} spectra, {confident_spectra} are confident and {identified_spectra} \
             are identified.",
            printable(&self.file)
        )?;
        self.protein_groups.iter().try_for_each(|groups| {
            let [detected, candidates] = [State::Detected, State::Candidate].map(|it| groups[&it]);
            write!(out, " Protein groups detected: {detected}. Candidates: {candidates}.")
        })
    }
}

impl Identification {
    /// Among several files, each warning begins with the name of its own.
    pub(super) fn warnings_of_files(&self) -> Vec<String> {
        let (fdr, mut all) = (self.settings.fdr, Vec::new());
        let doubted = self.files.iter().filter_map(|it| it.doubt(fdr)).count();
        for file in self.files.iter().filter(|it| it.spectra > 0) {
            let spectra = file.places.clone().map(|place| self.unpack(place).0);
            let spectra = spectra.map(|it| (it.scan.acquisition, it.assessment));
            let own = identify::file_warnings(spectra, &self.settings.options);
            if self.files.len() == 1 {
                return own;
            }
            let own = own.into_iter().chain(file.doubt(fdr).filter(|_| doubted <= DOUBTS_NAMED));
            all.extend(own.map(|warning| format!("{}: {warning}", printable(&file.file))));
        }
        all.extend((doubted > DOUBTS_NAMED).then(|| {
            format!(
                "{doubted} of the {} files do not meet --fdr {fdr} by themselves. The report and \
                 summary.json have each file's own estimate. Confirm a match before you report it \
                 for one such sample alone.",
                self.files.len()
            )
        }));
        all
    }
}

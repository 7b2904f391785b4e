//! Each file by itself. A sample is what people report, and the pool says little about one.

use std::fmt;
use std::ops::Range;
use std::path::Path;

use api::{QValues, Winner};
use serde::Serialize;

use super::Identification;
use crate::printable;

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
    /// Its spectra among the run's.
    #[serde(skip)]
    places: Range<usize>,
}

impl FileCounts {
    /// `winners` are the file's own, and `q_values` are those of all the run's spectra.
    pub(super) fn new(
        path: &Path,
        places: Range<usize>,
        winners: &[Winner],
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
        )
    }
}

impl Identification {
    /// Among several files, each warning begins with the name of its own.
    pub(super) fn warnings_of_files(&self) -> Vec<String> {
        let mut all = Vec::new();
        for file in self.files.iter().filter(|it| it.spectra > 0) {
            let spectra = file.places.clone().map(|place| self.unpack(place).0);
            let spectra = spectra.map(|it| (it.scan.acquisition, it.assessment));
            let own = identify::file_warnings(spectra, &self.settings.options);
            if self.files.len() == 1 {
                return own;
            }
            let own = own.into_iter().chain(file.doubt(self.settings.fdr));
            all.extend(own.map(|warning| format!("{}: {warning}", printable(&file.file))));
        }
        all
    }
}

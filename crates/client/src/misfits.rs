//! Spectra that the options of a search cannot match. That nothing is found for them is no finding.

use std::collections::BTreeMap;

use api::SearchRequest;
use formats::Acquisition;
use serde::{Deserialize, Serialize};
use spectra::{MAX_PEAKS, Peaks, Spectrum};

/// The counts of one file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Misfits {
    spectra: usize,
    in_ion_trap: usize,
    /// How many spectra have so many peaks that are scored. `None` where no minimum can apply,
    /// since counting them takes time.
    by_peaks: Option<BTreeMap<usize, usize>>,
}

impl Misfits {
    /// For a search with these `options`.
    pub fn new(options: &SearchRequest) -> Misfits {
        Misfits { by_peaks: options.is_for_sightings().then(BTreeMap::new), ..Misfits::default() }
    }

    pub fn note(&mut self, how: &Acquisition, spectrum: &Spectrum) {
        self.spectra += 1;
        self.in_ion_trap += usize::from(how.ion_trap == Some(true));
        if let Some(counts) = &mut self.by_peaks {
            *counts.entry(Peaks::prepare(spectrum).len()).or_default() += 1;
        }
    }

    /// Whole sentences, each naming what to change.
    pub fn warnings(&self, file: &str, options: &SearchRequest) -> Vec<String> {
        let is_fine = options.options().is_ok_and(|it| !identify::is_coarse(it.fragment));
        let least =
            options.min_matched_peaks.map_or(0, |it| it.clamp(0, MAX_PEAKS as i64) as usize);
        let sparse = self.by_peaks.iter().flat_map(|counts| counts.range(..least));
        let counted = [
            (if is_fine { self.in_ion_trap } else { 0 }, identify::ION_TRAP_ADVICE.to_owned()),
            (
                sparse.map(|it| it.1).sum(),
                format!(
                    "have fewer than {least} peaks that are scored, so they can have no sighting, \
                     even at a lab that holds them. Pass a lower --min-matched-peaks."
                ),
            ),
        ];
        let (file, all) = (crate::printable(file), self.spectra);
        let said = counted.into_iter().filter(|it| it.0 > 0);
        said.map(|(count, words)| format!("{file}: {count} of {all} spectra {words}")).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spectrum_that_the_options_cannot_match_is_counted() {
        let warnings = |options: SearchRequest| {
            let options = options.for_sightings();
            let mz = Vec::from_iter((0..7).map(|it| f64::from(200 + 30 * it)));
            let intensity = vec![900.0, 900.0, 900.0, 900.0, 900.0, 1.0, 1.0];
            let mut misfits = Misfits::new(&options);
            let how = Acquisition { ion_trap: Some(true), ..Acquisition::default() };
            misfits.note(&how, &Spectrum { precursor_mz: 700.0, charge: Some(2), mz, intensity });
            misfits.warnings("run", &options)
        };
        let said = warnings(SearchRequest::default());
        assert!(said[0].contains("--fragment-da") && said[1].contains("--min-matched-peaks"));
        let (fragment_da, min_matched_peaks) = (Some(0.5), Some(5));
        assert!(
            warnings(SearchRequest { fragment_da, min_matched_peaks, ..Default::default() })
                .is_empty()
        );
    }
}

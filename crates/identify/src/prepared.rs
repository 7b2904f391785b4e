//! What is kept of a spectrum between its search and its assessment.
//!
//! A raw spectrum may take megabytes, and this takes about one kilobyte.

use api::QuerySpectrum;
use spectra::{Query, Spectrum};

use crate::decoy_of;
use crate::trusted_peaks::TrustedPeaks;

/// All that is needed to search a spectrum and to weigh its hits.
#[derive(Clone, Debug)]
pub(crate) struct PreparedSpectrum {
    pub precursor_mz: f64,
    pub query: Query,
}

impl PreparedSpectrum {
    fn new(spectrum: QuerySpectrum) -> PreparedSpectrum {
        let QuerySpectrum { precursor_mz, charge, mz, intensity, .. } = spectrum;
        let charge = charge.and_then(|charge| charge.try_into().ok()).filter(|&charge| charge > 0);
        let query = Query::prepare(&Spectrum { precursor_mz, charge, mz, intensity });
        PreparedSpectrum { precursor_mz, query }
    }
}

/// A spectrum and its decoy, if it has one.
#[derive(Clone, Debug)]
pub(crate) struct PreparedPair {
    pub target: PreparedSpectrum,
    pub decoy: Option<PreparedSpectrum>,
    /// The target's.
    pub trusted_peaks: TrustedPeaks,
}

impl PreparedPair {
    pub fn new(target: &QuerySpectrum, decoy: Option<QuerySpectrum>) -> PreparedPair {
        PreparedPair {
            target: PreparedSpectrum::new(target.clone()),
            decoy: decoy.map(PreparedSpectrum::new),
            trusted_peaks: TrustedPeaks::of(target),
        }
    }
}

/// A batch's spectra with their decoys, for a caller that cannot keep the raw spectra.
#[derive(Clone, Debug, Default)]
pub struct PreparedBatch(pub(crate) Vec<PreparedPair>);

impl PreparedBatch {
    /// The spectra must have passed the checks of a search.
    pub fn new(spectra: &[QuerySpectrum]) -> PreparedBatch {
        PreparedBatch(spectra.iter().map(|each| PreparedPair::new(each, decoy_of(each))).collect())
    }

    /// `decoy` is [`decoy_of`] the spectrum, or is prepared to the same.
    pub fn push(&mut self, spectrum: &QuerySpectrum, decoy: Option<QuerySpectrum>) {
        self.0.push(PreparedPair::new(spectrum, decoy));
    }

    /// Keeps the first spectra, and returns the rest.
    #[must_use]
    pub fn split_off(&mut self, kept: usize) -> PreparedBatch {
        PreparedBatch(self.0.split_off(kept))
    }

    /// The decoys to search after the spectra, in the order of [`crate::with_decoys`].
    pub fn decoys(&self) -> impl Iterator<Item = &Query> {
        self.0.iter().filter_map(|pair| Some(&pair.decoy.as_ref()?.query))
    }
}

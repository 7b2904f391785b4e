//! Guessing the shifts of spectra, and judging the hits of the guesses.

use std::sync::Arc;

use api::{QuerySpectrum, SearchRequest, SpectrumResult};
use identify::{Parents, ShiftTrial};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde_json::json;
use spectra::SearchOptions;

use crate::errors::rejected;
use crate::waiting::PerProcess;
use crate::{from_json, to_json};

/// The fields of the package's `Spectrum`.
pub type Fields = (f64, Vec<f64>, Vec<f64>, Option<i64>, String);

/// The pool that all share would hang after a fork.
fn threads() -> PyResult<Arc<ThreadPool>> {
    static THREADS: PerProcess<Arc<ThreadPool>> = PerProcess::new();
    THREADS.get(|| Ok(Arc::new(ThreadPoolBuilder::new().build().map_err(std::io::Error::other)?)))
}

#[pyclass]
pub struct Shifts {
    parents: Parents,
    options: SearchOptions,
    /// Each with its spectrum's file and id.
    trials: Vec<((Option<String>, String), ShiftTrial)>,
}

#[pymethods]
impl Shifts {
    /// `request` has the options of the identification.
    #[new]
    fn new(py: Python, fasta: &str, request: &str) -> PyResult<Self> {
        let mut request: SearchRequest = from_json(request)?;
        let options = identify::search_options(&mut request).map_err(rejected)?;
        identify::shift_request(&request).map_err(rejected)?;
        let threads = threads()?;
        let parents = py.detach(|| threads.install(|| Parents::read(fasta.as_bytes())));
        let unusable = |error| PyValueError::new_err(format!("cannot use the FASTA file: {error}"));
        Ok(Shifts { parents: parents.map_err(unusable)?, options, trials: Vec::new() })
    }

    /// The spectra to search.
    fn guess(
        &mut self,
        py: Python,
        spectra: Vec<(Option<String>, Fields)>,
    ) -> PyResult<Vec<Fields>> {
        let threads = threads()?;
        let guess = |(file, (precursor_mz, mz, intensity, charge, id)): (_, Fields)| {
            let query = QuerySpectrum { id, precursor_mz, charge, mz, intensity };
            let (trial, spectra) = ShiftTrial::new(&query, &self.parents, &self.options)?;
            Some((((file, query.id), trial), spectra))
        };
        let (trials, spectra): (Vec<_>, Vec<Vec<_>>) =
            py.detach(|| threads.install(|| spectra.into_par_iter().filter_map(guess).unzip()));
        self.trials.extend(trials);
        let fields = |it: QuerySpectrum| (it.precursor_mz, it.mz, it.intensity, it.charge, it.id);
        Ok(spectra.into_iter().flatten().map(fields).collect())
    }

    /// `results` are those of all the guesses, in their order. Gives the fields of each `Variant`.
    fn judge(&self, results: &str) -> PyResult<Vec<u8>> {
        let results: Vec<SpectrumResult> = from_json(results)?;
        let mut rest = &results[..];
        let found = self.trials.iter().filter_map(|((file, id), trial)| {
            let it = trial.judge(rest.split_off(..trial.searches)?)?;
            Some(json!({
                "file": file, "id": id, "peptide": it.hit.peptide, "delta_mass": it.delta_mass, "site": it.site,
                "explanations": it.explanations, "confident": it.is_confident,
                "first_site": it.sites.0, "last_site": it.sites.1, "shifted_ions": it.shifted_ions,
                "margin": it.margin, "isotope_error": it.isotope_error, "fasta_peptide": it.unshifted,
                "held_peptide": it.held_peptide,
                "shifts_tried": trial.shifts, "hit": (it.hit.lab, it.hit.deposit, it.hit.index, it.hit.score),
            }))
        });
        Ok(to_json(Vec::from_iter(found)))
    }
}

//! Guessing the shifts of spectra, and judging the hits of the guesses.

use std::path::PathBuf;
use std::sync::Arc;

use api::{QuerySpectrum, SearchRequest, SpectrumResult};
use identify::{Parents, ShiftTrial, background_holders, sequence_of};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedStr;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde_json::json;
use spectra::SearchOptions;

use crate::errors::rejected;
use crate::waiting::PerProcess;
use crate::{from_json, reader, to_json};

const GUESSED_AT_ONCE: usize = 1000;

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
    background: Option<String>,
    options: SearchOptions,
    /// Each with its spectrum's file and id.
    trials: Vec<((Option<String>, String), ShiftTrial)>,
    /// The spectra to search, until a `Run` takes them.
    pub guesses: Vec<QuerySpectrum>,
}

#[pymethods]
impl Shifts {
    /// `request` has the options of the identification.
    #[new]
    fn new(py: Python, fasta: &str, background: Option<String>, request: &str) -> PyResult<Self> {
        let mut request: SearchRequest = from_json(request)?;
        let options = identify::search_options(&mut request).map_err(rejected)?;
        identify::shift_request(&request).map_err(rejected)?;
        let threads = threads()?;
        // A peptide of the background is no variant of another, so it competes as a parent.
        let both = format!("{fasta}\n{}", background.as_deref().unwrap_or_default());
        let parents = py.detach(|| threads.install(|| Parents::read(both.as_bytes())));
        let unusable = |error| PyValueError::new_err(format!("cannot use the FASTA file: {error}"));
        Ok(Shifts {
            parents: parents.map_err(unusable)?,
            background,
            options,
            trials: Vec::new(),
            guesses: Vec::new(),
        })
    }

    /// Adds the guesses for some spectra of one sample.
    fn guess(&mut self, py: Python, sample: Option<String>, spectra: Vec<Fields>) -> PyResult<()> {
        let query = |(precursor_mz, mz, intensity, charge, id)| QuerySpectrum {
            id,
            precursor_mz,
            charge,
            mz,
            intensity,
        };
        let threads = threads()?;
        py.detach(|| self.add(&threads, &sample, spectra.into_iter().map(query).collect()));
        Ok(())
    }

    /// The same for a file. `wanted` has a flag for each sound spectrum. Gives how many of them the file had.
    fn guess_file(&mut self, py: Python, path: PathBuf, wanted: Vec<bool>) -> PyResult<usize> {
        let (threads, sample) = (threads()?, Some(path.to_string_lossy().into_owned()));
        let mut used = 0;
        let flagged = reader::open(&path)?.flatten().zip(wanted).inspect(|_| used += 1);
        let mut rest = flagged.filter(|it| it.1).map(|(entry, _)| {
            let id = &entry.id[..entry.id.floor_char_boundary(api::MAX_ID_BYTES)];
            QuerySpectrum::new(id, entry.spectrum)
        });
        while py
            .detach(|| self.add(&threads, &sample, rest.by_ref().take(GUESSED_AT_ONCE).collect()))
        {
            py.check_signals()?;
        }
        drop(rest);
        Ok(used)
    }

    /// How many spectra there are to search.
    fn __len__(&self) -> usize {
        self.guesses.len()
    }

    /// `results` have the hits of all the guesses, in their order, as lines of JSON. Gives the fields of each
    /// `Variant`, whose hit is a place among the results and one among its hits.
    fn judge(&self, py: Python, results: Vec<PyBackedStr>) -> PyResult<Vec<u8>> {
        let starts = self
            .trials
            .iter()
            .scan(0, |next, it| Some(std::mem::replace(next, *next + it.1.searches)));
        let trials = Vec::from_iter(self.trials.iter().zip(starts));
        let judge = |((names, trial), start): (&((Option<String>, String), ShiftTrial), usize)| {
            let own = results[start..][..trial.searches].iter().map(|lines| {
                let hits =
                    lines.lines().map(|it| serde_json::from_str(it).expect("a run wrote it"));
                SpectrumResult { hits: hits.collect(), ..SpectrumResult::default() }
            });
            let own = Vec::from_iter(own);
            let it = trial.judge(&own)?;
            let place = |(result, at): (&SpectrumResult, usize)| {
                Some((at, result.hits.iter().position(|hit| *hit == it.hit)?))
            };
            let hit = own.iter().zip(start..).find_map(place);
            Some((names.clone(), trial.shifts.clone(), hit, it))
        };
        let threads = threads()?;
        let mut found: Vec<_> =
            py.detach(|| threads.install(|| trials.into_par_iter().filter_map(judge).collect()));
        if let Some(background) = &self.background {
            let sequences = found.iter().filter_map(|it| sequence_of(&it.3.hit.peptide)).collect();
            let holders = py.detach(|| background_holders(sequences, background.as_bytes()));
            let unusable =
                |error| PyValueError::new_err(format!("cannot use the background: {error}"));
            let holders = holders.map_err(unusable)?;
            found.iter_mut().for_each(|it| it.3.note_background(&holders));
        }
        Ok(to_json(Vec::from_iter(found.into_iter().map(|((file, id), shifts, hit, it)| {
            json!({
                "file": file, "id": id, "peptide": it.hit.peptide, "delta_mass": it.delta_mass, "site": it.site,
                "explanations": it.explanations, "confident": it.is_confident,
                "first_site": it.sites.0, "last_site": it.sites.1, "shifted_ions": it.shifted_ions,
                "margin": it.margin, "isotope_error": it.isotope_error, "fasta_peptide": it.unshifted,
                "held_peptide": it.held_peptide, "background": it.background,
                "shifts_tried": shifts, "hit": hit,
            })
        }))))
    }
}

impl Shifts {
    /// False if there were no `spectra`.
    fn add(
        &mut self,
        threads: &ThreadPool,
        sample: &Option<String>,
        spectra: Vec<QuerySpectrum>,
    ) -> bool {
        let has_any = !spectra.is_empty();
        let guess = |query: QuerySpectrum| {
            let (trial, spectra) = ShiftTrial::new(&query, &self.parents, &self.options)?;
            Some((((sample.clone(), query.id), trial), spectra))
        };
        let (trials, spectra): (Vec<_>, Vec<Vec<_>>) =
            threads.install(|| spectra.into_par_iter().filter_map(guess).unzip());
        self.trials.extend(trials);
        self.guesses.extend(spectra.into_iter().flatten());
        has_any
    }
}

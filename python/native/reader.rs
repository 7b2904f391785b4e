//! A file's MS2 spectra, read as the command reads them.

use std::path::{Path, PathBuf};

use formats::QueryReader;
use pyo3::prelude::*;
use spectra::Spectrum;

use crate::errors::faulty;

#[pyclass(unsendable)]
pub struct Reader(QueryReader<'static>);

#[derive(IntoPyObject)]
enum Entry {
    /// The fields of the package's `Spectrum`.
    Sound(f64, Vec<f64>, Vec<f64>, Option<u8>, String),
    Faulty(String),
}

#[pymethods]
impl Reader {
    #[new]
    fn new(path: PathBuf) -> PyResult<Self> {
        open(&path).map(Reader)
    }

    fn __iter__(this: PyRef<Self>) -> PyRef<Self> {
        this
    }

    fn __next__(&mut self) -> PyResult<Option<Entry>> {
        let entry = self.0.next().map(|entry| match entry {
            Ok(named) => {
                let Spectrum { precursor_mz, charge, mz, intensity } = named.spectrum;
                let id = &named.id[..named.id.floor_char_boundary(api::MAX_ID_BYTES)];
                Ok(Entry::Sound(precursor_mz, mz, intensity, charge, id.to_owned()))
            }
            Err(problem) => describe_skippable(&problem).map(Entry::Faulty),
        });
        entry.transpose()
    }
}

pub fn open(path: &Path) -> PyResult<QueryReader<'static>> {
    let file = formats::open(path).map_err(faulty)?;
    formats::read_queries(file, &path.to_string_lossy()).map_err(faulty)
}

/// Fails for a problem that costs the rest of the file.
pub fn describe_skippable(problem: &formats::Problem) -> PyResult<String> {
    match problem.fatal || problem.cut_off {
        true => Err(faulty(format!("the file cannot be read to its end: {problem}"))),
        false => Ok(problem.to_string()),
    }
}

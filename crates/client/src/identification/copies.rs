//! A run that is given twice, as `run*` gives `run.mgf` and `run.mgf.gz`. A copy adds no evidence,
//! but it would halve the q-values of a short list.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

/// From the start of each file, so that a copy is refused before any budget is spent.
const SPECTRA_COMPARED: usize = 200;

/// What tells the first spectra of a file from those of another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Marks(BTreeSet<[i64; 3]>);

impl Marks {
    /// The search reports the faulty entries.
    pub fn of_file(path: &Path) -> Result<Marks, formats::FileError> {
        let entries = formats::read_queries(formats::open(path)?, &path.to_string_lossy())?;
        let mut marks = Marks::default();
        for entry in entries.take(SPECTRA_COMPARED).flatten() {
            marks.add(entry.spectrum.precursor_mz, &entry.spectrum.mz, &entry.spectrum.intensity);
        }
        Ok(marks)
    }

    /// A mark is coarse enough to outlast a conversion, and fine enough to tell two measurements apart.
    pub fn add(&mut self, precursor_mz: f64, mz: &[f64], intensity: &[f64]) {
        let base = || mz.iter().zip(intensity).max_by(|a, b| a.1.total_cmp(b.1));
        if self.0.len() < SPECTRA_COMPARED
            && let Some((base_mz, _)) = base()
        {
            let total: f64 = intensity.iter().sum();
            let mark = [precursor_mz * 1e2, base_mz * 1e3, total.ln() * 1e3];
            self.0.insert(mark.map(|it| it.round() as i64));
        }
    }
}

/// There is one of `marks` for each of `files`.
pub fn refuse_copies(files: &[PathBuf], marks: &[Marks]) -> io::Result<()> {
    for (place, (path, Marks(own))) in files.iter().zip(marks).enumerate() {
        for (other, Marks(theirs)) in files.iter().zip(&marks[..place]) {
            if 2 * own.intersection(theirs).count() > own.len().min(theirs.len()) {
                return Err(io::Error::other(format!(
                    "{} begins with the same spectra as {}, so its matches would count twice; give \
                     only one of them",
                    path.display(),
                    other.display()
                )));
            }
        }
    }
    Ok(())
}

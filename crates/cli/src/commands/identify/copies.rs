//! A run that is given twice, as `run*` gives `run.mgf` and `run.mgf.gz`. A copy adds no evidence,
//! but it would halve the q-values of a short list.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::ensure;
use spectra::Spectrum;

/// From the start of each file, so that a copy is refused before any budget is spent.
const SPECTRA_COMPARED: usize = 200;

type Mark = [i64; 3];

pub fn refuse_copies(files: &[PathBuf]) -> anyhow::Result<()> {
    let mut earlier = Vec::<(&PathBuf, HashSet<Mark>)>::new();
    // A pipe can be read only once.
    for path in files.iter().filter(|it| files.len() > 1 && it.is_file()) {
        let marks = first_marks(path)?;
        for (other, theirs) in &earlier {
            ensure!(
                2 * marks.intersection(theirs).count() <= marks.len().min(theirs.len()),
                "{} begins with the same spectra as {}, so its matches would count twice; give \
                 only one of them",
                path.display(),
                other.display()
            );
        }
        earlier.push((path, marks));
    }
    Ok(())
}

/// The search reports the faulty entries.
fn first_marks(path: &Path) -> anyhow::Result<HashSet<Mark>> {
    let entries = formats::read_queries(formats::open(path)?, &path.to_string_lossy())?;
    Ok(entries.take(SPECTRA_COMPARED).filter_map(|it| mark_of(&it.ok()?.spectrum)).collect())
}

/// Coarse enough to outlast a conversion, and fine enough to tell two measurements apart.
fn mark_of(spectrum: &Spectrum) -> Option<Mark> {
    let (base_mz, _) =
        spectrum.mz.iter().zip(&spectrum.intensity).max_by(|a, b| a.1.total_cmp(b.1))?;
    let total: f64 = spectrum.intensity.iter().sum();
    Some([spectrum.precursor_mz * 1e2, base_mz * 1e3, total.ln() * 1e3].map(|it| it.round() as i64))
}

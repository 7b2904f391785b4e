//! What a copy of a run may have in common with it. A mark is a digest, so that the state holds
//! neither names nor peptides.

use std::collections::{BTreeSet, HashSet};
use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;

use anyhow::bail;
use flate2::read::MultiGzDecoder;
use formats::LibraryItem;

/// In hexadecimal.
pub type Digest = String;

/// So many peptides in a row make a mark. journal/watcher-asks.md has the measurements.
const ROW: usize = 6;
const ROWS_KEPT: usize = 32;

pub fn digest_of(text: &str) -> Digest {
    blake3::hash(text.as_bytes()).to_string()
}

/// It is the same in each of the run's formats.
pub fn run_of(spectra: &Path) -> String {
    formats::run_stem(&spectra.to_string_lossy())
}

/// It stays the same when the file is gzipped.
pub fn content_of(path: &Path) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    match hasher.update_reader(MultiGzDecoder::new(File::open(path)?)) {
        // It is not gzipped, or its reader will say what is wrong.
        Err(error) if error.raw_os_error().is_none() => {
            Ok(hasher.reset().update_reader(File::open(path)?)?.finalize().to_string())
        }
        gunzipped => Ok(gunzipped?.finalize().to_string()),
    }
}

/// Of the contents of a file of spectra and its table together.
pub fn of_files(spectra: &Digest, table: Option<&Digest>) -> Digest {
    digest_of(&format!("{spectra}+{}", table.map_or("", String::as_str)))
}

/// Of the file that is about to be sent. It fails if that has no peptide, as the lab would.
pub fn of_library(mut file: &File, name: &str) -> anyhow::Result<BTreeSet<Digest>> {
    let (mut peptides, mut first_problem) = (Vec::new(), None);
    for item in formats::read_library(file, name)? {
        match item {
            Ok(LibraryItem::Entry(entry)) => peptides.push(entry.peptide),
            Ok(LibraryItem::Decoy { .. }) => {}
            Err(problem) if problem.of_disk => bail!(problem),
            Err(problem) => first_problem = first_problem.or(Some(problem)),
        }
    }
    file.rewind()?;
    match first_problem {
        Some(problem) if peptides.is_empty() => bail!(problem),
        _ => Ok(of_peptides(&peptides)),
    }
}

/// A converter may change every peak, precursor and scan number, but a search of its copy finds the
/// same peptides in the same order. Another injection of the sample does not.
fn of_peptides(peptides: &[String]) -> BTreeSet<Digest> {
    let mut seen = HashSet::new();
    let mut distinct =
        Vec::from_iter(peptides.iter().map(String::as_str).filter(|it| seen.insert(*it)));
    let mark = |row: &[&str]| digest_of(&row.join(" "))[..16].to_owned();
    let rows = BTreeSet::from_iter(distinct.windows(ROW).map(mark));
    // For a copy that was sorted, and for a file with no whole row.
    distinct.sort_unstable();
    let all = (distinct.len() > 1).then(|| mark(&distinct));
    rows.into_iter().take(ROWS_KEPT).chain(all).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_search_or_a_sorted_copy_shares_a_mark_and_another_injection_does_not() {
        let marks = |run: Vec<u32>| of_peptides(&Vec::from_iter(run.iter().map(u32::to_string)));
        let is_copy = |run| !marks(run).is_disjoint(&marks((0..5000).collect()));
        assert!(is_copy((0..5000).filter(|it| it % 25 != 0).collect()));
        assert!(is_copy((0..5000).rev().collect()));
        assert!(!is_copy((0..4990).map(|it| if it % 6 < 2 { it ^ 1 } else { it }).collect()));
    }
}

//! What a converted run is known by, so that a corrected reader makes no second deposit of it.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::io;
use std::str::FromStr;

use formats::{FixedModification, FixedModificationError};
use library::spectrum_hashes::hashes_of_run;

/// With the very words of the flag, whose meaning a later release may correct.
#[derive(Clone)]
pub struct Spelt {
    pub text: String,
    pub modification: FixedModification,
}

impl FromStr for Spelt {
    type Err = FixedModificationError;

    fn from_str(text: &str) -> Result<Spelt, FixedModificationError> {
        Ok(Spelt { text: text.to_owned(), modification: text.parse()? })
    }
}

pub fn digest_of_file(file: impl io::Read) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(file)?.finalize())
}

/// The digest of the `files` and of the `choices` that say which of their data is deposited. Their
/// names do not count. Labs keep these digests for good, so what is hashed must never change.
pub fn digest(files: &[blake3::Hash], choices: &[String]) -> blake3::Hash {
    let mut sources = blake3::Hasher::new_derive_key("spectramesh sources 1");
    for file in files {
        sources.update(file.as_bytes());
    }
    for choice in choices {
        sources.update(choice.as_bytes()).update(&[0]);
    }
    sources.finalize()
}

/// The spectrum hashes of the whole run from which some spectra are `written`, by their places in
/// its file. So a withdrawn run is known even if another search has identified other scans of it.
///
/// The run is the whole file, unless the titles of those spectra all name one run, and the file has another.
pub fn hashes_of_whole_run(
    file: impl io::Read + Send,
    name: &str,
    written: &HashSet<u32>,
) -> anyhow::Result<Vec<u64>> {
    let (mut marks, mut written_runs) = (BTreeMap::<_, Vec<u64>>::new(), BTreeSet::new());
    for entry in formats::read_queries(file, name)? {
        let entry = match entry {
            Ok(entry) => entry,
            Err(problem) if problem.of_disk => anyhow::bail!(problem),
            Err(_) => continue,
        };
        let run = formats::run_in(&entry.id).map(formats::run_path);
        written_runs.extend(written.contains(&entry.index).then(|| run.clone()));
        marks.entry(run).or_default().extend(hashes_of_run(&entry.spectrum));
    }
    let is_merged = marks.keys().flatten().count() > 1;
    if let [own @ Some(_)] = Vec::from_iter(written_runs).as_slice() {
        marks.retain(|run, _| !is_merged || run == own);
    }
    Ok(marks.into_values().flatten().take(api::MAX_MARKS as usize).collect())
}

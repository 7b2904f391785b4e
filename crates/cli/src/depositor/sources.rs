//! What a converted run is known by, so that a corrected reader makes no second deposit of it.

use std::io;
use std::str::FromStr;

use formats::{FixedModification, FixedModificationError};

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

/// What stands for one `run` of the file with this digest. That is the whole file, unless its titles
/// name several runs. Labs keep this for good too.
pub fn origin_of_run(
    run: &str,
    (file, digest): (impl io::Read + Send, blake3::Hash),
    name: &str,
) -> anyhow::Result<blake3::Hash> {
    let mut first = None;
    for entry in formats::read_queries(file, name)? {
        let title = match entry {
            Ok(entry) => entry.id,
            Err(problem) if problem.of_disk => anyhow::bail!(problem),
            Err(_) => continue,
        };
        let Some(own) = formats::run_in(&title) else { continue };
        if first.get_or_insert_with(|| own.to_owned()) != own {
            return Ok(self::digest(&[digest], &[format!("origin={}", formats::run_path(run))]));
        }
    }
    Ok(digest)
}

/// Of every spectrum in the file, since another search or an earlier release may have deposited
/// those that are left out now.
pub fn marks(file: impl io::Read + Send, name: &str) -> anyhow::Result<Vec<u64>> {
    let mut marks = Vec::new();
    for entry in formats::read_queries(file, name)? {
        match entry {
            Ok(entry) => marks.extend(formats::marks::both(&entry.spectrum)),
            Err(problem) if problem.of_disk => anyhow::bail!(problem),
            Err(_) => {}
        }
    }
    Ok(marks)
}

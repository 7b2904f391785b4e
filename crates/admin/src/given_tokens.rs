//! The folder's record of the researchers' names that it has given, and of their tokens' hashes.
//!
//! A single researcher has a file of their own. An intake has one for all, since thousands of
//! synced files would take a minute.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Context;
use directory::NewResearcher;

use crate::AdminFolder;
use crate::files::{files_in, is_present, read_text};

const INTAKES: &str = "intakes";

pub(crate) struct GivenTokens<'a> {
    folder: &'a AdminFolder,
    by_intakes: HashMap<String, Vec<[u8; 32]>>,
}

impl GivenTokens<'_> {
    pub fn has(&self, name: &str) -> anyhow::Result<bool> {
        Ok(self.by_intakes.contains_key(name)
            || is_present(&self.folder.record("researchers", name))?)
    }

    /// Every name, by its form in lower case.
    pub fn spellings(&self) -> anyhow::Result<HashMap<String, String>> {
        Ok(self.names()?.into_iter().map(|name| (name.to_ascii_lowercase(), name)).collect())
    }

    fn names(&self) -> anyhow::Result<Vec<String>> {
        let files = files_in(&self.folder.path.join("researchers"))?;
        let singles = files.iter().filter_map(|file| file.file_stem()?.to_str());
        let names = singles.chain(self.by_intakes.keys().map(String::as_str));
        Ok(names.map(str::to_owned).collect())
    }

    pub fn hashes_of(&self, name: &str) -> anyhow::Result<Vec<[u8; 32]>> {
        let mut hashes = self.folder.own_hashes_of(name)?;
        hashes.extend(self.by_intakes.get(name).into_iter().flatten());
        Ok(hashes)
    }
}

impl AdminFolder {
    /// The researchers to whom this folder has given any of these tokens, in order.
    pub fn holders_of(&self, tokens: &[String]) -> anyhow::Result<Vec<String>> {
        let mut holders = Vec::new();
        if tokens.is_empty() {
            return Ok(holders);
        }
        let hashes = Vec::from_iter(tokens.iter().map(|token| directory::token_hash(token)));
        let given = self.given_tokens()?;
        for name in given.names()? {
            if given.hashes_of(&name)?.iter().any(|hash| hashes.contains(hash)) {
                holders.push(name);
            }
        }
        holders.sort_unstable();
        holders.dedup();
        Ok(holders)
    }

    pub fn has_given_name(&self, name: &str) -> anyhow::Result<bool> {
        self.given_tokens()?.has(name)
    }

    pub(crate) fn given_tokens(&self) -> anyhow::Result<GivenTokens<'_>> {
        let mut by_intakes = HashMap::<_, Vec<_>>::new();
        for path in files_in(&self.path.join(INTAKES))? {
            for line in read_text(&path)?.lines() {
                let (hash, name) = line.split_once(' ').unwrap_or_default();
                by_intakes.entry(name.to_owned()).or_default().push(parse_hash(hash, &path)?);
            }
        }
        Ok(GivenTokens { folder: self, by_intakes })
    }

    /// Without a `token`, it only notes that the name is taken.
    pub(crate) fn note_researcher(
        &self,
        name: &str,
        token: Option<[u8; 32]>,
    ) -> anyhow::Result<()> {
        let hashes = self.own_hashes_of(name)?.into_iter().chain(token);
        let lines: String = hashes.map(|hash| format!("{}\n", blake3::Hash::from(hash))).collect();
        self.write(&self.record("researchers", name), &lines, 0o600)
    }

    pub(crate) fn note_intake(&self, all: &[NewResearcher]) -> anyhow::Result<()> {
        let line =
            |one: &NewResearcher| format!("{} {}\n", blake3::Hash::from(one.token_hash), one.name);
        let lines: String = all.iter().map(line).collect();
        let name = format!("{:.16}.txt", blake3::hash(lines.as_bytes()).to_hex().as_str());
        self.write(&self.path.join(INTAKES).join(name), &lines, 0o600)
    }

    fn own_hashes_of(&self, name: &str) -> anyhow::Result<Vec<[u8; 32]>> {
        let path = self.record("researchers", name);
        let text = if is_present(&path)? { read_text(&path)? } else { String::new() };
        text.lines().map(|line| parse_hash(line, &path)).collect()
    }
}

fn parse_hash(text: &str, path: &Path) -> anyhow::Result<[u8; 32]> {
    let failure = || format!("{} is damaged; empty it, and repeat the command", path.display());
    blake3::Hash::from_hex(text).map(Into::into).with_context(failure)
}

//! The private file from which the administrator hands the tokens out. It may be their only copy.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use files::Access;
use formats::{People, Person};

use crate::Token;
use crate::files::is_present;

pub(super) struct TokenFile {
    path: PathBuf,
    /// As it was found. New rows go behind it.
    before: String,
    added: Vec<[String; 3]>,
    hashes: HashMap<String, [u8; 32]>,
}

const HEADER: &str = "name,email,token\n";

impl TokenFile {
    pub fn open(path: &Path) -> anyhow::Result<TokenFile> {
        let (before, added, hashes) = Default::default();
        let mut file = TokenFile { path: path.to_owned(), before, added, hashes };
        if is_present(path)? {
            file.read().with_context(|| {
                format!(
                    "{} is not as this command writes it; give --tokens a new file",
                    path.display()
                )
            })?;
        }
        Ok(file)
    }

    fn read(&mut self) -> anyhow::Result<()> {
        ensure!(self.path.symlink_metadata()?.is_file(), "it is no plain file");
        self.before = fs::read_to_string(&self.path)?;
        if self.before.is_empty() {
            return Ok(());
        }
        ensure!(self.before.starts_with(HEADER), "its first line differs");
        ensure!(self.before.ends_with('\n'), "its last line is not whole");
        for Person { line, name, token, .. } in People::read(&self.path, usize::MAX)?.rows {
            ensure!(blake3::Hash::from_hex(&token).is_ok(), "line {line} has no token");
            self.hashes.insert(name.trim_start_matches('\'').to_owned(), Token::of(token).hash);
        }
        Ok(())
    }

    pub fn hash_of(&self, name: &str) -> Option<[u8; 32]> {
        self.hashes.get(name).copied()
    }

    /// Returns the hash of a new token.
    pub fn add(&mut self, name: &str, email: &str) -> [u8; 32] {
        let Token { secret, hash } = Token::generate();
        self.added.push([client::inert(name).into(), client::inert(email).into(), secret]);
        self.hashes.insert(name.to_owned(), hash);
        hash
    }

    pub fn save(&self) -> anyhow::Result<()> {
        if self.added.is_empty() {
            return Ok(());
        }
        let start = if self.before.is_empty() { HEADER } else { &self.before };
        let mut writer = csv::Writer::from_writer(Vec::from(start));
        self.added.iter().try_for_each(|row| writer.write_record(row))?;
        self.write(&String::from_utf8(writer.into_inner()?)?)
    }

    /// Removes the new tokens, which the directory has refused.
    pub fn take_back(&self) -> anyhow::Result<()> {
        match self.before.as_str() {
            "" => Ok(fs::remove_file(&self.path)?),
            before => self.write(before),
        }
    }

    fn write(&self, text: &str) -> anyhow::Result<()> {
        net::replace_file_for(Access::Secret, &self.path, text)?;
        // A run that was killed may have left a hidden copy of the earlier tokens.
        Ok(files::remove_unfinished_copies(&self.path)?)
    }
}

//! Which deposits `watch` made of which runs, so that it never brings a withdrawn run back.
//!
//! A lab refuses the bytes of a withdrawn deposit, but the same run gives other bytes with another
//! table or other flags, and the lab erases all that could link the two. So the link is kept here.
//! The file holds only digests, and no name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use api::DepositList;
use serde::{Deserialize, Serialize};

const VERSION: u32 = 1;
/// Followed by the lab's name, it is the name of the file in the watched folder.
pub const FILE_PREFIX: &str = ".spectramesh-watch-";

/// In hexadecimal.
pub type Digest = String;

/// The digest by which a lab would know the file.
pub fn digest_of(path: &Path, file: &File) -> anyhow::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(file).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(hasher.finalize().to_string())
}

/// A run is known by the digest of its name, which outlasts a change to its file or its format, and
/// by that of its file, which outlasts a new name.
pub struct RunIdentity([Digest; 2]);

impl RunIdentity {
    pub fn of(spectra: &Path) -> anyhow::Result<Self> {
        let name = blake3::hash(super::run_of(spectra).as_bytes()).to_string();
        Ok(Self([name, digest_of(spectra, &formats::open(spectra)?)?]))
    }
}

/// It only ever grows.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct RunDigests {
    version: u32,
    /// The deposits that were made ready to send, under each of their run's two digests.
    sent: BTreeMap<Digest, BTreeSet<Digest>>,
    /// Kept, because a lab that goes back to a backup may forget them.
    withdrawn: BTreeSet<Digest>,
}

pub struct State {
    path: PathBuf,
    contents: RunDigests,
}

impl State {
    /// Fails at once if the file cannot be written.
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let mut state =
            Self { path, contents: RunDigests { version: VERSION, ..RunDigests::default() } };
        state.save()?;
        Ok(state)
    }

    /// Whether the run was ever sent as another deposit than this one.
    pub fn was_sent_otherwise(&self, run: &RunIdentity, deposit: &Digest) -> bool {
        self.deposits_of(run).any(|sent| sent != deposit)
    }

    /// Whether any deposit of the run is known to be withdrawn.
    pub fn is_withdrawn(&self, run: &RunIdentity) -> bool {
        self.deposits_of(run).any(|sent| self.contents.withdrawn.contains(sent))
    }

    /// Must succeed before the deposit is sent, since it may be saved without a receipt.
    pub fn note_sending(&mut self, run: &RunIdentity, deposit: &Digest) -> anyhow::Result<()> {
        for digest in &run.0 {
            self.contents.sent.entry(digest.clone()).or_default().insert(deposit.clone());
        }
        self.save()
    }

    pub fn note_withdrawals(&mut self, list: &DepositList) -> anyhow::Result<()> {
        let withdrawn = list.deposits.iter().filter(|record| record.withdrawn);
        self.contents.withdrawn.extend(withdrawn.map(|record| record.digest.clone()));
        self.save()
    }

    fn deposits_of(&self, run: &RunIdentity) -> impl Iterator<Item = &Digest> {
        run.0.iter().filter_map(|digest| self.contents.sent.get(digest)).flatten()
    }

    /// Merges with the file, which may have been deleted or restored from a backup meanwhile.
    fn save(&mut self) -> anyhow::Result<()> {
        let path = self.path.display();
        let stored = self.read().with_context(|| format!("cannot read the state in {path}"))?;
        for (run, deposits) in &stored.sent {
            self.contents.sent.entry(run.clone()).or_default().extend(deposits.iter().cloned());
        }
        self.contents.withdrawn.extend(stored.withdrawn.iter().cloned());
        if self.contents == stored {
            return Ok(());
        }
        self.write().with_context(|| {
            format!("cannot write the state to {path}; choose another place with --state")
        })
    }

    fn read(&self) -> anyhow::Result<RunDigests> {
        let stored: RunDigests = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(RunDigests::default()),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        ensure!(stored.version == VERSION, "another release of spectramesh wrote it");
        Ok(stored)
    }

    fn write(&self) -> anyhow::Result<()> {
        let path = std::path::absolute(&self.path)?;
        // A missing folder may be a share that is not mounted, and must not be made.
        let folder = File::open(path.parent().context("it is not a file")?)?;
        net::replace_file(&path, &serde_json::to_string(&self.contents)?, 0o644)?;
        match folder.sync_all() {
            // Some network shares cannot sync a folder.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            synced => Ok(synced?),
        }
    }
}

#[cfg(test)]
mod tests {
    use api::DepositRecord;

    use super::*;

    #[test]
    fn a_withdrawal_outlasts_the_labs_record_of_it_and_an_older_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("state");
        let run = |name: &str| RunIdentity([name.into(), format!("bytes of {name}")]);
        let mut state = State::open(path.clone()).unwrap();
        let backup = fs::read(&path).unwrap();
        state.note_sending(&run("a"), &"1".into()).unwrap();
        let record = DepositRecord { digest: "1".into(), withdrawn: true, ..Default::default() };
        let list = DepositList { deposits: vec![record], ..Default::default() };
        state.note_withdrawals(&list).unwrap();
        fs::write(&path, backup).unwrap();
        state.note_sending(&run("b"), &"2".into()).unwrap();

        let mut state = State::open(path.clone()).unwrap();
        state.note_withdrawals(&DepositList::default()).unwrap();
        assert!(state.is_withdrawn(&run("a")) && !state.is_withdrawn(&run("b")));

        fs::write(&path, "{").unwrap();
        assert!(State::open(path).is_err(), "a damaged file must not pass for an empty one");
    }
}

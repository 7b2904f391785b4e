//! A disk that fails where it is told to, and can lose whatever was not synced.
//!
//! Operations go through to a real folder. Beside it, this keeps what a power cut would leave: each
//! file's length at its last sync, and each folder's names at its last sync.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use crate::disk::{Disk, RealDisk};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fault {
    #[default]
    None,
    /// The operation with this number, from 0, fails. A failing write is half done.
    FailOnce(usize),
    /// So do all after it, which is what a crash looks like from the disk.
    FailFrom(usize),
    /// As if the library did not sync files.
    SkipFileSync,
    /// As if the library did not sync folders.
    SkipFolderSync,
}

#[derive(Default)]
struct State {
    fault: Fault,
    operations: usize,
    are_folders_apart: bool,
    /// By inode. Holding the file open keeps its inode from being reused.
    synced_lengths: HashMap<u64, (File, u64)>,
    synced_names: HashMap<PathBuf, Vec<PathBuf>>,
    /// By inode: the files that have rotted on the disk, and are still sound in the cache.
    rotten: HashMap<u64, File>,
}

#[derive(Default)]
pub struct SimulatedDisk(Mutex<State>);

impl SimulatedDisk {
    /// Operations are counted from here.
    pub fn inject(&self, fault: Fault) {
        let mut state = self.0.lock().unwrap();
        (state.fault, state.operations) = (fault, 0);
    }

    /// From now on, each folder is a file system of its own.
    pub fn mount_folders_apart(&self) {
        self.0.lock().unwrap().are_folders_apart = true;
    }

    pub fn operations(&self) -> usize {
        self.0.lock().unwrap().operations
    }

    /// The names in `folder` at its last sync, which a power cut may bring back.
    pub fn synced_names(&self, folder: &Path) -> Option<Vec<PathBuf>> {
        self.0.lock().unwrap().synced_names.get(folder).cloned()
    }

    /// Nobody sees the damage until the file has left the page cache.
    pub fn rot(&self, path: &Path) {
        let file = File::options().write(true).open(path).unwrap();
        self.0.lock().unwrap().rotten.insert(file.metadata().unwrap().ino(), file);
    }

    /// Drops unsynced bytes below `folder`, and unsynced names too unless `keep_names`: a file
    /// system may write either before the other.
    pub fn lose_power(&self, folder: &Path, keep_names: bool) {
        for path in names_in(folder) {
            let state = self.0.lock().unwrap();
            let is_named =
                state.synced_names.get(folder).is_some_and(|names| names.contains(&path));
            let synced = state.synced_lengths.get(&fs::metadata(&path).unwrap().ino());
            let length = synced.map_or(0, |(_, length)| *length);
            drop(state);
            match (path.is_dir(), is_named || keep_names) {
                (true, true) => self.lose_power(&path, keep_names),
                (true, false) => fs::remove_dir_all(&path).unwrap(),
                (false, true) => {
                    File::options().write(true).open(&path).unwrap().set_len(length).unwrap();
                }
                (false, false) => fs::remove_file(&path).unwrap(),
            }
        }
        self.inject(Fault::None);
    }

    fn begin(&self) -> io::Result<Fault> {
        let mut state = self.0.lock().unwrap();
        let operation = state.operations;
        state.operations += 1;
        match state.fault {
            Fault::FailOnce(at) if operation == at => Err(io::ErrorKind::StorageFull.into()),
            Fault::FailFrom(at) if operation >= at => Err(io::Error::other("crashed")),
            fault => Ok(fault),
        }
    }
}

impl Disk for SimulatedDisk {
    fn append(&self, mut file: &File, bytes: &[u8]) -> io::Result<()> {
        let outcome = self.begin();
        file.write_all(if outcome.is_ok() { bytes } else { &bytes[..bytes.len() / 2] })?;
        outcome.map(drop)
    }

    fn sync_file(&self, file: &File) -> io::Result<()> {
        if self.begin()? != Fault::SkipFileSync {
            let metadata = file.metadata()?;
            let synced = (file.try_clone()?, metadata.len());
            self.0.lock().unwrap().synced_lengths.insert(metadata.ino(), synced);
        }
        Ok(())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.begin()?;
        if self.0.lock().unwrap().are_folders_apart && from.parent() != to.parent() {
            return Err(io::ErrorKind::CrossesDevices.into());
        }
        fs::rename(from, to)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        if self.begin()? != Fault::SkipFolderSync {
            fs::metadata(folder)?;
            self.0.lock().unwrap().synced_names.insert(folder.to_owned(), names_in(folder));
        }
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.begin()?;
        RealDisk.remove(path)
    }

    fn evict(&self, file: &File) {
        if let Some(file) = self.0.lock().unwrap().rotten.remove(&file.metadata().unwrap().ino()) {
            file.write_all_at(b"rot", 60).unwrap();
        }
    }
}

fn names_in(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

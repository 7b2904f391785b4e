//! The hidden folder that one command writes into. No other command ever gets its name, whether that
//! is another watcher's or has outlived its own.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use super::state::FILE_PREFIX;

/// Its watcher holds a lock on this file.
const OWNER: &str = "owner";
const MADE: &str = "made";

/// It is removed when it is dropped.
pub struct Scratch {
    // A share may refuse to remove a file that is open, so this is dropped first.
    _owner: File,
    folder: TempDir,
}

impl Scratch {
    /// Also removes those that interrupted watchers have left in `output`.
    pub fn new(output: &Path, lab: &str) -> io::Result<Scratch> {
        let prefix = format!("{FILE_PREFIX}{lab}.unfinished");
        for entry in output.read_dir()?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(&prefix) && is_left(&entry.path()) {
                let _ = fs::remove_dir_all(entry.path());
            }
        }
        let folder = tempfile::Builder::new().prefix(&prefix).tempdir_in(output)?;
        let owner = File::create(folder.path().join(OWNER))?;
        // On a share without locks, no other watcher gets one either.
        let _ = owner.try_lock();
        fs::create_dir(folder.path().join(MADE))?;
        Ok(Scratch { _owner: owner, folder })
    }

    pub fn for_command(&self) -> PathBuf {
        self.folder.path().join(MADE)
    }
}

fn is_left(folder: &Path) -> bool {
    let owner = File::options().write(true).open(folder.join(OWNER));
    // Until it has this folder, its watcher may be about to take the lock.
    folder.join(MADE).exists() && owner.is_ok_and(|it| it.try_lock().is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_never_shared_and_is_removed_only_once_its_watcher_is_gone() {
        let output = tempfile::tempdir().unwrap();
        let first = Scratch::new(output.path(), "lab").unwrap();
        let half = first.for_command().join("run.mgf");
        fs::write(&half, "BEGIN IONS").unwrap();
        let second = Scratch::new(output.path(), "lab").unwrap();
        assert!(half.exists() && second.for_command().read_dir().unwrap().next().is_none());

        let Scratch { _owner: owner, folder } = first;
        let left = folder.keep();
        owner.unlock().unwrap();
        drop(Scratch::new(output.path(), "lab").unwrap());
        assert!(!left.exists() && second.for_command().exists());
    }
}

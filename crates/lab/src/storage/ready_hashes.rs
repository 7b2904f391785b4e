//! The spectrum hashes of the larger deposits in the log, each in the file that its withdrawal will
//! leave. So that needs neither time nor room. They can be made again, and are not synced until then.
//! All of this blocks.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use library::{Digest, ReadingKey, SpectrumHashes};

/// A deposit with fewer is hashed in a few milliseconds, into 30 KB.
pub const LEAST_SPECTRA: u64 = 1000;

pub struct ReadyHashes {
    folder: PathBuf,
}

impl ReadyHashes {
    pub fn in_folder(folder: PathBuf) -> ReadyHashes {
        ReadyHashes { folder }
    }

    fn path(&self, (digest, entries): &ReadingKey) -> PathBuf {
        let entries = entries.as_ref().map_or(String::new(), |it| library::hex(it));
        self.folder.join(format!("{}-{entries}", library::hex(digest)))
    }

    pub fn has(&self, key: &ReadingKey) -> bool {
        self.path(key).exists()
    }

    /// A damaged file is removed.
    pub fn read(&self, key: &ReadingKey) -> Option<SpectrumHashes> {
        let (path, digest) = (self.path(key), &key.0);
        let hashes = SpectrumHashes::open(digest, File::open(&path).ok()?);
        hashes.inspect_err(|_| drop(fs::remove_file(path))).ok()
    }

    pub fn write(&self, key: &ReadingKey, hashes: &SpectrumHashes) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
        hashes.write(&key.0, &mut draft)?;
        Ok(draft.persist(self.path(key)).map(drop)?)
    }

    /// Has the file moved away, if it is whole and can be synced.
    pub fn hand_over(&self, key: &ReadingKey, to: impl FnOnce(&Path) -> io::Result<()>) -> bool {
        let path = self.path(key);
        let sync = || File::open(&path)?.sync_all().inspect_err(|_| drop(fs::remove_file(&path)));
        self.read(key).is_some_and(|it| !it.is_empty()) && sync().and_then(|()| to(&path)).is_ok()
    }

    /// Removes all other files. If a draft is among them, its deposit is hashed again later.
    pub fn retain(&self, is_needed: impl Fn(&Digest) -> bool) {
        for file in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let name = file.file_name();
            let digest = name.as_encoded_bytes().get(..64).map(blake3::Hash::from_hex);
            if !digest.and_then(Result::ok).is_some_and(|it| is_needed(it.as_bytes())) {
                let _ = fs::remove_file(file.path());
            }
        }
    }
}

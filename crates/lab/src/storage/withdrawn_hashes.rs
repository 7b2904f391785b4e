//! The spectrum hashes of withdrawn deposits, which are all that the lab keeps of their spectra.
//!
//! They cannot be made again, so each has a file in two places: in `data_dir`, and beside the
//! policy, which outlasts that. A file without any hash is a curator's waiver.
//! All but the methods that only read the lists block.

use std::collections::{HashMap, HashSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use library::{Damage, Digest, Error, SpectrumHashes};
use parking_lot::Mutex;

const FOLDER: &str = "withdrawn-hashes";
/// Three empty lists and a checksum.
const WAIVER_BYTES: u64 = 7;

pub struct WithdrawnHashes {
    folders: [PathBuf; 2],
    /// With whether it has any hash.
    kept: Mutex<HashMap<Digest, bool>>,
    /// Those that one of the folders lacks.
    single: Mutex<HashSet<Digest>>,
    writing: Mutex<()>,
}

impl WithdrawnHashes {
    /// It reads no file, so a start does not wait for large ones.
    pub fn open(data_dir: &Path, policy: &Path) -> io::Result<WithdrawnHashes> {
        let folders = [data_dir.join(FOLDER), policy.with_added_extension(FOLDER)];
        let [first, second] = folders.each_ref().map(|folder| sizes_in(folder));
        let (first, second) = (first?, second?);
        let (mut kept, mut single) = (HashMap::new(), HashSet::new());
        for (digest, size) in first.iter().chain(&second) {
            *kept.entry(*digest).or_default() |= *size != WAIVER_BYTES;
            single.extend((first.get(digest) != second.get(digest)).then_some(digest));
        }
        let (kept, single) = (Mutex::new(kept), Mutex::new(single));
        Ok(WithdrawnHashes { folders, kept, single, writing: Mutex::default() })
    }

    pub fn has(&self, digest: &Digest) -> bool {
        self.kept.lock().get(digest) == Some(&true)
    }

    pub fn is_waived(&self, digest: &Digest) -> bool {
        self.kept.lock().get(digest) == Some(&false)
    }

    /// The deposits that have hashes, and those that have a waiver.
    pub fn list(&self) -> (Vec<Digest>, Vec<Digest>) {
        let kept = self.kept.lock();
        let those = |has| Vec::from_iter(kept.iter().filter(|it| *it.1 == has).map(|it| *it.0));
        (those(true), those(false))
    }

    /// Those that are in one place only.
    pub fn single(&self) -> Vec<Digest> {
        self.single.lock().iter().copied().collect()
    }

    /// If no copy is whole, the deposit leaves the list, so that the peers are asked for it.
    pub fn read(&self, digest: &Digest) -> Result<SpectrumHashes, Error> {
        let (mut waiver, mut failure) = (None, None);
        for folder in &self.folders {
            match read_in(folder, digest) {
                Ok(hashes) if !hashes.is_empty() => return Ok(hashes),
                Ok(none) => waiver = Some(none),
                Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {}
                Err(error) => failure = Some(error),
            }
            self.single.lock().insert(*digest);
        }
        match (failure, waiver) {
            (Some(error), _) => Err(error.into()),
            (None, Some(waiver)) if !self.has(digest) => Ok(waiver),
            _ => {
                self.kept.lock().remove(digest);
                self.single.lock().remove(digest);
                Err(Damage::Corrupt.into())
            }
        }
    }

    /// Succeeds if either folder has taken them. A waiver never takes the place of hashes.
    pub fn keep(&self, digest: &Digest, hashes: &SpectrumHashes) -> Result<(), Error> {
        let _writing = self.writing.lock();
        if hashes.is_empty() && self.has(digest) {
            return Ok(());
        }
        let [first, second] = self.folders.each_ref().map(|folder| {
            if read_in(folder, digest).is_ok_and(|it| it.is_empty() == hashes.is_empty()) {
                return sync_names(folder);
            }
            let mut draft =
                files::Draft::open(&place_in(folder, digest)?, files::Access::Mode(0o600))?;
            hashes.write(digest, &mut draft)?;
            draft.commit().and_then(|()| sync_names(folder))
        });
        match first.is_ok() && second.is_ok() {
            true => self.single.lock().remove(digest),
            false => (first.is_ok() || second.is_ok()) && self.single.lock().insert(*digest),
        };
        first.or(second)?;
        self.kept.lock().insert(*digest, !hashes.is_empty());
        Ok(())
    }

    /// Takes over the whole and synced `file`, which has some hashes. That needs no room.
    pub fn move_in(&self, digest: &Digest, file: &Path) -> io::Result<()> {
        let _writing = self.writing.lock();
        fs::rename(file, place_in(&self.folders[0], digest)?)?;
        sync_names(&self.folders[0])?;
        self.single.lock().insert(*digest);
        self.kept.lock().insert(*digest, true);
        Ok(())
    }

    /// Copies them to the folder that lacks them.
    pub fn double(&self, digest: &Digest) -> Result<(), Error> {
        self.keep(digest, &self.read(digest)?)
    }
}

fn read_in(folder: &Path, digest: &Digest) -> io::Result<SpectrumHashes> {
    SpectrumHashes::open(digest, File::open(folder.join(library::hex(digest)))?)
}

fn place_in(folder: &Path, digest: &Digest) -> io::Result<PathBuf> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    Ok(folder.join(library::hex(digest)))
}

fn sync_names(folder: &Path) -> io::Result<()> {
    [folder, &folder.join("..")].into_iter().try_for_each(|it| File::open(it)?.sync_all())
}

/// It removes the drafts that a crash has left.
fn sizes_in(folder: &Path) -> io::Result<HashMap<Digest, u64>> {
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(HashMap::new()),
        files => files?,
    };
    let mut sizes = HashMap::new();
    for file in files {
        let file = file?;
        let name = file.file_name();
        let digest_at =
            |start| blake3::Hash::from_hex(name.as_encoded_bytes().get(start..start + 64)?).ok();
        match (digest_at(0), digest_at(1)) {
            (Some(digest), _) if name.len() == 64 => {
                _ = sizes.insert(digest.into(), file.metadata()?.len())
            }
            (None, Some(_)) => _ = fs::remove_file(file.path()),
            _ => {}
        }
    }
    Ok(sizes)
}

//! The spectrum hashes of withdrawn deposits, which are all that the lab keeps of their spectra.
//!
//! They cannot be made again, so each has a file in two places: in `data_dir`, and beside the
//! policy, which outlasts that. A file without any hash is a curator's waiver.
//! All but the methods that only read the list block.

use std::collections::HashMap;
use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use library::{Damage, Digest, Error, Library, SpectrumHashes};
use parking_lot::Mutex;

const FOLDER: &str = "withdrawn-hashes";

pub struct WithdrawnHashes {
    folders: [PathBuf; 2],
    /// With whether it has any hash.
    kept: Mutex<HashMap<Digest, bool>>,
    writing: Mutex<()>,
}

impl WithdrawnHashes {
    /// Copies to each folder what only the other has.
    pub fn open(data_dir: &Path, policy: &Path) -> io::Result<WithdrawnHashes> {
        let folders = [data_dir.join(FOLDER), policy.with_added_extension(FOLDER)];
        let [first, second] = folders.each_ref().map(|folder| sizes_in(folder));
        let (first, second) = (first?, second?);
        let store = WithdrawnHashes { folders, kept: Mutex::default(), writing: Mutex::default() };
        let empty = SpectrumHashes::default().encode(&Digest::default()).len() as u64;
        for (digest, size) in first.iter().chain(&second) {
            if first.get(digest) == second.get(digest) {
                store.kept.lock().insert(*digest, *size > empty);
            } else if let Err(error) = store.read(digest).and_then(|it| store.keep(digest, &it)) {
                tracing::warn!(%error, "cannot copy the spectrum hashes of a withdrawn deposit");
            }
        }
        Ok(store)
    }

    pub fn has(&self, digest: &Digest) -> bool {
        self.kept.lock().get(digest) == Some(&true)
    }

    /// The deposits that have hashes, and those that have a waiver.
    pub fn list(&self) -> (Vec<Digest>, Vec<Digest>) {
        let kept = self.kept.lock();
        let those = |has| Vec::from_iter(kept.iter().filter(|it| *it.1 == has).map(|it| *it.0));
        (those(true), those(false))
    }

    /// If no copy is whole, the deposit leaves the list, so that the peers are asked for it.
    pub fn read(&self, digest: &Digest) -> Result<SpectrumHashes, Error> {
        let (mut best, mut failure) = (None, None);
        for folder in &self.folders {
            match fs::read(folder.join(library::hex(digest))) {
                Ok(bytes) => match SpectrumHashes::decode(digest, &bytes) {
                    Some(hashes) if !hashes.is_empty() => return Ok(hashes),
                    waiver => best = best.or(waiver),
                },
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => failure = Some(error),
            }
        }
        best.ok_or_else(|| match failure {
            Some(error) => error.into(),
            None => {
                self.kept.lock().remove(digest);
                Damage::Corrupt.into()
            }
        })
    }

    /// Succeeds if either folder has taken them. A waiver never takes the place of hashes.
    pub fn keep(&self, digest: &Digest, hashes: &SpectrumHashes) -> Result<(), Error> {
        let _writing = self.writing.lock();
        if hashes.is_empty() && self.has(digest) {
            return Ok(());
        }
        let bytes = hashes.encode(digest);
        let [first, second] = self.folders.each_ref().map(|folder| {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            files::replace(&folder.join(library::hex(digest)), &bytes, files::Access::Mode(0o600))?;
            fs::File::open(folder.join(".."))?.sync_all()
        });
        first.or(second)?;
        self.kept.lock().insert(*digest, !hashes.is_empty());
        Ok(())
    }

    /// Takes them from the deposit's file, if that is needed and the log still has it whole.
    pub fn keep_from(&self, library: &Library, digest: &Digest) -> Result<(), Error> {
        if self.has(digest) || !library.holds(digest) {
            return Ok(());
        }
        match library.spectrum_hashes(digest) {
            Err(Error::Damaged(_)) => Ok(()),
            hashes => self.keep(digest, &hashes?.into_sample()),
        }
    }
}

fn sizes_in(folder: &Path) -> io::Result<HashMap<Digest, u64>> {
    let files = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(HashMap::new()),
        files => files?,
    };
    let mut sizes = HashMap::new();
    for file in files {
        let file = file?;
        if let Ok(digest) = blake3::Hash::from_hex(file.file_name().as_encoded_bytes()) {
            sizes.insert(digest.into(), file.metadata()?.len());
        }
    }
    Ok(sizes)
}

//! The index's files: `ID.layer` for each layer, and `ID-START.segment` for each of its segments.
//!
//! They are written in place and never changed, and one that a crash cut short fails its checksum.
//! An index that lives in memory alone has no folder, and then nothing here does anything.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::memory::Memory;
use crate::stored::Place;
use crate::{Error, Result, page_cache, private_folder};

const LAYER: &str = "layer";
const SEGMENT: &str = "segment";
/// What version 0.1 called a file that it was writing.
const DRAFT: &str = "draft";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Name {
    Layer(u64),
    /// Its layer, and where its range starts.
    Segment(u64, Place),
}

impl Name {
    pub fn layer(self) -> u64 {
        let (Name::Layer(id) | Name::Segment(id, _)) = self;
        id
    }

    fn text(self) -> String {
        match self {
            Name::Layer(id) => format!("{id:08}.{LAYER}"),
            Name::Segment(id, start) => format!("{id:08}-{start:010x}.{SEGMENT}"),
        }
    }

    fn parse(text: &str) -> Option<Name> {
        let (stem, _) = text.split_once('.')?;
        let name = match stem.split_once('-') {
            Some((id, start)) => {
                Name::Segment(id.parse().ok()?, u64::from_str_radix(start, 16).ok()?)
            }
            None => Name::Layer(stem.parse().ok()?),
        };
        (name.text() == text && name.layer() < u64::MAX / 2).then_some(name)
    }
}

#[derive(Default)]
pub(crate) struct Folder {
    path: Option<PathBuf>,
    /// The files lie in memory, and are searched where they are.
    pub is_shared: bool,
    next_id: AtomicU64,
    /// Files that are of no more use, and are not yet gone. Any of them may hold a withdrawn deposit.
    leftovers: Mutex<BTreeSet<Name>>,
}

impl Folder {
    /// Lists the files of each layer, in order, and removes those of earlier versions.
    pub fn open(path: &Path) -> Result<(Folder, BTreeMap<u64, Vec<Name>>)> {
        fs::create_dir_all(path).map_err(Error::at(path))?;
        let mut layers = BTreeMap::<u64, Vec<Name>>::new();
        for entry in fs::read_dir(path).map_err(Error::at(path))? {
            let file = entry.map_err(Error::at(path))?.path();
            if let Some(name) = file.file_name().and_then(|text| Name::parse(text.to_str()?)) {
                layers.entry(name.layer()).or_default().push(name);
            } else if file.extension().is_some_and(|ending| ending == SEGMENT || ending == DRAFT) {
                fs::remove_file(&file).map_err(Error::at(&file))?;
            }
        }
        layers.values_mut().for_each(|names| names.sort_unstable());
        let next_id = layers.last_key_value().map_or(0, |(id, _)| id + 1).into();
        Ok((Folder { path: Some(path.to_owned()), next_id, ..Folder::default() }, layers))
    }

    pub fn is_in_memory(&self) -> bool {
        self.path.is_none() || self.is_shared
    }

    pub fn new_layer_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    fn with_file<T: Default>(
        &self,
        name: Name,
        work: impl FnOnce(&Path) -> io::Result<T>,
    ) -> Result<T> {
        let Some(folder) = &self.path else { return Ok(T::default()) };
        let path = folder.join(name.text());
        let outcome = match self.is_shared {
            true => private_folder::within(folder, |folder| work(&folder.join(name.text()))),
            false => work(&path),
        };
        outcome.map_err(Error::at(&path))
    }

    pub fn read(&self, name: Name) -> Result<Memory> {
        let read = self.with_file(name, |path| {
            let mut file = File::open(path)?;
            if self.is_shared {
                return Memory::shared_with(&file).map(Some);
            }
            let mut memory = Memory::zeroed(file.metadata()?.len() as usize)?;
            file.read_exact(&mut memory).map(|()| Some(memory))
        });
        read?.ok_or(Error::Damaged("it has no file"))
    }

    pub fn open_file(&self, name: Name) -> Result<File> {
        let file = self.with_file(name, |path| File::open(path).map(Some));
        file?.ok_or(Error::Damaged("it has no file"))
    }

    /// Nothing if the index lives in memory.
    pub fn path_on_disk(&self) -> Option<&Path> {
        self.path.as_deref().filter(|_| !self.is_shared)
    }

    /// A file that `must_last` survives a power cut. After an error there is no file.
    pub fn write(&self, name: Name, bytes: &[u8], must_last: bool) -> Result<()> {
        // A merge that failed tries again under the same name.
        self.leftovers.lock().unwrap().remove(&name);
        let written = self.with_file(name, |path| {
            let mut file = create(path)?;
            file.write_all(bytes)?;
            if must_last {
                file.sync_data()?;
                path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())?;
            }
            Ok(())
        });
        written.inspect_err(|_| self.remove(name))
    }

    /// Writes the file again unless it holds exactly `bytes`, and says whether it did.
    pub fn repair(&self, name: Name, bytes: &[u8]) -> Result<bool> {
        self.with_file(name, |path| {
            if holds(path, bytes).unwrap_or(false) {
                return Ok(false);
            }
            // A new file gets new sectors, and a crash meanwhile loses nothing that was of use.
            let _ = fs::remove_file(path);
            create(path)?.write_all(bytes).map(|()| true)
        })
    }

    /// A file that will not go is left to [`Self::remove_leftovers`], or to the next start.
    pub fn remove(&self, name: Name) {
        self.give_up([name]);
        match self.unlink(name) {
            Ok(()) => drop(self.leftovers.lock().unwrap().remove(&name)),
            Err(error) => tracing::warn!(%error, "cannot remove an index file"),
        }
    }

    /// To be called as files leave the snapshot, so that a purge finds each here or there.
    pub fn give_up(&self, names: impl IntoIterator<Item = Name>) {
        self.leftovers.lock().unwrap().extend(names);
    }

    /// Succeeds only if every file that was to be removed is gone.
    pub fn remove_leftovers(&self) -> Result<()> {
        let mut outcome = Ok(());
        let stays = |name: &Name| self.unlink(*name).map_err(|error| outcome = Err(error)).is_err();
        self.leftovers.lock().unwrap().retain(stays);
        outcome
    }

    fn unlink(&self, name: Name) -> Result<()> {
        self.with_file(name, |path| match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        })
    }
}

/// Makes the folder again if it was removed, as an operator who is short of room may do.
fn create(path: &Path) -> io::Result<File> {
    match (File::create(path), path.parent()) {
        (Err(error), Some(folder)) if error.kind() == ErrorKind::NotFound => {
            match DirBuilder::new().mode(0o700).create(folder) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
                _ => File::create(path),
            }
        }
        (outcome, _) => outcome,
    }
}

fn holds(path: &Path, bytes: &[u8]) -> io::Result<bool> {
    const STEP: usize = 128 << 10;
    let (mut file, mut buffer) = (File::open(path)?, vec![0; STEP]);
    page_cache::evict(&file);
    for expected in bytes.chunks(STEP) {
        file.read_exact(&mut buffer[..expected.len()])?;
        if buffer[..expected.len()] != *expected {
            return Ok(false);
        }
    }
    Ok(file.read(&mut buffer)? == 0)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn what_a_stranger_puts_in_the_place_of_a_shared_folder_is_never_used() {
        let place = tempfile::tempdir().unwrap();
        let [path, own] = ["index", "own"].map(|name| place.path().join(name));
        let (mut folder, _) = Folder::open(&path).unwrap();
        folder.is_shared = true;
        let (name, precious) = (Name::Layer(2), own.join(Name::Layer(2).text()));
        private_folder::open(&own).and_then(|_| fs::write(&precious, "precious")).unwrap();
        let open_to_all = || {
            fs::create_dir(&path)?;
            fs::set_permissions(&path, fs::Permissions::from_mode(0o777))?;
            symlink(&precious, path.join(name.text()))
        };
        for replace in [&open_to_all as &dyn Fn() -> _, &|| symlink(&own, &path)] {
            fs::remove_dir_all(&path).and_then(|()| replace()).unwrap();
            assert!(folder.read(name).is_err());
            assert!(folder.write(name, b"index", true).is_err());
            assert!(folder.repair(name, b"index").is_err());
            assert_eq!(fs::read(&precious).unwrap(), b"precious");
        }
        fs::remove_file(&path).unwrap();
        folder.write(name, b"index", true).unwrap();
        assert_eq!(&folder.read(name).unwrap()[..], b"index");
    }
}

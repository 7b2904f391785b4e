//! An index that takes no room on the disk, and still outlasts its process.

use std::fs;
use std::io;
use std::path::Path;

use index::{Index, private_folder};

use crate::{Error, Library};

const PREFIX: &str = "spectramesh-";
/// A file in the library's folder, with the name of its index's folder.
const NOTE: &str = "shared-index";

impl Library {
    /// Opens the library in `folder`, with its index in a folder of its own under `shared_memory`.
    pub fn open_with_index_in(folder: &Path, shared_memory: &Path) -> Result<Library, Error> {
        let Library { log, unidentified, .. } = Library::open_with_index_in_memory(folder)?;
        let name = blake3::hash(fs::canonicalize(folder)?.as_os_str().as_encoded_bytes());
        let name = &name.to_hex()[..16];
        remove_former_index(folder, shared_memory, name);
        let own = shared_memory.join(format!("{PREFIX}{name}"));
        let lock = claim(&own).map_err(|source| index::Error::Io { path: own.clone(), source })?;
        let index = Index::open_shared(own)?;
        // The library's folder may have been emptied or restored, and its index must go with it.
        if !index.deposits().iter().all(|(_, digest)| log.holds(digest)) {
            index.clear();
        }
        let mut library = Library::new(log, index, unidentified);
        library.index_lock = Some(lock);
        Ok(library)
    }
}

/// A library that has moved gets a new index, and no withdrawal would ever reach the former one.
fn remove_former_index(folder: &Path, shared_memory: &Path, name: &str) {
    let noted = fs::read_to_string(folder.join(NOTE)).unwrap_or_default();
    if noted == name {
        return;
    }
    if let Ok(former) = u64::from_str_radix(&noted, 16) {
        let former = shared_memory.join(format!("{PREFIX}{former:016x}"));
        // The library may be a copy of one whose node still runs.
        if let Err(error) = claim(&former).and_then(|_lock| fs::remove_dir_all(&former)) {
            tracing::warn!(?former, %error, "leaving the index of the data folder's former place");
        }
    }
    if let Err(error) = fs::write(folder.join(NOTE), name) {
        tracing::warn!(%error, "cannot note where the index is");
    }
}

/// Everybody may make folders in `/dev/shm`, so one that is there already must be our own.
fn claim(folder: &Path) -> io::Result<fs::File> {
    // Nodes in containers may have one path for different folders.
    let lock = private_folder::open(folder)?;
    lock.try_lock().map_err(|_| io::Error::other("another node is using it"))?;
    Ok(lock)
}

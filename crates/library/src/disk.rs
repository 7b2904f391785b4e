//! The operations on which durability, erasure and checks rest, behind a seam where tests cut the power.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

pub trait Disk: Send + Sync {
    fn append(&self, file: &File, bytes: &[u8]) -> io::Result<()>;
    fn sync_file(&self, file: &File) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn sync_folder(&self, folder: &Path) -> io::Result<()>;
    /// A file that is not there is no error.
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Drops a file from the page cache, so that the next read comes from the disk.
    fn evict(&self, file: &File);
}

pub struct RealDisk;

impl Disk for RealDisk {
    fn append(&self, mut file: &File, bytes: &[u8]) -> io::Result<()> {
        file.write_all(bytes)
    }

    fn sync_file(&self, file: &File) -> io::Result<()> {
        file.sync_all()
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        File::open(folder)?.sync_all()
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        match fs::remove_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            outcome => outcome,
        }
    }

    fn evict(&self, file: &File) {
        index::page_cache::evict(file);
    }
}

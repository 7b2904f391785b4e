//! The four operations on which durability rests, behind a seam where tests cut the power.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use tempfile::NamedTempFile;

pub trait Disk: Send + Sync {
    fn append(&self, file: &File, bytes: &[u8]) -> io::Result<()>;
    fn sync_file(&self, file: &File) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn sync_folder(&self, folder: &Path) -> io::Result<()>;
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
}

/// A file on the lab's disk that is not part of the log. Dropping it, or the next boot, removes it.
pub struct TempFile {
    disk: Arc<dyn Disk>,
    file: NamedTempFile,
}

impl TempFile {
    pub(crate) fn new(disk: Arc<dyn Disk>, folder: &Path) -> io::Result<TempFile> {
        Ok(TempFile { disk, file: NamedTempFile::new_in(folder)? })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.disk.append(self.file.as_file(), bytes)
    }

    /// Its folder, from which every boot removes all files.
    pub fn folder(&self) -> &Path {
        self.file.path().parent().expect("it was made in a folder")
    }

    /// Opens what was appended, from its start.
    pub fn read(&self) -> io::Result<File> {
        self.file.reopen()
    }

    /// A failed sync may have dropped the dirty pages, and a second would then succeed. So callers
    /// never try again: they give the temporary file up.
    pub(crate) fn sync(&self) -> io::Result<()> {
        self.disk.sync_file(self.file.as_file())
    }

    pub(crate) fn rename(mut self, to: &Path) -> io::Result<()> {
        self.disk.rename(self.file.path(), to)?;
        self.file.disable_cleanup(true);
        Ok(())
    }
}

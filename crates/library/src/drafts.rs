//! Uploads, and files on their way into the log.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tempfile::NamedTempFile;

use crate::disk::Disk;

const COPY_BUFFER: usize = 1 << 20;

pub(crate) struct Drafts {
    disk: Arc<dyn Disk>,
    pub folder: PathBuf,
    /// How their names begin. Other files in the folder are left alone.
    prefix: &'static str,
    /// Files that could not be removed. Any of them may hold a withdrawn deposit.
    leftovers: Mutex<Vec<PathBuf>>,
}

impl Drafts {
    /// Removes what an earlier run has left.
    pub fn open(
        disk: Arc<dyn Disk>,
        folder: PathBuf,
        prefix: &'static str,
    ) -> io::Result<Arc<Drafts>> {
        fs::create_dir_all(&folder)?;
        for file in fs::read_dir(&folder)? {
            let file = file?;
            if file.file_name().to_string_lossy().starts_with(prefix) {
                fs::remove_file(file.path())?;
            }
        }
        Ok(Arc::new(Drafts { disk, folder, prefix, leftovers: Mutex::default() }))
    }

    pub fn create(self: &Arc<Self>) -> io::Result<TempFile> {
        // It may have been removed since the start.
        match fs::create_dir(&self.folder) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
        let mut file = NamedTempFile::with_prefix_in(self.prefix, &self.folder)?;
        // Its own tidying up would hide a failure.
        file.disable_cleanup(true);
        Ok(TempFile { drafts: self.clone(), file, written: 0, is_renamed: false })
    }

    /// A synced copy, in this folder.
    pub fn copy(self: &Arc<Self>, original: &TempFile) -> io::Result<TempFile> {
        let mut source = BufReader::with_capacity(COPY_BUFFER, original.read()?);
        let mut copy = self.create()?;
        while !source.fill_buf()?.is_empty() {
            copy.append(source.buffer())?;
            source.consume(source.buffer().len());
        }
        copy.sync()?;
        Ok(copy)
    }

    /// Succeeds only if every file that was dropped is gone.
    pub fn remove_leftovers(&self) -> io::Result<()> {
        let mut outcome = Ok(());
        let stays =
            |path: &PathBuf| self.disk.remove(path).map_err(|error| outcome = Err(error)).is_err();
        self.leftovers.lock().unwrap().retain(stays);
        outcome
    }
}

/// A file on the lab's disk that is not part of the log. Dropping it, or the next boot, removes it.
pub struct TempFile {
    drafts: Arc<Drafts>,
    file: NamedTempFile,
    written: u64,
    is_renamed: bool,
}

impl TempFile {
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.drafts.disk.append(self.file.as_file(), bytes)?;
        self.written += bytes.len() as u64;
        Ok(())
    }

    /// How many bytes were appended.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Its folder, from which every boot removes all files.
    pub fn folder(&self) -> &Path {
        &self.drafts.folder
    }

    /// Opens what was appended, from its start.
    pub fn read(&self) -> io::Result<File> {
        self.file.reopen()
    }

    /// A failed sync may have dropped the dirty pages, and a second would then succeed. So callers
    /// never try again: they give the temporary file up.
    pub(crate) fn sync(&self) -> io::Result<()> {
        self.drafts.disk.sync_file(self.file.as_file())
    }

    pub(crate) fn rename(&mut self, to: &Path) -> io::Result<()> {
        self.drafts.disk.rename(self.file.path(), to)?;
        self.is_renamed = true;
        Ok(())
    }
}

impl Drop for TempFile {
    fn drop(&mut self) {
        if !self.is_renamed && self.drafts.disk.remove(self.file.path()).is_err() {
            self.drafts.leftovers.lock().unwrap().push(self.file.path().to_owned());
        }
    }
}

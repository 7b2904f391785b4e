//! The files of a [`DiskIndex`](super::DiskIndex): `ID.pages`, and `ID.draft` until they are listed.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use crate::alarm::Alarm;
use crate::catalog::lock;
use crate::{Error, Result, Tuning};

const LISTED: &str = "pages";
const DRAFT: &str = "draft";

pub(super) struct DiskFolder {
    path: PathBuf,
    pub tuning: Tuning,
    pub alarm: Alarm,
    next_id: AtomicU64,
    /// Files that would not go. Any of them may hold a withdrawn deposit.
    leftovers: Mutex<BTreeSet<PathBuf>>,
}

/// A file that is removed when this is dropped, unless it was [listed](Self::list).
pub(super) struct DraftName {
    pub folder: Arc<DiskFolder>,
    pub path: PathBuf,
}

impl DiskFolder {
    /// Removes the drafts, and gives the ids of the other files, rising.
    pub fn open(path: &Path, tuning: Tuning) -> Result<(Arc<DiskFolder>, BTreeSet<u64>)> {
        let entries = match fs::read_dir(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            entries => entries.and_then(Iterator::collect).map_err(Error::at(path))?,
        };
        let (alarm, next_id, leftovers) = Default::default();
        let folder = DiskFolder { path: path.to_owned(), tuning, alarm, next_id, leftovers };
        let mut ids = BTreeSet::new();
        for file in entries.iter().map(fs::DirEntry::path) {
            let id = file.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            match id.filter(|&id| id < u64::MAX / 2 && folder.path(id) == file) {
                Some(id) => _ = ids.insert(id),
                None if file.extension().is_some_and(|it| it == DRAFT) => folder.unlink(file),
                None => {}
            }
        }
        folder.next_id.store(ids.last().map_or(0, |id| id + 1), Relaxed);
        Ok((Arc::new(folder), ids))
    }

    pub fn path(&self, id: u64) -> PathBuf {
        self.path.join(format!("{id:08}.{LISTED}"))
    }

    pub fn create_draft(self: &Arc<Self>) -> Result<(DraftName, File)> {
        let path = self.path(self.next_id.fetch_add(1, Relaxed)).with_extension(DRAFT);
        let create = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
            File::options().read(true).write(true).create(true).truncate(true).open(&path)
        };
        let file = create().map_err(Error::at(&path))?;
        Ok((DraftName { folder: self.clone(), path }, file))
    }

    pub fn remove(&self, id: u64) {
        self.unlink(self.path(id));
    }

    fn unlink(&self, path: PathBuf) {
        if let Err(error) = unless_absent(fs::remove_file(&path)) {
            tracing::warn!(%error, "cannot remove a file of unidentified spectra");
            lock(&self.leftovers).insert(path);
        }
    }

    /// Succeeds only if every file that was to be removed is gone for good.
    pub fn finish_removing(&self) -> Result<()> {
        let mut leftovers = lock(&self.leftovers);
        while let Some(path) = leftovers.first() {
            unless_absent(fs::remove_file(path)).map_err(Error::at(path))?;
            leftovers.pop_first();
        }
        drop(leftovers);
        let synced = File::open(&self.path).and_then(|folder| folder.sync_all());
        unless_absent(synced).map_err(Error::at(&self.path))
    }
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

impl DraftName {
    /// Gives the file an id above all others.
    pub fn list(self) -> Result<u64> {
        let id = self.folder.next_id.fetch_add(1, Relaxed);
        fs::rename(&self.path, self.folder.path(id)).map_err(Error::at(&self.path))?;
        Ok(id)
    }
}

impl Drop for DraftName {
    fn drop(&mut self) {
        self.folder.unlink(std::mem::take(&mut self.path));
    }
}

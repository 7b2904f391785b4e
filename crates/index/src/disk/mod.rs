//! The index of a lab's unidentified spectra, which stays on the disk. Only sightings read it.
//!
//! It knows a deposit by its digest and its reading, and not by its number. So it outlasts a rebuild
//! of the main [`Index`](crate::Index), whose snapshot says which deposits a search needs of it. A
//! file that fails a checksum is dropped, and the owner adds its deposits again from the log.

mod builder;
mod file;
mod folder;
mod group;
mod merge;
mod search;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::HashSet;
use std::path::Path;
use std::sync::{Arc, Mutex};

pub use builder::{DiskBuilder, DiskDraft};
pub use search::{DiskEffort, DiskMatch, DiskScope, DiskSearchError};

use self::file::PageFile;
use self::folder::DiskFolder;
use crate::catalog::lock;
use crate::{DepositKey, Result, Tuning};

pub struct DiskIndex {
    folder: Arc<DiskFolder>,
    /// Each deposit is in one of them. The lock is never held during I/O.
    files: Mutex<Vec<Arc<PageFile>>>,
    /// Held by whatever rewrites or removes files.
    rewriting: Mutex<()>,
}

/// How large a [`DiskIndex`] is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskUse {
    pub files: u64,
    pub spectra: u64,
    pub disk_bytes: u64,
    pub memory_bytes: u64,
}

impl DiskIndex {
    /// The folder is made when it gets its first file. What is damaged or left over is removed.
    pub fn open(folder: &Path, tuning: Tuning) -> Result<DiskIndex> {
        let (folder, ids) = DiskFolder::open(folder, tuning)?;
        let (mut files, mut held) = (Vec::new(), HashSet::new());
        // A merge removes its inputs only once its output is whole, so the newest file is right.
        for id in ids.into_iter().rev() {
            match PageFile::open(&folder, id) {
                Ok(file) if !file.keys().any(|key| held.contains(&key)) => {
                    held.extend(file.keys());
                    files.push(Arc::new(file));
                }
                Ok(_) => folder.remove(id),
                Err(error) => {
                    tracing::warn!(%error, "dropping a file of unidentified spectra");
                    folder.remove(id);
                }
            }
        }
        Ok(DiskIndex { folder, files: Mutex::new(files), rewriting: Mutex::default() })
    }

    pub fn builder(&self) -> DiskBuilder {
        DiskBuilder::new(self.folder.clone())
    }

    /// Makes a deposit searchable. A repeat is ignored.
    pub fn add(&self, draft: DiskDraft) -> Result<()> {
        let key = draft.key;
        let is_held =
            |files: &[Arc<PageFile>]| files.iter().any(|it| !it.is_damaged() && it.has(&key));
        if is_held(&lock(&self.files)) {
            return Ok(());
        }
        let file = Arc::new(draft.publish()?);
        let mut files = lock(&self.files);
        if is_held(&files) {
            drop(files);
            self.folder.remove(file.id);
        } else {
            files.push(file);
        }
        Ok(())
    }

    /// The files that are not known to be damaged.
    fn sound_files(&self) -> Vec<Arc<PageFile>> {
        lock(&self.files).iter().filter(|file| !file.is_damaged()).cloned().collect()
    }

    /// The deposits that can be searched.
    pub fn deposits(&self) -> HashSet<DepositKey> {
        self.sound_files().iter().flat_map(|file| file.keys()).collect()
    }

    pub fn size(&self) -> DiskUse {
        self.sound_files().iter().fold(DiskUse::default(), |sum, file| DiskUse {
            files: sum.files + 1,
            spectra: sum.spectra + file.spectra(),
            disk_bytes: sum.disk_bytes + file.disk_bytes(),
            memory_bytes: sum.memory_bytes + file.memory_bytes(),
        })
    }

    /// Has `listener` called when deposits must be added again: a read has met damage, for which
    /// [`Self::merge_step`] drops the file, or [`Self::retain`] has dropped a whole one.
    pub fn on_damage(&self, listener: impl Fn() + Send + Sync + 'static) {
        self.folder.alarm.listen(listener);
    }

    /// Drops the files from the page cache, so that the next search reads the disk.
    pub fn evict(&self) {
        self.sound_files().iter().for_each(|file| crate::page_cache::evict(&file.file));
    }

    /// Does one merge if one is due, and says whether it did. A large one blocks for a minute, while
    /// searches and additions go on. After an error the answers are as they were.
    pub fn merge_step(&self) -> Result<bool> {
        let _rewriting = lock(&self.rewriting);
        self.drop_damaged();
        let mut files = self.sound_files();
        files.sort_by_key(|file| file.spectra());
        let sizes = Vec::from_iter(files.iter().map(|file| file.spectra()));
        let inputs = &files[merge::due(&sizes, &self.folder.tuning)];
        if !inputs.is_empty() {
            self.rewrite(inputs, |_| true)?;
        }
        Ok(!inputs.is_empty())
    }

    /// After this, no file holds anything of the deposits that are not `wanted`, even after a power cut.
    pub fn retain(&self, is_wanted: impl Fn(&DepositKey) -> bool) -> Result<()> {
        let _rewriting = lock(&self.rewriting);
        for file in self.sound_files() {
            let inputs = std::slice::from_ref(&file);
            // An erasure must not wait for room on the disk. The others come back from the log.
            if !file.keys().all(|key| is_wanted(&key))
                && let Err(error) = self.rewrite(inputs, &is_wanted)
            {
                tracing::warn!(%error, "dropping a whole file of unidentified spectra");
                self.replace(inputs, None);
                self.folder.alarm.raise();
            }
        }
        self.drop_damaged();
        self.folder.finish_removing()
    }

    fn rewrite(
        &self,
        inputs: &[Arc<PageFile>],
        is_wanted: impl Fn(&DepositKey) -> bool,
    ) -> Result<()> {
        let output = merge::files(&self.folder, inputs, is_wanted)?;
        self.replace(inputs, output.map(|draft| draft.publish()).transpose()?);
        Ok(())
    }

    fn drop_damaged(&self) {
        let damaged =
            Vec::from_iter(lock(&self.files).iter().filter(|it| it.is_damaged()).cloned());
        self.replace(&damaged, None);
    }

    /// A search that is under way goes on reading the old files, which it has open.
    fn replace(&self, old: &[Arc<PageFile>], new: Option<PageFile>) {
        let mut files = lock(&self.files);
        files.retain(|file| old.iter().all(|it| it.id != file.id));
        files.extend(new.map(Arc::new));
        drop(files);
        old.iter().for_each(|file| self.folder.remove(file.id));
    }
}

/// For the target in `fuzz/`: opens `bytes` as a file whose checksums are right, and reads all of it.
#[doc(hidden)]
pub fn fuzz_file(folder: &Path, bytes: &[u8]) -> Result<()> {
    let (disk, _) = DiskFolder::open(folder, Tuning::default())?;
    std::fs::write(disk.path(0), file::with_checksums(bytes)).map_err(crate::Error::at(folder))?;
    let index = DiskIndex::open(folder, Tuning::default())?;
    let peaks = (1..=50).map(|nth| (nth * 20_000 + 150_000, 100)).collect();
    let query = spectra::Query { key: 50_000_000, charge: 0, peaks };
    let options = spectra::SearchOptions {
        precursor: spectra::PrecursorTolerance::Da(500.0),
        fragment: spectra::FragmentTolerance::Da(1.0),
        ..Default::default()
    };
    if let Ok(scope) = index.scope(index.deposits().into_iter().zip(1..)) {
        let _ = scope.all_matches(&options, &query, &mut || true, |_| ());
    }
    merge::files(&index.folder, &index.sound_files(), |_| true).map(drop)
}

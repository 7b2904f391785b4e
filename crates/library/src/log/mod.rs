//! The deposit log: one immutable file for each deposit, named by its digest.
//!
//! Invariants: a file gets its name only once all its bytes are synced, so a crash leaves a deposit
//! whole or absent; and a file that was once reported durable is removed only if withdrawn. The log knows no
//! deposit numbers. They are the directory's, so an old disk cannot hand one out again.

pub(crate) mod block;
mod column;
pub(crate) mod file;

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use spectra::{Provenance, TracedEntry};

use crate::disk::Disk;
use crate::drafts::{Drafts, TempFile};
use crate::{Damage, Digest, Error, Manifest, hex};

pub const LOG_FOLDER: &str = "log";
pub const DRAFTS_FOLDER: &str = "drafts";
const COPY_PREFIX: &str = ".draft-";
const FILE_ENDING: &str = ".deposit";
/// A read error may come from a loose cable or a busy file server. Only one that lasts this long
/// counts as damage, for an operator who is told of damage may retire the deposit for good.
const LASTING_FAILURE: Duration = Duration::from_secs(60);
/// So many files are looked for to tell whether the folder has been emptied.
const SAMPLE: usize = 8;

/// What is known of a deposit's file since the log was opened.
#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    Unchecked,
    Sound,
    /// Every read since then has met an error of the disk's.
    Failing(Instant),
    Damaged(Damage),
}

impl Condition {
    /// What is known after one more read, and what its caller is told.
    fn after<T>(&self, outcome: Result<T, Error>, now: Instant) -> (Condition, Result<T, Error>) {
        let damage = match (self, &outcome) {
            (_, Err(Error::Disk(error))) if is_shortage(error) => return (self.clone(), outcome),
            (_, Err(Error::Damaged(damage))) => damage.clone(),
            (Condition::Damaged(_), Err(Error::Disk(error))) => {
                Damage::Unreadable(error.to_string())
            }
            (&Condition::Failing(since), Err(Error::Disk(error))) => {
                match now - since < LASTING_FAILURE {
                    true => return (Condition::Failing(since), outcome),
                    false => Damage::Unreadable(error.to_string()),
                }
            }
            (_, Err(Error::Disk(_))) => return (Condition::Failing(now), outcome),
            // A file of a later format has passed its header's checksum, and must not be replaced.
            _ => return (Condition::Sound, outcome),
        };
        (Condition::Damaged(damage.clone()), Err(damage.into()))
    }
}

/// A want of descriptors or memory tells nothing about the file.
fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

pub struct Log {
    disk: Arc<dyn Disk>,
    root: PathBuf,
    folder: PathBuf,
    pub drafts: Arc<Drafts>,
    /// Drafts in the log's own folder, for when that is on another file system.
    pub copies: Arc<Drafts>,
    /// Never held during I/O, so that it may be taken on an async thread.
    files: Mutex<HashMap<Digest, Condition>>,
    /// Of the files that have been read.
    names: Mutex<HashMap<Digest, String>>,
    /// The provenance that a file must have, where it may have another.
    required: Mutex<HashMap<Digest, Provenance>>,
    /// Held while a file gets its name, so that two copies of one deposit do not race.
    naming: Mutex<()>,
    is_rooted: AtomicBool,
}

impl Log {
    pub fn open(disk: Arc<dyn Disk>, root: &Path) -> io::Result<Log> {
        let folder = root.join(LOG_FOLDER);
        fs::create_dir_all(&folder)?;
        let drafts = Drafts::open(disk.clone(), root.join(DRAFTS_FOLDER), "")?;
        let copies = Drafts::open(disk.clone(), folder.clone(), COPY_PREFIX)?;
        let mut files = HashMap::new();
        for file in fs::read_dir(&folder)? {
            let digest = file?.file_name().to_str().and_then(digest_of_file_name);
            files.extend(digest.map(|digest| (digest, Condition::Unchecked)));
        }
        let root = std::path::absolute(root)?;
        let (names, required, naming, is_rooted) = Default::default();
        Ok(Log {
            disk,
            root,
            folder,
            drafts,
            copies,
            files: Mutex::new(files),
            names,
            required,
            naming,
            is_rooted,
        })
    }

    pub fn path(&self, digest: &Digest) -> PathBuf {
        self.folder.join(hex(digest) + FILE_ENDING)
    }

    pub fn condition(&self, digest: &Digest) -> Option<Condition> {
        self.files.lock().unwrap().get(digest).cloned()
    }

    pub fn holds(&self, digest: &Digest) -> bool {
        self.condition(digest).is_some_and(|condition| !matches!(condition, Condition::Damaged(_)))
    }

    pub fn digests(&self) -> Vec<Digest> {
        let files = self.files.lock().unwrap();
        let held = files.iter().filter(|(_, state)| !matches!(state, Condition::Damaged(_)));
        held.map(|(digest, _)| *digest).collect()
    }

    pub fn unreadable(&self) -> Vec<Digest> {
        let files = self.files.lock().unwrap();
        let failed = files.iter().filter(|(_, state)| {
            matches!(state, Condition::Failing(_) | Condition::Damaged(Damage::Unreadable(_)))
        });
        failed.map(|(digest, _)| *digest).collect()
    }

    /// The files that have come back, and those that are gone if any of a few is. That is cheap enough
    /// to do often, and finds a folder that was removed, emptied or moved away for a while.
    pub fn moved(&self) -> Vec<Digest> {
        let listed = |is_absent: bool, most: usize| {
            let files = self.files.lock().unwrap();
            let absent = Condition::Damaged(Damage::Absent);
            let chosen = files.iter().filter(|(_, state)| (**state == absent) == is_absent);
            Vec::from_iter(chosen.map(|(digest, _)| *digest).take(most))
        };
        let is_gone = |digest: &Digest| matches!(self.path(digest).try_exists(), Ok(false));
        let mut moved = listed(true, usize::MAX);
        moved.retain(|digest| self.path(digest).exists());
        if listed(false, SAMPLE).iter().any(is_gone) {
            moved.extend(listed(false, usize::MAX).into_iter().filter(is_gone));
        }
        moved
    }

    pub fn file_count(&self) -> usize {
        self.files.lock().unwrap().len()
    }

    /// A file that comes and goes can trouble a backup, so the log gets one only on a disk of its own.
    pub fn try_write(&self) -> io::Result<()> {
        let write = |drafts: &Arc<Drafts>| {
            let mut file = drafts.create()?;
            file.append(&[0])?;
            file.sync()
        };
        write(&self.drafts)?;
        // The next deposit makes a folder that is gone, but not one behind a link.
        if !self.folder.is_symlink() && !self.folder.try_exists()? {
            return Ok(());
        }
        rustix::fs::access(&self.folder, rustix::fs::Access::WRITE_OK)?;
        if self.folder.metadata()?.dev() != self.root.join(DRAFTS_FOLDER).metadata()?.dev() {
            write(&self.copies)?;
        }
        Ok(())
    }

    /// Makes a finished temporary file durable under its deposit's digest. `name` is the one inside it.
    pub fn commit(&self, mut temp_file: TempFile, digest: &Digest, name: &str) -> io::Result<()> {
        temp_file.sync()?;
        match self.give_name(&mut temp_file, digest, name) {
            // Only trying tells, since two mounts of one file system are apart too.
            Err(error) if error.kind() == ErrorKind::CrossesDevices => {
                self.give_name(&mut self.copies.copy(&temp_file)?, digest, name)
            }
            outcome => outcome,
        }
    }

    fn give_name(&self, temp_file: &mut TempFile, digest: &Digest, name: &str) -> io::Result<()> {
        let _naming = self.naming.lock().unwrap();
        self.make_folder()?;
        if self.condition(digest) != Some(Condition::Sound) || !self.path(digest).try_exists()? {
            temp_file.rename(&self.path(digest))?;
            self.names.lock().unwrap().insert(*digest, name.to_owned());
        }
        // After a failure the name is not trusted: the next copy is renamed over it, and synced.
        self.sync_names().inspect_err(|_| self.take_back(digest))?;
        self.files.lock().unwrap().insert(*digest, Condition::Sound);
        Ok(())
    }

    /// It may have been removed since the start.
    fn make_folder(&self) -> io::Result<()> {
        match DirBuilder::new().mode(0o700).create(&self.folder) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            made => made.map(|()| self.is_rooted.store(false, Ordering::Release)),
        }
    }

    /// Removes a file that has just got a new name, for one that nobody knows of would never be
    /// erased. If it stays, it is listed as [`unreadable`](Self::unreadable), and so is looked at again.
    fn take_back(&self, digest: &Digest) {
        if self.condition(digest).is_some() {
            return;
        }
        self.names.lock().unwrap().remove(digest);
        if let Err(error) = self.disk.remove(&self.path(digest)) {
            let damage = Damage::Unreadable(error.to_string());
            self.files.lock().unwrap().insert(*digest, Condition::Damaged(damage));
        }
    }

    /// Removes a deposit's file, whole or damaged, and also one that was put there by hand.
    pub fn remove(&self, digest: &Digest) -> io::Result<()> {
        let _naming = self.naming.lock().unwrap();
        if self.condition(digest).is_none() && !self.path(digest).try_exists()? {
            return Ok(());
        }
        self.make_folder()?;
        self.disk.remove(&self.path(digest))?;
        // It stays listed until the folder is synced, so that the next try syncs again.
        self.files.lock().unwrap().insert(*digest, Condition::Damaged(Damage::Absent));
        self.sync_names()?;
        self.files.lock().unwrap().remove(digest);
        self.names.lock().unwrap().remove(digest);
        self.required.lock().unwrap().remove(digest);
        Ok(())
    }

    /// Asks the system to drop a file from its page cache.
    pub fn evict(&self, digest: &Digest) {
        if let Ok(file) = File::open(self.path(digest)) {
            self.disk.evict(&file);
        }
    }

    pub fn name_of(&self, digest: &Digest) -> Option<String> {
        self.names.lock().unwrap().get(digest).cloned()
    }

    /// Syncs the log's folder, and the first time also the two above it, which may be new.
    pub fn sync_names(&self) -> io::Result<()> {
        self.disk.sync_folder(&self.folder)?;
        if !self.is_rooted.load(Ordering::Acquire) {
            self.disk.sync_folder(&self.root)?;
            match self.root.parent().map(|parent| self.disk.sync_folder(parent)) {
                // A folder that this process cannot read is not one in which it made anything.
                Some(Err(error)) if error.kind() != ErrorKind::PermissionDenied => {
                    return Err(error);
                }
                _ => self.is_rooted.store(true, Ordering::Release),
            }
        }
        Ok(())
    }

    /// Makes the removals from a folder of the library durable, if there is such a folder.
    pub fn sync_beside(&self, name: &str) -> io::Result<()> {
        match self.disk.sync_folder(&self.root.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            synced => synced,
        }
    }

    /// Checks what is on the disk, which a good copy in the page cache would hide.
    pub fn verify(&self, digest: &Digest) -> Result<Manifest, Error> {
        self.read(digest, |source| {
            self.disk.evict(&source);
            file::verify(source, digest)
        })
    }

    pub fn replay(
        &self,
        digest: &Digest,
        visit: impl FnMut(&TracedEntry),
    ) -> Result<Manifest, Error> {
        self.read(digest, |source| file::replay(source, digest, visit))
    }

    pub fn find(
        &self,
        digest: &Digest,
        index: u32,
    ) -> Result<(Manifest, Option<TracedEntry>), Error> {
        let mut found = None;
        let keep = |entry: &TracedEntry| found = Some(entry.clone());
        let manifest = self.read(digest, |source| file::find(source, digest, index, keep))?;
        Ok((manifest, found))
    }

    /// Only the manifest is read. Any other fault shows when the whole file is.
    pub fn manifest_of(&self, digest: &Digest) -> Option<Manifest> {
        file::read_manifest(File::open(self.path(digest)).ok()?, digest).ok()
    }

    pub fn reading_of(&self, digest: &Digest) -> Option<Provenance> {
        Some(self.manifest_of(digest)?.provenance)
    }

    pub fn has_other_reading(&self, digest: &Digest, than: Provenance) -> bool {
        self.reading_of(digest).is_some_and(|found| found != than)
    }

    pub fn expect_reading(&self, digest: Digest, required: Provenance) {
        self.required.lock().unwrap().insert(digest, required);
    }

    /// Says whether the file is another reading, and so counts as damaged until a copy replaces it.
    pub fn rejects_reading(&self, digest: &Digest, required: Provenance) -> bool {
        // After a restore, the record may be another than the one that was required before.
        let has_changed =
            self.required.lock().unwrap().get(digest).is_some_and(|it| *it != required);
        if !has_changed && !self.has_other_reading(digest, required) {
            return false;
        }
        self.expect_reading(*digest, required);
        self.verify(digest).is_err()
    }

    /// Reads a file, and remembers how it was found.
    fn read(
        &self,
        digest: &Digest,
        read: impl FnOnce(File) -> Result<Manifest, Error>,
    ) -> Result<Manifest, Error> {
        let before = self.condition(digest).ok_or(Error::Damaged(Damage::Absent))?;
        let outcome = match File::open(self.path(digest)) {
            Ok(file) => read(file),
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Damage::Absent.into()),
            Err(error) => Err(error.into()),
        };
        let required = self.required.lock().unwrap().get(digest).copied();
        let outcome = outcome.and_then(|manifest| match required {
            Some(provenance) if provenance != manifest.provenance => {
                Err(Damage::OtherReading.into())
            }
            _ => Ok(manifest),
        });
        let (found, outcome) = before.after(outcome, Instant::now());
        // Unless a fresh copy took the file's place meanwhile.
        if let Some(condition) = self.files.lock().unwrap().get_mut(digest)
            && *condition == before
        {
            *condition = found;
        }
        if let Ok(manifest) = &outcome {
            self.names.lock().unwrap().insert(*digest, manifest.name.clone());
        }
        outcome
    }
}

fn digest_of_file_name(name: &str) -> Option<Digest> {
    let digits = name.strip_suffix(FILE_ENDING)?;
    let mut digest = Digest::default();
    for (place, byte) in digest.iter_mut().enumerate() {
        *byte = u8::from_str_radix(digits.get(2 * place..2 * place + 2)?, 16).ok()?;
    }
    (hex(&digest) == digits).then_some(digest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_read_error_that_lasts_is_damage_and_a_good_read_ends_it() {
        let start = Instant::now();
        let fail = |before: &Condition, after: Duration| {
            before.after::<()>(Err(io::Error::other("no").into()), start + after).0
        };
        let failing = fail(&fail(&Condition::Sound, Duration::ZERO), LASTING_FAILURE / 2);
        assert_eq!(failing, Condition::Failing(start));
        let damaged = fail(&failing, LASTING_FAILURE);
        assert_eq!(damaged, Condition::Damaged(Damage::Unreadable("no".into())));
        assert_eq!(damaged.after(Ok(()), start).0, Condition::Sound);
    }

    #[test]
    fn a_want_of_descriptors_or_memory_changes_nothing() {
        let start = Instant::now();
        for before in [Condition::Unchecked, Condition::Sound, Condition::Failing(start)] {
            for errno in [Errno::MFILE, Errno::NFILE, Errno::NOMEM] {
                let outcome = Err::<(), _>(io::Error::from(errno).into());
                assert_eq!(before.after(outcome, start + LASTING_FAILURE).0, before);
            }
        }
    }

    #[test]
    fn a_file_that_cannot_be_opened_for_a_minute_is_lost_and_a_new_copy_mends_it() {
        let (root, digest) = (tempfile::tempdir().unwrap(), [1; 32]);
        let log = Log::open(Arc::new(crate::disk::RealDisk), root.path()).unwrap();
        let commit = || log.commit(log.drafts.create().unwrap(), &digest, "run").unwrap();
        commit();
        // Not even root can open a link to itself.
        let path = log.path(&digest);
        fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
        assert!(matches!(log.verify(&digest), Err(Error::Disk(_))));
        assert!(log.holds(&digest) && log.unreadable() == [digest]);

        let long_ago = Instant::now() - LASTING_FAILURE;
        log.files.lock().unwrap().insert(digest, Condition::Failing(long_ago));
        assert!(matches!(log.verify(&digest), Err(Error::Damaged(Damage::Unreadable(_)))));
        assert!(!log.holds(&digest));
        commit();
        assert!(log.holds(&digest) && path.is_file());
    }
}

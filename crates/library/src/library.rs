//! The log and the index, kept in step.

use std::cell::Cell;
use std::collections::HashMap;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex};

use index::{DiskIndex, Index, ReadingId, Room, SegmentBuilder, Tuning};
use spectra::{Bins, DepositEntry, Entry, Provenance, ShortDigest, TracedEntry};

use crate::deposit_builder::{BuilderThread, Built, DepositBuilder};
use crate::disk::{Disk, RealDisk};
use crate::drafts::TempFile;
use crate::format::{LogLevel, version_for};
use crate::log::file::{self, DepositWriter};
use crate::log::{Condition, DRAFTS_FOLDER, LOG_FOLDER, Log};
use crate::{Damage, Digest, EntriesDigest, Error, HashSorter, Manifest};

pub const INDEX_FOLDER: &str = "index";
/// Within that.
const UNIDENTIFIED_FOLDER: &str = "unidentified";

/// The readings of the releases that kept no digest of their entries all count as one.
pub(crate) fn id_of(reading: Provenance) -> ReadingId {
    reading.entries.unwrap_or([u8::MAX; _])
}

/// It stays on the disk wherever the main index is.
fn open_unidentified(folder: &Path) -> index::Result<Arc<DiskIndex>> {
    let folder = folder.join(INDEX_FOLDER).join(UNIDENTIFIED_FOLDER);
    DiskIndex::open(&folder, Tuning::default()).map(Arc::new)
}

/// A deposit whose file and segment are made, and that is not in the log yet.
pub struct DepositDraft {
    writer: DepositWriter,
    built: Built,
    provenance: Provenance,
}

impl DepositDraft {
    /// Whether it is of this deposit, with this link.
    pub fn is_of(&self, digest: &Digest, replaces: Option<ShortDigest>) -> bool {
        (self.writer.digest, self.provenance.replaces) == (*digest, replaces)
    }
}

/// Methods that return a `Result` or change the index wait for the disk. The others do not.
pub struct Library {
    pub(crate) log: Log,
    index: Index,
    pub(crate) unidentified: Arc<DiskIndex>,
    /// Held while that gains a deposit from the log, so that a purge misses none.
    pub(crate) tending: Mutex<()>,
    pub(crate) unidentified_failure: Mutex<Option<String>>,
    /// On the folder of an index in shared memory.
    pub(crate) index_lock: Option<File>,
    /// Segments of deposits that are durable and wait for their numbers.
    pub(crate) staged: Mutex<HashMap<Digest, Built>>,
    /// Deposits that this process has prefilled and not yet installed. It need not read them back.
    pub(crate) prefilled: Mutex<HashMap<Digest, Manifest>>,
}

impl Library {
    /// Opens the library in `folder`, or starts an empty one. Files are checked as they are read.
    pub fn open(folder: &Path) -> Result<Library, Error> {
        Library::open_on(Arc::new(RealDisk), folder)
    }

    /// The same with an empty index that has no files. Those of an earlier run are removed.
    pub fn open_with_index_in_memory(folder: &Path) -> Result<Library, Error> {
        let log = Log::open(Arc::new(RealDisk), folder)?;
        Index::remove(folder.join(INDEX_FOLDER))?;
        Ok(Library::new(log, Index::in_memory(), open_unidentified(folder)?))
    }

    pub(crate) fn open_on(disk: Arc<dyn Disk>, folder: &Path) -> Result<Library, Error> {
        let (log, index) = (Log::open(disk, folder)?, Index::open(folder.join(INDEX_FOLDER))?);
        Ok(Library::new(log, index, open_unidentified(folder)?))
    }

    pub(crate) fn new(log: Log, index: Index, unidentified: Arc<DiskIndex>) -> Library {
        Library {
            log,
            index,
            unidentified,
            tending: Mutex::default(),
            unidentified_failure: Mutex::default(),
            index_lock: None,
            staged: Mutex::default(),
            prefilled: Mutex::default(),
        }
    }

    /// Limits the memory of the index.
    pub fn keep_within(&mut self, room: Room) {
        self.index.keep_within(room);
    }

    /// Makes a deposit durable and builds its segment. After the first `Err` among the entries,
    /// which is handed back as the inner error, nothing of the deposit is kept.
    pub fn stage<E>(
        &self,
        name: &str,
        digest: Digest,
        entries: impl Iterator<Item = Result<Entry, E>>,
    ) -> Result<Result<Manifest, E>, Error> {
        self.stage_as(Provenance::default(), name, digest, entries)
    }

    /// The same with a provenance, which gets the digest of the entries if its revision has one.
    pub fn stage_as<E>(
        &self,
        provenance: Provenance,
        name: &str,
        digest: Digest,
        entries: impl Iterator<Item = Result<Entry, E>>,
    ) -> Result<Result<Manifest, E>, Error> {
        let entries = entries.map(|entry| entry.map(TracedEntry::from));
        self.stage_with(self.index.builder(), LogLevel::Sixteen, provenance, name, digest, entries)
    }

    /// The same for entries of any kind, with a `builder` of this library's index. Reading stops
    /// once that has failed.
    pub fn stage_with<E>(
        &self,
        builder: SegmentBuilder,
        level: LogLevel,
        provenance: Provenance,
        name: &str,
        digest: Digest,
        entries: impl Iterator<Item = Result<TracedEntry, E>>,
    ) -> Result<Result<Manifest, E>, Error> {
        match self.draft(builder, level, provenance, digest, entries)? {
            Ok(draft) => self.stage_draft(draft, name).map(Ok),
            Err(problem) => Ok(Err(problem)),
        }
    }

    /// Does all the work of [`stage_with`](Self::stage_with) that leaves no trace if it is dropped.
    pub fn draft<E>(
        &self,
        builder: SegmentBuilder,
        level: LogLevel,
        provenance: Provenance,
        digest: Digest,
        entries: impl Iterator<Item = Result<TracedEntry, E>>,
    ) -> Result<Result<DepositDraft, E>, Error> {
        let version = version_for(provenance.revision, level);
        let builder = DepositBuilder::new(builder, Some(self.unidentified.builder()));
        std::thread::scope(|threads| {
            let (mut builder, has_failed) =
                (BuilderThread::new(threads, builder), Cell::new(false));
            let entries = entries.take_while(|_| !has_failed.get());
            let index = |entry| has_failed.set(!builder.push(entry));
            let writer = match self.write(digest, version, entries, index)? {
                Ok(writer) => writer,
                Err(problem) => return Ok(Err(problem)),
            };
            let provenance = writer.provenance(provenance);
            let built = builder.join().finish(digest, id_of(provenance))?;
            Ok(Ok(DepositDraft { writer, built, provenance }))
        })
    }

    pub fn stage_draft(&self, draft: DepositDraft, name: &str) -> Result<Manifest, Error> {
        let DepositDraft { writer, built, provenance } = draft;
        let (digest, bins) = (writer.digest, built.identified.bins().clone());
        let manifest =
            self.commit(writer, name, bins, self.log.file_count() as u32 + 1, provenance)?;
        self.staged.lock().unwrap().insert(digest, built);
        Ok(manifest)
    }

    /// Writes a deposit's entries to a temporary file, and hands each on to `also`.
    pub(crate) fn write<E>(
        &self,
        digest: Digest,
        version: u8,
        entries: impl Iterator<Item = Result<TracedEntry, E>>,
        mut also: impl FnMut(DepositEntry),
    ) -> Result<Result<DepositWriter, E>, Error> {
        let mut writer = DepositWriter::of_version(self.temp_file()?, digest, version)?;
        for traced in entries {
            let traced = match traced {
                Ok(traced) => traced,
                Err(problem) => return Ok(Err(problem)),
            };
            writer.push(&traced)?;
            also(traced.entry);
        }
        if writer.counts[0] == 0 { Err(Error::Empty) } else { Ok(Ok(writer)) }
    }

    pub(crate) fn commit(
        &self,
        writer: DepositWriter,
        name: &str,
        bins: Bins,
        order: u32,
        provenance: Provenance,
    ) -> Result<Manifest, Error> {
        let (digest, [spectra, unidentified], name) = (writer.digest, writer.counts, name.into());
        let manifest = Manifest { name, spectra, bins, order, provenance, unidentified };
        self.keep(writer.finish(&manifest)?, &digest, manifest)
    }

    /// A sound file stays. If it is another reading of the same bytes, this one must not be indexed.
    fn keep(&self, file: TempFile, digest: &Digest, manifest: Manifest) -> Result<Manifest, Error> {
        self.log.commit(file, digest, &manifest.name)?;
        match self.log.has_other_reading(digest, manifest.provenance) {
            true => Err(Damage::OtherReading.into()),
            false => Ok(manifest),
        }
    }

    /// Like [`stage`](Self::stage), for a copy of the file that another node [`export`]ed.
    ///
    /// [`export`]: Self::export
    pub fn import(&self, digest: Digest, copy: TempFile) -> Result<Manifest, Error> {
        let mut builder =
            DepositBuilder::new(self.index.builder(), Some(self.unidentified.builder()));
        let manifest = file::replay(copy.read()?, &digest, |it| builder.push(&it.entry))?;
        let built = builder.finish(digest, id_of(manifest.provenance))?;
        let manifest = self.keep(copy, &digest, manifest)?;
        self.staged.lock().unwrap().insert(digest, built);
        Ok(manifest)
    }

    /// The same for the log alone. A node that lacks many deposits indexes them together afterwards.
    pub fn restore(&self, digest: Digest, copy: TempFile) -> Result<Manifest, Error> {
        let manifest = file::replay(copy.read()?, &digest, |_| ())?;
        self.keep(copy, &digest, manifest)
    }

    /// Opens a deposit's file, to be copied to another node of the lab.
    pub fn export(&self, digest: &Digest) -> Result<File, Error> {
        Ok(File::open(self.log.path(digest))?)
    }

    /// A scratch file on the library's disk.
    pub fn temp_file(&self) -> Result<TempFile, Error> {
        Ok(self.log.drafts.create()?)
    }

    /// Writes and syncs one byte, to see whether the disks of the drafts and the log answer.
    pub fn try_write(&self) -> Result<(), Error> {
        Ok(self.log.try_write()?)
    }

    /// Reads a deposit's whole file. The library no longer [`holds`](Self::holds) one that is
    /// corrupt, or that has been unreadable for a minute.
    pub fn verify(&self, digest: &Digest) -> Result<Manifest, Error> {
        self.log.verify(digest)
    }

    /// Makes sure that a file which was merely found in the log is whole and durable. A process that
    /// was killed may have left it named but not yet synced.
    pub fn verify_and_sync(&self, digest: &Digest) -> Result<Manifest, Error> {
        if let Some(manifest) = self.prefilled.lock().unwrap().get(digest) {
            return Ok(manifest.clone());
        }
        let manifest = self.log.verify(digest)?;
        self.log.sync_names()?;
        Ok(manifest)
    }

    /// Visits a deposit's entries, with every peak as it was deposited.
    pub fn replay(
        &self,
        digest: &Digest,
        visit: impl FnMut(&TracedEntry),
    ) -> Result<Manifest, Error> {
        self.log.replay(digest, visit)
    }

    /// A deposit's entry with this index, if it has one. It reads the whole file.
    pub fn entry(
        &self,
        digest: &Digest,
        index: u32,
    ) -> Result<(Manifest, Option<TracedEntry>), Error> {
        self.log.find(digest, index)
    }

    /// A file without a name on the library's disk.
    pub fn scratch_file(&self) -> std::io::Result<File> {
        tempfile::tempfile_in(&self.log.drafts.folder)
    }

    /// One that sorts on the library's disk.
    pub fn hash_sorter(&self) -> HashSorter {
        HashSorter::new(self.log.drafts.folder.clone())
    }

    /// Works the digest out from the log, for a deposit whose provenance has none.
    pub fn digest_entries(&self, digest: &Digest) -> Result<(Manifest, ShortDigest), Error> {
        let mut entries = EntriesDigest::default();
        let manifest = self.replay(digest, |it| entries.push(&it.entry))?;
        Ok((manifest, entries.finish()))
    }

    /// Whether the log has this deposit, for all that is known.
    pub fn holds(&self, digest: &Digest) -> bool {
        self.log.holds(digest)
    }

    /// What is wrong with a deposit that the log does not hold.
    pub fn damage_of(&self, digest: &Digest) -> Damage {
        match self.log.condition(digest) {
            Some(Condition::Damaged(damage)) => damage,
            _ => Damage::Absent,
        }
    }

    /// Whether the deposit's file has been neither written nor read since the library was opened.
    pub fn is_unchecked(&self, digest: &Digest) -> bool {
        self.log.condition(digest) == Some(Condition::Unchecked)
    }

    /// The deposits whose files could not be read at the last try, which may pass.
    pub fn unreadable(&self) -> Vec<Digest> {
        self.log.unreadable()
    }

    /// The deposits whose files are found to have gone or come back behind the library's back. They
    /// count as before until they are [verified](Self::verify). It waits for the disk.
    pub fn moved(&self) -> Vec<Digest> {
        self.log.moved()
    }

    /// Every deposit that the log [`holds`](Self::holds), in no order.
    pub fn digests(&self) -> Vec<Digest> {
        self.log.digests()
    }

    /// It mostly reads no more of the file. One that fails is [verified](Self::verify).
    pub fn manifest(&self, digest: &Digest) -> Result<Manifest, Error> {
        self.log.manifest_of(digest).map_or_else(|| self.verify(digest), Ok)
    }

    /// That of the file in the log, if its manifest can be read. It waits for the disk.
    pub fn reading_of(&self, digest: &Digest) -> Option<Provenance> {
        self.log.reading_of(digest)
    }

    /// The same bytes may have been read twice, before an upgrade and after it. Only the reading that
    /// was recorded is the deposit, so after this a copy of the other can no longer be installed.
    pub fn require_reading(&self, digest: &Digest, recorded: Provenance) {
        if self.log.rejects_reading(digest, recorded) {
            self.unstage(digest);
        }
    }

    /// The same without waiting for the disk. Another reading is found when its file is next read.
    pub fn expect_reading(&self, digest: Digest, recorded: Provenance) {
        self.log.expect_reading(digest, recorded);
    }

    /// Makes a deposit searchable under its number. Doing so again changes nothing.
    pub fn install(&self, digest: &Digest, number: u32) -> Result<(), Error> {
        let built = self.staged.lock().unwrap().remove(digest);
        self.prefilled.lock().unwrap().remove(digest);
        if let Some(held) = self.index.digest_of(number) {
            return if held == *digest { Ok(()) } else { Err(Error::Renumbered(number)) };
        }
        let Built { identified, unidentified } = built.map_or_else(|| self.rebuild(digest), Ok)?;
        if let Some(Err(error)) = unidentified.map(|draft| self.unidentified.add(draft)) {
            tracing::warn!(%error, "a deposit's unidentified spectra must be indexed again");
        }
        self.index.install(number, *digest, identified).map_err(|error| match error {
            index::Error::NumberTaken(number) => Error::Renumbered(number),
            error => error.into(),
        })
    }

    /// The name in a deposit's file, if that has been read or written since the library was opened.
    pub fn name_of(&self, digest: &Digest) -> Option<String> {
        self.log.name_of(digest)
    }

    /// Removes a deposit's file and any staged segment. The index is purged apart from this.
    pub fn erase(&self, digest: &Digest) -> Result<(), Error> {
        self.unstage(digest);
        Ok(self.log.remove(digest)?)
    }

    /// Tries again to remove the drafts and the files of the index that would not go.
    pub fn remove_leftovers(&self) -> Result<(), Error> {
        let drafts = self.log.drafts.remove_leftovers().and(self.log.copies.remove_leftovers());
        self.index.remove_leftovers()?;
        Ok(drafts?)
    }

    /// After this, not even a power cut brings back a draft or a file of the index that was given up.
    /// Nothing is erased for certain while this fails.
    pub fn finish_erasing(&self) -> Result<(), Error> {
        self.remove_leftovers()?;
        Ok([INDEX_FOLDER, DRAFTS_FOLDER, LOG_FOLDER]
            .iter()
            .try_for_each(|name| self.log.sync_beside(name))?)
    }

    /// Drops what is kept in memory for a deposit that need not be installed.
    pub fn unstage(&self, digest: &Digest) {
        self.prefilled.lock().unwrap().remove(digest);
        self.staged.lock().unwrap().remove(digest);
    }

    fn rebuild(&self, digest: &Digest) -> Result<Built, Error> {
        let mut builder = DepositBuilder::new(self.index.builder(), None);
        let manifest = self.log.replay(digest, |it| builder.push(&it.entry))?;
        Ok(builder.finish(*digest, id_of(manifest.provenance))?)
    }

    /// Whether the index was built from other entries than are `recorded` for one of these files.
    pub fn has_indexed_other_reading(
        &self,
        recorded: impl IntoIterator<Item = (Digest, Provenance)>,
    ) -> bool {
        let indexed = HashMap::<_, _>::from_iter(self.index.snapshot().readings());
        recorded.into_iter().any(|(file, it)| indexed.get(&file).is_some_and(|id| *id != id_of(it)))
    }

    /// Empties the index. Every deposit must then be installed again.
    pub fn clear_index(&self) {
        self.index.clear();
    }

    /// After this, not even a power cut brings back what was cleared.
    pub fn finish_clearing_index(&self) -> Result<(), Error> {
        self.index.remove_leftovers()?;
        Ok(self.log.sync_beside(INDEX_FOLDER)?)
    }

    pub fn index(&self) -> &Index {
        &self.index
    }
}

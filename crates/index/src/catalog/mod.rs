//! The set of live layers, and the ways in which it changes.

mod bulk;
mod merge;
mod policy;
mod scrub;
#[cfg(test)]
mod tests;

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};

pub use bulk::Bulk;
pub use policy::MergeBudget;
pub use scrub::Scrubbed;

use crate::folder::{Folder, Name};
use crate::layer::{Header, HeldDeposit, Layer};
use crate::recovery::recover;
use crate::segment::Segment;
use crate::writer::{Unlisted, Writer, must_last};
use crate::{Error, Result, Room, SegmentBuilder, Snapshot, Staged, Tuning};

pub struct Index {
    writer: Arc<Writer>,
    room: Room,
    state: Mutex<State>,
    bulk_ended: Condvar,
    /// Held by whatever rewrites or removes the files of live layers, one segment at a time.
    rewriting: Mutex<merge::Turns>,
}

#[derive(Default)]
struct State {
    current: Arc<Snapshot>,
    /// The deposits that a [`Bulk`] is building.
    in_bulk: HashSet<u32>,
    /// The digests of the deposits that merges leave out.
    purged: HashSet<[u8; 32]>,
}

impl State {
    fn change(&mut self, change: impl FnOnce(&mut Vec<Layer>)) {
        let mut layers = self.current.layers().to_vec();
        change(&mut layers);
        self.current = Arc::new(Snapshot::new(layers));
    }
}

impl Index {
    /// Opens or creates the index in `dir`. What is damaged is removed, and is then absent from
    /// [`Self::deposits`].
    pub fn open(dir: impl AsRef<Path>) -> Result<Index> {
        Index::open_tuned(dir, Tuning::default())
    }

    pub fn open_tuned(dir: impl AsRef<Path>, tuning: Tuning) -> Result<Index> {
        Index::open_folder(dir.as_ref(), tuning, false)
    }

    /// For a `dir` in shared memory, which nobody else may write to. Its files are searched in place,
    /// so the index takes its memory once, and outlasts the process.
    pub fn open_shared(dir: impl AsRef<Path>) -> Result<Index> {
        Index::open_folder(dir.as_ref(), Tuning::default(), true)
    }

    fn open_folder(dir: &Path, tuning: Tuning, is_shared: bool) -> Result<Index> {
        let (mut folder, files) = Folder::open(dir)?;
        folder.is_shared = is_shared;
        let writer = Writer { tuning, folder, ..Writer::default() };
        let layers = recover(&writer.folder, &files, &writer.alarm);
        Ok(Index::new(writer, layers))
    }

    /// Removes the files of an index that is not open, if there are any.
    pub fn remove(dir: impl AsRef<Path>) -> Result<()> {
        let dir = dir.as_ref();
        if !dir.try_exists().map_err(Error::at(dir))? {
            return Ok(());
        }
        let (folder, files) = Folder::open(dir)?;
        files.into_values().flatten().for_each(|name| folder.remove(name));
        folder.remove_leftovers()
    }

    /// The memory that opening the index in `dir` would take.
    pub fn bytes_to_open(dir: impl AsRef<Path>) -> u64 {
        let files = std::fs::read_dir(dir).into_iter().flatten().flatten();
        files
            .filter_map(|it| File::open(it.path()).ok())
            .map(|it| Segment::bytes_to_open(&it))
            .sum()
    }

    /// An empty index that has no files, and so is gone when its process is.
    pub fn in_memory() -> Index {
        Index::new(Writer::default(), Vec::new())
    }

    fn new(writer: Writer, layers: Vec<Layer>) -> Index {
        let state = State { current: Arc::new(Snapshot::new(layers)), ..State::default() };
        let (room, bulk_ended, rewriting) = Default::default();
        Index { writer: Arc::new(writer), room, state: Mutex::new(state), bulk_ended, rewriting }
    }

    /// Limits builds and merges. A purge goes on regardless, since it makes room.
    pub fn keep_within(&mut self, room: Room) {
        self.room = self.usable(room);
    }

    /// An index without files has no disk to go on with.
    fn usable(&self, room: Room) -> Room {
        if self.is_in_memory() { room.without_disk() } else { room }
    }

    pub fn is_in_memory(&self) -> bool {
        self.writer.folder.is_in_memory()
    }

    /// Has `listener` called when a search meets damage. [`Self::merge_step`] then reports it.
    pub fn on_damage(&self, listener: impl Fn() + Send + Sync + 'static) {
        self.writer.alarm.listen(listener);
    }

    /// The index as it is now. Later changes do not touch it.
    pub fn snapshot(&self) -> Arc<Snapshot> {
        lock(&self.state).current.clone()
    }

    /// The (number, digest) of each deposit held, in order of number.
    pub fn deposits(&self) -> Vec<(u32, [u8; 32])> {
        self.snapshot().deposits()
    }

    /// The digest of the deposit that is held under this number. Waits while a [`Bulk`] builds it.
    pub fn digest_of(&self, number: u32) -> Option<[u8; 32]> {
        self.state_after_bulk(&[number]).current.digest_of(number)
    }

    fn state_after_bulk(&self, numbers: &[u32]) -> MutexGuard<'_, State> {
        self.state_when(|state| !numbers.iter().any(|number| state.in_bulk.contains(number)))
    }

    fn state_when(&self, is_free: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let state = self.bulk_ended.wait_while(lock(&self.state), |state| !is_free(state));
        state.unwrap_or_else(PoisonError::into_inner)
    }

    pub fn builder(&self) -> SegmentBuilder {
        self.builder_within(self.room.clone())
    }

    /// The same with a limit of its own.
    pub fn builder_within(&self, room: Room) -> SegmentBuilder {
        SegmentBuilder::new(self.writer.clone(), self.usable(room))
    }

    /// Makes a staged deposit searchable, as `number` (from 1, in any order). A repeat is ignored.
    pub fn install(&self, number: u32, digest: [u8; 32], staged: Staged) -> Result<()> {
        assert_ne!(number, 0, "deposits are numbered from 1");
        let mut state = self.state_after_bulk(&[number]);
        if let Some(held) = state.current.digest_of(number) {
            return if held == digest { Ok(()) } else { Err(Error::NumberTaken(number)) };
        }
        if state.current.has_spectra_of(number) {
            return Err(Error::NumberTaken(number));
        }
        let deposit = HeldDeposit {
            number,
            spectra: staged.spectra() as u32,
            digest,
            reading: staged.reading,
            unidentified: staged.unidentified,
        };
        self.list(&mut state, staged.unlisted, vec![deposit]);
        Ok(())
    }

    /// The disk cannot make this fail: a layer whose header could not be saved is served all the
    /// same, and is found absent at the next start.
    fn list(&self, state: &mut State, mut unlisted: Unlisted, deposits: Vec<HeldDeposit>) {
        deposits.iter().for_each(|deposit| _ = state.purged.remove(&deposit.digest));
        let header = Header::new(unlisted.layer, unlisted.stamp, Vec::new(), deposits);
        if let Err(error) = self.save_header(&header) {
            tracing::warn!(%error, "a restart will index some deposits again");
        }
        let layer = Layer::new(header, std::mem::take(&mut unlisted.segments));
        state.change(|layers| layers.push(layer));
    }

    fn save_header(&self, header: &Header) -> Result<()> {
        let (name, bytes) = (Name::Layer(header.id), header.encode());
        self.writer.folder.write(name, &bytes, must_last(header.spectra))
    }

    /// Tries again to remove the files that would not go, and fails if one stays.
    pub fn remove_leftovers(&self) -> Result<()> {
        self.writer.folder.remove_leftovers()
    }

    /// Forgets every deposit.
    pub fn clear(&self) {
        let _rewriting = lock(&self.rewriting);
        let mut state = lock(&self.state);
        let before = std::mem::take(&mut state.current);
        let files = || before.layers().iter().flat_map(Layer::files);
        self.writer.folder.give_up(files());
        drop(state);
        files().for_each(|name| self.writer.folder.remove(name));
    }
}

/// A snapshot is replaced whole, so a panic elsewhere cannot leave it half changed.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

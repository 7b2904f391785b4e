//! The set of live segments, and the three ways it changes: install, merge and clear.
//!
//! There is no manifest. Each segment names its deposits and appears by one rename, and a merge
//! removes its inputs only afterwards. So whenever a crash comes, the files that verify are a
//! valid index once those superseded by a larger one are set aside.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use crate::folder::{self, Folder};
use crate::segment::{HeldDeposit, Segment, SegmentWriter};
use crate::{Error, Result, SegmentBuilder, Snapshot, Staged, Tuning, merge};

/// A merge this large is synced before its inputs go: a power cut would otherwise cost a long
/// rebuild.
const SYNC_ROWS: u64 = 500_000;

pub struct Index {
    tuning: Tuning,
    folder: Arc<Folder>,
    current: Mutex<Arc<Snapshot>>,
    /// Held for the length of a merge. It names the last merge's output until that is resident.
    merging: Mutex<Weak<Segment>>,
}

impl Index {
    /// Opens or creates the index in `dir`. What is damaged is removed, and is then absent from
    /// [`Self::deposits`].
    pub fn open(dir: impl AsRef<Path>) -> Result<Index> {
        Index::open_tuned(dir, Tuning::default())
    }

    pub fn open_tuned(dir: impl AsRef<Path>, tuning: Tuning) -> Result<Index> {
        assert!(tuning.run_bytes <= 1 << 30, "annotations are found by 32-bit offsets");
        let (folder, paths) = Folder::open(dir.as_ref())?;
        let mut segments = Vec::new();
        for path in paths {
            match Segment::open(&path) {
                Ok(segment) => segments.push(Arc::new(segment)),
                Err(error) => {
                    tracing::warn!(%error, "dropping a segment, to be rebuilt from the log");
                    folder::remove(&path);
                }
            }
        }
        segments.sort_by_key(|segment| Reverse(segment.deposits().len()));
        let mut held = HashSet::new();
        segments.retain(|segment| {
            let numbers = segment.deposits().iter().map(|deposit| deposit.number);
            let is_superseded = numbers.clone().any(|number| held.contains(&number));
            if is_superseded {
                folder::remove(&segment.path);
            } else {
                held.extend(numbers);
            }
            !is_superseded
        });
        let current = Mutex::new(Arc::new(Snapshot::new(segments)));
        Ok(Index { tuning, folder: Arc::new(folder), current, merging: Mutex::default() })
    }

    /// The index as it is now. Later changes do not touch it.
    pub fn snapshot(&self) -> Arc<Snapshot> {
        lock(&self.current).clone()
    }

    /// The (number, digest) of each deposit held, in order of number.
    pub fn deposits(&self) -> Vec<(u32, [u8; 32])> {
        self.snapshot().deposits()
    }

    pub fn builder(&self) -> SegmentBuilder {
        SegmentBuilder::new(self.folder.clone(), self.tuning)
    }

    /// Makes a staged deposit searchable, as `number` (from 1, in any order). A repeat is ignored.
    ///
    /// The disk cannot make this fail: a segment that could not be saved is served from its map,
    /// and is found absent at the next start.
    pub fn install(&self, number: u32, digest: [u8; 32], staged: Staged) -> Result<()> {
        assert_ne!(number, 0, "deposits are numbered from 1");
        let Staged { draft, mut segment, .. } = staged;
        let numbered = segment.number(HeldDeposit { number, digest }, &draft);
        let mut current = lock(&self.current);
        if let Some(held) = current.segments().iter().find_map(|segment| segment.deposit(number)) {
            return if held.digest == digest { Ok(()) } else { Err(Error::NumberTaken(number)) };
        }
        match numbered.and_then(|()| draft.publish()) {
            Ok(path) => segment.path = path,
            Err(error) => tracing::warn!(%error, number, "a restart will index this deposit again"),
        }
        let segments = current.segments().iter().cloned().chain([Arc::new(segment)]).collect();
        *current = Arc::new(Snapshot::new(segments));
        Ok(())
    }

    /// Forgets every deposit.
    pub fn clear(&self) {
        let mut current = lock(&self.current);
        current.segments().iter().for_each(|segment| folder::remove(&segment.path));
        *current = Arc::default();
    }

    /// Does one merge if one is due, and says whether it did. It blocks, for seconds in a large
    /// lab, while searches and installs go on. After an error the index is as it was.
    ///
    /// Call it until it says no, and drop older snapshots in between.
    pub fn merge_step(&self) -> Result<bool> {
        self.merge(merge::first_to_merge)
    }

    /// Merges everything into one segment.
    pub fn merge_all(&self) -> Result<()> {
        while self.merge(|rows| (rows.len() > 1).then_some(0))? {}
        Ok(())
    }

    fn merge(&self, first_to_merge: impl FnOnce(&[u64]) -> Option<usize>) -> Result<bool> {
        let mut last_output = lock(&self.merging);
        // Only now, when its inputs are gone, so that a lab never needs the memory for both.
        if let Some(segment) = std::mem::take(&mut *last_output).upgrade() {
            segment.read_in()?;
        }
        let before = self.snapshot();
        let Some(first) = first_to_merge(&before.segment_rows()) else { return Ok(false) };
        let inputs = &before.segments()[first..];

        // Damage since the start must not gain a fresh checksum.
        inputs.iter().try_for_each(|input| input.read_in().and_then(|()| input.verify()))?;
        let mut deposits: Vec<_> =
            inputs.iter().flat_map(|input| input.deposits()).copied().collect();
        deposits.sort_unstable_by_key(|deposit| deposit.number);
        let rows: u64 = inputs.iter().map(|input| input.rows()).sum();
        let with_fragment_index = rows >= self.tuning.fragment_index_rows;
        let mut writer = SegmentWriter::new(self.folder.draft()?, with_fragment_index);
        merge::interleave(inputs.iter().map(|input| &**input), &mut writer)?;
        let (draft, trailer) = writer.finish(deposits)?;
        let mut merged = Segment::from_draft(&draft, trailer)?;
        if rows >= SYNC_ROWS {
            draft.file.sync_data().map_err(Error::at(&draft.path))?;
        }

        let mut current = lock(&self.current);
        let is_input = |segment: &Arc<Segment>| inputs.iter().any(|one| Arc::ptr_eq(one, segment));
        let mut segments = current.segments().to_vec();
        segments.retain(|segment| !is_input(segment));
        if segments.len() + inputs.len() != current.segments().len() {
            // The index was cleared meanwhile.
            return Ok(true);
        }
        merged.path = draft.publish()?;
        let merged = Arc::new(merged);
        *last_output = Arc::downgrade(&merged);
        segments.push(merged);
        *current = Arc::new(Snapshot::new(segments));
        // Quick, as the files are still mapped; and under the lock, so that no `clear` misses them.
        inputs.iter().for_each(|input| folder::remove(&input.path));
        Ok(true)
    }
}

/// A snapshot is replaced whole, so a panic elsewhere cannot leave it half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

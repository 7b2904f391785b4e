//! How much memory the indexes of this process take, and whether one may take more.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Error, Result};

static MAPPED: AtomicU64 = AtomicU64::new(0);
static EXPECTED: AtomicU64 = AtomicU64::new(0);
static ON_DISK: AtomicU64 = AtomicU64::new(0);

/// Bytes of segments, live or not, and of the spectra that wait to become segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUse {
    pub mapped: u64,
    /// What the same spectra may come to take, in a merge or a rebuild.
    pub expected: u64,
    /// Of the segments that have no room in memory. They are among the expected.
    pub on_disk: u64,
}

impl MemoryUse {
    pub fn of_this_process() -> MemoryUse {
        let [mapped, expected, on_disk] = [&MAPPED, &EXPECTED, &ON_DISK].map(|it| it.load(Relaxed));
        MemoryUse { mapped, expected, on_disk }
    }
}

/// A share of [`MemoryUse::of_this_process`], until it is dropped.
#[derive(Default)]
pub(crate) struct Claim(MemoryUse);

impl Claim {
    pub fn on_disk(bytes: usize) -> Claim {
        let mut claim = Claim::default();
        claim.change_to(MemoryUse { mapped: 0, expected: bytes as u64, on_disk: bytes as u64 });
        claim
    }

    pub fn bytes_on_disk(&self) -> u64 {
        self.0.on_disk
    }

    pub fn set(&mut self, mapped: usize, expected: usize) {
        self.change_to(MemoryUse { mapped: mapped as u64, expected: expected as u64, on_disk: 0 });
    }

    fn change_to(&mut self, now: MemoryUse) {
        let before = std::mem::replace(&mut self.0, now);
        MAPPED.fetch_add(now.mapped.wrapping_sub(before.mapped), Relaxed);
        EXPECTED.fetch_add(now.expected.wrapping_sub(before.expected), Relaxed);
        ON_DISK.fetch_add(now.on_disk.wrapping_sub(before.on_disk), Relaxed);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.set(0, 0);
    }
}

type Question<Answer> = Arc<dyn Fn() -> std::result::Result<Answer, String> + Send + Sync>;

/// Says whether a build may go on, or else why not. It is asked before the build's first spectrum,
/// and after each run and each segment that the build has made.
#[derive(Clone)]
pub struct Room {
    check: Question<()>,
    spare: Option<Question<u64>>,
}

impl Room {
    pub fn new(
        check: impl Fn() -> std::result::Result<(), String> + Send + Sync + 'static,
    ) -> Room {
        Room { check: Arc::new(check), spare: None }
    }

    /// A build that lacks room has then *outgrown* the memory, and goes on with the disk's help.
    /// `spare` says how many more bytes of its segments may be in memory all the same, or why there
    /// is too little even to begin such work.
    pub fn or_disk(
        self,
        spare: impl Fn() -> std::result::Result<u64, String> + Send + Sync + 'static,
    ) -> Room {
        Room { spare: Some(Arc::new(spare)), ..self }
    }

    pub(crate) fn without_disk(self) -> Room {
        Room { spare: None, ..self }
    }

    pub(crate) fn check(&self) -> Result<()> {
        (self.check)().map_err(Error::NoRoom)
    }

    pub(crate) fn is_outgrown(&self) -> Result<bool> {
        match self.check() {
            Err(_) if self.spare.is_some() => Ok(true),
            outcome => outcome.map(|()| false),
        }
    }

    /// For an index that has outgrown the memory.
    pub(crate) fn spare(&self) -> Result<u64> {
        match &self.spare {
            Some(spare) => spare().map_err(Error::NoRoom),
            None => self.check().map(|()| u64::MAX),
        }
    }

    /// Whether such an index has room in memory for its next segment.
    pub(crate) fn has_spare(&self) -> bool {
        self.spare().is_ok_and(|bytes| bytes > 0)
    }
}

/// No limit.
impl Default for Room {
    fn default() -> Room {
        Room::new(|| Ok(()))
    }
}

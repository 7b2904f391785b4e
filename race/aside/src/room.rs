//! How much memory the indexes of this process take, and whether one may take more.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Error, Result};

static MAPPED: AtomicU64 = AtomicU64::new(0);
static EXPECTED: AtomicU64 = AtomicU64::new(0);

/// Bytes of segments, live or not, and of the spectra that wait to become segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUse {
    pub mapped: u64,
    /// What the same spectra may come to take, in a merge or a rebuild.
    pub expected: u64,
}

impl MemoryUse {
    pub fn of_this_process() -> MemoryUse {
        MemoryUse { mapped: MAPPED.load(Relaxed), expected: EXPECTED.load(Relaxed) }
    }
}

/// A share of [`MemoryUse::of_this_process`], until it is dropped.
#[derive(Default)]
pub(crate) struct Claim(MemoryUse);

impl Claim {
    pub fn set(&mut self, mapped: usize, expected: usize) {
        let now = MemoryUse { mapped: mapped as u64, expected: expected as u64 };
        let before = std::mem::replace(&mut self.0, now);
        MAPPED.fetch_add(now.mapped.wrapping_sub(before.mapped), Relaxed);
        EXPECTED.fetch_add(now.expected.wrapping_sub(before.expected), Relaxed);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.set(0, 0);
    }
}

/// Says whether a build may go on, or else why not. It is asked before the build's first spectrum,
/// and after each run and each segment that the build has made.
#[derive(Clone)]
pub struct Room(Arc<dyn Fn() -> std::result::Result<(), String> + Send + Sync>);

impl Room {
    pub fn new(
        check: impl Fn() -> std::result::Result<(), String> + Send + Sync + 'static,
    ) -> Room {
        Room(Arc::new(check))
    }

    pub(crate) fn check(&self) -> Result<()> {
        (self.0)().map_err(Error::NoRoom)
    }
}

/// No limit.
impl Default for Room {
    fn default() -> Room {
        Room::new(|| Ok(()))
    }
}

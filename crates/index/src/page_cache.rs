//! Advice to the system's page cache. Only Linux takes it.

use std::fs::File;

/// Drops the file's clean pages, so that the next read comes from the disk. A check that reads
/// from the page cache learns nothing about that.
pub fn evict(file: &File) {
    // It fails only for a pipe or a bad argument, and then the read that follows fails too.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    let _ = file;
}

/// Stops the system from reading ahead.
pub(crate) fn expect_random_reads(file: &File) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
    let _ = file;
}

/// Has the system begin to read these bytes, and does not wait for them.
pub(crate) fn expect_read(file: &File, start: u64, bytes: u64) {
    #[cfg(target_os = "linux")]
    if let Some(bytes) = std::num::NonZeroU64::new(bytes) {
        let _ = rustix::fs::fadvise(file, start, Some(bytes), rustix::fs::Advice::WillNeed);
    }
    let _ = (file, start, bytes);
}

//! A check that reads a file from the page cache learns nothing about the disk.

use std::fs::File;

/// Drops the file's clean pages, so that the next read comes from the disk. Only Linux offers that.
pub fn evict(file: &File) {
    // It fails only for a pipe or a bad argument, and then the read that follows fails too.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    let _ = file;
}

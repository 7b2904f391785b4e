//! What can go wrong with a lab's storage.

use std::io;

use crate::format;

/// Why a deposit's file cannot be used.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Damage {
    #[error("it is not on this disk")]
    Absent,
    #[error("its file is corrupt")]
    Corrupt,
    #[error("its file cannot be read: {0}")]
    Unreadable(String),
    #[error("this copy is another reading of its file than the one that was recorded")]
    OtherReading,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the lab's disk failed: {0}; free some space on it, or have it checked")]
    Disk(#[from] io::Error),
    #[error("the lab's index failed: {0}")]
    Index(#[from] index::Error),
    #[error("the deposit must be restored: {0}")]
    Damaged(#[from] Damage),
    #[error(
        "a deposit's file is whole, but has format {0} and this program reads those up to {current}; run the release that wrote it",
        current = format::VERSION
    )]
    Version(u8),
    #[error("the index holds other spectra as deposit {0}; clear it and rebuild it from the log")]
    Renumbered(u32),
    #[error("there is no spectrum to deposit")]
    Empty,
    #[error(
        "entry {0} needs a charge, finite numbers and at most {most} peaks; correct or remove it",
        most = format::MAX_PEAKS
    )]
    Inadmissible(u32),
}

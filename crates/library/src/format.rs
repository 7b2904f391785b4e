//! What the log's format fixes, and errors therefore quote.

use spectra::Revision;

pub const VERSION: u8 = 4;
/// The first whose manifest has a provenance.
pub const WITH_PROVENANCE: u8 = 3;
/// The first that holds unidentified spectra, and each entry's trace.
pub const WITH_TRACES: u8 = 4;
/// The most peaks of one entry. With a block's target size, it bounds the block.
pub const MAX_PEAKS: usize = 1 << 20;

/// Which releases must be able to read a new file, since a lab's nodes copy these to each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogLevel {
    /// The file can hold no unidentified spectrum, and drops the traces.
    Sixteen,
    Seventeen,
}

/// Formats 1 and 2 each stand for that revision of the readers.
pub fn version_for(revision: Revision, level: LogLevel) -> u8 {
    match level {
        LogLevel::Seventeen if revision.has_digests() => WITH_TRACES,
        _ => revision.0.clamp(1, WITH_PROVENANCE.into()) as u8,
    }
}

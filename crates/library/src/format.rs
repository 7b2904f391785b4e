//! What the log's format fixes, and errors therefore quote.

use spectra::Revision;

pub const VERSION: u8 = 3;
/// The most peaks of one entry. With a block's target size, it bounds the block.
pub const MAX_PEAKS: usize = 1 << 20;

/// Formats 1 and 2 each stand for that revision of the readers. Format 3 has a provenance.
pub fn version_for(revision: Revision) -> u8 {
    revision.0.clamp(1, VERSION.into()) as u8
}

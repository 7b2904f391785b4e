//! What the log's format fixes, and errors therefore quote.

pub const VERSION: u8 = 1;
/// The most peaks of one entry. With a block's target size, it bounds the block.
pub const MAX_PEAKS: usize = 1 << 20;

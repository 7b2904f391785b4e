//! How much a file may become as it is read.
//!
//! Each decoder is held against the bytes of the file itself, and not against those of the decoder
//! before it. So packing one within another gains nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::problem::Fault;

/// Real files shrink 3 to 20 times. Only long runs of a few bytes come near deflate's limit of 1,032.
const MAX_EXPANSION: u64 = 500;
/// What any file may expand to before its ratio is judged.
const FREE_BYTES: u64 = 64 << 20;

/// One file's account. Its clones share it.
#[derive(Clone, Default)]
pub(crate) struct Expansion(Arc<Bytes>);

#[derive(Default)]
struct Bytes {
    stored: AtomicU64,
    decoded: AtomicU64,
}

impl Expansion {
    /// So many more bytes of the file itself have been read.
    pub fn add_stored(&self, bytes: usize) {
        self.0.stored.fetch_add(bytes as u64, Relaxed);
    }

    /// An entry has taken so many bytes out of an array or a database, whether it is sound or not.
    pub fn add_decoded(&self, bytes: usize) {
        self.0.decoded.fetch_add(bytes as u64, Relaxed);
    }

    pub fn check_decoded(&self) -> Result<(), Fault> {
        self.check("the packed or shared data of the entries", self.0.decoded.load(Relaxed))
    }

    /// Whether `what` may have so many `bytes` by now.
    pub fn check(&self, what: &str, bytes: u64) -> Result<(), Fault> {
        if bytes <= FREE_BYTES + self.0.stored.load(Relaxed) * MAX_EXPANSION {
            return Ok(());
        }
        Err(Fault::Excess(format!("{what} has a ratio of over {MAX_EXPANSION} to 1")))
    }
}

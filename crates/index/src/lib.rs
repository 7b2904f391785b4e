//! One lab's searchable index: immutable segments, merged in the background. No network.
//!
//! All of it is derived from the lab's deposit log, so nothing here is worth waiting for: a file
//! that a crash or a bad disk damaged fails its checksum, [`Index::open`] drops it, and the owner
//! builds the missing deposits again.

mod builder;
mod catalog;
#[allow(dead_code, unused_imports, reason = "segments do not use it yet")]
mod compact;
mod error;
mod folder;
mod fragments;
mod kernel;
mod matcher;
mod merge;
mod pace;
mod prefetch;
mod probe;
mod ranking;
mod row;
mod scan;
mod searcher;
mod segment;
mod simd;
mod snapshot;
mod sweep;
mod tuning;
mod window;

pub use builder::{SegmentBuilder, Staged};
pub use catalog::Index;
pub use error::{Error, Result};
pub use pace::Stopped;
pub use probe::{Probe, Scope};
pub use searcher::Searcher;
pub use simd::Simd;
pub use snapshot::Snapshot;
pub use tuning::Tuning;

#[cfg(target_endian = "big")]
compile_error!("segments are little-endian, and are read in place");

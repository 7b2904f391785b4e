//! One lab's searchable index: immutable segments, merged in the background. No network.
//!
//! All of it is derived from the lab's deposit log, so nothing here is worth waiting for: a file
//! that a crash or a bad disk damaged fails its checksum, [`Index::open`] drops it, and the owner
//! builds the missing deposits again.

mod builder;
mod catalog;
mod error;
mod folder;
mod fragments;
mod kernel;
mod matcher;
mod merge;
mod ranking;
mod row;
mod scan;
mod searcher;
mod segment;
mod simd;
mod snapshot;
mod sweep;
mod window;

pub use builder::{SegmentBuilder, Staged};
pub use catalog::{Index, Tuning};
pub use error::{Error, Result};
pub use searcher::{Probe, Scope, Searcher, Stopped};
pub use simd::Simd;
pub use snapshot::Snapshot;

#[cfg(target_endian = "big")]
compile_error!("segments are little-endian, and are read in place");

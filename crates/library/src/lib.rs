//! One lab's storage: the log of its deposits, and the index derived from it. No network.
//!
//! A deposit enters in two steps. [`Library::stage`] makes it durable and builds its segment, all
//! before it has a number. Once the directory has given it one, [`Library::install`] makes it
//! searchable, which takes no time worth measuring. Only the log is precious: whatever the index
//! lacks, `install` rebuilds.

mod bulk;
mod deposit_builder;
mod disk;
mod drafts;
mod entries_digest;
mod error;
mod format;
#[doc(hidden)]
pub mod fuzzing;
pub mod handover;
mod library;
mod log;
mod shared_memory;
pub mod spectrum_hashes;
#[cfg(test)]
mod tests;
mod unidentified;

pub use bulk::Prefilled;
pub use drafts::TempFile;
pub use entries_digest::EntriesDigest;
pub use error::{Damage, Error};
pub use format::LogLevel;
pub use library::{DepositDraft, INDEX_FOLDER, Library};
pub use log::LOG_FOLDER;
pub use log::file::Manifest;
pub use spectrum_hashes::{HashIndex, HashSorter, Likeness, ReadingKey, SpectrumHashes};

/// Identifies a deposit within its lab. For most, it is the BLAKE3 hash of the file that was sent.
pub type Digest = [u8; 32];

pub fn short_from_hex(digits: &str) -> Option<spectra::ShortDigest> {
    u128::from_str_radix(digits, 16).ok().map(u128::to_be_bytes)
}

pub fn hex(digest: &[u8]) -> String {
    data_encoding::HEXLOWER.encode(digest)
}

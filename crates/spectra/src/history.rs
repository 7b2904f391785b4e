//! A short name for the files that a lab's first deposits are.

use serde::{Deserialize, Serialize};

/// The first 64 bits of the running hash of some deposits' digests.
pub type HistoryHash = [u8; 8];

/// A count alone may stand for other files after a restore. With this hash it cannot.
///
/// The default is the history of no deposits, with which every other begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History {
    pub deposits: u32,
    pub hash: HistoryHash,
}

impl History {
    pub fn shorten(running_hash: &[u8; 32]) -> HistoryHash {
        std::array::from_fn(|place| running_hash[place])
    }

    /// For two of which one continues the other.
    pub fn or_longer(self, other: History) -> History {
        if other.deposits > self.deposits { other } else { self }
    }

    /// That of the first so many `deposits`, if `hashes` has one for each.
    pub fn among(hashes: &[HistoryHash], deposits: u32) -> Option<History> {
        let Some(place) = deposits.checked_sub(1) else { return Some(History::default()) };
        Some(History { deposits, hash: *hashes.get(place as usize)? })
    }
}

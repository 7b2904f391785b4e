//! How a node can tell that the directory has gone back, as it does when restored from a backup.
//!
//! Records can be lost only when a majority of the replicas restart, and each such restart begins
//! an *era* with a random name. That shows a loss even after a restored directory has counted up to
//! the same revision again. But a backup may end in entries that were never committed, and that take
//! revisions which the lost history gave to others. Only an entry of the log stands for one state.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::raft_ids::LogId;

/// Bounds what every gateway is sent. Older eras count as unknown.
pub(crate) const REMEMBERED: usize = 32;

/// What every node that finds a loss logs, and `spectramesh status` shows.
pub const WENT_BACK: &str = "the directory has gone back, as it does when restored from a backup. \
    Labs record their deposits and withdrawals again by themselves, and are missing from answers \
    until they have. Revocations are given back by the nodes that heard of them. The administrator \
    must repeat every `spectramesh admin` command given since the backup";

/// How the finder of a loss is named, if that is a lab which has only its word for it. No node's name
/// has a space.
pub(crate) const ON_THE_WORD_OF: &str = "the lab ";

/// What the administrator is told. A lab may be the only one to see a true loss, and may also lie.
pub fn loss_warning(finder: &str) -> String {
    if !finder.starts_with(ON_THE_WORD_OF) {
        return format!("{finder} found that {WENT_BACK}.");
    }
    format!(
        "{finder} says that the directory went back, but gave no proof, and no gateway or aggregator \
         has seen a loss. If the directory was restored from a backup, repeat every `spectramesh \
         admin` command given since the backup. If it was not, the fault lies with that lab."
    )
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era(u64);

impl Era {
    /// For messages that do not know this type, and for simulations.
    pub fn numbered(number: u64) -> Era {
        Era(number)
    }

    pub fn number(self) -> u64 {
        self.0
    }

    pub(crate) fn fresh() -> Era {
        Era(rand::random_range(1..=u64::MAX))
    }
}

/// How far a node has followed the directory. The default is the very beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub era: Era,
    pub revision: u64,
    /// The last entry that the replica had applied. A state by itself knows of no log.
    pub(crate) entry: Option<LogId>,
}

/// A cursor as files hold it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    era: Era,
    revision: u64,
}

impl Stamp {
    /// Sorts after every other.
    pub(crate) const LAST: Stamp = Stamp { era: Era(u64::MAX), revision: u64::MAX };

    /// Later than all that is done in the era, and so the name of no exclusion.
    pub(crate) fn end_of(era: Era) -> Stamp {
        Stamp { era, revision: u64::MAX }
    }
}

impl Cursor {
    pub(crate) fn stamp(self) -> Stamp {
        Stamp { era: self.era, revision: self.revision }
    }

    pub(crate) fn write_stamp<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        self.stamp().serialize(out)
    }

    pub(crate) fn read_stamp<'de, D: Deserializer<'de>>(from: D) -> Result<Cursor, D::Error> {
        Stamp::deserialize(from).map(|Stamp { era, revision }| Cursor {
            era,
            revision,
            entry: None,
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Eras {
    pub current: Era,
    /// The last revision of each earlier era.
    ended: BTreeMap<Era, u64>,
}

impl Eras {
    pub fn begin(&mut self, era: Era, revision: u64) {
        self.ended.insert(std::mem::replace(&mut self.current, era), revision);
    }

    /// The last revision before the current era.
    pub fn began_after(&self) -> u64 {
        self.ended.values().copied().max().unwrap_or(0)
    }

    /// Its last revision, if it has ended in this history.
    pub fn end_of(&self, era: Era) -> Option<u64> {
        self.ended.get(&era).copied()
    }

    /// Whether the stamp's era was over by that revision, or is none of this history's.
    pub fn had_ended(&self, stamp: Stamp, revision: u64) -> bool {
        self.have_lost(Cursor { era: stamp.era, revision, entry: None })
    }

    pub fn ended(&self) -> impl Iterator<Item = Era> {
        self.ended.keys().copied()
    }

    /// As many of the latest as every read of a lab's records can carry, each with its last revision.
    pub fn latest_ended(&self) -> Vec<(Era, u64)> {
        let mut all = Vec::from_iter(self.ended.iter().map(|(era, end)| (*era, *end)));
        all.sort_by_key(|(_, end)| std::cmp::Reverse(*end));
        all.truncate(REMEMBERED);
        all
    }

    pub fn include(&self, era: Era) -> bool {
        era == self.current || self.ended.contains_key(&era)
    }

    /// Whether the cursor has seen more revisions of an earlier era than this history has.
    pub fn have_lost(&self, cursor: Cursor) -> bool {
        let kept = self.ended.get(&cursor.era).copied().unwrap_or(0);
        cursor.era != self.current && cursor.revision > kept
    }
}

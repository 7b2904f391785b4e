//! Entries that Raft has purged, and the log's file keeps for a while longer. A backup of a running
//! replica may pair that file with an earlier snapshot, and then needs them.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::raft::{Entry, LogId, weight};

/// How many spare entries there may be.
#[derive(Clone, Copy, Default)]
pub struct SpareRoom {
    pub entries: usize,
    pub bytes: usize,
}

#[derive(Default)]
pub struct Spare {
    pub room: SpareRoom,
    /// The entry before the first.
    pub after: Option<LogId>,
    pub entries: VecDeque<Arc<Entry>>,
}

impl Spare {
    /// Takes the entries that were `purged` up to `last`.
    pub fn extend(&mut self, purged: impl Iterator<Item = Arc<Entry>>, last: LogId) {
        self.entries.extend(purged);
        if self.entries.back().is_none_or(|entry| entry.log_id != last) {
            // A leader's snapshot has overtaken this log, or overruled it.
            self.entries.clear();
            self.after = Some(last);
        }
        let mut bytes: usize = self.entries.iter().map(|entry| weight(entry)).sum();
        while (self.entries.len() > self.room.entries || bytes > self.room.bytes)
            && let Some(oldest) = self.entries.pop_front()
        {
            bytes -= weight(&oldest);
            self.after = Some(oldest.log_id);
        }
    }
}

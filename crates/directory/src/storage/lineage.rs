//! Which entries a state was made from, long after the log has dropped them.

use serde::{Deserialize, Serialize};

use crate::raft::LogId;

/// The first applied entry of each leader. A leader's name is random and it writes only one log, so
/// an entry's id stands for all the entries before it too, even across restores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage(Vec<LogId>);

impl Lineage {
    pub fn extend(&mut self, applied: LogId) {
        if self.0.last().is_none_or(|first| first.leader_id != applied.leader_id) {
            self.0.push(applied);
        }
    }

    pub fn reaches(&self, index: u64) -> bool {
        self.0.first().is_some_and(|oldest| oldest.index <= index)
    }

    /// Whether `id` is the entry that was applied at its index, if one was.
    pub fn agrees_with(&self, id: LogId) -> bool {
        match self.0.iter().rfind(|first| first.index <= id.index) {
            Some(first) => first.leader_id == id.leader_id,
            // A snapshot of format 5 or earlier named only its last entry.
            None => self.0.first().is_some_and(|oldest| id < *oldest),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::Vote;

    fn id(term: u64, leader: u64, index: u64) -> LogId {
        LogId::new(Vote::new(term, leader.into()).leader_id, index)
    }

    #[test]
    fn an_entry_of_another_history_is_told_apart_even_if_its_term_is_the_same() {
        let mut lineage = Lineage::default();
        (0..5).for_each(|index| lineage.extend(id(1, 7, index)));
        (5..9).for_each(|index| lineage.extend(id(2, 8, index)));
        assert!(lineage.agrees_with(id(1, 7, 4)) && lineage.agrees_with(id(2, 8, 5)));
        assert!(!lineage.agrees_with(id(1, 7, 5)) && !lineage.agrees_with(id(2, 9, 6)));
    }
}

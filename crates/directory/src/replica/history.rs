//! Telling histories apart. A restore begins a second history, and Raft knows of only one: it
//! compares terms that are not comparable, and takes whatever a replica has applied on trust.
//! `docs/design/directory.md` has the argument for these rules.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Core;
use crate::raft::LogId;
use crate::state::Command;
use crate::{Cursor, Era};

/// The eras that a replica's snapshot and log have been through.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    ended: BTreeSet<Era>,
    pub current: Era,
    /// The latest that was applied or has a command. A later one has nothing to lose.
    last_used: Era,
}

impl History {
    pub fn add(&mut self, command: &Command) {
        match command {
            Command::BeginEra(era) => {
                self.ended.insert(std::mem::replace(&mut self.current, *era));
            }
            _ => self.last_used = self.current,
        }
    }

    fn has(&self, era: Era) -> bool {
        era == self.current || self.ended.contains(&era)
    }
}

/// The slots whose logs are not from a history that a majority has left behind. An era that a
/// majority has is on a good disk, so it was not abandoned.
pub fn not_outvoted<'a, S: AsRef<History>>(present: &[&'a S], slots: usize) -> Vec<&'a S> {
    let holders = |era| present.iter().filter(|one| one.as_ref().has(era)).count();
    let eras =
        present.iter().flat_map(|one| one.as_ref().ended.iter().chain([&one.as_ref().current]));
    let agreed: BTreeSet<Era> = eras.copied().filter(|era| 2 * holders(*era) > slots).collect();
    let has_agreed = |one: &&S| agreed.iter().all(|era| one.as_ref().has(*era));
    present.iter().copied().filter(has_agreed).collect()
}

/// Those that have every era in which another may have acknowledged something.
pub fn most_recent<'a, S: AsRef<History>>(rivals: &[&'a S]) -> Vec<&'a S> {
    let has_all = |one: &&S| rivals.iter().all(|of| one.as_ref().has(of.as_ref().last_used));
    rivals.iter().copied().filter(has_all).collect()
}

/// What a replica's Raft takes for committed, and would never let a leader overrule.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Settled {
    pub applied: Option<LogId>,
    membership: Option<LogId>,
}

impl Core {
    pub fn settled(&self) -> Settled {
        let applied = self.machine.read().meta.last_log_id;
        Settled { applied, membership: self.log.membership_before_last() }
    }

    pub fn history(&self) -> History {
        // Held throughout, or entries could pass from the log to the state unseen.
        let applied = self.machine.read();
        let (ended, current) =
            (applied.state.eras().ended().collect(), applied.state.eras().current);
        let mut history = History { ended, current, last_used: current };
        self.log.visit_commands_after(applied.meta.last_log_id, |command| history.add(command));
        history
    }

    /// Whether a replica that has settled this can be brought up to date from this one's log.
    pub fn can_lead(&self, other: Settled) -> bool {
        self.continues(other.applied) && self.continues(other.membership)
    }

    /// Whether a replica that has `applied` this entry, and stands at `cursor`, is of another history.
    /// More revisions from the same entries show no restore. They show that the states differ.
    pub fn has_given_up(&self, applied: Option<LogId>, cursor: Cursor) -> bool {
        !self.continues(applied) || {
            let own = self.machine.read();
            match applied.is_some_and(|last| own.can_tell(last)) {
                true => !own.state.eras().include(cursor.era),
                false => own.state.lacks(cursor),
            }
        }
    }

    /// Whether this replica's log goes on from that entry.
    pub fn continues(&self, entry: Option<LogId>) -> bool {
        entry.is_none_or(|last| match self.log.id_at(last.index) {
            Some(own) => own == last,
            None => self.machine.read().includes(last),
        })
    }
}

//! The curators' decisions as one node holds them. `search::Decisions` knows how they merge.
//!
//! Invariant: decisions are in the node's file before they are in force, or are told to a peer.

use search::{Decisions, Permission, PolicyEdit};

use super::protocol::Action;
use super::refusal::{MAX_POLICY_ENTRIES, MAX_POLICY_NAMES, Refusal};
use super::rounds::{Rounds, Ticket};
use super::turn::Turn;

pub struct PolicyKeeper {
    /// Stands for this start of the node.
    author: String,
    saved: Decisions,
    /// Includes `saved`, and is what the next write saves.
    wanted: Decisions,
    writing: Option<Decisions>,
    writes: Rounds,
    /// Why the latest write that failed did so.
    failure: String,
}

impl PolicyKeeper {
    pub fn new(saved: Decisions, author: String) -> PolicyKeeper {
        let (wanted, (writing, writes, failure)) = (saved.clone(), Default::default());
        PolicyKeeper { author, saved, wanted, writing, writes, failure }
    }

    pub fn saved(&self) -> &Decisions {
        &self.saved
    }

    /// Whether a write is due or under way.
    pub fn is_saving(&self) -> bool {
        self.writing.is_some() || self.writes.is_awaited()
    }

    /// Takes in a peer's decisions. They are dropped again if they cannot be saved.
    pub fn merge(&mut self, theirs: &Decisions) {
        if !self.wanted.includes(theirs) {
            self.wanted = self.wanted.merged(theirs);
            self.writes.ask();
        }
    }

    pub fn edit(&mut self, edit: &PolicyEdit) -> Result<Ticket, Refusal> {
        let (old, new) = (&self.wanted, self.wanted.edited(edit, &self.author));
        let entries = |decisions: &Decisions| {
            let policy = decisions.policy(Permission::default());
            policy.groups.len() + policy.researchers.len()
        };
        // A merge can pass the limits, and must not stand in the way of an edit that adds nothing.
        if entries(&new) > entries(old).max(MAX_POLICY_ENTRIES)
            || new.names() > old.names().max(MAX_POLICY_NAMES)
        {
            return Err(Refusal::PolicyTooLarge);
        }
        self.wanted = new;
        Ok(self.writes.ask())
    }

    /// Whether an edit was saved, or nothing if that is not known yet.
    pub fn outcome(&self, ticket: Ticket) -> Option<Result<(), Refusal>> {
        let failure = || Refusal::PolicyUnsaved(self.failure.clone());
        Some(self.writes.outcome(ticket)?.then_some(()).ok_or_else(failure))
    }

    pub fn step(&mut self, turn: &mut Turn) {
        if self.writing.is_none() && self.writes.is_awaited() {
            self.writes.begin();
            self.writing = Some(self.wanted.clone());
            turn.act(Action::SavePolicy(self.wanted.clone()));
        }
    }

    pub fn on_saved(&mut self, outcome: Result<(), String>, turn: &mut Turn) {
        let written = self.writing.take().expect("only a write that began can end");
        match outcome {
            Ok(()) => {
                assert!(written.includes(&self.saved), "no decision is ever forgotten");
                self.writes.end(true);
                self.saved = written.clone();
                turn.act(Action::EnforcePolicy(written));
            }
            Err(error) => {
                tracing::error!(%error, "cannot save the lab's new policy, so the old one stays");
                // Edits that wait for the next write were made on top of this one, and fail with it.
                self.writes.begin();
                self.writes.end(false);
                (self.wanted, self.failure) = (self.saved.clone(), error);
            }
        }
    }
}

//! The curators' decisions as one node holds them. `search::Decisions` knows how they merge.
//!
//! Invariant: a decision is in the file of some node before it is in force or is told to a peer. So
//! this node's own edits wait for its disk, and what a peer tells it does not.

use std::time::{Duration, Instant};

use search::{Decisions, Permission, PolicyEdit, PolicyVersion};

use super::protocol::Action;
use super::refusal::{MAX_POLICY_ENTRIES, MAX_POLICY_NAMES, Refusal};
use super::rounds::{Rounds, Ticket};
use super::sync_message::{Summary, SyncMessage};
use super::turn::{RETRY, Turn};

/// A write that takes longer is reported as a failure, though it may still end well.
const WRITE_PATIENCE: Duration = Duration::from_secs(10);

struct Write {
    decisions: Decisions,
    /// With none, it is overdue.
    due_at: Option<Instant>,
}

pub struct PolicyKeeper {
    /// Stands for this start of the node.
    author: String,
    saved: Decisions,
    /// Includes `saved`, and all that peers have told.
    in_force: Decisions,
    /// Includes `in_force`, and is what the next write saves.
    wanted: Decisions,
    writing: Option<Write>,
    writes: Rounds,
    /// Why the latest write that failed did so.
    failure: String,
    /// Set while a failed write leaves `saved` behind `in_force`.
    retry_at: Option<Instant>,
}

impl PolicyKeeper {
    pub fn new(saved: Decisions, author: String) -> PolicyKeeper {
        let (in_force, wanted) = (saved.clone(), saved.clone());
        let (writing, writes, failure, retry_at) = Default::default();
        PolicyKeeper { author, saved, in_force, wanted, writing, writes, failure, retry_at }
    }

    pub fn saved(&self) -> &Decisions {
        &self.saved
    }

    pub fn in_force(&self) -> &Decisions {
        &self.in_force
    }

    /// Why decisions cannot be saved that are in force or waited for, and that a restart would forget.
    pub fn failure(&self) -> Option<String> {
        if self.writing.as_ref().is_some_and(|write| write.due_at.is_none()) {
            return Some(format!("a write has not ended after {WRITE_PATIENCE:?}"));
        }
        self.retry_at.map(|_| self.failure.clone())
    }

    /// Whether a write is due or under way.
    pub fn is_saving(&self) -> bool {
        self.writing.is_some() || self.writes.is_awaited()
    }

    /// Adds the policy's part. The node claims only what it has saved, and passes on all it knows.
    pub fn add_to(&self, mut message: SyncMessage, theirs: Option<&Summary>) -> SyncMessage {
        message.summary.policy = self.saved.version().clone();
        let is_lacking = theirs.is_some_and(|it| !it.policy.includes(self.in_force.version()));
        message.decisions = is_lacking.then(|| Box::new(self.in_force.clone()));
        message
    }

    /// Takes in a peer's decisions.
    pub fn merge(&mut self, theirs: &Decisions, turn: &mut Turn) {
        if !self.wanted.includes(theirs) {
            self.wanted = self.wanted.merged(theirs);
            self.writes.ask();
        }
        self.enforce(theirs, turn);
    }

    fn enforce(&mut self, decisions: &Decisions, turn: &mut Turn) {
        if !self.in_force.includes(decisions) {
            self.in_force = self.in_force.merged(decisions);
            turn.act(Action::EnforcePolicy(self.in_force.clone()));
        }
    }

    /// `peers` has the version that each of them has saved, if all have said so.
    pub fn edit(
        &mut self,
        edit: &PolicyEdit,
        peers: Option<Vec<&PolicyVersion>>,
    ) -> Result<Ticket, Refusal> {
        if self.wanted.have_overtaken(edit) {
            return Err(Refusal::PolicyOvertaken);
        }
        let (old, mut new) = (&self.wanted, self.wanted.edited(edit, &self.author));
        // Well before the limit, which leaves room for the edits that are made while a peer is down.
        if let Some(peers) = peers.filter(|_| new.names() > MAX_POLICY_NAMES / 2) {
            new.forget_removals(&peers);
        }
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
        if self.writing.is_none()
            && (self.writes.is_awaited() || self.retry_at.is_some_and(|at| turn.has_reached(at)))
        {
            self.writes.begin();
            let due_at = Some(turn.after(WRITE_PATIENCE));
            self.writing = Some(Write { decisions: self.wanted.clone(), due_at });
            turn.act(Action::SavePolicy(self.wanted.clone()));
        }
        if let Some(write) = &mut self.writing {
            write.due_at.take_if(|time| turn.has_reached(*time));
        }
    }

    pub fn on_saved(&mut self, outcome: Result<(), String>, turn: &mut Turn) {
        let written = self.writing.take().expect("only a write that began can end").decisions;
        match outcome {
            Ok(()) => {
                assert!(written.includes(&self.saved), "no decision is ever forgotten");
                self.writes.end(true);
                self.enforce(&written, turn);
                (self.saved, self.retry_at) = (written, None);
            }
            Err(error) => {
                if self.retry_at.is_none() {
                    tracing::error!(%error, "cannot save the lab's new policy");
                }
                // Edits that wait for the next write were made on top of this one, and fail with it.
                self.writes.begin();
                self.writes.end(false);
                (self.wanted, self.failure) = (self.in_force.clone(), error);
                self.retry_at = (!self.saved.includes(&self.in_force)).then(|| turn.after(RETRY));
            }
        }
    }
}

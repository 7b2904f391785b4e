//! Keeps the ledger file equal to the ledger.

use std::time::{Duration, Instant};

use super::ledger::Ledger;
use super::protocol::Action;
use super::rounds::{Rounds, Ticket};
use super::turn::Turn;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct LedgerSaver {
    writes: Rounds,
    is_writing: bool,
    /// Set while writes fail.
    retry_at: Option<Instant>,
}

impl LedgerSaver {
    /// For the write after which the file has all that the ledger has now.
    pub fn ticket(&mut self, ledger: &Ledger) -> Ticket {
        if ledger.has_unsaved() { self.writes.ask() } else { self.writes.latest() }
    }

    pub fn outcome(&self, ticket: Ticket) -> Option<bool> {
        self.writes.outcome(ticket)
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn step(&mut self, ledger: &mut Ledger, turn: &mut Turn) {
        if self.is_writing || !(ledger.has_unsaved() || self.writes.is_awaited()) {
            return;
        }
        if self.writes.is_awaited() || self.retry_at.is_none_or(|time| turn.has_reached(time)) {
            let (facts, replaces) = ledger.take_unsaved();
            self.is_writing = true;
            self.writes.begin();
            turn.act(Action::SaveLedger { facts, replaces });
        }
    }

    pub fn on_saved(&mut self, outcome: Result<(), String>, ledger: &mut Ledger, turn: &Turn) {
        assert!(std::mem::take(&mut self.is_writing), "only a write that began can end");
        self.writes.end(outcome.is_ok());
        if outcome.is_ok() {
            ledger.note_saved();
        }
        let had_failed = self.retry_at.take().is_some();
        if let Err(error) = outcome {
            ledger.distrust_file();
            self.retry_at = Some(turn.after(PAUSE_AFTER_FAILURE));
            if !had_failed {
                tracing::warn!(%error, "cannot save the lab's own copy of its records");
            }
        }
    }
}

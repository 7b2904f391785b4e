//! Keeps the ledger file equal to the ledger.

use std::time::{Duration, Instant};

use super::ledger::Ledger;
use super::protocol::Action;
use super::rounds::{Rounds, Ticket};
use super::turn::Turn;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// A rewrite takes a time in proportion to the lab's history, so withdrawals that follow each other share
/// one. A context does not wait for that once its deposit's spectra [are due](Ledger::erase_contexts).
const BETWEEN_ERASURES: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct LedgerSaver {
    writes: Rounds,
    is_writing: bool,
    /// Set while writes fail.
    retry_at: Option<Instant>,
    /// Until then, no rewrite is made only to erase a context.
    erase_at: Option<Instant>,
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
        if ledger.has_withdrawn_context()
            && (ledger.has_left() || self.erase_at.is_none_or(|time| turn.has_reached(time)))
        {
            ledger.rewrite();
        }
        if self.is_writing || !(ledger.has_unsaved() || self.writes.is_awaited()) {
            return;
        }
        if self.writes.is_awaited() || self.retry_at.is_none_or(|time| turn.has_reached(time)) {
            let had_withdrawn_context = ledger.has_withdrawn_context();
            let (facts, replaces) = ledger.take_unsaved();
            if replaces && had_withdrawn_context {
                self.erase_at = Some(turn.after(BETWEEN_ERASURES));
            }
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
            // Nothing is known of the file now.
            ledger.rewrite();
            self.retry_at = Some(turn.after(PAUSE_AFTER_FAILURE));
            if !had_failed {
                tracing::warn!(%error, "cannot save the lab's own copy of its records");
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use directory::{Reading, RecordedDeposit};
    use net::DualClockInstant;

    use super::super::contexts::VersionedContext;
    use super::super::ledger::Fact;
    use super::*;

    struct Node {
        ledger: Ledger,
        saver: LedgerSaver,
        file: Vec<Fact>,
        start: DualClockInstant,
    }

    impl Node {
        fn start(file: Vec<Fact>) -> Node {
            let ledger = Ledger::from_facts(file.clone(), true);
            Node { ledger, saver: LedgerSaver::default(), file, start: DualClockInstant::now() }
        }

        /// Deposits 1 to 4 have contexts. The first was withdrawn at second 0, and the second at 1.
        fn after_two_withdrawals() -> Node {
            let facts = (1..=4).flat_map(|file| {
                let (digest, (name, version, context)) = ([file; 32], Default::default());
                let (number, reading) = (file.into(), Reading::of(1));
                let record = RecordedDeposit { number, digest, name, reading };
                [
                    Fact::Context(VersionedContext { digest, version, context }),
                    Fact::Recorded(record),
                ]
            });
            let mut node = Node::start(facts.collect());
            node.ledger.withdraw([1; 32]);
            assert_eq!(node.contexts_at(0), [2, 3, 4]);
            node.ledger.withdraw([2; 32]);
            assert_eq!(node.contexts_at(1), [2, 3, 4]);
            assert!(node.file.contains(&Fact::Withdrawn([2; 32])));
            node
        }

        /// Takes a step, and returns the deposits whose contexts the file then has.
        fn contexts_at(&mut self, second: u64) -> Vec<u8> {
            let monotonic = self.start.monotonic + Duration::from_secs(second);
            let mut turn = Turn::at(DualClockInstant { monotonic, ..self.start });
            self.saver.step(&mut self.ledger, &mut turn);
            if let Some(Action::SaveLedger { facts, replaces }) = turn.actions.pop() {
                self.file.retain(|_| !replaces);
                self.file.extend(facts);
                self.saver.on_saved(Ok(()), &mut self.ledger, &turn);
            }
            assert!(turn.wake_at.is_some() || !self.ledger.has_withdrawn_context());
            let of =
                |fact: &Fact| if let Fact::Context(it) = fact { Some(it.digest[0]) } else { None };
            self.file.iter().filter_map(of).collect()
        }
    }

    #[test]
    fn withdrawals_that_follow_each_other_share_a_rewrite() {
        let mut node = Node::after_two_withdrawals();
        node.ledger.withdraw([3; 32]);
        assert_eq!(node.contexts_at(7), [2, 3, 4]);
        assert_eq!(node.contexts_at(8), [4]);
    }

    #[test]
    fn a_context_does_not_outlast_the_spectra_or_a_departure() {
        let mut node = Node::after_two_withdrawals();
        node.ledger.erase_contexts(&BTreeSet::from([1]));
        assert_eq!(node.contexts_at(2), [2, 3, 4]);
        node.ledger.erase_contexts(&BTreeSet::from([1, 2]));
        assert_eq!(node.contexts_at(2), [3, 4]);

        let mut node = Node::after_two_withdrawals();
        node.ledger.leave();
        assert_eq!(node.contexts_at(2), [3, 4]);
    }

    #[test]
    fn a_start_erases_what_was_left_and_does_not_know_it() {
        let mut node = Node::start(Node::after_two_withdrawals().file);
        assert!(node.ledger.contexts().get(&[2; 32]).is_none());
        assert_eq!(node.contexts_at(0), [3, 4]);
    }
}

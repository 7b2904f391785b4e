//! Lets gateways count the deposits whose numbers the lab could give back to a restored directory.
//!
//! The directory gives a deposit its number, and shows it to no gateway until a node *publishes*
//! it. The node first waits for the [copies](super::ledger_copies) of its ledger. So a number that
//! an answer has counted keeps its content through a restore, with or without a receipt.
//!
//! It also waits while it is indexing the new deposits, since gateways ask for them at once. The same
//! step withdraws the deposits that they [replace](super::chains).

use std::time::{Duration, Instant};

use directory::{DirectoryError, Era};

use super::directory_reconciler::DirectoryReconciler;
use super::indexer::Indexer;
use super::inventory::Inventory;
use super::ledger::Ledger;
use super::ledger_copies::{LedgerCopies, Needed};
use super::peers::Peers;
use super::protocol::Action;
use super::refusal::Refusal;
use super::rounds::{Rounds, Ticket};
use super::saver::LedgerSaver;
use super::turn::{RETRY, Turn};

/// Outlasts a change of the directory's leader.
const READ_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Copying(LedgerCopies),
    Indexing(LedgerCopies),
    Publishing {
        era: Era,
        count: u32,
        truncations: u64,
        withdraws: bool,
    },
    /// Only the directory knows the places of the new retirements among the others.
    Reading(Ticket, Instant),
}

#[derive(Default)]
pub struct Publisher {
    stage: Stage,
    attempts: Rounds,
    /// Why the latest attempt failed, and when to make another.
    failure: Option<(Refusal, Instant)>,
}

impl Publisher {
    /// There will be an attempt without a pause, if anything is unpublished.
    pub fn ticket(&mut self) -> Ticket {
        self.attempts.ask()
    }

    /// Why an attempt for the ticket has failed, if one has.
    pub fn failure(&self, ticket: Ticket) -> Option<Refusal> {
        let has_failed = self.attempts.outcome(ticket) == Some(false);
        self.failure.clone().filter(|_| has_failed).map(|(refusal, _)| refusal)
    }

    pub fn awaits_index(&self) -> bool {
        matches!(self.stage, Stage::Indexing(_))
    }

    pub fn await_read(&mut self, reconciler: &DirectoryReconciler, turn: &mut Turn) {
        let Stage::Reading(ticket, deadline) = self.stage else { return };
        match reconciler.outcome(ticket, deadline, turn) {
            None => {}
            Some(Ok(())) => self.succeed(),
            Some(Err(error)) => self.fail(Refusal::Directory(error), turn),
        }
    }

    /// `era` is the one in which the directory has all of the ledger's records, if that is known.
    pub fn step(
        &mut self,
        era: Option<Era>,
        inventory: &Inventory,
        indexer: &Indexer,
        saver: &mut LedgerSaver,
        peers: &mut Peers,
        turn: &mut Turn,
    ) {
        let ledger = inventory.ledger();
        if matches!(self.stage, Stage::Idle) && era.is_some() && self.is_due(inventory, turn) {
            self.attempts.begin();
            self.stage =
                Stage::Copying(LedgerCopies::begin(Needed::Records, ledger, saver, peers, turn));
        }
        let (Stage::Copying(copies) | Stage::Indexing(copies)) = self.stage else { return };
        // A node that rebuilds its index is behind anyway, and may be so for minutes.
        let is_indexing = inventory.through() >= ledger.published()
            && indexer.is_installing_any(ledger.published() + 1..=copies.count);
        match (copies.outcome(ledger, saver, peers, turn), era) {
            (Some(Ok(())), Some(_)) if is_indexing => self.stage = Stage::Indexing(copies),
            (Some(Ok(())), Some(era)) => {
                let (count, truncations) =
                    (inventory.publishable(copies.count), ledger.truncations());
                let (withdrawn, publication) = inventory.chains().publication(count);
                let withdraws = !withdrawn.is_empty();
                self.stage = Stage::Publishing { era, count, truncations, withdraws };
                turn.act(Action::Publish(era, publication, withdrawn));
            }
            (Some(Err(refusal)), _) => self.fail(refusal, turn),
            _ => self.stage = Stage::Copying(copies),
        }
    }

    /// An earlier release may have published a replacement, and withdrawn nothing.
    fn is_due(&self, inventory: &Inventory, turn: &mut Turn) -> bool {
        let (ledger, count) =
            (inventory.ledger(), inventory.publishable(inventory.ledger().count()));
        (ledger.published() < count || !inventory.chains().publication(count).0.is_empty())
            && !ledger.has_left()
            && (self.attempts.is_awaited()
                || self.failure.as_ref().is_none_or(|(_, retry_at)| turn.has_reached(*retry_at)))
    }

    pub fn on_published(
        &mut self,
        outcome: Result<(), DirectoryError>,
        ledger: &mut Ledger,
        reconciler: &mut DirectoryReconciler,
        turn: &mut Turn,
    ) {
        let Stage::Publishing { era, count, truncations, withdraws } =
            std::mem::take(&mut self.stage)
        else {
            unreachable!("only a publication that began can end")
        };
        match outcome {
            // The reply may be older than a backup that has been restored since.
            Ok(()) if reconciler.era() != Some(era) || ledger.truncations() != truncations => {}
            Ok(()) | Err(DirectoryError::Outdated) if withdraws => {
                self.stage = Stage::Reading(reconciler.ticket(), turn.after(READ_TIMEOUT));
            }
            Ok(()) => {
                ledger.note_published(count);
                self.succeed();
            }
            Err(DirectoryError::NewEra | DirectoryError::NotAMember) => reconciler.end_era(era),
            Err(error) => {
                reconciler.request();
                self.fail(Refusal::Directory(error), turn);
            }
        }
    }

    fn succeed(&mut self) {
        self.attempts.end(true);
        (self.stage, self.failure) = (Stage::Idle, None);
    }

    fn fail(&mut self, refusal: Refusal, turn: &mut Turn) {
        tracing::warn!(%refusal, "cannot publish a deposit");
        let retry_at = turn.after(RETRY);
        turn.has_reached(retry_at);
        self.attempts.end(false);
        (self.stage, self.failure) = (Stage::Idle, Some((refusal, retry_at)));
    }
}

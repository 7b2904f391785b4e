//! Answering a peer that compares. The answer waits until what the peer brought has been saved.

use crate::machine::checked_readings::surely_published;
use crate::machine::ledger::Ledger;
use crate::machine::merging::{LedgerAgreement, merge};
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::sync_message::{Summary, SyncMessage};
use crate::machine::turn::Turn;

/// Takes in a peer's question or its answer.
pub fn take_in(theirs: &SyncMessage, services: &mut Services, turn: &mut Turn) -> LedgerAgreement {
    let takes_records =
        !services.reconciler.awaits_better_than(&theirs.records, services.inventory.ledger());
    let counts = |ledger: &Ledger| (ledger.count(), ledger.published());
    let before = counts(services.inventory.ledger());
    let merged = merge(&mut services.inventory, theirs, takes_records, turn);
    if counts(services.inventory.ledger()) != before {
        services.reconciler.on_records(theirs.standing.numbered_in);
    }
    if merged.needs_read {
        services.reconciler.request();
    }
    if let Some(decisions) = &theirs.decisions {
        services.policy.merge(decisions, turn);
    }
    merged.agreement
}

/// Whether a question was made for a node that knew more to be published than this one does. Its word
/// may then be of other readings than the ledger has. The answer to this node's own question tells.
fn may_hide_a_reading(question: &SyncMessage, services: &Services) -> bool {
    let (ledger, era) = (services.inventory.ledger(), services.standing().numbered_in);
    let is_of_this_era = era.is_some() && era == question.standing.numbered_in;
    !is_of_this_era && question.base.0 > surely_published(ledger.count(), ledger.published())
}

pub struct Comparison {
    theirs: Summary,
    /// Made at once, for the ledger may later have more than the awaited write saves.
    answer: SyncMessage,
    /// None if the question is hurried.
    saved: Option<Ticket>,
}

impl Comparison {
    pub fn begin(mut theirs: SyncMessage, services: &mut Services, turn: &mut Turn) -> Comparison {
        let published = theirs.summary.published;
        if may_hide_a_reading(&theirs, services) {
            (theirs.summary.published, theirs.agreements) = (0, Vec::new());
        }
        let differs = matches!(take_in(&theirs, services, turn), LedgerAgreement::Differs(_));
        let would_lose = differs && services.loss_reporter.would_lose_to(&theirs);
        theirs.summary.published = published;
        let (ledger, SyncMessage { summary: theirs, is_hurried, .. }) =
            (services.inventory.ledger(), theirs);
        let mut answer = SyncMessage::of(ledger, services.standing(), Some(&theirs));
        let Services { inventory, reconciler, loss_reporter, .. } = &*services;
        answer.holds_unsettled = match reconciler.is_reconciled() {
            true => inventory.holds_unsettled(),
            // Only a peer or an operator ends a dispute.
            false => {
                reconciler.dispute().is_none()
                    && (would_lose || loss_reporter.suspects_a_loss(inventory))
            }
        };
        Comparison { theirs, answer, saved: (!is_hurried).then(|| services.saver.ticket(ledger)) }
    }

    pub fn step(&mut self, services: &Services) -> Option<SyncMessage> {
        let Some(saved) = self.saved else {
            return Some(services.policy.add_to(std::mem::take(&mut self.answer), None));
        };
        let is_saved = services.saver.outcome(saved).filter(|_| !services.policy.is_saving())?;
        let answer = SyncMessage { is_saved, ..std::mem::take(&mut self.answer) };
        Some(services.policy.add_to(answer, Some(&self.theirs)))
    }
}

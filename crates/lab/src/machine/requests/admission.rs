//! Refuses early a deposit that would be refused in the end, before any of it is kept.

use std::time::{Duration, Instant};

use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// Bounds the segments that wait in memory while the directory is away.
pub const MAX_UNCOMMITTED: usize = 64;
/// How long a deposit waits for a node that has just started.
const START_TIMEOUT: Duration = Duration::from_secs(3);
/// A silent peer fails sooner. This is for one that runs, and whose disk holds up its answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Admission {
    deadline: Instant,
    peers_asked: Option<(Ticket, Instant)>,
}

impl Admission {
    pub fn begin(turn: &Turn) -> Admission {
        Admission { deadline: turn.after(START_TIMEOUT), peers_asked: None }
    }

    pub fn step(
        &mut self,
        is_open: bool,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        let Services { inventory, peers, reconciler, tip, .. } = services;
        if inventory.ledger().has_left() {
            return Some(Err(Refusal::Left));
        }
        if let Some(dispute) = reconciler.dispute() {
            return Some(Err(Refusal::Disputed(dispute)));
        }
        if !is_open {
            return turn.has_reached(self.deadline).then_some(Err(Refusal::NotReconciled));
        }
        if tip.failure().is_some() {
            return Some(Err(Refusal::TipUnsaved));
        }
        if inventory.unnumbered.backlog() >= MAX_UNCOMMITTED {
            return Some(Err(Refusal::Backlog));
        }
        let ask = || (peers.ask_all(), turn.after(ANSWER_TIMEOUT));
        let (ticket, deadline) = *self.peers_asked.get_or_insert_with(ask);
        if peers.count() == 0 || peers.has_any_answered(ticket) {
            return Some(Ok(()));
        }
        let has_failed = peers.have_all_failed(ticket) || turn.has_reached(deadline);
        has_failed.then_some(Err(Refusal::NoPeer))
    }
}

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

pub struct Admission {
    deadline: Instant,
    peers_asked: Option<Ticket>,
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
        let Services { inventory, peers, .. } = services;
        if inventory.ledger().has_left() {
            return Some(Err(Refusal::Left));
        }
        if !is_open {
            return turn.has_reached(self.deadline).then_some(Err(Refusal::NotReconciled));
        }
        if inventory.backlog() >= MAX_UNCOMMITTED {
            return Some(Err(Refusal::Backlog));
        }
        let ticket = *self.peers_asked.get_or_insert_with(|| peers.ask_all());
        if peers.count() == 0 || peers.has_any_answered(ticket) {
            return Some(Ok(()));
        }
        peers.have_all_failed(ticket).then_some(Err(Refusal::NoPeer))
    }
}

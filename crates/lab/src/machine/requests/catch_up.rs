//! What a node does before it gives a confirmed list. It reads the directory, and finds out whether
//! a deposit that got no receipt may still be added.

use std::time::{Duration, Instant};

use super::confirmation::DIRECTORY_TIMEOUT;
use crate::machine::protocol::Response;
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// A peer that takes longer may hold anything.
const PEERS_TIMEOUT: Duration = Duration::from_millis(1500);

/// What it waits for, each with the time at which it gives up.
pub struct CatchUp {
    read: (Ticket, Instant),
    compared: (Ticket, Instant),
}

impl CatchUp {
    pub fn begin(services: &mut Services, turn: &Turn) -> CatchUp {
        CatchUp {
            read: (services.reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT)),
            compared: (services.peers.ask_all(), turn.after(PEERS_TIMEOUT)),
        }
    }

    pub fn step(
        &self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<Response, Refusal>> {
        let Services { inventory, peers, reconciler, .. } = services;
        let ((read, read_by), (compared, compared_by)) = (self.read, self.compared);
        if let Err(error) = reconciler.outcome(read, read_by, turn)? {
            return Some(Err(Refusal::NotChecked(error)));
        }
        if peers.is_any_awaited(compared) && !turn.has_reached(compared_by) {
            return None;
        }
        let is_settled = !inventory.holds_unsettled()
            && inventory.ledger().published() >= inventory.ledger().count()
            && peers.are_all_settled(compared);
        Some(Ok(Response::CaughtUp { is_unsettled: !is_settled }))
    }
}

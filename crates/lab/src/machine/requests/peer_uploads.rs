//! A file that must be new waits for the uploads at the lab's other nodes, since it can only be
//! compared with what is saved.

use std::time::{Duration, Instant};

use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

const ASK_EVERY: Duration = Duration::from_millis(100);

pub struct PeerUploads {
    asked: Ticket,
    ask_at: Instant,
    deadline: Instant,
}

impl PeerUploads {
    pub fn begin(patience: Duration, services: &mut Services, turn: &Turn) -> PeerUploads {
        let (ask_at, deadline) = (turn.after(ASK_EVERY), turn.after(patience));
        PeerUploads { asked: services.peers.ask_all(), ask_at, deadline }
    }

    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        if services.peers.are_all_settled_or_down(self.asked) {
            return Some(Ok(()));
        }
        while turn.has_reached(self.ask_at) {
            services.peers.ask_all();
            self.ask_at = turn.after(ASK_EVERY);
        }
        turn.has_reached(self.deadline).then_some(Err(Refusal::PeerIsSaving))
    }
}

//! Making sure that a file which is on no list never gets onto one, even if a node that is down
//! holds it. A curator asks for that before depositing another reading of the same spectra.
//!
//! 1. A node that has the file *superseded* in its ledger neither commits it nor vouches for a copy.
//! 2. The mark spreads to the nodes that do not hold the file. One that holds it may have vouched
//!    for it already, and so stays free.
//! 3. A record needs two free nodes, or a lone one. So once the mark is on the disks of all nodes
//!    but one, there is no record and never will be. The last node then takes the mark too.
//! 4. If two nodes hold the file, both stay free, and they settle it as usual.
//!
//! Nothing is erased, and the mark means nothing for a file that has a number.

use std::time::{Duration, Instant};

use library::Digest;

use super::confirmation::DIRECTORY_TIMEOUT;
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

const PEERS_TIMEOUT: Duration = Duration::from_secs(4);

enum Stage {
    Reading(Ticket),
    Spreading { saved: Ticket, compared: Ticket },
}

pub struct Superseding {
    digest: Digest,
    stage: Stage,
    deadline: Instant,
}

impl Superseding {
    pub fn begin(digest: Digest, services: &mut Services, turn: &Turn) -> Superseding {
        let stage = Stage::Reading(services.reconciler.ticket());
        Superseding { digest, stage, deadline: turn.after(DIRECTORY_TIMEOUT) }
    }

    /// Succeeds if the file is on the lab's list, or never will be.
    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        let Services { inventory, saver, peers, reconciler, .. } = services;
        if inventory.ledger().has_left() {
            return Some(Err(Refusal::Left));
        }
        let (saved, compared) = match self.stage {
            Stage::Spreading { saved, compared } => (saved, compared),
            Stage::Reading(read) => {
                if let Err(error) = reconciler.outcome(read, self.deadline, turn)? {
                    return Some(Err(Refusal::NotChecked(error)));
                }
                inventory.supersede_unless_held(self.digest);
                let (saved, compared) = (saver.ticket(inventory.ledger()), peers.ask_all());
                self.stage = Stage::Spreading { saved, compared };
                self.deadline = turn.after(PEERS_TIMEOUT);
                (saved, compared)
            }
        };
        let ledger = inventory.ledger();
        let is_decided = match ledger.number_of(&self.digest) {
            Some(number) => number <= ledger.published(),
            None => {
                ledger.is_superseded(&self.digest)
                    && saver.outcome(saved) == Some(true)
                    && peers.free_to_keep(&self.digest, compared) <= 1
            }
        };
        if is_decided {
            return Some(Ok(()));
        }
        turn.has_reached(self.deadline).then_some(Err(Refusal::Undecided))
    }
}

//! The last steps before a curator is told that a deposit or a removal is safe. It is in the ledger
//! and in the directory by then.
//!
//! 1. It is in this node's ledger file.
//! 2. In a lab of several nodes, it is in a second node's too.
//! 3. In such a lab, the directory is then seen to have it still. Otherwise other nodes could have
//!    confirmed a restored directory without it, just before step 2.

use std::time::{Duration, Instant};

use directory::DirectoryError;

use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// Outlasts a change of the directory's leader.
pub const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(8);
/// A silent peer fails sooner. This is for one that answers, and cannot take what it is told.
const PEER_TIMEOUT: Duration = Duration::from_secs(15);

pub enum Unconfirmed {
    Unsaved,
    Untold,
    Directory(DirectoryError),
    /// The ledger has dropped records meanwhile.
    Overtaken,
}

pub struct Confirmation {
    saved: Ticket,
    told: (Ticket, Instant),
    checked: Option<(Ticket, Instant)>,
    /// The only other node may be stopped instead of told. Before it counts again, it reads a
    /// confirmed directory or hears from this node.
    is_removal: bool,
    truncations: u64,
}

impl Confirmation {
    pub fn begin(is_removal: bool, services: &mut Services, turn: &Turn) -> Confirmation {
        let ledger = services.inventory.ledger();
        Confirmation {
            saved: services.saver.ticket(ledger),
            told: (services.peers.ask_all(), turn.after(PEER_TIMEOUT)),
            checked: None,
            is_removal,
            truncations: ledger.truncations(),
        }
    }

    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Unconfirmed>> {
        let Services { inventory, saver, peers, reconciler, .. } = services;
        if inventory.ledger().truncations() != self.truncations {
            return Some(Err(Unconfirmed::Overtaken));
        }
        if !saver.outcome(self.saved)? {
            return Some(Err(Unconfirmed::Unsaved));
        }
        if peers.count() == 0 {
            return Some(Ok(()));
        }
        let (told, deadline) = self.told;
        if !(peers.is_any_told(told) || self.is_removal && peers.is_the_other_stopped(told)) {
            let has_failed = peers.have_all_failed(told) || turn.has_reached(deadline);
            return has_failed.then_some(Err(Unconfirmed::Untold));
        }
        let check = || (reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT));
        let (checked, deadline) = *self.checked.get_or_insert_with(check);
        Some(reconciler.outcome(checked, deadline, turn)?.map_err(Unconfirmed::Directory))
    }
}

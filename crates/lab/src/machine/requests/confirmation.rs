//! The last steps before a curator is told that a deposit or a removal is safe. It is in the ledger
//! and in the directory by then, and a deposit has been published.
//!
//! 1. This node and a second one, if the lab has several, [know it](crate::machine::ledger_copies).
//! 2. The directory is then seen to have it still. Otherwise other nodes could have confirmed a
//!    restored directory without it, just before step 1. This read also tells the node if the
//!    administrator has retired the deposit.
//!
//! Meanwhile the node saves its [tip](crate::machine::tip).

use std::time::{Duration, Instant};

use crate::machine::ledger_copies::{LedgerCopies, Needed};
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// Outlasts a change of the directory's leader.
pub const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(8);
/// The disk of the node's key may hang, and nothing else of a deposit needs it.
const TIP_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Confirmation {
    copies: LedgerCopies,
    checked: Option<(Ticket, Instant)>,
    tip: Ticket,
    tip_by: Option<Instant>,
}

impl Confirmation {
    pub fn begin(needed: Needed, services: &mut Services, turn: &Turn) -> Confirmation {
        let Services { inventory, saver, peers, .. } = services;
        let copies = LedgerCopies::begin(needed, inventory.ledger(), saver, peers, turn);
        Confirmation { copies, checked: None, tip: services.tip.ticket(), tip_by: None }
    }

    /// A refusal is worded for a deposit.
    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        let Services { inventory, saver, peers, reconciler, .. } = services;
        if let Err(refusal) = self.copies.outcome(inventory.ledger(), saver, peers, turn)? {
            return Some(Err(refusal));
        }
        let check = || (reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT));
        let (checked, deadline) = *self.checked.get_or_insert_with(check);
        if let Err(error) = reconciler.outcome(checked, deadline, turn)? {
            return Some(Err(Refusal::Directory(error)));
        }
        let tip_by = *self.tip_by.get_or_insert(turn.after(TIP_TIMEOUT));
        (services.tip.is_over(self.tip) || turn.has_reached(tip_by)).then_some(Ok(()))
    }
}

//! The last steps before a curator is told that a deposit or a removal is safe. It is in the ledger
//! and in the directory by then, and a deposit has been published.
//!
//! 1. This node and a second one, if the lab has several, [know it](crate::machine::ledger_copies).
//! 2. The directory is then seen to have it still. Otherwise other nodes could have confirmed a
//!    restored directory without it, just before step 1. This read also tells the node if the
//!    administrator has retired the deposit.
//! 3. The node's [tip](crate::machine::tip), which it has begun to write meanwhile, has it.

use std::time::{Duration, Instant};

use directory::{DirectoryError, Era};

use crate::machine::ledger_copies::{LedgerCopies, Needed};
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// Outlasts a change of the directory's leader.
pub const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(8);

pub struct Confirmation {
    copies: LedgerCopies,
    checked: Option<(Ticket, Instant)>,
    tip: Ticket,
}

impl Confirmation {
    pub fn begin(needed: Needed, services: &mut Services, turn: &Turn) -> Confirmation {
        let Services { inventory, saver, peers, .. } = services;
        let copies = LedgerCopies::begin(needed, inventory.ledger(), saver, peers, turn);
        Confirmation { copies, checked: None, tip: services.tip.ticket() }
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
        // A lab that has left writes no tip, and is never searched again.
        if inventory.ledger().has_left() {
            return Some(Ok(()));
        }
        // No tip is written until the node knows the era of its numbers, which is not the disk's fault.
        services.tip.outcome(self.tip, turn).or_else(|| {
            let is_late = !services.tip.is_writing() && turn.has_reached(deadline);
            is_late.then_some(Err(Refusal::NotReconciled))
        })
    }
}

enum Stage {
    Recording(Ticket, Instant),
    Barring(Ticket, Instant),
    /// With the era in which the directory had the marks.
    Confirming(Option<Era>, Confirmation),
}

/// Gives the directory the ledger's removals and [marks](crate::machine::bar_mirror), and confirms
/// them. Afterwards the ledger has every record that the directory took without knowing of them.
pub struct Securing(Stage);

impl Securing {
    pub fn begin(services: &mut Services, turn: &Turn) -> Securing {
        Securing(Stage::Recording(services.reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT)))
    }

    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        loop {
            let Services { inventory, reconciler, bars, .. } = services;
            let has_left = inventory.ledger().has_left();
            self.0 = match &mut self.0 {
                &mut Stage::Recording(ticket, deadline) => {
                    if let Err(error) = reconciler.outcome(ticket, deadline, turn)? {
                        return Some(Err(Refusal::Directory(error)));
                    }
                    Stage::Barring(bars.ticket(), turn.after(DIRECTORY_TIMEOUT))
                }
                &mut Stage::Barring(ticket, deadline) => match bars.outcome(ticket) {
                    outcome if outcome == Some(true) || has_left => {
                        let era = bars.era();
                        Stage::Confirming(
                            era,
                            Confirmation::begin(Needed::Everything, services, turn),
                        )
                    }
                    _ if turn.has_reached(deadline) => {
                        let silence = "it has not answered in time".into();
                        return Some(Err(Refusal::Directory(DirectoryError::Unavailable(silence))));
                    }
                    Some(_) => Stage::Barring(bars.ticket(), deadline),
                    None => return None,
                },
                Stage::Confirming(era, confirmation) => match confirmation.step(services, turn)? {
                    Ok(()) if !has_left && Some(services.reconciler.numbering().0) != *era => {
                        Securing::begin(services, turn).0
                    }
                    outcome => return Some(outcome),
                },
            };
        }
    }
}

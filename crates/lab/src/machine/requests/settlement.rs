//! An operator says which file has a number that is in dispute.

use std::time::Instant;

use directory::{Dispute, Settlement, Side};
use library::Digest;

use super::confirmation::DIRECTORY_TIMEOUT;
use crate::machine::dispute::name_of_side;
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

pub struct Settling {
    number: u32,
    keep: Digest,
    pass: (Ticket, Instant),
}

impl Settling {
    pub fn begin(number: u32, keep: Digest, services: &mut Services, turn: &Turn) -> Settling {
        let reconciler = &mut services.reconciler;
        if let Some(dispute) = reconciler.dispute().filter(|it| it.number == number) {
            reconciler.settle(side_named(keep, dispute).map(|keep| Settlement { dispute, keep }));
        }
        Settling { number, keep, pass: (reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT)) }
    }

    /// It has succeeded once a pass has, and the file has the number. So it can be repeated.
    pub fn step(&self, services: &Services, turn: &mut Turn) -> Option<Result<(), Refusal>> {
        let Services { inventory, reconciler, .. } = services;
        let outcome = reconciler.outcome(self.pass.0, self.pass.1, turn)?;
        let is_kept = inventory.ledger().record(self.number).is_some_and(|record| {
            let (number, digest) = (self.number, record.digest);
            let of_readings = Dispute { number, in_directory: digest, in_ledger: digest };
            digest == self.keep || side_named(self.keep, of_readings).is_some()
        });
        let named = reconciler.dispute().filter(|it| it.number == self.number);
        let is_unnamed = named.is_none_or(|it| side_named(self.keep, it).is_none());
        Some(match (outcome, reconciler.dispute()) {
            (_, Some(dispute)) if is_unnamed => Err(Refusal::NotThatDispute(dispute)),
            (Err(error), _) => Err(Refusal::NotRecorded(error)),
            (Ok(()), _) if is_kept => Ok(()),
            (Ok(()), _) => Err(Refusal::NoDispute(self.number)),
        })
    }
}

fn side_named(name: Digest, dispute: Dispute) -> Option<Side> {
    [Side::Directory, Side::Ledger].into_iter().find(|&side| name_of_side(dispute, side) == name)
}

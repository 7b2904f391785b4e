//! An operator says which file has a number that is in dispute.
//!
//! The directory may then drop records, and their contexts with them. So those are read first, and
//! saved on two nodes.

use std::time::Instant;

use directory::{DirectoryError, Dispute, Settlement, Side};
use library::Digest;

use super::confirmation::DIRECTORY_TIMEOUT;
use crate::machine::dispute::name_of_side;
use crate::machine::ledger_copies::{LedgerCopies, Needed};
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

enum Stage {
    ReadingContexts(Settlement, Ticket, Instant),
    CopyingContexts(Settlement, LedgerCopies),
    Passing(Ticket, Instant),
}

pub struct Settling {
    number: u32,
    keep: Digest,
    stage: Stage,
}

impl Settling {
    pub fn begin(number: u32, keep: Digest, services: &mut Services, turn: &Turn) -> Settling {
        let Services { reconciler, mirror, .. } = services;
        let dispute = reconciler.dispute().filter(|it| it.number == number);
        let word = |dispute| Some(Settlement { dispute, keep: side_named(keep, dispute)? });
        let deadline = turn.after(DIRECTORY_TIMEOUT);
        let stage = match dispute.and_then(word) {
            Some(word) => {
                let read = mirror.read_disputed(reconciler.numbering().0, number);
                Stage::ReadingContexts(word, read, deadline)
            }
            None => Stage::Passing(reconciler.ticket(), deadline),
        };
        Settling { number, keep, stage }
    }

    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        let unsettled =
            |why: &str| Some(Err(Refusal::NotRecorded(DirectoryError::Unavailable(why.into()))));
        loop {
            let Services { inventory, saver, peers, reconciler, mirror, .. } = services;
            self.stage = match self.stage {
                Stage::ReadingContexts(word, read, _) if mirror.has_read_for(read) => {
                    let (all, ledger) = (Needed::Contexts, inventory.ledger());
                    Stage::CopyingContexts(
                        word,
                        LedgerCopies::begin(all, ledger, saver, peers, turn),
                    )
                }
                Stage::ReadingContexts(.., deadline) if turn.has_reached(deadline) => {
                    return unsettled("it has not given the deposits' contexts in time");
                }
                Stage::ReadingContexts(..) => return None,
                Stage::CopyingContexts(word, copies) => {
                    if let Err(why) = copies.outcome(inventory.ledger(), saver, peers, turn)? {
                        return unsettled(&why.to_string());
                    }
                    reconciler.settle(Some(word));
                    Stage::Passing(reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT))
                }
                Stage::Passing(pass, deadline) => {
                    let outcome = reconciler.outcome(pass, deadline, turn)?;
                    return Some(self.judge(outcome, services));
                }
            };
        }
    }

    /// It has succeeded once a pass has, and the file has the number. So it can be repeated.
    fn judge(
        &self,
        outcome: Result<(), DirectoryError>,
        services: &Services,
    ) -> Result<(), Refusal> {
        let Services { inventory, reconciler, .. } = services;
        let is_kept = inventory.ledger().record(self.number).is_some_and(|record| {
            let (number, digest) = (self.number, record.digest);
            let of_readings = Dispute { number, in_directory: digest, in_ledger: digest };
            digest == self.keep || side_named(self.keep, of_readings).is_some()
        });
        let named = reconciler.dispute().filter(|it| it.number == self.number);
        let is_unnamed = named.is_none_or(|it| side_named(self.keep, it).is_none());
        match (outcome, reconciler.dispute()) {
            (_, Some(dispute)) if is_unnamed => Err(Refusal::NotThatDispute(dispute)),
            (Err(error), _) => Err(Refusal::NotRecorded(error)),
            (Ok(()), _) if is_kept => Ok(()),
            (Ok(()), _) => Err(Refusal::NoDispute(self.number)),
        }
    }
}

fn side_named(name: Digest, dispute: Dispute) -> Option<Side> {
    [Side::Directory, Side::Ledger].into_iter().find(|&side| name_of_side(dispute, side) == name)
}

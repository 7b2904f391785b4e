//! Taking a deposit back, and leaving the mesh. Both may be repeated. The steps:
//!
//! 1. The directory is read, so that the curator's number means here what it means there.
//! 2. The removal enters the ledger, by digest. From then on it takes effect whatever happens.
//! 3. The directory is given it, as it is given all that it lacks, and gateways keep to it.
//!    It is also given [the digests and the marks](crate::machine::bar_mirror).
//! 4. It is [confirmed](super::confirmation). That needs a second node
//!    even if its port refuses connections, since a firewall does so too for a node that runs.
//! 5. If that shows a replacement which was recorded meanwhile, the steps are repeated for it.
//! 6. The line is marked as ended, against replacements that a restore has hidden. The curator is
//!    told only when that mark is as safe as the others.
//!
//! Each node erases a withdrawn deposit by itself. The files of a lab that leaves stay: they are
//! its operator's to keep or delete.

use std::time::Instant;

use directory::DirectoryError;
use library::Digest;

use super::closing::{
    end_line, has_unrecorded_part, refuse_replaced, stop_late_replacements, withdraw_deposit,
    withdraw_line,
};
use super::commit::refuse_removed;
use super::confirmation::{Confirmation, DIRECTORY_TIMEOUT};
use crate::machine::ledger_copies::Needed;
use crate::machine::protocol::DepositName;
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

enum Stage {
    Reading(Ticket, Instant),
    Recording(Ticket, Instant),
    Barring(Ticket, Instant),
    Confirming(Confirmation),
}

#[derive(Clone, Copy)]
pub enum Removed {
    Deposit(DepositName),
    /// It may have no number.
    File(Digest),
    Lab,
}

pub struct Removal {
    removed: Removed,
    /// The file that has been withdrawn, from step 2 on.
    digest: Option<Digest>,
    /// It was withdrawn or retired before, so a revival may be under way.
    is_repeat: bool,
    /// It has come to step 6.
    has_ended: bool,
    stage: Stage,
}

impl Removal {
    pub fn begin(removed: Removed, services: &mut Services, turn: &Turn) -> Removal {
        let stage = Stage::Reading(services.reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT));
        Removal { removed, digest: None, is_repeat: false, has_ended: false, stage }
    }

    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        if !matches!(self.removed, Removed::Lab) && services.inventory.ledger().has_left() {
            return Some(Err(Refusal::Left));
        }
        loop {
            self.stage = match &mut self.stage {
                Stage::Reading(ticket, deadline) => {
                    let read = services.reconciler.outcome(*ticket, *deadline, turn)?;
                    let entered =
                        read.map_err(Refusal::NotRecorded).and_then(|()| self.enter(services));
                    if entered.is_err() {
                        return Some(entered);
                    }
                    Stage::Recording(services.reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT))
                }
                Stage::Recording(ticket, deadline) => {
                    if let Err(error) = services.reconciler.outcome(*ticket, *deadline, turn)? {
                        return Some(Err(Refusal::NotRecorded(error)));
                    }
                    match self.removed {
                        Removed::Lab => Stage::Confirming(Confirmation::begin(
                            Needed::Everything,
                            services,
                            turn,
                        )),
                        _ => Stage::Barring(services.bars.ticket(), turn.after(DIRECTORY_TIMEOUT)),
                    }
                }
                &mut Stage::Barring(ticket, deadline) => match services.bars.outcome(ticket) {
                    Some(true) => {
                        Stage::Confirming(Confirmation::begin(Needed::Everything, services, turn))
                    }
                    _ if turn.has_reached(deadline) => {
                        let silence =
                            DirectoryError::Unavailable("it has not answered in time".into());
                        return Some(Err(Refusal::NotRecorded(silence)));
                    }
                    Some(false) => Stage::Barring(services.bars.ticket(), deadline),
                    None => return None,
                },
                Stage::Confirming(confirmation) => {
                    let outcome = confirmation.step(services, turn)?.map_err(reworded);
                    match outcome.and_then(|()| self.is_line_gone(services)) {
                        Ok(false) => {}
                        outcome => return Some(outcome.map(drop)),
                    }
                    Stage::Recording(services.reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT))
                }
            };
        }
    }

    fn is_line_gone(&mut self, services: &mut Services) -> Result<bool, Refusal> {
        let (Some(digest), inventory) = (self.digest, &mut services.inventory) else {
            return Ok(true);
        };
        match (refuse_replaced(digest, inventory), self.removed) {
            (Err(_), Removed::File(_)) => withdraw_line(digest, inventory),
            (outcome, _) => outcome?,
        }
        // A revival may overrule a withdrawal of which this node had not heard in step 2.
        if std::mem::take(&mut self.is_repeat) {
            withdraw_line(digest, inventory);
            return Ok(false);
        }
        stop_late_replacements(digest, inventory);
        if has_unrecorded_part(digest, inventory) {
            return Ok(false);
        }
        refuse_replaced(digest, inventory)?;
        // A revival by 0.3.0 has the name of a plain replacement.
        if std::mem::replace(&mut self.has_ended, true) || services.peers.has_one_of_030() {
            return Ok(true);
        }
        end_line(digest, inventory);
        Ok(false)
    }

    fn enter(&mut self, services: &mut Services) -> Result<(), Refusal> {
        match self.removed {
            Removed::Deposit(name) => {
                let digest = digest_named(name, services)?;
                self.is_repeat = refuse_removed(&digest, services.inventory.ledger()).is_err();
                withdraw_deposit(digest, &mut services.inventory)?;
                self.digest = Some(digest);
                tracing::info!(deposit = name.number, "withdrawing a deposit");
            }
            Removed::File(digest) => {
                self.is_repeat = refuse_removed(&digest, services.inventory.ledger()).is_err();
                withdraw_line(digest, &mut services.inventory);
                self.digest = Some(digest);
                tracing::info!(digest = library::hex(&digest), "withdrawing a file");
            }
            Removed::Lab => _ = services.inventory.leave(),
        }
        Ok(())
    }
}

/// To be called after a read of the directory.
pub(super) fn digest_named(name: DepositName, services: &Services) -> Result<Digest, Refusal> {
    let (DepositName { number, digest }, reconciler) = (name, &services.reconciler);
    let record = services.inventory.ledger().record(number);
    let record = record.filter(|_| number <= reconciler.recorded_count());
    let recorded = record.ok_or(Refusal::NoSuchDeposit(number))?.digest;
    if digest.is_some_and(|digest| digest != recorded) {
        return Err(Refusal::OtherDeposit(number));
    }
    let (_, is_renumbered) = reconciler.numbering();
    if digest.is_none() && is_renumbered {
        return Err(Refusal::DigestNeeded);
    }
    Ok(recorded)
}

fn reworded(refusal: Refusal) -> Refusal {
    match refusal {
        Refusal::NoPeer => Refusal::PeersUntold,
        Refusal::Directory(error) => Refusal::NotRecorded(error),
        other => other,
    }
}

//! Giving a deposit its context, and correcting that. Both may be repeated. The steps:
//!
//! 1. The directory and enough peers are heard, so that the new version outranks every confirmed one.
//! 2. It enters the ledger, and a second node copies it. From then on it is marked as [`copied`].
//! 3. The directory is given it, encrypted.
//! 4. It is [confirmed](super::confirmation), and the curator is told.
//!
//! A new deposit's context takes the first two steps before its file is kept. So even a deposit that
//! got no receipt never appears without its context.

use std::time::Instant;

use context::DepositContext;
use directory::Era;
use library::Digest;

use super::commit::refuse_removed;
use super::confirmation::{Confirmation, DIRECTORY_TIMEOUT};
use super::removal::digest_named;
use crate::machine::contexts::{VersionedContext, copied};
use crate::machine::ledger_copies::{LedgerCopies, Needed};
use crate::machine::protocol::{ContextOf, Response};
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

enum Stage {
    Hearing { read: Ticket, asked: Ticket, deadline: Instant },
    Copying(VersionedContext, LedgerCopies),
    Recording(VersionedContext, Instant),
    Confirming(VersionedContext, Era, Confirmation),
}

pub struct ContextChange {
    subject: ContextOf,
    context: DepositContext,
    stage: Stage,
}

impl ContextChange {
    pub fn begin(
        subject: ContextOf,
        context: DepositContext,
        services: &mut Services,
        turn: &Turn,
    ) -> ContextChange {
        let (read, asked) = (services.reconciler.ticket(), services.peers.ask_all());
        let stage = Stage::Hearing { read, asked, deadline: turn.after(DIRECTORY_TIMEOUT) };
        ContextChange { subject, context, stage }
    }

    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<Response, Refusal>> {
        let outcome = self.try_step(services, turn).transpose()?;
        Some(outcome.map(Response::Context).map_err(|refusal| match refusal {
            Refusal::NoPeer => Refusal::ContextUncopied,
            Refusal::Unsaved => Refusal::ContextUnsaved,
            Refusal::Directory(error) => Refusal::NotRecorded(error),
            other => other,
        }))
    }

    fn try_step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Result<Option<DepositContext>, Refusal> {
        loop {
            if let Stage::Copying(it, _) | Stage::Recording(it, _) | Stage::Confirming(it, ..) =
                &self.stage
            {
                refuse_removed(&it.digest, services.inventory.ledger())?;
            }
            let Services { inventory, saver, peers, reconciler, mirror, .. } = services;
            self.stage = match &mut self.stage {
                &mut Stage::Hearing { read, asked, deadline } => {
                    let Some(read) = reconciler.outcome(read, deadline, turn) else {
                        return Ok(None);
                    };
                    read.map_err(Refusal::Directory)?;
                    let is_late = turn.has_reached(deadline);
                    match peers.have_given_contexts(asked) {
                        _ if inventory.ledger().has_left() => return Err(Refusal::Left),
                        Some(true) if mirror.has_read() => {}
                        Some(true) if is_late => return Err(Refusal::Unnamed),
                        Some(true) | None if !is_late => return Ok(None),
                        _ => return Err(Refusal::NoPeer),
                    }
                    self.enter(services, turn)?
                }
                Stage::Copying(new, copies) => {
                    if copies.outcome(inventory.ledger(), saver, peers, turn).transpose()?.is_none()
                    {
                        return Ok(None);
                    }
                    new.version = copied(new.version);
                    inventory.ledger_mut().take_context(new);
                    if inventory.ledger().number_of(&new.digest).is_none() {
                        return Ok(Some(new.context.clone()));
                    }
                    mirror.write(new.digest);
                    Stage::Recording(new.clone(), turn.after(DIRECTORY_TIMEOUT))
                }
                Stage::Recording(new, deadline) => {
                    match reconciler
                        .era()
                        .filter(|era| mirror.written_in(&new.digest) == Some(*era))
                    {
                        Some(era) => {
                            let confirmation =
                                Confirmation::begin(Needed::Contexts, services, turn);
                            Stage::Confirming(new.clone(), era, confirmation)
                        }
                        None if turn.has_reached(*deadline) => {
                            return Err(Refusal::ContextUnrecorded);
                        }
                        None => return Ok(None),
                    }
                }
                Stage::Confirming(new, era, confirmation) => {
                    if confirmation.step(services, turn).transpose()?.is_none() {
                        return Ok(None);
                    }
                    if services.reconciler.era() == Some(*era) {
                        return Ok(Some(new.context.clone()));
                    }
                    Stage::Recording(new.clone(), turn.after(DIRECTORY_TIMEOUT))
                }
            };
        }
    }

    fn enter(&self, services: &mut Services, turn: &Turn) -> Result<Stage, Refusal> {
        let digest = match self.subject {
            ContextOf::Upload(digest) => digest,
            ContextOf::Deposit(name) => digest_named(name, services)?,
        };
        let Services { inventory, saver, peers, reconciler, .. } = services;
        refuse_removed(&digest, inventory.ledger())?;
        let contexts = inventory.ledger().contexts();
        // A file that is sent again must not undo a correction.
        let stays = |digest: &Digest| {
            matches!(self.subject, ContextOf::Upload(_))
                && inventory.ledger().number_of(digest).is_some()
                && !contexts.lacking().contains_key(digest)
        };
        let new =
            contexts.get(&digest).filter(|it| stays(&it.digest)).cloned().unwrap_or_else(|| {
                let version = contexts.next_version(&digest, reconciler.starts());
                VersionedContext { digest, version, context: self.context.clone() }
            });
        inventory.ledger_mut().take_context(&new);
        let copies = LedgerCopies::begin(Needed::Contexts, inventory.ledger(), saver, peers, turn);
        Ok(Stage::Copying(new, copies))
    }
}

//! A replica's answers to labs, gateways, aggregators and administrators.

use std::sync::Arc;

use net::{Identity, Role};
use spectra::LabId;

use super::Core;
use crate::protocol::{MAX_PAGE, Reply, Request, Response};
use crate::state::Command;
use crate::{Delta, DirectoryError};

impl Core {
    pub async fn answer(self: &Arc<Core>, caller: &Identity, request: Request) -> Response {
        match request {
            Request::RecordDeposit(mut deposit) => {
                let lab = lab_of(caller)?;
                self.require_ready()?;
                if let Some(number) = self.machine.read().state.trim(lab, &mut deposit) {
                    return Ok(Reply::Number(number));
                }
                self.write(Command::RecordDeposit { lab, deposit }).await.map(Reply::Number)
            }
            Request::Ledger { after } => {
                let lab = lab_of(caller)?;
                self.require_ready()?;
                self.catch_up().await?;
                self.machine.read().state.ledger(lab, after).map(Reply::Ledger)
            }
            Request::Changes { revision, page_bytes } => {
                if caller.role != Role::Gateway {
                    require_admin(caller, "read other members' records")?;
                }
                self.require_ready()?;
                self.changes(revision, page_bytes.min(MAX_PAGE)).await.map(Reply::Delta)
            }
            Request::CheckIn { report, revision, wait } => {
                self.check_in(caller, report, revision, wait).await.map(Reply::Revocations)
            }
            Request::Sightings => {
                require_admin(caller, "list the nodes")?;
                Ok(Reply::Sightings(self.check_ins.sightings()))
            }
            Request::Administer(Command::RecordDeposit { .. }) => {
                Err(DirectoryError::Forbidden("record a deposit in a lab's name".into()))
            }
            Request::Administer(command) => {
                require_admin(caller, "administer the mesh")?;
                self.require_ready()?;
                let description = command.to_string();
                self.write(command).await?;
                tracing::info!(by = %caller.name, "done: {description}");
                Ok(Reply::Done)
            }
            Request::Roster => {
                require_admin(caller, "list the members")?;
                self.require_ready()?;
                self.catch_up().await?;
                Ok(Reply::Roster(self.machine.read().state.roster()))
            }
            Request::Status => Ok(Reply::Status(self.status())),
            Request::ForceRecovery { lost_slots } => {
                require_admin(caller, "force a recovery")?;
                tracing::warn!(by = %caller.name, ?lost_slots, "recovery may be forced");
                self.allow_forced_recovery(lost_slots);
                Ok(Reply::Done)
            }
        }
    }

    async fn changes(
        self: &Arc<Core>,
        revision: u64,

        page_bytes: u32,
    ) -> Result<Delta, DirectoryError> {
        let page = || self.machine.read().state.changes_since(revision, page_bytes as usize);
        // Only the last page claims to be fresh, so only it waits for a majority.
        if page_bytes == MAX_PAGE
            && let delta @ Delta { complete: false, .. } = page()
        {
            return Ok(delta);
        }
        self.catch_up().await?;
        let delta = page();
        if delta.revision < revision {
            return Err(DirectoryError::Rewound { asked: revision, current: delta.revision });
        }
        Ok(delta)
    }
}

fn lab_of(caller: &Identity) -> Result<LabId, DirectoryError> {
    match &caller.lab {
        Some((id, _)) if caller.role == Role::Lab => Ok(*id),
        _ => Err(DirectoryError::Forbidden("act for a lab".into())),
    }
}

fn require_admin(caller: &Identity, to: &str) -> Result<(), DirectoryError> {
    if caller.role == Role::Admin { Ok(()) } else { Err(DirectoryError::Forbidden(to.into())) }
}

//! A replica checks the caller of each call, since a connection may be older than a revocation, or
//! than this replica's knowledge of it.

use std::sync::Arc;

use net::{Identity, NetError};

use super::{Core, probation};
use crate::DirectoryError;
use crate::protocol::{Reply, Request, Response};
use crate::state::LabChange;

impl Core {
    pub async fn answer(self: &Arc<Core>, caller: &Identity, request: Request) -> Response {
        self.check_caller(caller)?;
        // Replicas that start together ask each other this, so it cannot wait.
        if matches!(request, Request::Revoked) {
            return Ok(self.list_revoked());
        }
        self.endpoint.released().await;
        let is_on_probation = probation::applies_to(caller, &request);
        self.hold_after_recovery(&request, is_on_probation).await;
        match request {
            // They only add, and are too many for another round trip each.
            Request::ForLab(
                _,
                LabChange::Record(_)
                | LabChange::RecordAfter(..)
                | LabChange::RecordSince(..)
                | LabChange::Commit(..)
                | LabChange::CommitProvided(..)
                | LabChange::Start
                | LabChange::Publish(_),
            ) => self.require_current().await?,
            Request::ForLab(..) | Request::Administer(_) | Request::Amend { .. } => {
                self.catch_up().await?
            }
            _ => {}
        }
        self.check_probation(is_on_probation)?;
        self.check_state_for(&request).await?;
        self.check_caller(caller)?;
        let response = self.carry_out(caller, request).await;
        // A read has caught up by now, and may have met the revocation only then.
        self.check_probation(is_on_probation)?;
        self.check_caller(caller).and(response)
    }

    /// Nothing is answered from a state that may differ from the other replicas'.
    async fn check_state_for(&self, request: &Request) -> Result<(), DirectoryError> {
        match request {
            // They tell of the nodes, and not of the state.
            Request::Status
            | Request::LastCheckIns
            | Request::CallRoll(_)
            | Request::ForceRecovery { .. }
            | Request::Register(_)
            | Request::Chart
            | Request::Drain { .. }
            | Request::Goodbye => Ok(()),
            // After a restore these race against revoked keys, and no revision matters to them.
            Request::GiveBack(_) | Request::ReportLoss | Request::Keepers(_) => {
                self.require_no_doubt()
            }
            // It first leaves its report, and then looks for itself.
            Request::CheckIn { .. } => Ok(()),
            _ => self.require_sound().await,
        }
    }

    /// The refusal is the one that a new connection would get.
    pub fn check_caller(&self, caller: &Identity) -> Result<(), DirectoryError> {
        if self.endpoint.has_shut_out(caller) || self.machine.read().state.has_revoked(caller) {
            return Err(NetError::Revoked(caller.to_string()).into());
        }
        Ok(())
    }

    /// It passes on none of its suspicions, or one replica's lie could come to look like two's word.
    pub fn list_revoked(&self) -> Reply {
        let is_current = self.is_admitted() && self.checked_phase().is_serving();
        let mut all = self.endpoint.revoked();
        all.merge(self.machine.read().state.shut_out());
        if !is_current {
            all.merge(self.revoked_on_disk.clone());
        }
        Reply::Revoked { all, is_current }
    }
}

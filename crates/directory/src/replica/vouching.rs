//! Taking a node's word that a restart has lost none of a lab's numbers.

use std::sync::Arc;

use net::Identity;
use spectra::LabId;

use super::Core;
use crate::state::Command;
use crate::{DirectoryError, Era};

impl Core {
    /// Each of a lab's nodes says the same, so only what is news goes into the log.
    pub async fn vouch(
        self: &Arc<Core>,
        caller: &Identity,
        [since, era]: [Era; 2],
        mut labs: Vec<LabId>,
    ) -> Result<(), DirectoryError> {
        if labs != Vec::from_iter(caller.lab_id()) {
            return Err(DirectoryError::Forbidden("vouch for those labs".into()));
        }
        self.catch_up().await?;
        labs.retain(|lab| self.machine.read().state.can_vouch(since, *lab));
        if !labs.is_empty() {
            self.write(Command::Vouch { since, era, labs }).await?;
        }
        Ok(())
    }
}

//! Taking a deposit back, and leaving the mesh. The steps of a withdrawal:
//!
//! 1. The directory records it, and from then on gateways leave the deposit out.
//! 2. It is in this node's ledger file, and in a lab of several nodes in a second's. One node of
//!    two may be stopped instead.
//! 3. The curator is told.
//! 4. Each node erases the deposit by itself, in `repair::erasing`, whenever it hears of this.

use std::sync::Arc;

use tokio::time::timeout;

use super::commit::DIRECTORY_TIMEOUT;
use super::error::DepositError;
use crate::store::DepositStore;
use crate::{repair, replication};

impl DepositStore {
    /// May be repeated.
    pub(crate) async fn withdraw(self: Arc<Self>, number: u32) -> Result<(), DepositError> {
        let recorded = self
            .in_this_era(move |directory| async move { directory.withdraw(number).await })
            .await;
        // An error may hide a success.
        recorded
            .inspect_err(|_| self.request_sync())
            .map_err(|refusal| refusal.of_withdrawal(number))?;

        // Only the directory knows the order of retirements.
        let is_known = async {
            while !self.state().ledger.is_number_withdrawn(number) {
                repair::read_directory(&self).await;
                self.refuse_if_left()?;
            }
            Ok::<_, DepositError>(())
        };
        let Ok(outcome) = timeout(DIRECTORY_TIMEOUT, is_known).await else {
            // The read may have been cut short between two steps.
            self.request_sync();
            return Err(DepositError::NotReconciled);
        };
        outcome?;
        if !self.save_ledger().await {
            return Err(DepositError::Unsaved);
        }
        replication::tell_retirements(&self).await.map_err(|_| DepositError::PeersUntold)?;
        tracing::info!(deposit = number, "withdrew a deposit");
        Ok(())
    }

    /// May be repeated. The lab's files stay: they are its operator's to keep or delete.
    pub(crate) async fn leave(self: Arc<Self>) -> Result<(), DepositError> {
        // An error may hide a success.
        let recorded = self.directory.leave().await.inspect_err(|_| self.request_sync());
        recorded.map_err(DepositError::NotRecorded)?;
        self.note_departure().await;
        if !self.save_ledger().await {
            return Err(DepositError::Unsaved);
        }
        replication::tell_retirements(&self).await.map_err(|_| DepositError::PeersUntold)
    }

    pub(crate) async fn note_departure(&self) {
        if self.state().ledger.leave() {
            tracing::warn!("{}", DepositError::Left);
        }
        self.has_left.send_replace(true);
        self.save_ledger().await;
    }

    /// Ready once the lab has left the mesh, which may have been before this boot.
    pub(crate) fn departure(&self) -> impl Future<Output = ()> + use<> {
        let (mut has_left, had_left) = (self.has_left.subscribe(), self.refuse_if_left().is_err());
        async move { drop(has_left.wait_for(|has_left| *has_left || had_left).await) }
    }

    pub(crate) fn refuse_if_left(&self) -> Result<(), DepositError> {
        if self.state().ledger.has_left() { Err(DepositError::Left) } else { Ok(()) }
    }
}

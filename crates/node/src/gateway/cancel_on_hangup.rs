//! A costly batch is searched only for as long as somebody may still receive its answer.

use std::sync::Arc;
use std::time::Duration;

use api::Problem;
use search::{Answer, BatchId};
use tokio::time::sleep;

use super::Gateway;
use super::fair_share::Claim;

/// A cancelled batch keeps its room while its labs may still be at work. Otherwise a client could
/// start any number of batches a second by hanging up on each.
const CANCELLATION_TIME: Duration = Duration::from_secs(1);

/// Dropping this cancels the batch. A request is dropped when its client has hung up, or its token
/// has been revoked.
pub(super) struct CancelOnDrop {
    gateway: Arc<Gateway>,
    id: BatchId,
    /// `None` once the batch has been answered.
    room: Option<Claim>,
}

impl CancelOnDrop {
    pub fn new(gateway: &Arc<Gateway>, id: BatchId, room: Claim) -> CancelOnDrop {
        CancelOnDrop { gateway: gateway.clone(), id, room: Some(room) }
    }

    pub async fn wait(
        mut self,
        answer: impl Future<Output = Result<Answer, Problem>>,
    ) -> Result<Answer, Problem> {
        let answer = answer.await?;
        self.room = None;
        Ok(answer)
    }
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        let Some(room) = self.room.take() else { return };
        self.gateway.driver.handle(|waiters, now| waiters.cancel(self.id, now));
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move {
                sleep(CANCELLATION_TIME).await;
                drop(room);
            });
        }
    }
}

//! What a lab's node reads when it starts: in one call, to the replica that answers soonest.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use spectra::LabId;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::{DirectoryClient, TRAVEL, out_of_turn};
use crate::protocol::{MarkedPage, Reply, Request};
use crate::state::MAX_BARS_AT_ONCE;
use crate::{DepositPage, DirectoryError, Era, Loss, Losses, Phase};

/// A hearing and a handshake.
const LONGEST_DIAL: Duration = Duration::from_secs(5);

/// A lab's records, with all else that the directory keeps of it. The page was read last.
pub struct MarkedLedger {
    /// With their era, unless the directory keeps none.
    pub bars: (Option<Era>, Vec<[u8; 32]>),
    /// The lab is known to have been confirmed before they were read.
    pub was_confirmed: bool,
    pub losses: Losses,
    pub page: DepositPage,
}

impl DirectoryClient {
    /// Another client, which has dialled every replica. It prefers the first that says that it serves,
    /// and the leader once that has. Use it briefly, since every node's would prefer the same.
    pub async fn quickest(self) -> DirectoryClient {
        let client = DirectoryClient::new(self.0.endpoint.clone(), self.0.replicas.clone());
        let ((found, first), asking) = (oneshot::channel(), client.clone());
        tokio::spawn(async move { asking.prefer_the_quickest(found).await });
        self.0.endpoint.released().await;
        let _ = timeout(TRAVEL, first).await;
        client
    }

    async fn prefer_the_quickest(&self, found: oneshot::Sender<()>) {
        let phase_of = async |slot: usize| {
            self.replicas()[slot].version(LONGEST_DIAL).await.ok()?;
            let Ok(Reply::Status(status)) = self.ask(slot, &Request::Status).await else {
                return None;
            };
            status.phase.is_serving().then_some((slot, status.phase))
        };
        let mut phases = FuturesUnordered::from_iter((0..self.replicas().len()).map(phase_of));
        let mut found = Some(found);
        while let Some(answer) = phases.next().await {
            if let Some((slot, phase)) = answer
                && (found.is_some() || phase == Phase::Leading)
            {
                self.0.preferred.store(slot, Relaxed);
                drop(found.take());
            }
        }
    }

    /// Like [`ledger`](Self::ledger), and it may [note a start](Self::note_start) first.
    pub async fn marked_ledger(
        &self,
        after: u32,
        notes_start: bool,
    ) -> Result<MarkedLedger, DirectoryError> {
        let MarkedPage { era, was_confirmed, bars, losses, page } =
            match self.call(Request::MarkedPage { after, notes_start }).await {
                Ok(Reply::MarkedPage(all)) => *all,
                Ok(_) => return Err(out_of_turn()),
                Err(error) => return Err(error),
            };
        let losses = losses.iter().filter_map(Loss::read).collect();
        if bars.len() == MAX_BARS_AT_ONCE {
            let bars = self.rest_of_bars(Some(era), bars).await?;
            let was_confirmed = was_confirmed && bars.0 == Some(era);
            return Ok(MarkedLedger {
                bars,
                was_confirmed,
                losses,
                page: self.ledger(after).await?,
            });
        }
        let page = self.rest_of_ledger(page).await?;
        Ok(MarkedLedger { bars: (Some(era), bars), was_confirmed, losses, page })
    }

    /// A directory that will never tell is taken to know of none.
    pub async fn losses_on_record(&self, lab: LabId) -> Result<Losses, DirectoryError> {
        match self.recorded_losses(lab).await {
            Err(error) if !error.is_transient() => Ok(Losses::default()),
            losses => losses,
        }
    }
}

//! Finds out what the lab has [lost in a restore](directory::Loss), so that its operator is told.
//! Gateways and the directory act on a loss by themselves.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, DirectoryError, Loss, Losses, News};
use spectra::LabId;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

const ASK_EVERY: Duration = Duration::from_secs(1);

pub struct LossWatch {
    lab: LabId,
    directory: DirectoryClient,
    has_news: Notify,
    met: parking_lot::Mutex<Option<String>>,
    complaint: watch::Sender<Option<String>>,
}

impl LossWatch {
    pub fn start(lab: LabId, directory: DirectoryClient) -> Arc<LossWatch> {
        let (has_news, met, complaint) = Default::default();
        let watch = Arc::new(LossWatch { lab, directory, has_news, met, complaint });
        tokio::spawn(watch.clone().follow());
        watch
    }

    pub fn hear(&self, news: &News) {
        if Loss::among(&news.revocations).next().is_some() {
            self.has_news.notify_one();
        }
    }

    pub fn complaint(&self) -> watch::Receiver<Option<String>> {
        self.complaint.subscribe()
    }

    /// Asks the directory now, and calls `on_loss` if the lab has a loss that no earlier call has met.
    pub async fn look_once(&self, on_loss: impl FnOnce()) -> Result<(), DirectoryError> {
        let complaint = match self.directory.losses_of(self.lab).await {
            Err(error) if !error.is_transient() => None,
            losses => losses?.complaint(),
        };
        let mut met = self.met.lock();
        if complaint.is_some() && complaint != *met {
            on_loss();
        }
        *met = complaint;
        Ok(())
    }

    /// Returns what has been given up.
    pub async fn accept(&self) -> Result<Losses, DirectoryError> {
        match self.directory.accept_losses(self.lab).await {
            Err(error) if is_from_an_old_replica(&error) => Err(DirectoryError::Forbidden(
                "accept a loss while the directory runs release 0.3.0; ask the administrator to run \
                 `spectramesh admin accept-loss`"
                    .into(),
            )),
            outcome => outcome.inspect(|_| self.has_news.notify_one()),
        }
    }

    async fn follow(self: Arc<Self>) {
        let mut is_sound = true;
        loop {
            match is_sound {
                true => self.has_news.notified().await,
                false => _ = timeout(ASK_EVERY, self.has_news.notified()).await,
            }
            let complaint = self.directory.losses_of(self.lab).await.map(|it| it.complaint());
            is_sound = complaint == Ok(None);
            // Such a replica would never say that the loss has ended.
            let complaint =
                complaint.or_else(|it| is_from_an_old_replica(&it).then_some(None).ok_or(it));
            if let Some(new) = complaint.ok().filter(|new| *new != *self.complaint.borrow()) {
                new.iter().for_each(|text| tracing::error!("{text}"));
                self.complaint.send_replace(new);
            }
        }
    }
}

/// Release 0.3.0 takes any question about losses for an administrator's command.
fn is_from_an_old_replica(error: &DirectoryError) -> bool {
    matches!(error, DirectoryError::Forbidden(what) if what == "administer the mesh")
}

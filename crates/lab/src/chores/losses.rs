//! Finds out what the lab has [lost in a restore](directory::Loss), so that its operator is told.
//! Gateways and the directory act on a loss by themselves.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, DirectoryError, Loss, Losses, News};
use spectra::LabId;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::driver::losses_on_record;

const ASK_EVERY: Duration = Duration::from_secs(1);

pub struct LossWatch {
    lab: LabId,
    directory: DirectoryClient,
    has_news: Notify,
    complaint: watch::Sender<Option<String>>,
}

impl LossWatch {
    pub fn start(lab: LabId, directory: DirectoryClient) -> Arc<LossWatch> {
        let (has_news, complaint) = Default::default();
        let watch = Arc::new(LossWatch { lab, directory, has_news, complaint });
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

    pub async fn on_record(&self) -> Result<Losses, DirectoryError> {
        losses_on_record(&self.directory, self.lab).await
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

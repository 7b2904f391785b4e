//! Finds out what the lab has [lost in a restore](directory::Loss), so that its operator is told
//! and the node stops vouching. Gateways that reach the directory act on a loss by themselves.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, DirectoryError, Loss, Losses, News};
use spectra::LabId;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::driver::Driver;
use crate::machine::Event;

const ASK_EVERY: Duration = Duration::from_secs(1);

pub struct LossWatch {
    lab: LabId,
    directory: DirectoryClient,
    has_news: Notify,
    complaint: watch::Sender<Option<String>>,
}

impl LossWatch {
    pub fn start(lab: LabId, directory: DirectoryClient, driver: Arc<Driver>) -> Arc<LossWatch> {
        let (has_news, complaint) = Default::default();
        let watch = Arc::new(LossWatch { lab, directory, has_news, complaint });
        tokio::spawn(watch.clone().follow(driver));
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
        self.directory.losses_on_record(self.lab).await
    }

    /// Returns what has been given up.
    pub async fn accept(&self) -> Result<Losses, DirectoryError> {
        self.directory.accept_losses(self.lab).await.inspect(|_| self.has_news.notify_one())
    }

    async fn follow(self: Arc<Self>, driver: Arc<Driver>) {
        let mut is_sound = true;
        loop {
            match is_sound {
                true => tokio::select! {
                    () = self.has_news.notified() => {}
                    () = driver.until(|status| status.has_open_loss) => {}
                },
                false => _ = timeout(ASK_EVERY, self.has_news.notified()).await,
            }
            let losses = self.directory.losses_of(self.lab).await;
            is_sound = losses.as_ref().is_ok_and(|it| it.open().next().is_none());
            let Ok(losses) = losses else { continue };
            let new = losses.complaint();
            driver.send(Event::Losses(losses));
            if new != *self.complaint.borrow() {
                new.iter().for_each(|text| tracing::error!("{text}"));
                self.complaint.send_replace(new);
            }
        }
    }
}

//! Each lab's curator deposits the lab's next generated file when it is due.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::Context;
use api::{DepositReceipt, MeshLab};
use tokio::sync::watch;

use crate::http::Http;
use crate::load::{Clock, Curator, file_of};
use crate::mesh::Collection;

/// Longer than a stall, which a deposit simply sits out.
const ATTEMPT: Duration = Duration::from_secs(45);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// What one lab has deposited, and what it deposits next.
pub struct LabDeposits {
    pub lab: usize,
    pub listed: MeshLab,
    pub collection: Collection,
    /// How many deposits the lab had before the run.
    pub earlier: u32,
}

pub struct SentFile {
    /// The number that it must get.
    pub number: u32,
    pub sent: Duration,
    /// With its time. Without one, what had happened when the run gave up.
    pub receipt: Result<(Duration, DepositReceipt), String>,
}

impl LabDeposits {
    pub async fn new(
        http: &Http,
        lab: usize,
        listed: MeshLab,
        collection: Collection,
        timeout: Duration,
    ) -> anyhow::Result<LabDeposits> {
        let list = Curator { http, lab: &listed, timeout }.list(0).await;
        let unlisted = || format!("{} does not list its deposits; is it running?", listed.name);
        let earlier = list.with_context(unlisted)?.deposits.len() as u32;
        Ok(LabDeposits { lab, listed, collection, earlier })
    }

    pub fn is_filled(&self) -> bool {
        self.earlier >= self.collection.prefilled_deposits()
    }

    /// One file at a time, each until it is acknowledged, so that numbers follow the generator's.
    /// When the load is over, `give_up_at` tells until when an unfinished deposit may still take.
    pub async fn run(
        &self,
        http: &Http,
        due: &[Duration],
        clock: Clock,
        mut give_up_at: watch::Receiver<Option<Duration>>,
    ) -> Vec<SentFile> {
        let curator = Curator { http, lab: &self.listed, timeout: ATTEMPT };
        let mut files = Vec::new();
        for (number, &due) in (self.earlier + 1..).zip(due) {
            tokio::select! {
                biased;
                _ = give_up_at.wait_for(Option::is_some) => break,
                () = clock.sleep_until(due) => {}
            }
            let (name, file) =
                (format!("run-{number}.mgf"), file_of(self.collection.deposit(number)).await);
            let last_refusal = Mutex::new(None);
            let last_refusal = || last_refusal.lock().expect("no holder panics");
            let attempt = async |node| {
                let outcome = curator.deposit(node, &name, file.clone()).await;
                outcome.inspect_err(|refusal| *last_refusal() = Some(refusal.to_string()))
            };
            let sent = clock.now();
            let out_of_time = async {
                let time = give_up_at.wait_for(Option::is_some).await.ok().and_then(|time| *time);
                clock.sleep_until(time.unwrap_or_default()).await;
            };
            let receipt = tokio::select! {
                receipt = curator.try_each_node(0, RETRY_PAUSE, || false, attempt) => {
                    receipt.ok().map(|receipt| (clock.now(), receipt))
                }
                () = out_of_time => None,
            };
            let receipt = receipt.ok_or_else(|| {
                let waited = (clock.now() - sent).as_millis();
                match last_refusal().take() {
                    Some(refusal) => {
                        format!("given up after {waited} ms; it had met: {refusal:.200}")
                    }
                    None => format!("given up after {waited} ms, with no reply"),
                }
            });
            files.push(SentFile { number, sent, receipt });
        }
        files
    }
}

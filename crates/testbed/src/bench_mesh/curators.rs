//! Each lab's curator deposits the lab's next generated file when it is due.

use std::time::Duration;

use anyhow::Context;
use api::{DepositList, DepositReceipt, MeshLab};
use bytes::Bytes;
use tokio::sync::watch;

use super::Clock;
use crate::http::{Http, Reply};
use crate::mesh::Collection;

/// Longer than a stall, which a deposit simply sits out.
const ATTEMPT: Duration = Duration::from_secs(45);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub struct Curator {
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
    pub receipt: Option<(Duration, DepositReceipt)>,
}

impl Curator {
    pub async fn new(
        http: &Http,
        lab: usize,
        listed: MeshLab,
        collection: Collection,
        timeout: Duration,
    ) -> anyhow::Result<Curator> {
        let url = format!("{}/v1/deposits", listed.deposit_url);
        let unlisted = || format!("{} does not list its deposits; is it running?", listed.name);
        let reply = http.get(&url, &listed.token, timeout).await.with_context(unlisted)?;
        let list: DepositList = serde_json::from_slice(&reply.body).with_context(unlisted)?;
        Ok(Curator { lab, listed, collection, earlier: list.deposits.len() as u32 })
    }

    pub fn is_filled(&self) -> bool {
        self.earlier >= self.collection.prefilled_deposits()
    }

    /// One file at a time, each until it is acknowledged, so that numbers follow the generator's.
    /// After the run, an unfinished deposit may still take `grace`.
    pub async fn run(
        &self,
        http: &Http,
        due: &[Duration],
        clock: Clock,
        mut over: watch::Receiver<bool>,
        grace: Duration,
    ) -> Vec<SentFile> {
        let mut files = Vec::new();
        for (number, &due) in (self.earlier + 1..).zip(due) {
            tokio::select! {
                biased;
                _ = over.wait_for(|&over| over) => break,
                () = clock.sleep_until(due) => {}
            }
            let deposit = self.collection.deposit(number);
            let file = tokio::task::spawn_blocking(move || deposit.to_mgf()).await;
            let file = Bytes::from(file.expect("generating a file does not panic"));
            let sent = clock.now();
            let out_of_grace = async {
                drop(over.wait_for(|&over| over).await);
                tokio::time::sleep(grace).await;
            };
            let receipt = tokio::select! {
                receipt = self.send(http, number, file) => Some((clock.now(), receipt)),
                () = out_of_grace => None,
            };
            files.push(SentFile { number, sent, receipt });
        }
        files
    }

    async fn send(&self, http: &Http, number: u32, file: Bytes) -> DepositReceipt {
        let urls = self.listed.urls();
        let mut attempt = 0;
        loop {
            let url = format!("{}/v1/deposits?name=run-{number}.mgf", urls[attempt % urls.len()]);
            if let Ok(Reply { status: 200 | 201, body, .. }) =
                http.post(&url, &self.listed.token, file.clone(), ATTEMPT).await
            {
                // An unreadable receipt names deposit 0, which the run reports as wrong.
                return serde_json::from_slice(&body).unwrap_or_default();
            }
            attempt += 1;
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

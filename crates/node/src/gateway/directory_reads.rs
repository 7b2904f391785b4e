//! Reads the directory when [`search::Reads`] says so, and waits for reads.

use std::time::{Duration, Instant};

use directory::{ChangeFeed, Delta, DirectoryClient, DirectoryError};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use net::DualClockInstant;
use search::{POLL, Reads};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

use super::Gateway;

/// Glances take turns on so many connections, so that a lost packet holds up few of them.
const LANES: usize = 4;

type Read = search::Read<DualClockInstant>;

/// What the reader and the requests wake each other with. Nobody sends while holding the cache.
#[derive(Default)]
pub(super) struct DirectoryReads {
    /// Something has happened that a batch may wait for.
    pub changes: watch::Sender<()>,
    /// A page has come, which the view may not have yet.
    pub pages: watch::Sender<()>,
    pub is_awaited: Notify,
}

fn ask<T>(gateway: &Gateway, question: impl FnOnce(&Reads) -> T) -> T {
    question(&gateway.directory_cache.read().freshness.reads)
}

/// Returns once the gateway has heard of all that the directory held at `moment`.
pub(super) async fn begun_after(gateway: &Gateway, moment: Instant) {
    let mut pages = gateway.directory_reads.pages.subscribe();
    gateway.directory_reads.is_awaited.notify_one();
    let _ = pages.wait_for(|()| ask(gateway, |reads| reads.has_read_since(moment))).await;
}

/// Waits until a read that begins after this call is in the view, however earlier ones have fared.
pub(super) async fn renew_within(gateway: &Gateway, patience: Duration) -> bool {
    let mut changes = gateway.directory_reads.changes.subscribe();
    let wanted = ask(gateway, Reads::want_one);
    gateway.directory_reads.is_awaited.notify_one();
    let is_renewed = changes.wait_for(|()| ask(gateway, |reads| reads.is_in_view(wanted)));
    timeout(patience, is_renewed).await.is_ok()
}

/// Returns when the next read is due.
async fn pause_after(gateway: &Gateway, begun: Instant) {
    let (if_awaited, otherwise) = ask(gateway, |reads| reads.next_after(begun));
    sleep_until(if_awaited.into()).await;
    let _ = timeout_at(otherwise.into(), gateway.directory_reads.is_awaited.notified()).await;
}

/// Reads page after page up to the directory's end. From there on it glances, until that fails.
pub(super) struct Reader {
    pub feed: ChangeFeed,
    lanes: [DirectoryClient; LANES],
    is_at_end: bool,
    glances: FuturesUnordered<BoxFuture<'static, (Read, Option<Delta>)>>,
    /// Glances that have failed in a row.
    failures: u32,
    /// A glance whose page is not needed, and whether it has brought one.
    trial: JoinSet<bool>,
    last_begun: Instant,
}

impl Reader {
    pub fn new(feed: ChangeFeed, connect: impl Fn() -> DirectoryClient) -> Reader {
        let lanes = std::array::from_fn(|_| connect());
        Reader {
            feed,
            lanes,
            is_at_end: false,
            failures: 0,
            trial: JoinSet::new(),
            glances: Default::default(),
            last_begun: Instant::now(),
        }
    }

    pub async fn next_page(&mut self, gateway: &Gateway) -> Result<(Read, Delta), DirectoryError> {
        let (read, page) = match self.next_glance(gateway).await {
            Some(glimpsed) => glimpsed,
            None => {
                self.glances.clear();
                (self.begin(gateway), self.feed.next_page().await?)
            }
        };
        self.is_at_end = page.complete;
        Ok((read, page))
    }

    async fn next_glance(&mut self, gateway: &Gateway) -> Option<(Read, Delta)> {
        std::mem::take(&mut self.is_at_end).then_some(())?;
        if self.failures > 1 && !self.has_passed_trial() {
            pause_after(gateway, self.last_begun).await;
            return None;
        }
        loop {
            let has_room = self.glances.len() < Reads::MOST_AT_ONCE;
            tokio::select! {
                () = pause_after(gateway, self.last_begun), if has_room => {
                    self.lanes.rotate_left(1);
                    let glance = self.feed.glance(self.lanes[0].clone())?;
                    let read = self.begin(gateway);
                    self.glances.push(Box::pin(async move { (read, glance.await) }));
                }
                Some((read, page)) = self.glances.next() => {
                    match page {
                        Some(page) => {
                            self.failures = 0;
                            return Some((read, self.feed.take(page)?));
                        }
                        None => {
                            let mut cache = gateway.directory_cache.write();
                            if cache.freshness.reads.note_failed_glance(read) {
                                drop(cache);
                                self.failures = self.failures.saturating_add(1);
                                gateway.directory_reads.changes.send_replace(());
                                return None;
                            }
                        }
                    }
                }
            }
        }
    }

    /// A gateway that reaches only a follower can read, but not glance. No batch must wait for that.
    fn has_passed_trial(&mut self) -> bool {
        if matches!(self.trial.try_join_next(), Some(Ok(true))) {
            self.failures = 0;
            return true;
        }
        if self.trial.is_empty()
            && let Some(glance) = self.feed.glance(self.lanes[0].clone())
        {
            self.trial.spawn(async {
                let has_passed = glance.await.is_some();
                if !has_passed {
                    sleep(POLL).await;
                }
                has_passed
            });
        }
        false
    }

    fn begin(&mut self, gateway: &Gateway) -> Read {
        let read = gateway.directory_cache.write().freshness.reads.begin(DualClockInstant::now());
        self.last_begun = read.asked_at.monotonic;
        read
    }
}

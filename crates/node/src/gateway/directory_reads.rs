//! When a gateway reads the directory, and waiting for a read that is newer than a request.

use std::time::{Duration, Instant};

use directory::{ChangeFeed, Delta, DirectoryError};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use net::DualClockInstant;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout_at};

pub(super) const POLL: Duration = Duration::from_millis(500);
/// However many requests wait, the directory is not read more often than this.
const SHORTEST_POLL: Duration = Duration::from_millis(20);
const MOST_AT_ONCE: usize = 32;

/// Reads are numbered from 1, so that their order rests on no clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ReadNumber(u64);

#[derive(Default)]
pub(super) struct DirectoryReads {
    progress: Mutex<Progress>,
    /// When the last read began that has reached the directory's end.
    last_begun: watch::Sender<Option<Instant>>,
    /// The last read that is wholly in the view.
    in_view: watch::Sender<ReadNumber>,
    is_awaited: Notify,
}

#[derive(Default)]
struct Progress {
    latest: ReadNumber,
    /// Since when the gateway has been trying to reach the directory's end.
    trying_since: Option<Instant>,
}

impl DirectoryReads {
    /// To be called before each page is asked for.
    fn begin(&self, now: Instant) -> ReadNumber {
        let mut progress = self.progress.lock();
        progress.trying_since.get_or_insert(now);
        progress.latest.0 += 1;
        progress.latest
    }

    /// Returns once the gateway has heard of all that the directory held at `moment`.
    pub async fn begun_after(&self, moment: Instant) {
        let mut last_begun = self.last_begun.subscribe();
        self.is_awaited.notify_one();
        let _ = last_begun.wait_for(|begun| *begun >= Some(moment)).await;
    }

    /// Resolves once the view has all that the directory holds now, and says whether that was within
    /// `patience`. There is nothing to wait for if the directory has been silent for longer already.
    pub fn renewal(&self, patience: Duration) -> Option<impl Future<Output = bool> + use<>> {
        let Progress { latest, trying_since } = *self.progress.lock();
        if trying_since.is_some_and(|since| since.elapsed() > patience) {
            return None;
        }
        let (mut in_view, give_up) = (self.in_view.subscribe(), Instant::now() + patience);
        self.is_awaited.notify_one();
        Some(async move {
            timeout_at(give_up.into(), in_view.wait_for(|read| *read > latest)).await.is_ok()
        })
    }

    /// Says whether no later read is in the view already.
    pub fn note_in_view(&self, read: ReadNumber) -> bool {
        self.in_view.send_if_modified(|last| std::mem::replace(last, read.max(*last)) < read)
    }

    pub fn note_whole(&self, begun: Instant) {
        self.progress.lock().trying_since = None;
        self.last_begun.send_modify(|last| *last = Some(begun).max(*last));
    }

    /// Returns when the next read is due.
    async fn pause_after(&self, begun: Instant) {
        sleep_until((begun + SHORTEST_POLL).into()).await;
        let _ = timeout_at((begun + POLL).into(), self.is_awaited.notified()).await;
    }
}

/// A read's number, and a time before it began.
pub(super) type Read = (ReadNumber, DualClockInstant);
type Page = Result<Delta, DirectoryError>;

/// Reads overlap, so that a batch waits for one round trip, and not for the end of another's too.
pub(super) struct Reader {
    pub feed: ChangeFeed,
    under_way: FuturesUnordered<BoxFuture<'static, (Read, Page)>>,
    last_begun: Instant,
    is_at_end: bool,
}

impl Reader {
    pub fn new(feed: ChangeFeed) -> Reader {
        Reader { feed, under_way: Default::default(), last_begun: Instant::now(), is_at_end: false }
    }

    pub async fn next_page(&mut self, reads: &DirectoryReads) -> (Read, Page) {
        if !self.feed.unplaced_labs().is_empty() && std::mem::take(&mut self.is_at_end) {
            reads.pause_after(self.last_begun).await;
        }
        while self.is_at_end {
            tokio::select! {
                () = reads.pause_after(self.last_begun), if self.under_way.len() < MOST_AT_ONCE => {
                    let (read, page) = (self.begin(reads), self.feed.ask_ahead());
                    self.under_way.push(Box::pin(async move { (read, page.await) }));
                }
                Some((read, page)) = self.under_way.next() => {
                    match page.ok().and_then(|page| self.feed.take(page)) {
                        Some(page) => return (read, Ok(page)),
                        None => self.is_at_end = false,
                    }
                }
            }
        }
        self.under_way.clear();
        let (read, page) = (self.begin(reads), self.feed.next_page().await);
        self.is_at_end = page.as_ref().is_ok_and(|page| page.complete);
        (read, page)
    }

    fn begin(&mut self, reads: &DirectoryReads) -> Read {
        let now = DualClockInstant::now();
        self.last_begun = now.monotonic;
        (reads.begin(now.monotonic), now)
    }
}

//! When a gateway reads the directory, and waiting for a read that is newer than a request.

use std::time::{Duration, Instant};

use directory::{ChangeFeed, Delta, DirectoryClient, DirectoryError};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use net::DualClockInstant;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

pub(super) const POLL: Duration = Duration::from_millis(500);
/// However many requests wait, the directory is not read more often than this.
const SHORTEST_POLL: Duration = Duration::from_millis(20);
/// So many reads overlap, so that a batch waits for little more than its own.
const OVERLAP: u32 = 8;
/// Glances take turns on so many connections, so that a lost packet holds up few of them.
const LANES: usize = 4;

/// Reads are numbered from 1, so that their order rests on no clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct ReadNumber(u64);

/// A request's wish for a read that begins after this one.
#[derive(Clone, Copy)]
pub(super) struct Wanted(ReadNumber);

#[derive(Clone, Copy)]
pub(super) struct Read {
    number: ReadNumber,
    pub asked_at: DualClockInstant,
}

#[derive(Default)]
pub(super) struct DirectoryReads {
    progress: Mutex<Progress>,
    /// When the last read began that has reached the directory's end.
    last_begun: watch::Sender<Option<Instant>>,
    /// The last read that is wholly in the view.
    in_view: watch::Sender<ReadNumber>,
    /// Until the view is renewed, reads go the long way round, and no batch waits for them.
    is_detoured: watch::Sender<bool>,
    is_awaited: Notify,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    latest: ReadNumber,
    /// Since when the gateway has been trying to renew its view.
    trying_since: Option<Instant>,
    /// How long a read takes. One slow read raises it only a little.
    usual: Duration,
}

impl DirectoryReads {
    /// Returns once the gateway has heard of all that the directory held at `moment`.
    pub async fn begun_after(&self, moment: Instant) {
        let mut last_begun = self.last_begun.subscribe();
        self.is_awaited.notify_one();
        let _ = last_begun.wait_for(|begun| *begun >= Some(moment)).await;
    }

    /// Asks for a read with all that the directory holds now.
    pub fn want_one(&self) -> Wanted {
        let latest = self.progress.lock().latest;
        self.is_awaited.notify_one();
        Wanted(latest)
    }

    /// Waits until that read is in the view, and says whether that was within `patience`. There is
    /// nothing to wait for if the directory is known to take longer.
    pub fn renewal(
        &self,
        Wanted(latest): Wanted,
        patience: Duration,
    ) -> Option<impl Future<Output = bool> + use<>> {
        let Progress { trying_since, usual, .. } = *self.progress.lock();
        let is_late =
            usual > patience || trying_since.is_some_and(|since| since.elapsed() > patience);
        if is_late || *self.is_detoured.borrow() {
            return None;
        }
        let (mut in_view, give_up) = (self.in_view.subscribe(), Instant::now() + patience);
        let mut is_detoured = self.is_detoured.subscribe();
        Some(async move {
            tokio::select! {
                biased;
                _ = in_view.wait_for(|read| *read > latest) => true,
                _ = is_detoured.wait_for(|&is_detoured| is_detoured) => false,
                () = sleep_until(give_up.into()) => false,
            }
        })
    }

    /// Likewise, for as long as a directory that is well may take.
    pub async fn late_renewal(&self, wanted: Wanted) -> bool {
        if *self.in_view.borrow() > wanted.0 {
            return true;
        }
        let Some(renewal) = self.renewal(wanted, 3 * self.usual_time()) else { return false };
        renewal.await
    }

    /// Waits until a read that begins after this call is in the view, however earlier ones have fared.
    pub async fn renew_within(&self, patience: Duration) -> bool {
        let (Wanted(latest), mut in_view) = (self.want_one(), self.in_view.subscribe());
        timeout(patience, in_view.wait_for(|read| *read > latest)).await.is_ok()
    }

    /// Whether a batch had better begin while it waits for its read.
    pub fn are_slow(&self) -> bool {
        self.usual_time() > SHORTEST_POLL
    }

    pub fn usual_time(&self) -> Duration {
        self.progress.lock().usual
    }

    /// Says whether no later read is in the view already.
    pub fn note_in_view(&self, read: Read) -> bool {
        self.progress.lock().trying_since = None;
        self.is_detoured.send_if_modified(std::mem::take);
        let Read { number, .. } = read;
        self.in_view.send_if_modified(|last| std::mem::replace(last, number.max(*last)) < number)
    }

    /// To be called before each page is asked for.
    fn begin(&self) -> Read {
        let (mut progress, asked_at) = (self.progress.lock(), DualClockInstant::now());
        progress.trying_since.get_or_insert(asked_at.monotonic);
        progress.latest.0 += 1;
        Read { number: progress.latest, asked_at }
    }

    fn is_overtaken(&self, read: Read) -> bool {
        *self.last_begun.borrow() > Some(read.asked_at.monotonic)
    }

    /// Where reads are slow, an ordinary one takes more time than a batch has.
    fn note_failed_glance(&self) {
        self.is_detoured.send_replace(self.are_slow());
    }

    /// To be called once the gateway has taken in a read's last page.
    pub fn note_whole(&self, read: Read) {
        let (begun, mut progress) = (read.asked_at.monotonic, self.progress.lock());
        progress.usual = begun.elapsed().min(progress.usual * 5 / 4 + SHORTEST_POLL);
        self.last_begun.send_modify(|last| *last = Some(begun).max(*last));
    }

    /// Returns when the next read is due.
    async fn pause_after(&self, begun: Instant) {
        let shortest = (self.usual_time() / OVERLAP).clamp(SHORTEST_POLL, POLL);
        sleep_until((begun + shortest).into()).await;
        let _ = timeout_at((begun + POLL).into(), self.is_awaited.notified()).await;
    }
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

    pub async fn next_page(
        &mut self,
        reads: &DirectoryReads,
    ) -> Result<(Read, Delta), DirectoryError> {
        let (read, page) = match self.next_glance(reads).await {
            Some(glimpsed) => glimpsed,
            None => {
                self.glances.clear();
                (self.begin(reads), self.feed.next_page().await?)
            }
        };
        self.is_at_end = page.complete;
        Ok((read, page))
    }

    async fn next_glance(&mut self, reads: &DirectoryReads) -> Option<(Read, Delta)> {
        std::mem::take(&mut self.is_at_end).then_some(())?;
        if self.failures > 1 && !self.has_passed_trial() {
            reads.pause_after(self.last_begun).await;
            return None;
        }
        loop {
            let has_room = self.glances.len() < 2 * OVERLAP as usize;
            tokio::select! {
                () = reads.pause_after(self.last_begun), if has_room => {
                    self.lanes.rotate_left(1);
                    let glance = self.feed.glance(self.lanes[0].clone())?;
                    let read = self.begin(reads);
                    self.glances.push(Box::pin(async move { (read, glance.await) }));
                }
                Some((read, page)) = self.glances.next() => {
                    match page {
                        Some(page) => {
                            self.failures = 0;
                            return Some((read, self.feed.take(page)?));
                        }
                        None if reads.is_overtaken(read) => {}
                        None => {
                            self.failures = self.failures.saturating_add(1);
                            reads.note_failed_glance();
                            return None;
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

    fn begin(&mut self, reads: &DirectoryReads) -> Read {
        let read = reads.begin();
        self.last_begun = read.asked_at.monotonic;
        read
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_later_read_renews_the_view_and_it_is_awaited_although_a_glance_has_failed() {
        let reads = DirectoryReads::default();
        let earlier = reads.begin();
        let (is_renewed, _) =
            tokio::join!(biased; reads.renew_within(POLL), async { reads.note_in_view(earlier) });
        assert!(!is_renewed);
        reads.is_detoured.send_replace(true);
        let later = async { reads.note_in_view(reads.begin()) };
        assert!(tokio::join!(biased; reads.renew_within(POLL), later).0);
    }

    #[tokio::test]
    async fn a_late_read_counts_only_if_it_began_after_it_was_wanted() {
        let reads = DirectoryReads::default();
        let (earlier, wanted) = (reads.begin(), reads.want_one());
        reads.note_in_view(earlier);
        assert!(!reads.late_renewal(wanted).await);
        reads.note_in_view(reads.begin());
        assert!(reads.late_renewal(wanted).await);
    }
}

//! When a gateway reads the directory, and waiting for a read that is newer than a request.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout, timeout_at};

pub(super) const POLL: Duration = Duration::from_millis(500);
/// However many requests wait, the directory is not read more often than this.
const SHORTEST_POLL: Duration = Duration::from_millis(20);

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
    pub fn begin(&self, now: Instant) -> ReadNumber {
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

    /// Waits until the view has all that the directory holds now, and says whether it has. It does
    /// not wait for a directory that has been silent for longer than its `patience` already.
    pub async fn renew_view(&self, patience: Duration) -> bool {
        let Progress { latest, trying_since } = *self.progress.lock();
        if trying_since.is_some_and(|since| since.elapsed() > patience) {
            return false;
        }
        let mut in_view = self.in_view.subscribe();
        self.is_awaited.notify_one();
        timeout(patience, in_view.wait_for(|read| *read > latest)).await.is_ok()
    }

    pub fn note_in_view(&self, read: ReadNumber) {
        self.in_view.send_replace(read);
    }

    /// Notes a whole read, and returns when the next is due.
    pub async fn pause_after(&self, begun: Instant) {
        self.progress.lock().trying_since = None;
        self.last_begun.send_replace(Some(begun));
        sleep_until((begun + SHORTEST_POLL).into()).await;
        let _ = timeout_at((begun + POLL).into(), self.is_awaited.notified()).await;
    }
}

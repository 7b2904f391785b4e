//! When a gateway reads the directory, and waiting for a read that is newer than a request.

use std::time::{Duration, Instant};

use tokio::sync::{Notify, watch};
use tokio::time::{sleep_until, timeout_at};

pub(super) const POLL: Duration = Duration::from_millis(500);
/// However many requests wait, the directory is not read more often than this.
const SHORTEST_POLL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct DirectoryReads {
    /// When the last read began that has reached the directory's end.
    last_begun: watch::Sender<Option<Instant>>,
    is_awaited: Notify,
}

impl DirectoryReads {
    /// Returns once the gateway has heard of all that the directory held at `moment`.
    pub async fn begun_after(&self, moment: Instant) {
        let mut last_begun = self.last_begun.subscribe();
        self.is_awaited.notify_one();
        let _ = last_begun.wait_for(|begun| *begun >= Some(moment)).await;
    }

    /// Notes a whole read, and returns when the next is due.
    pub async fn pause_after(&self, begun: Instant) {
        self.last_begun.send_replace(Some(begun));
        sleep_until((begun + SHORTEST_POLL).into()).await;
        let _ = timeout_at((begun + POLL).into(), self.is_awaited.notified()).await;
    }
}

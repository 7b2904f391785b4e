//! Whether a replica can show that its state is current.
//!
//! Heartbeats do not show that. They also reach a follower that applies nothing, and come from a leader
//! that has lost its majority. Only a read that a majority has confirmed does, so a replica makes one
//! twice a second. The time counts from when it asked, however late the answer came.

use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::Core;
use crate::DirectoryError;

/// It outlasts a change of leader. After it, a node has the rest of a revocation's 10 s to get past
/// two more replicas.
const CURRENT_FOR: Duration = Duration::from_secs(4);
const READ_EVERY: Duration = Duration::from_millis(500);
const AFTER_A_FAILURE: Duration = Duration::from_millis(50);

impl Core {
    pub fn is_current(&self) -> bool {
        let is_recent = self.current_as_of().elapsed() < CURRENT_FOR;
        is_recent && self.is_admitted()
    }

    /// Once it is admitted, the replica has all that was committed before this moment. That holds for
    /// the beginning of a read that has ended, and for the birth of its incarnation.
    pub fn note_current_as_of(&self, moment: Instant) {
        let mut known = self.current_as_of();
        *known = known.max(moment);
    }

    /// For an incarnation that resumes, and so was born long ago.
    pub fn note_out_of_date(&self) {
        *self.current_as_of() = Instant::now() - CURRENT_FOR;
    }

    fn current_as_of(&self) -> MutexGuard<'_, Instant> {
        self.current_as_of.lock().expect("comparing times does not panic")
    }

    /// For a call that is answered, or whose caller is checked, without a read of its own.
    pub async fn require_current(self: &Arc<Core>) -> Result<(), DirectoryError> {
        self.require_ready()?;
        // Just after an election or an admission, the first read may still be under way.
        if !self.is_current() {
            let _ = tokio::time::timeout(2 * READ_EVERY, self.catch_up()).await;
        }
        let is_behind = || DirectoryError::unavailable("the replica may be out of date");
        self.is_current().then_some(()).ok_or_else(is_behind)
    }

    /// Never returns.
    pub async fn keep_up(self: &Arc<Core>) {
        loop {
            let began = Instant::now();
            let pause = self.catch_up().await.map_or(AFTER_A_FAILURE, |()| READ_EVERY);
            sleep_until(began + pause).await;
        }
    }
}

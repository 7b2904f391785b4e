//! After a restore, a lab's next number may be one that only a gateway remembers. A gateway has its
//! doubts judged once it has read that the lab is confirmed, so new numbers wait for that.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use spectra::LabId;
use tokio::time::{sleep, timeout};

use super::Core;
use crate::state::LabChange;
use crate::{Cursor, DirectoryError};

/// A running gateway reads every second, and then asks at once.
const TIME_TO_JUDGE: Duration = Duration::from_secs(5);
/// Within the caller's patience.
const LONGEST_WAIT: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// How far the state has been lately, oldest first.
#[derive(Default)]
pub struct RecentCursors(Mutex<VecDeque<(Instant, Cursor)>>);

impl RecentCursors {
    pub fn note(&self, now: Cursor) {
        let mut all = self.0.lock().expect("noting a cursor does not panic");
        all.push_back((Instant::now(), now));
        while all.get(1).is_some_and(|(time, _)| time.elapsed() >= TIME_TO_JUDGE) {
            all.pop_front();
        }
    }

    fn judged(&self) -> Option<Cursor> {
        let oldest = *self.0.lock().expect("noting a cursor does not panic").front()?;
        (oldest.0.elapsed() >= TIME_TO_JUDGE).then_some(oldest.1)
    }
}

impl Core {
    pub async fn await_witnesses(
        &self,
        lab: LabId,
        change: &LabChange,
    ) -> Result<(), DirectoryError> {
        let is_early = || {
            let (judged, state) = (self.recent_cursors.judged(), &self.machine.read().state);
            change.deposit_to_number().is_some()
                && state.has_gone_back()
                && !judged.is_some_and(|then| state.was_confirmed_by(lab, then))
        };
        let waiting = timeout(LONGEST_WAIT, async {
            while is_early() {
                sleep(LOOK_EVERY).await;
            }
        });
        let early = |_| DirectoryError::unavailable("the gateways still compare the lab's records");
        waiting.await.map_err(early)
    }
}

//! When this process did not run.
//!
//! The kernel joins unread pieces of a request, and dates them all by the last. So of a request that
//! came during a pause we know only that it began no earlier than the pause did.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TICK: Duration = Duration::from_millis(20);
/// A shorter gap between two ticks is a busy machine's ordinary delay.
const SHORTEST_LAPSE: Duration = Duration::from_millis(100);

pub(crate) struct Lapses {
    last_tick: Instant,
    latest: Option<Range<Instant>>,
}

impl Lapses {
    /// Watches for as long as the result is kept.
    pub fn watch() -> Arc<Mutex<Self>> {
        let lapses = Arc::new(Mutex::new(Self { last_tick: Instant::now(), latest: None }));
        let watched = Arc::downgrade(&lapses);
        tokio::spawn(async move {
            while let Some(lapses) = watched.upgrade() {
                lapses.lock().tick();
                tokio::time::sleep(TICK).await;
            }
        });
        lapses
    }

    /// The earliest that bytes may have begun to come which the kernel dates at `stamp`.
    pub fn earliest(&mut self, stamp: Instant) -> Instant {
        // After a pause, a connection's task may run before the one that watches.
        self.tick();
        let lapse = self.latest.as_ref().filter(|lapse| lapse.contains(&stamp));
        lapse.map_or(stamp, |lapse| lapse.start)
    }

    fn tick(&mut self) {
        let now = Instant::now();
        let before = std::mem::replace(&mut self.last_tick, now);
        if now - before > SHORTEST_LAPSE {
            self.latest = Some(before..now);
        }
    }
}

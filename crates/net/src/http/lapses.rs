//! When this process did not look at its sockets.
//!
//! The kernel joins unread pieces of a request, and dates them all by the last. So of a request that
//! came during a lapse we know only that it began no earlier than the lapse did.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TICK: Duration = Duration::from_millis(5);
/// A request may be misdated by this much, and an answer keeps that in hand.
pub const SHORTEST_LAPSE: Duration = Duration::from_millis(9);
/// That is the longest deadline.
const REMEMBERED_FOR: Duration = Duration::from_millis(api::MAX_DEADLINE_MS);
/// A process is likely to stand still again for as long as it has done so many times of late. One
/// pause says nothing about the next second.
const RECURRENCES: usize = 3;
const OF_LATE: Duration = Duration::from_secs(3);

pub(crate) struct Lapses {
    last_tick: Instant,
    /// In order.
    past: VecDeque<Range<Instant>>,
    lag: Duration,
}

impl Lapses {
    fn new(now: Instant) -> Self {
        Self { last_tick: now, past: VecDeque::new(), lag: Duration::ZERO }
    }

    /// Watches for as long as the result is kept.
    pub fn watch() -> Arc<Mutex<Self>> {
        let lapses = Arc::new(Mutex::new(Self::new(Instant::now())));
        let watched = Arc::downgrade(&lapses);
        tokio::spawn(async move {
            while let Some(lapses) = watched.upgrade() {
                // A lapse ends only once the runtime has looked at its sockets again.
                if lapses.lock().last_tick.elapsed() > SHORTEST_LAPSE {
                    tokio::task::yield_now().await;
                }
                lapses.lock().tick(Instant::now());
                tokio::time::sleep(TICK).await;
            }
        });
        lapses
    }

    /// The earliest that bytes may have begun to come which were there at `seen`.
    pub fn earliest(&self, seen: Instant, now: Instant) -> Instant {
        // After a pause, a connection's task may run before the one that watches.
        if seen >= self.last_tick && now - self.last_tick > SHORTEST_LAPSE {
            return self.last_tick;
        }
        let lapse = self.past.get(self.past.partition_point(|lapse| lapse.end <= seen));
        lapse.map_or(seen, |lapse| lapse.start.min(seen))
    }

    /// How long this process has lately stood still again and again.
    pub fn lag(&self) -> Duration {
        self.lag
    }

    fn tick(&mut self, now: Instant) {
        let before = std::mem::replace(&mut self.last_tick, now);
        if now - before > SHORTEST_LAPSE {
            self.past.push_back(before..now);
        }
        while self.past.pop_front_if(|lapse| now - lapse.end > REMEMBERED_FOR).is_some() {}
        let mut longest = [Duration::ZERO; RECURRENCES];
        for lapse in self.past.iter().rev().take_while(|lapse| now - lapse.end < OF_LATE) {
            if lapse.end - lapse.start > longest[0] {
                longest[0] = lapse.end - lapse.start;
                longest.sort_unstable();
            }
        }
        self.lag = longest[0];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Also gives the moment so many milliseconds after the first tick.
    fn ticking_at(ticks: impl IntoIterator<Item = u64>) -> (Lapses, impl Fn(u64) -> Instant) {
        let zero = Instant::now();
        let (mut lapses, at) = (Lapses::new(zero), move |ms| zero + Duration::from_millis(ms));
        ticks.into_iter().for_each(|ms| lapses.tick(at(ms)));
        (lapses, at)
    }

    #[test]
    fn bytes_are_dated_by_the_short_lapse_in_which_they_came_even_after_later_ones() {
        let (lapses, at) = ticking_at([5, 25, 30, 110, 115, 195, 200]);
        let earliest = |seen, now| lapses.earliest(at(seen), at(now));
        assert_eq!([24, 27, 109, 202].map(|it| earliest(it, 203)), [5, 27, 30, 202].map(&at));
        assert_eq!(earliest(250, 251), at(200));
    }

    #[test]
    fn only_lapses_that_recur_are_a_lag_and_it_ends_with_them() {
        let lag = |ticks: &[u64], calm_ms: u64| {
            let last = ticks[ticks.len() - 1];
            let calm = (last..last + calm_ms).step_by(5);
            ticking_at(ticks.iter().copied().chain(calm)).0.lag().as_millis()
        };
        assert_eq!(lag(&[5, 2000], 10), 0);
        assert_eq!(lag(&[80, 85, 165, 170, 900], 10), 80);
        assert_eq!(lag(&[80, 85, 165, 170, 900], 3000), 0);
    }
}

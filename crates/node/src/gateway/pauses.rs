//! Noticing that the whole process stood still.
//!
//! A request that came during a pause waited in its socket, and looks new when it is read. Nothing
//! says when it came, so its deadline counts from the pause's start.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const BEAT: Duration = Duration::from_millis(25);
/// A shorter gap between beats is the scheduler's doing.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
/// The most time that reading a pause's backlog is expected to take.
const LONGEST_BACKLOG: Duration = Duration::from_millis(250);

pub struct Pauses(Arc<Mutex<Pulse>>);

struct Pulse {
    last_beat: Instant,
    /// The last pause's start, and until when a request may be one that waited through it.
    backlog: Option<(Instant, Instant)>,
}

impl Pauses {
    pub fn watch() -> Pauses {
        let pulse = Arc::new(Mutex::new(Pulse { last_beat: Instant::now(), backlog: None }));
        let watched = Arc::downgrade(&pulse);
        // A thread, because a task that merely waits its turn would take that for a pause.
        std::thread::spawn(move || {
            while let Some(pulse) = Weak::upgrade(&watched) {
                pulse.lock().beat(Instant::now());
                std::thread::sleep(BEAT);
            }
        });
        Pauses(pulse)
    }

    /// The earliest that a request which is being read now may have arrived.
    pub fn arrival(&self) -> Instant {
        self.0.lock().beat(Instant::now())
    }
}

impl Pulse {
    fn beat(&mut self, now: Instant) -> Instant {
        let gap = now.saturating_duration_since(self.last_beat);
        if gap >= SHORTEST_PAUSE {
            self.backlog = Some((self.last_beat, now + LONGEST_BACKLOG.min(gap / 4)));
        }
        self.last_beat = self.last_beat.max(now);
        self.backlog.filter(|&(_, until)| now < until).map_or(now, |(start, _)| start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_requests_read_just_after_a_pause_are_dated_to_its_start() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut pulse = Pulse { last_beat: start, backlog: None };
        let arrivals = [30, 3000, 3090, 3180, 3270].map(|ms| pulse.beat(at(ms)));
        assert_eq!(arrivals, [30, 30, 30, 30, 3270].map(at));
    }
}

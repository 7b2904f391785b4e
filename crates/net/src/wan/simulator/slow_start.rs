//! A connection's congestion window, which starts small and grows with what is sent.

use std::time::{Duration, Instant};

/// It never shrinks, as under a BBR that is kept in its start-up phase.
#[derive(Clone, Debug)]
pub(crate) struct SlowStart {
    window: usize,
    /// When the latest round trip began, and how much of the window it has used.
    round: Option<(Instant, usize)>,
}

impl SlowStart {
    /// A window of 0 is no limit.
    pub fn new(window: usize) -> Self {
        Self { window: if window == 0 { usize::MAX } else { window }, round: None }
    }

    /// Of the window, in the latest round trip.
    pub fn share_used(&self) -> f64 {
        self.round.map_or(0.0, |(_, used)| used as f64 / self.window as f64)
    }

    /// When the first and the last of these bytes may leave.
    pub fn admit(
        &mut self,
        bytes: usize,
        now: Instant,
        round_trip: Duration,
    ) -> (Instant, Instant) {
        let (mut began, mut used) = self.round.unwrap_or((now, 0));
        if now >= began + round_trip {
            self.window = self.window.max(used.saturating_mul(2));
            (began, used) = (now, 0);
        }
        let first = began.max(now);
        used += bytes;
        while used > self.window {
            (began, used) = (began + round_trip, used - self.window);
            self.window *= 2;
        }
        self.round = Some((began, used));
        (first, began.max(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(40);

    #[test]
    fn the_window_doubles_each_round_trip_and_outlasts_a_rest() {
        let (mut slow_start, start) = (SlowStart::new(10), Instant::now());
        let at = |round_trips| start + ROUND_TRIP * round_trips;
        assert_eq!(slow_start.admit(10 + 20 + 30, start, ROUND_TRIP), (start, at(2)));
        assert_eq!(slow_start.admit(10, start, ROUND_TRIP), (at(2), at(2)), "it queues behind");
        assert_eq!(slow_start.admit(80, at(100), ROUND_TRIP), (at(100), at(100)));
        assert_eq!(slow_start.admit(1, at(100), ROUND_TRIP).1, at(101));
    }
}

//! How long a frame sat in queues on its way, from two clocks that need not agree.
//!
//! Each frame carries its sender's stopwatch. The difference to the receiver's is a constant plus the
//! frame's delay, so the smallest difference ever seen stands for a frame that did not wait. Without
//! this, a node with a backlog in its socket would take every request for new, and never catch up.
//!
//! If either clock slips, that constant changes, and to the receiver it looks like a queue. Only the
//! sender can tell the two apart, because a queue lengthens the round trip and a slip does not.

use std::time::{Duration, Instant};

use crate::tuning::ms;
use crate::{Request, Up};

/// The smallest difference creeps up at this rate, in case the sender's stopwatch is slower.
const DRIFT: f64 = 0.001;
/// A slip of less than this costs a request little, and is left to the drift.
const SMALLEST_SLIP: Duration = ms(50);
const REPORT_EVERY: Duration = ms(1000);
/// No queue of its own stands before a frame that follows such a pause, and a clock may have slipped
/// unnoticed during it. So that frame counts as prompt, until a quicker one comes.
const IDLE: Duration = ms(2500);

/// The receiver's end of a link.
#[derive(Default)]
pub struct QueueDelay {
    /// The quickest frame so far: when it came, and its timestamp.
    quickest: Option<(Instant, Duration)>,
    of_latest_frame: Duration,
    latest_timestamp: Duration,
    reported: Option<Instant>,
}

impl QueueDelay {
    pub fn note_timestamp(&mut self, micros: u64, now: Instant) {
        let timestamp = Duration::from_micros(micros);
        let was_idle = timestamp > std::mem::replace(&mut self.latest_timestamp, timestamp) + IDLE;
        let (came, stamped) = *self.quickest.get_or_insert((now, timestamp));
        self.of_latest_frame =
            ((now - came).mul_f64(1.0 - DRIFT) + stamped).saturating_sub(timestamp);
        if self.of_latest_frame.is_zero() || was_idle && self.of_latest_frame > SMALLEST_SLIP {
            (self.quickest, self.of_latest_frame) = (Some((now, timestamp)), Duration::ZERO);
        }
    }

    /// What goes with a pong, now and then, while frames seem to wait.
    pub fn report(&mut self, now: Instant) -> Option<Up> {
        let is_due = self.reported.is_none_or(|then| then + REPORT_EVERY <= now);
        (is_due && self.of_latest_frame > SMALLEST_SLIP).then(|| {
            self.reported = Some(now);
            let timestamp = self.latest_timestamp.as_micros() as u64;
            Up::Waited { timestamp, micros: self.of_latest_frame.as_micros() as u64 }
        })
    }

    pub fn of_latest_frame(&self) -> Duration {
        self.of_latest_frame
    }

    /// Takes the time that its frame waited off a request's budget.
    pub fn discount(&self, request: &mut Request) {
        let lag_ms = u32::try_from(self.of_latest_frame.as_millis()).unwrap_or(u32::MAX);
        request.budget_ms = request.budget_ms.saturating_sub(lag_ms);
    }
}

/// The sender's end of a link, which judges the receiver's reports.
#[derive(Default)]
pub(crate) struct SlipDetector {
    /// A round trip looks too short if the sender's clock stood still during it. So this is the
    /// shortest that two pings have kept to, of which the second left after the first was back.
    shortest_trip: Option<Duration>,
    /// The first ping of the next pair: its round trip, and when it was back.
    unpaired: Option<(Duration, Instant)>,
}

impl SlipDetector {
    pub fn note_round_trip(&mut self, trip: Duration, now: Instant) {
        if let Some((first, was_back)) = self.unpaired {
            if now < was_back + trip {
                return;
            }
            let both = first.max(trip);
            self.shortest_trip = Some(self.shortest_trip.map_or(both, |known| known.min(both)));
        }
        self.unpaired = Some((trip, now));
    }

    /// An estimate of the round trip, unless only a clock that stood still can explain it.
    pub fn plausible_trip(&self, estimate: Duration) -> Duration {
        self.shortest_trip.filter(|&known| known > estimate + SMALLEST_SLIP).unwrap_or(estimate)
    }

    /// Whether a frame whose report was back after `trip` cannot have `waited` so long.
    pub fn has_slipped(&self, waited: Duration, trip: Duration) -> bool {
        waited > trip.saturating_sub(self.shortest_trip.unwrap_or_default()) + SMALLEST_SLIP
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_lags_by_what_it_took_beyond_the_quickest() {
        let (start, mut queue_delay) = (Instant::now(), QueueDelay::default());
        // Sent at, and received at, on stopwatches that started 5 s apart.
        let lags = [(5000, 30), (5100, 120), (5200, 720), (5900, 920)].map(|(sent, received)| {
            queue_delay.note_timestamp(1000 * sent, start + ms(received));
            queue_delay.of_latest_frame.as_millis()
        });
        assert_eq!(lags, [0, 0, 499, 0]);
    }
}

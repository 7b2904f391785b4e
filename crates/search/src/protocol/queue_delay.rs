//! How long a frame sat in queues on its way, from two clocks that need not agree.
//!
//! Each frame carries its sender's stopwatch. The difference to the receiver's is a constant plus the
//! frame's delay, so the smallest difference ever seen stands for a frame that did not wait. Without
//! this, a node with a backlog in its socket would take every request for new, and never catch up.

use std::time::{Duration, Instant};

use crate::Request;

/// The smallest difference creeps up at this rate, in case the sender's stopwatch is slower.
const DRIFT: f64 = 0.001;

#[derive(Default)]
pub struct QueueDelay {
    /// The quickest frame so far: when it came, and its timestamp.
    quickest: Option<(Instant, Duration)>,
    of_latest_frame: Duration,
}

impl QueueDelay {
    pub fn note_timestamp(&mut self, micros: u64, now: Instant) {
        let timestamp = Duration::from_micros(micros);
        let (came, stamped) = *self.quickest.get_or_insert((now, timestamp));
        self.of_latest_frame =
            ((now - came).mul_f64(1.0 - DRIFT) + stamped).saturating_sub(timestamp);
        if self.of_latest_frame.is_zero() {
            self.quickest = Some((now, timestamp));
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::ms;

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

//! How much of a request's deadline is kept for writing its answer.

use std::time::{Duration, Instant};

use api::{Problem, Refusal};
use net::http::Outlet;

/// An answer is not begun with less than this left: the scheduler alone may take as much.
const WRITING: Duration = Duration::from_millis(10);
/// The usual margin is enough to make, seal and copy so much. Each further byte takes time,
const ORDINARY_BYTES: usize = 512 << 10;
/// which on a busy machine was seen to be half of this.
const NANOS_PER_BYTE: u64 = 25;
pub(super) const USUAL_HIT_BYTES: usize = 150;

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    pub arrival: Instant,
    pub length: Duration,
    pub outlet: Outlet,
}

impl Deadline {
    /// When to stop waiting for labs, if the answer may have so many hits.
    pub fn cut_off(self, hits: usize) -> Instant {
        let margin = self.margin() + self.sending(hits * USUAL_HIT_BYTES);
        self.arrival + self.length - margin.min(self.length / 2)
    }

    /// An answer of so many bytes must be begun before this, or be refused.
    pub fn last_start(self, bytes: usize) -> Instant {
        let writing = WRITING.max(self.margin() / 4) + self.sending(bytes);
        self.arrival + self.length.saturating_sub(writing)
    }

    /// No part of an answer is written after this.
    pub fn last_write(self) -> Instant {
        self.arrival + self.length.saturating_sub(WRITING / 2)
    }

    fn sending(self, bytes: usize) -> Duration {
        let beyond_ordinary = bytes.saturating_sub(ORDINARY_BYTES) as u64;
        Duration::from_nanos(beyond_ordinary * NANOS_PER_BYTE) + self.outlet.time_to_take(bytes)
    }

    /// For making an ordinary answer, and for its way to the researcher.
    fn margin(self) -> Duration {
        let usual = self.length * 7 / 100;
        usual.clamp(Duration::from_millis(20), Duration::from_millis(300)).min(self.length / 2)
    }
}

pub(super) fn refuse_after(moment: Instant) -> Result<(), Problem> {
    if Instant::now() < moment { Ok(()) } else { Err(too_late()) }
}

/// Only a timer keeps a thread that is paused just before its write from answering late.
pub(super) fn refuse_without_timer() -> Result<(), Problem> {
    net::http::check_timer().map_err(|error| {
        Problem::unavailable(format!(
            "this gateway cannot keep a deadline, since its system gives it no timer ({error}); use \
             another gateway, and ask the operator to raise `ulimit -i`"
        ))
        .because(Refusal::Deadline)
    })
}

pub(super) fn too_late() -> Problem {
    Problem::unavailable(
        "the deadline passed before the answer was ready; try again, or raise deadline_ms \
         (--deadline-ms)",
    )
    .because(Refusal::Deadline)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn one_second(room: usize) -> Deadline {
        let outlet = Outlet { room, round_trip: Duration::from_millis(20) };
        Deadline { arrival: Instant::now(), length: Duration::from_secs(1), outlet }
    }

    #[test]
    fn an_answer_that_its_socket_cannot_hold_is_given_the_round_trips_that_it_needs() {
        let (deadline, hits) = (one_second(300_000), 200 * 20);
        let last_start = deadline.last_start(hits * USUAL_HIT_BYTES);
        assert!(deadline.last_write() - last_start > 5 * deadline.outlet.round_trip);
        assert!(deadline.cut_off(hits) + Duration::from_millis(45) < last_start);
    }

    #[test]
    fn a_large_answer_is_cut_off_sooner_and_not_begun_as_late() {
        let deadline = one_second(6 << 20);
        let at = |millis| deadline.arrival + Duration::from_millis(millis);
        let (ordinary, large) = (200 * 10, 200 * 100);
        assert_eq!(deadline.cut_off(ordinary), at(930));
        assert!(deadline.last_start(ordinary * USUAL_HIT_BYTES) > at(975));
        assert!(deadline.last_start(large * USUAL_HIT_BYTES) <= at(940));
        let made = deadline.cut_off(large) + Duration::from_millis(45);
        assert!(deadline.last_start(large * USUAL_HIT_BYTES) > made);
    }
}

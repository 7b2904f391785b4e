//! How much of a request's deadline is kept for writing its answer.

use std::time::{Duration, Instant};

use api::Problem;

/// An answer is not begun with less than this left: the scheduler alone may take as much.
const WRITING: Duration = Duration::from_millis(10);
/// A socket takes about this much at once. The rest of an answer waits for its reader,
const SOCKET_BYTES: usize = 512 << 10;
/// which on a busy machine was seen to take half of this.
const NANOS_PER_BYTE: u64 = 25;
pub(super) const USUAL_HIT_BYTES: usize = 150;

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    pub arrival: Instant,
    pub length: Duration,
}

impl Deadline {
    /// When to stop waiting for labs, if the answer may have so many hits.
    pub fn cut_off(self, hits: usize) -> Instant {
        let margin = self.margin() + sending(hits * USUAL_HIT_BYTES);
        self.arrival + self.length - margin.min(self.length / 2)
    }

    /// An answer of so many bytes must be begun before this, or be refused.
    pub fn last_start(self, bytes: usize) -> Instant {
        let writing = WRITING.max(self.margin() / 4) + sending(bytes);
        self.arrival + self.length.saturating_sub(writing)
    }

    /// No part of an answer is written after this.
    pub fn last_write(self) -> Instant {
        self.arrival + self.length.saturating_sub(WRITING / 2)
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

pub(super) fn too_late() -> Problem {
    Problem::unavailable(
        "the deadline passed before the answer was ready; try again, or raise deadline_ms \
         (--deadline-ms)",
    )
}

fn sending(bytes: usize) -> Duration {
    Duration::from_nanos(bytes.saturating_sub(SOCKET_BYTES) as u64 * NANOS_PER_BYTE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_answer_is_cut_off_sooner_and_not_begun_as_late() {
        let deadline = Deadline { arrival: Instant::now(), length: Duration::from_secs(1) };
        let at = |millis| deadline.arrival + Duration::from_millis(millis);
        let (ordinary, large) = (200 * 10, 200 * 100);
        assert_eq!(deadline.cut_off(ordinary), at(930));
        assert!(deadline.last_start(ordinary * USUAL_HIT_BYTES) > at(975));
        assert!(deadline.last_start(large * USUAL_HIT_BYTES) <= at(940));
        let made = deadline.cut_off(large) + Duration::from_millis(45);
        assert!(deadline.last_start(large * USUAL_HIT_BYTES) > made);
    }
}

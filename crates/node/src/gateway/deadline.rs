//! How much of a request's deadline is kept for writing its answer.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use api::Problem;
use net::http::Expiry;

/// An answer is not begun with less than this left: the scheduler alone may take as much.
const WRITING: Duration = Duration::from_millis(10);
/// A socket takes about this much at once. The rest of an answer waits for its reader,
const SOCKET_BYTES: usize = 512 << 10;
/// which on a busy machine was seen to take half of this.
const NANOS_PER_BYTE: u64 = 25;
const USUAL_HIT_BYTES: usize = 150;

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

    /// Refuses an answer of so many bytes that could not be written in time, or says until when
    /// it can be begun.
    pub fn allows(self, bytes: usize, now: Instant) -> Result<Expiry, Problem> {
        let too_late = || {
            Problem::unavailable(
                "the deadline passed before the answer was ready; try again, or raise deadline_ms",
            )
        };
        let writing = WRITING.max(self.margin() / 4) + sending(bytes);
        let at = self.arrival + self.length.saturating_sub(writing);
        if at <= now {
            return Err(too_late());
        }
        static PROBLEM: OnceLock<String> = OnceLock::new();
        let json = || serde_json::to_string(&too_late()).expect("a problem is plain data");
        Ok(Expiry { at, problem: PROBLEM.get_or_init(json) })
    }

    /// For making an ordinary answer, and for its way to the researcher.
    fn margin(self) -> Duration {
        let usual = self.length * 7 / 100;
        usual.clamp(Duration::from_millis(20), Duration::from_millis(300)).min(self.length / 2)
    }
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
        assert!(deadline.allows(ordinary * USUAL_HIT_BYTES, at(975)).is_ok());
        assert!(deadline.allows(large * USUAL_HIT_BYTES, at(940)).is_err());
        let made = deadline.cut_off(large) + Duration::from_millis(45);
        assert!(deadline.allows(large * USUAL_HIT_BYTES, made).is_ok());
    }
}

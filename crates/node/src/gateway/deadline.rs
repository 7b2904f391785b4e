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
/// Those of a full batch with the default `k`.
const ORDINARY_HITS: usize = 2000;
/// What a socket does not take at once must cross the link first, whose rate a new connection does not
/// show. We count on 10 Mbit/s, since a default batch must not be refused on an ordinary link.
const LINK_NANOS_PER_BYTE: u64 = 800;

#[derive(Clone, Copy, Default)]
pub(super) struct BatchSize {
    /// The spectra or sequences that the researcher sent.
    pub items: usize,
    /// The most that its answer may have.
    pub hits: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Deadline {
    pub arrival: Instant,
    pub length: Duration,
    pub outlet: Outlet,
}

impl Deadline {
    /// When to stop waiting for labs, if a hit is likely to take so many bytes on the wire.
    ///
    /// A large batch often has far fewer hits than it asks for. So if half the deadline would not
    /// carry them all over the link anyway, its labs get that time.
    pub fn cut_off(self, BatchSize { hits, .. }: BatchSize, hit_bytes: usize) -> Instant {
        let bytes = hits * hit_bytes.max(USUAL_HIT_BYTES);
        let mut margin = self.margin() + self.sending(bytes, LINK_NANOS_PER_BYTE);
        if hits > ORDINARY_HITS && margin > self.length / 2 {
            margin = self.margin() + self.sending(hits * USUAL_HIT_BYTES, 0);
        }
        self.arrival + self.length - margin.min(self.length / 2)
    }

    /// When its answer must be begun, unless that has passed. If a shorter one would still be in time,
    /// the refusal says which batch would fit into the socket.
    pub fn check_answer(self, size: BatchSize, bytes: usize) -> Result<Instant, Problem> {
        let last_start = self.last_start(bytes);
        if Instant::now() < last_start {
            return Ok(last_start);
        }
        refuse_after(self.last_start(0))?;
        if bytes <= self.outlet.room {
            return Err(too_late());
        }
        let fits = size.items * (self.outlet.room / 5 * 4) / bytes;
        let fits = (size.items > 1).then_some(fits.max(1) as u16);
        let advice =
            fits.map(|fits| format!("send at most {fits} spectra or sequences at once, or "));
        let detail = format!(
            "the answer has {bytes} bytes, which may not be written by the deadline; {}raise \
             deadline_ms (--deadline-ms)",
            advice.unwrap_or_default()
        );
        Err(Problem { fits, ..Problem::unavailable(detail).because(Refusal::Deadline) })
    }

    /// An answer of so many bytes must be begun before this, or be refused.
    pub fn last_start(self, bytes: usize) -> Instant {
        let writing = WRITING.max(self.margin() / 4) + self.sending(bytes, LINK_NANOS_PER_BYTE);
        self.arrival + self.length.saturating_sub(writing)
    }

    /// No part of an answer is written after this.
    pub fn last_write(self) -> Instant {
        self.arrival + self.length.saturating_sub(WRITING / 2)
    }

    fn sending(self, bytes: usize, link_nanos_per_byte: u64) -> Duration {
        let beyond_ordinary = bytes.saturating_sub(ORDINARY_BYTES) as u64;
        let beyond_room = bytes.saturating_sub(self.outlet.room) as u64;
        let crossing = Duration::from_nanos(beyond_room * link_nanos_per_byte);
        Duration::from_nanos(beyond_ordinary * NANOS_PER_BYTE)
            + self.outlet.time_to_take(bytes).max(crossing)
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

    fn of(hits: usize) -> BatchSize {
        BatchSize { items: 200, hits }
    }

    fn one_second(room: usize) -> Deadline {
        let outlet = Outlet { room, round_trip: Duration::from_millis(20) };
        Deadline { arrival: Instant::now(), length: Duration::from_secs(1), outlet }
    }

    #[test]
    fn an_answer_that_its_socket_cannot_hold_is_given_the_round_trips_that_it_needs() {
        let (deadline, hits) = (one_second(300_000), 200 * 20);
        let last_start = deadline.last_start(hits * USUAL_HIT_BYTES);
        assert!(deadline.last_write() - last_start > 5 * deadline.outlet.round_trip);
        assert!(deadline.cut_off(of(hits), 0) + Duration::from_millis(45) < last_start);
    }

    #[test]
    fn a_large_answer_is_cut_off_sooner_and_not_begun_as_late() {
        let deadline = one_second(6 << 20);
        let at = |millis| deadline.arrival + Duration::from_millis(millis);
        let (ordinary, large) = (200 * 10, 200 * 100);
        assert_eq!(deadline.cut_off(of(ordinary), 0), at(930));
        assert!(deadline.last_start(ordinary * USUAL_HIT_BYTES) > at(975));
        assert!(deadline.last_start(large * USUAL_HIT_BYTES) <= at(940));
        let made = deadline.cut_off(of(large), 0) + Duration::from_millis(45);
        assert!(deadline.last_start(large * USUAL_HIT_BYTES) > made);
    }

    #[test]
    fn an_answer_that_a_slow_link_would_cut_is_refused_with_the_size_that_fits() {
        let within =
            |seconds| Deadline { length: Duration::from_secs(seconds), ..one_second(3_000_000) };
        let refusal = within(20).check_answer(of(200 * 100), 30_000_000).unwrap_err();
        assert_eq!((refusal.status, refusal.fits), (503, Some(16)));
        assert!(within(20).check_answer(of(16 * 100), 2_400_000).is_ok());
        assert!(within(600).check_answer(of(200 * 100), 30_000_000).is_ok());
    }

    #[test]
    fn a_large_batch_that_waits_for_a_slow_lab_is_in_time_if_its_deadline_is_long_enough() {
        let (short, size) = (one_second(319_488), of(200 * 50));
        assert!(short.cut_off(size, 0) > short.arrival + Duration::from_millis(700));
        for (seconds, hit_bytes) in [(3, 150), (6, 150), (8, 150), (60, 1200)] {
            let deadline = Deadline { length: Duration::from_secs(seconds), ..short };
            let made = deadline.cut_off(size, hit_bytes) + Duration::from_millis(45);
            assert!(made < deadline.last_start(size.hits * hit_bytes));
        }
    }

    #[test]
    fn a_default_batch_that_waits_for_a_stalled_lab_is_in_time_with_the_smallest_usual_buffer() {
        let (deadline, size) = (one_second(319_488), of(200 * 10));
        for hit_bytes in [150, 250, 400] {
            let made = deadline.cut_off(size, hit_bytes) + Duration::from_millis(45);
            assert!(made < deadline.last_start(size.hits * hit_bytes));
        }
    }
}

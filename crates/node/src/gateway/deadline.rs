//! How much of a request's deadline is kept for making its answer, writing it, and its way.

use std::time::{Duration, Instant};

use api::{Problem, Refusal};
use net::http::{Outlet, SHORTEST_LAPSE};

/// An answer is not begun with less than this left: its request may be dated late by nearly as much.
const WRITING: Duration = Duration::from_millis(10);
const _: () = assert!(WRITING.as_millis() > SHORTEST_LAPSE.as_millis());
/// A gateway that stands still again and again may do so this often between a cut-off and the write.
const LAPSES_PER_ANSWER: u32 = 3;
/// The usual margin is enough to make, seal and copy so much. Each further byte takes time,
const ORDINARY_BYTES: usize = 512 << 10;
/// which on a busy machine was seen to be half of this.
const NANOS_PER_BYTE: u64 = 25;
pub(super) const USUAL_HIT_BYTES: usize = 150;
pub(super) const GZIP_HIT_BYTES: usize = 40;
/// Those of a full batch with the default `k`.
const ORDINARY_HITS: usize = 2000;
/// The sockets of older kernels hold less than a default batch's answer may have. So one of this
/// length is not refused for that.
const LONGEST_BEYOND_ROOM: usize = 1 << 20;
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
    /// When to stop waiting for labs that are asked `now`. However wide the margin is, they get half
    /// of the time that is left, and an answer that turns out too long for the rest is refused.
    pub fn cut_off_from(
        self,
        now: Instant,
        size: BatchSize,
        hit_bytes: usize,
    ) -> Result<Instant, Problem> {
        let left = self.last_start(0).saturating_duration_since(now);
        let least = (left / 2).min(left.saturating_sub(self.usual_making()));
        let cut_off = self.cut_off(size, hit_bytes).max(now + least);
        // An answer whose labs had no time would be of no use.
        if now < cut_off && !left.is_zero() { Ok(cut_off) } else { Err(too_late()) }
    }

    /// That for labs that are asked at once, if a hit is likely to take so many bytes on the wire.
    ///
    /// A large batch often has far fewer hits than it asks for. So if half the deadline would not
    /// carry them all over the link anyway, its labs get that time.
    fn cut_off(self, BatchSize { hits, .. }: BatchSize, hit_bytes: usize) -> Instant {
        let bytes = |hit_bytes: usize| (hits * hit_bytes).min(self.longest_answer());
        let crossing = self.sending(bytes(hit_bytes.max(USUAL_HIT_BYTES)), LINK_NANOS_PER_BYTE);
        let mut margin = self.margin() + crossing;
        if hits > ORDINARY_HITS && margin > self.length / 2 {
            margin = self.margin() + self.sending(bytes(USUAL_HIT_BYTES), 0);
        }
        margin += self.outlet.time_in_slow_start(bytes(hit_bytes));
        self.arrival + self.length - margin.min(self.length / 2)
    }

    /// When its answer must be begun, unless that has passed, or the socket would not hold it. If a
    /// shorter one would do, the refusal says which batch would fit.
    pub fn check_answer(self, size: BatchSize, bytes: usize) -> Result<Instant, Problem> {
        // Once the status has left, a slow link could only make the rest late.
        if size.items > 1 && bytes > self.longest_answer() {
            return Err(too_long(size, bytes, self.outlet.room));
        }
        // One that cannot be split is sent, since only that widens its connection for a second try.
        let slow_start = self.outlet.time_in_slow_start(if size.items > 1 { bytes } else { 0 });
        let last_start = self.last_start(bytes).min(self.last_start_before(slow_start));
        if Instant::now() < last_start {
            return Ok(last_start);
        }
        refuse_after(self.last_start(0))?;
        let mut quick = self.outlet.room.min(ORDINARY_BYTES);
        if slow_start > self.usual_making() {
            // Half of a batch saves a round trip each way.
            quick = quick.min(bytes / 2);
        }
        if bytes <= quick {
            return Err(too_late());
        }
        let fits = fitting(size, bytes, quick);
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
        self.last_start_before(self.sending(bytes, LINK_NANOS_PER_BYTE))
    }

    fn last_start_before(self, sending: Duration) -> Instant {
        self.arrival + self.length.saturating_sub(self.writing() + sending)
    }

    /// A request that is still waiting then could only be refused, and that should be in time too.
    pub fn last_wait(self) -> Instant {
        self.arrival + self.length - self.margin().min(self.length / 2)
    }

    fn longest_answer(self) -> usize {
        self.outlet.room.max(LONGEST_BEYOND_ROOM)
    }

    fn sending(self, bytes: usize, link_nanos_per_byte: u64) -> Duration {
        let beyond_ordinary = bytes.saturating_sub(ORDINARY_BYTES) as u64;
        let beyond_room = bytes.saturating_sub(self.outlet.room) as u64;
        let crossing = Duration::from_nanos(beyond_room * link_nanos_per_byte);
        Duration::from_nanos(beyond_ordinary * NANOS_PER_BYTE)
            + self.outlet.time_to_take(bytes).max(crossing)
    }

    /// For making an ordinary answer, and all that follows.
    fn margin(self) -> Duration {
        self.usual_making().max(self.outlet.lag * LAPSES_PER_ANSWER) + self.writing()
    }

    fn usual_making(self) -> Duration {
        let usual = self.usual_margin();
        usual.saturating_sub(WRITING.max(usual / 4))
    }

    /// For the write, and for both ways: the researcher's clock ran while the request travelled.
    /// A far researcher with a short deadline still gets a part of it for the search.
    fn writing(self) -> Duration {
        let ways = self.outlet.round_trip.min(self.length / 3);
        (WRITING + ways).max(self.usual_margin() / 4)
    }

    /// The margin of a calm gateway for a near researcher.
    fn usual_margin(self) -> Duration {
        (self.length * 7 / 100).clamp(Duration::from_millis(20), Duration::from_millis(300))
    }
}

/// The batch whose answer would have most of `room`, if this one's has `bytes` and it can be split.
fn fitting(BatchSize { items, .. }: BatchSize, bytes: usize, room: usize) -> Option<u16> {
    (items > 1).then(|| (items * (room / 5 * 4) / bytes).max(1) as u16)
}

/// For an answer of about so many `bytes`, which no deadline would make room for.
pub(super) fn too_long(size: BatchSize, bytes: usize, room: usize) -> Problem {
    let cause = format!(
        "the answer would have about {bytes} bytes, which is more than this gateway can send at once"
    );
    match fitting(size, bytes, room) {
        None => Problem::too_large(format!("{cause}; ask fewer labs (--labs), or use a filter")),
        Some(fits) => {
            let detail = format!("{cause}; send at most {fits} spectra or sequences at once");
            Problem { fits: Some(fits), ..Problem::unavailable(detail).because(Refusal::Deadline) }
        }
    }
}

/// What `work` gives, unless it is too late for any answer first.
pub(super) async fn in_time<T>(
    deadline: Deadline,
    work: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    tokio::time::timeout_at(deadline.last_start(0).into(), work).await.map_err(|_| too_late())?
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
        let outlet = Outlet { room, round_trip: Duration::from_millis(20), ..Outlet::default() };
        Deadline { arrival: Instant::now(), length: Duration::from_secs(1), outlet }
    }

    #[test]
    fn an_answer_that_its_socket_cannot_hold_is_given_the_round_trips_that_it_needs() {
        let (deadline, hits) = (one_second(300_000), 200 * 20);
        let last_start = deadline.last_start(hits * USUAL_HIT_BYTES);
        assert!(deadline.last_start(0) - last_start >= 5 * deadline.outlet.round_trip);
        assert!(deadline.cut_off(of(hits), 0) + Duration::from_millis(45) < last_start);
    }

    #[test]
    fn a_large_answer_is_cut_off_sooner_and_not_begun_as_late() {
        let outlet = Outlet { room: 6 << 20, ..Outlet::default() };
        let deadline = Deadline { outlet, ..one_second(0) };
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
        assert_eq!(within(600).check_answer(of(200 * 100), 3_000_001).unwrap_err().fits, Some(159));
        let unsplittable = BatchSize { items: 1, hits: 0 };
        assert!(within(600).check_answer(unsplittable, 4_000_000).is_ok());
    }

    #[test]
    fn the_margin_follows_the_round_trip_and_a_lag_and_a_calm_gateway_keeps_the_usual_one() {
        let moments = |round_trip, lag| {
            let [round_trip, lag] = [round_trip, lag].map(Duration::from_millis);
            let deadline = Deadline {
                outlet: Outlet { room: 6 << 20, round_trip, lag, window: 0 },
                ..one_second(0)
            };
            let moments = [deadline.cut_off(of(2000), 0), deadline.last_start(300_000)];
            moments.map(|moment| (moment - deadline.arrival).as_millis())
        };
        assert_eq!([moments(0, 0), moments(7, 17)], [[930, 982]; 2]);
        assert_eq!([moments(150, 0), moments(0, 80)], [[787, 840], [742, 982]]);
        assert_eq!(moments(2000, 2000), [500, 656]);
    }

    #[test]
    fn an_answer_is_given_the_round_trips_of_slow_start_only_on_a_new_connection() {
        let usual = one_second(6 << 20);
        let cut_off = |window| {
            let deadline = Deadline { outlet: Outlet { window, ..usual.outlet }, ..usual };
            deadline.cut_off(of(2000), USUAL_HIT_BYTES)
        };
        assert_eq!(cut_off(314_000), usual.cut_off(of(0), 0));
        assert_eq!(cut_off(314_000) - cut_off(14_000), 4 * usual.outlet.round_trip);
    }

    fn far(round_trip_ms: u64) -> Deadline {
        let round_trip = Duration::from_millis(round_trip_ms);
        Deadline { outlet: Outlet { round_trip, ..one_second(6 << 20).outlet }, ..one_second(0) }
    }

    #[test]
    fn the_labs_of_a_body_that_came_slowly_get_half_of_what_is_left_or_it_is_refused() {
        let deadline = far(200);
        let cut_off = |millis| {
            let now = deadline.arrival + Duration::from_millis(millis);
            let cut_off = deadline.cut_off_from(now, of(2000), USUAL_HIT_BYTES);
            cut_off.ok().map(|cut_off| (cut_off - deadline.arrival).as_millis())
        };
        assert_eq!([0, 600, 720, 750].map(cut_off), [Some(500), Some(695), Some(737), None]);
    }

    #[test]
    fn an_answer_that_slow_start_would_make_late_is_refused_with_a_size_that_is_in_time() {
        // Its round trips are of minutes, so that the test's own time does not count.
        let deadline = Deadline { length: Duration::from_secs(550), ..far(120_000) };
        assert_eq!(deadline.check_answer(of(2000), 271_000).unwrap_err().fits, Some(80));
        let last_start = deadline.check_answer(of(800), 108_000).unwrap();
        assert_eq!(deadline.last_start(0) - last_start, 3 * deadline.outlet.round_trip);
        let widened =
            Deadline { outlet: Outlet { window: 122_000, ..deadline.outlet }, ..deadline };
        assert!(widened.check_answer(of(2000), 271_000).is_ok());
    }

    #[test]
    fn a_large_batch_that_waits_for_a_slow_lab_is_in_time_if_its_deadline_is_long_enough() {
        let (short, size) = (one_second(319_488), of(200 * 50));
        assert!(short.cut_off(size, 0) > short.arrival + Duration::from_millis(700));
        for (seconds, hit_bytes) in [(3, 150), (6, 150), (8, 150), (60, 1200)] {
            let deadline = Deadline { length: Duration::from_secs(seconds), ..short };
            let made = deadline.cut_off(size, hit_bytes) + Duration::from_millis(45);
            assert!(made < deadline.last_start(deadline.longest_answer()));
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

//! One direction of a connection, as a queue of frames that each know when they arrive.
//!
//! A receiver can use a frame only when its last byte and all before it are there, so delaying whole
//! frames gives the same times as delaying segments. Loss is delay: a lost segment holds up its
//! frame, and all behind it, until TCP has noticed and sent it again.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;

use super::{Bottleneck, Profile, SlowStart};
use crate::frame::wire_size;
use crate::traffic::Counters;

/// The payload of a segment on a path of 1,500-byte packets, and what TCP, IP and Ethernet add.
const SEGMENT: usize = 1448;
const SEGMENT_OVERHEAD: usize = 90;
/// What Linux adds to the round trip to get its retransmission timeout.
const MIN_TIMEOUT: Duration = Duration::from_millis(200);
const BOTTLENECK_POLL: Duration = Duration::from_millis(50);
/// A frame that comes more quickly than this is as good as whole at once.
const SHORTEST_TRICKLE: Duration = Duration::from_millis(50);

/// A rate limit: bytes leave in the order in which they were offered.
pub(crate) struct Pipe {
    bytes_per_s: f64,
    busy_until: Mutex<Option<Instant>>,
}

impl Pipe {
    pub fn new(bytes_per_s: f64) -> Self {
        Self { bytes_per_s, busy_until: Mutex::new(None) }
    }

    /// When the first and the last of these bytes leave.
    fn reserve(&self, bytes: usize, now: Instant) -> (Instant, Instant) {
        let mut busy_until = self.busy_until.lock();
        let start = busy_until.map_or(now, |busy_until| busy_until.max(now));
        let end = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s);
        *busy_until = Some(end);
        (start, end)
    }
}

pub(crate) struct Path {
    pub round_trip: Duration,
    pub jitter: Duration,
    pub loss: f64,
    pub window: usize,
    /// The accepting node's own link, which all its connections share.
    pub shared: Arc<Pipe>,
    /// The tightest of the limits that are this connection's alone.
    pub own: Pipe,
    pub slow_start: Mutex<SlowStart>,
}

/// Without a path, a plain queue.
pub(crate) struct Line<T> {
    path: Option<Arc<Path>>,
    frames: VecDeque<InTransit<T>>,
    bytes: usize,
    /// Until then frames were held up by something that is not the simulator's lag.
    held_until: Option<Instant>,
    bottleneck: Bottleneck,
    /// When the last frame had passed the bottleneck, if there was one then.
    passed_bottleneck: Option<Instant>,
}

struct InTransit<T> {
    frame: T,
    size: usize,
    first_sent: Instant,
    last_sent: Instant,
    /// One way, with jitter.
    delay: Duration,
    holes: Vec<Hole>,
}

/// A lost segment.
struct Hole {
    sent: Instant,
    /// The segments of its frame that come after it.
    followers: usize,
    /// Retransmissions can be lost too.
    times_lost: u32,
}

impl<T> Line<T> {
    pub fn new(path: Option<Arc<Path>>) -> Self {
        Self {
            path,
            frames: VecDeque::new(),
            bytes: 0,
            held_until: None,
            bottleneck: Bottleneck::default(),
            passed_bottleneck: None,
        }
    }

    /// Frames pass the bottleneck last, so that a backlog drains at once when it is lifted.
    pub fn through(self, bottleneck: &Bottleneck) -> Self {
        Self { bottleneck: bottleneck.clone(), ..self }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many bytes may be here merely because they are on their way.
    pub fn window(&self) -> usize {
        self.path.as_ref().map_or(0, |path| path.window)
    }

    pub fn clear(&mut self) {
        (self.frames, self.bytes) = (VecDeque::new(), 0);
    }

    pub fn excuse_lag(&mut self, until: Instant) {
        self.held_until = Some(until);
    }

    /// Returns whether this may have changed [`Line::next_arrival`].
    pub fn push(&mut self, frame: T, length: usize, now: Instant) -> bool {
        self.push_with(frame, length, now, &mut rand::rng())
    }

    pub(super) fn push_with(
        &mut self,
        frame: T,
        length: usize,
        now: Instant,
        rng: &mut impl Rng,
    ) -> bool {
        let size = wire_size(length);
        let mut flight = InTransit {
            frame,
            size,
            first_sent: now,
            last_sent: now,
            delay: Duration::ZERO,
            holes: Vec::new(),
        };
        if let Some(path) = &self.path {
            path.launch(&mut flight, rng);
        }
        let changes = self.frames.front().is_none_or(|first| !first.holes.is_empty());
        self.bytes += size;
        self.frames.push_back(flight);
        changes
    }

    /// When the first frame arrives. A later frame can bring this forward, by exposing a loss.
    pub fn next_arrival(&self) -> Option<Instant> {
        let first = self.frames.front()?;
        let repair = |hole| Some(self.repair_time(self.path.as_deref()?, first, hole));
        let repairs = first.holes.iter().filter_map(repair);
        let arrival = repairs.fold(first.last_sent, Instant::max) + first.delay;
        let Some(passing) = self.bottleneck.time_for(first.size) else { return Some(arrival) };
        Some(self.passed_bottleneck.map_or(arrival, |passed| passed.max(arrival)) + passing)
    }

    /// When to try [`Line::pop`] again. A bottleneck may be lifted at any time.
    pub fn next_wake(&self) -> Option<Instant> {
        let arrival = self.next_arrival()?;
        let is_slowed = self.bottleneck.time_for(0).is_some();
        Some(if is_slowed { arrival.min(Instant::now() + BOTTLENECK_POLL) } else { arrival })
    }

    /// While the first frame comes in piece by piece, if it takes long for its size alone.
    pub fn trickle(&self) -> Option<Range<Instant>> {
        let first = self.frames.front().filter(|first| first.size > SEGMENT)?;
        let passing = self.bottleneck.time_for(first.size).unwrap_or_default();
        let length = first.last_sent - first.first_sent + passing;
        let end = (length >= SHORTEST_TRICKLE).then(|| self.next_arrival())??;
        Some(end - length..end)
    }

    /// The first frame, if it has arrived.
    pub fn pop(&mut self, now: Instant, counters: &Counters) -> Option<T> {
        let is_slowed = self.bottleneck.time_for(0).is_some();
        if !is_slowed && self.passed_bottleneck.take().is_some() {
            self.excuse_lag(now);
        }
        if self.path.is_some() || is_slowed {
            let arrival = self.next_arrival().filter(|&arrival| arrival <= now)?;
            self.passed_bottleneck = is_slowed.then_some(arrival);
            let arrival = self.held_until.map_or(arrival, |held_until| held_until.max(arrival));
            self.held_until = Some(arrival);
            counters.record_lag(now.saturating_duration_since(arrival));
        }
        let flight = self.frames.pop_front()?;
        self.bytes -= flight.size;
        Some(flight.frame)
    }

    /// When the copy that gets through is sent, by RFC 8985 (RACK-TLP) as Linux has it.
    fn repair_time(&self, path: &Path, flight: &InTransit<T>, hole: &Hole) -> Instant {
        let round_trip = path.round_trip;
        let timeout = round_trip + MIN_TIMEOUT;
        let mut sent = hole.sent;
        for attempt in 0..hole.times_lost {
            // With nothing behind it, a probe follows after two round trips. A lone segment waits
            // out a delayed acknowledgement too, and a lost retransmission the backed-off timeout.
            let timer = match attempt {
                0 if flight.size > SEGMENT => {
                    (2 * round_trip + Duration::from_millis(2)).min(timeout)
                }
                _ => timeout * (1 << attempt.min(6)),
            };
            // Otherwise the acknowledgement of a later segment exposes it: at once if there are
            // three, or else after a quarter of a round trip's allowance for reordering.
            let exposed = match (attempt, hole.followers) {
                (0, 3..) => Some(sent + round_trip),
                (0, 1..) => Some(sent + round_trip + round_trip / 4),
                _ => self
                    .first_sent_after(sent)
                    .map(|next| next.max(sent + round_trip / 4) + round_trip),
            };
            sent = exposed.map_or(sent + timer, |exposed| exposed.min(sent + timer));
        }
        sent
    }

    fn first_sent_after(&self, time: Instant) -> Option<Instant> {
        let later = self.frames.partition_point(|flight| flight.last_sent <= time);
        self.frames.get(later).map(|flight| flight.first_sent.max(time))
    }
}

impl Path {
    pub fn new(
        profile: &Profile,
        round_trip: Duration,
        shared: Arc<Pipe>,
        bytes_per_s: f64,
    ) -> Self {
        Self {
            round_trip,
            jitter: Duration::from_secs_f64(profile.jitter_ms / 1e3),
            loss: profile.loss,
            window: profile.window_bytes,
            shared,
            own: Pipe::new(bytes_per_s),
            slow_start: Mutex::new(SlowStart::new(profile.initial_window_bytes)),
        }
    }

    fn launch<T>(&self, flight: &mut InTransit<T>, rng: &mut impl Rng) {
        let segments = flight.size.div_ceil(SEGMENT);
        let bytes = flight.size + segments * SEGMENT_OVERHEAD;
        let (start, shared_end) = self.shared.reserve(bytes, flight.first_sent);
        let (start, own_end) = self.own.reserve(bytes, start);
        let (start, window_end) = self.slow_start.lock().admit(flight.size, start, self.round_trip);
        (flight.first_sent, flight.last_sent) = (start, shared_end.max(own_end).max(window_end));
        flight.delay = self.round_trip / 2 + self.jitter.mul_f64(rng.random());

        if self.loss == 0.0 {
            return;
        }
        let mut passed = 0usize;
        loop {
            // The gaps between losses are geometric: one draw per loss, not one per segment.
            let gap = (1.0 - rng.random::<f64>()).ln() / (-self.loss).ln_1p();
            passed = passed.saturating_add(gap as usize).saturating_add(1);
            let Some(followers) = segments.checked_sub(passed) else { break };
            let sent = flight.last_sent
                - (flight.last_sent - start).mul_f64(followers as f64 / segments as f64);
            let times_lost = 1 + (0..).take_while(|_| rng.random_bool(self.loss)).count() as u32;
            flight.holes.push(Hole { sent, followers, times_lost });
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(40);

    fn path(loss: f64, bytes_per_s: f64) -> Path {
        let profile = Profile { loss, window_bytes: 1 << 20, ..Profile::lan() };
        Path::new(&profile, ROUND_TRIP, Arc::new(Pipe::new(f64::INFINITY)), bytes_per_s)
    }

    fn arrival_ms(line: &Line<()>, start: Instant) -> u128 {
        (line.next_arrival().unwrap() - start).as_millis()
    }

    /// A line whose one frame, sent at `start`, has lost a segment.
    fn with_hole(length: usize, followers: usize, times_lost: u32, start: Instant) -> Line<()> {
        let mut line = Line::new(Some(path(0.0, f64::INFINITY).into()));
        line.push((), length, start);
        line.frames[0].holes.push(Hole { sent: start, followers, times_lost });
        line
    }

    #[test]
    fn latency_is_no_limit_on_throughput() {
        let (mut line, start) = (Line::new(Some(path(0.0, f64::INFINITY).into())), Instant::now());
        (0..1000).for_each(|_| _ = line.push((), 1000, start));
        let counters = Counters::default();
        assert!(line.pop(start + ROUND_TRIP / 3, &counters).is_none());
        let now = start + ROUND_TRIP / 2 + Duration::from_millis(3);
        assert_eq!(std::iter::from_fn(|| line.pop(now, &counters)).count(), 1000);
        assert_eq!(counters.read().simulator_lag.max, Duration::from_millis(3));
    }

    #[test]
    fn a_rate_counts_headers_and_a_nodes_connections_share_its_link() {
        let (shared, start) = (Arc::new(Pipe::new(10e6)), Instant::now());
        let send = |own_rate| {
            let path = Path { shared: shared.clone(), ..path(0.0, own_rate) };
            let mut line = Line::new(Some(path.into()));
            line.push((), 1_000_000, start);
            arrival_ms(&line, start)
        };
        assert_eq!(send(1e6), 1063 + 20);
        assert_eq!(send(1e9), 2 * 106 + 20);
    }

    #[test]
    fn a_backlog_builds_behind_a_bottleneck_and_drains_when_it_is_lifted() {
        let (bottleneck, counters) = (Bottleneck::default(), Counters::default());
        let (mut line, start) = (Line::new(None).through(&bottleneck), Instant::now());
        bottleneck.set(Some(8.0));
        (0..100).for_each(|_| _ = line.push((), 100_000, start));
        let now = start + Duration::from_millis(1050);
        assert_eq!(std::iter::from_fn(|| line.pop(now, &counters)).count(), 10);
        bottleneck.set(None);
        assert_eq!(std::iter::from_fn(|| line.pop(now, &counters)).count(), 90);
    }

    #[test]
    fn a_loss_costs_what_it_costs_tcp() {
        let start = Instant::now();
        let cost = |length, followers, times_lost| {
            arrival_ms(&with_hole(length, followers, times_lost, start), start) - 20
        };
        assert_eq!(cost(100_000, 30, 1), 40, "three later segments expose it");
        assert_eq!(cost(100_000, 1, 1), 50, "one later segment, and the reordering window");
        assert_eq!(cost(100_000, 0, 1), 82, "a tail-loss probe");
        assert_eq!(cost(100, 0, 1), 240, "a lone segment");
        assert_eq!(cost(100_000, 30, 2), 40 + 480, "the retransmission is lost too");
    }

    #[test]
    fn a_later_frame_exposes_a_lost_tail_and_waits_behind_it() {
        let start = Instant::now();
        let mut line = with_hole(100, 0, 1, start);
        assert!(line.push((), 100, start + Duration::from_millis(15)));
        assert_eq!(arrival_ms(&line, start), 15 + 40 + 20);
        let counters = Counters::default();
        assert!(line.pop(start + Duration::from_millis(74), &counters).is_none());
        let now = start + Duration::from_millis(75);
        assert_eq!(std::iter::from_fn(|| line.pop(now, &counters)).count(), 2);
        assert_eq!(counters.read().simulator_lag.max, Duration::ZERO);
    }

    #[test]
    fn one_segment_in_a_thousand_is_lost_whatever_the_frame_size() {
        let mut rng = StdRng::seed_from_u64(1);
        for segments in [1, 10, 1000] {
            let (mut line, now) =
                (Line::new(Some(path(0.001, f64::INFINITY).into())), Instant::now());
            let mut lost = 0;
            for _ in 0..2_000_000 / segments {
                line.push_with((), segments * SEGMENT * 99 / 100 - 40, now, &mut rng);
                lost += line.frames.pop_front().unwrap().holes.len();
            }
            assert!((1800..2200).contains(&lost), "{lost} of 2,000,000 in frames of {segments}");
        }
    }
}

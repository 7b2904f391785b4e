//! When a leaf sends to its labs.
//!
//! Waking a lab costs as much as searching dozens of spectra in it. So requests wait for the next
//! tick, and one frame carries them all: the rate of frames stops depending on the rate of batches.
//!
//! A tick follows the load. There is none while it would seldom gather two requests and the labs
//! answer at once, and it has its full length once it gathers several or they are busy. It grows
//! at once and shrinks slowly, since a mesh near its limit cannot afford small frames in each lull.
//!
//! Short ticks are shared by all labs. With long ones, every batch would wait for the leaf to work
//! through such a burst. So the leaf then splits its requests at frequent *beats*, and each lab has
//! ticks of its own: the farther it is, the shorter, since a batch waits for its last lab.

use std::time::{Duration, Instant};

use crate::tuning::earlier;

/// Urgent requests have ticks of their own, this many times as frequent.
const URGENT_TICKS: u32 = 4;
const LONGEST_STRETCH: Duration = Duration::from_millis(60);
const SHORTEST_LONG_TICK: Duration = Duration::from_millis(56);
const BEAT: Duration = Duration::from_millis(12);
/// A full tick would gather so many requests where ticks begin, and where they reach that length.
const GATHERED: [f64; 2] = [1.0, 4.0];
/// The rate of requests is taken over about this time.
const MEMORY: Duration = Duration::from_millis(500);
/// A tick that is longer than the load needs falls to a third in about this time.
const SHRINKS_WITHIN: Duration = Duration::from_millis(2500);

pub(super) struct Ticks {
    full_length: Duration,
    /// What the load calls for, and the length in force.
    pub needed: Duration,
    length: Duration,
    /// The ordinary requests of late, each weighed by its age at this time.
    recent: Option<(f64, Instant)>,
    stretch: Duration,
    /// The mean of the labs' round trips.
    usual_trip: Duration,
    /// The latest tick or beat that was handed out, ordinary and urgent.
    latest: [Option<Instant>; 2],
}

/// The ticks of one lab.
#[derive(Default)]
pub(super) struct LabTicks {
    last: Option<Instant>,
    /// Requests are waiting for it.
    coming: Option<Instant>,
}

impl LabTicks {
    /// Whatever a frame leaves for, it takes the waiting requests along.
    pub fn note_frame(&mut self, now: Instant) {
        self.last = self.coming.take().map(|tick| tick.min(now)).or(self.last);
    }
}

impl Ticks {
    pub fn new(full_length: Duration) -> Ticks {
        let (needed, recent, stretch, usual_trip, latest) = Default::default();
        Ticks { full_length, needed, length: full_length, recent, stretch, usual_trip, latest }
    }

    /// Counts an ordinary request.
    pub fn note_request(&mut self, now: Instant) {
        let gap = self.recent.map_or(Duration::ZERO, |(_, then)| now - then);
        let kept = self.length.mul_f64((-gap.div_duration_f64(SHRINKS_WITHIN)).exp());
        self.length = kept.max(self.needed);
        self.recent = Some((self.recent_at(now) + 1.0, now));
    }

    fn recent_at(&self, now: Instant) -> f64 {
        self.recent
            .map_or(0.0, |(count, then)| count * (-(now - then).div_duration_f64(MEMORY)).exp())
    }

    /// Lengthens the ticks while frames wait at the labs anyway. Short ones gain little, since they
    /// are for large labs, where most of that wait is the search itself.
    pub fn adapt(&mut self, usual_wait: Duration, usual_trip: Duration, now: Instant) {
        let ([few, many], full) = (GATHERED, self.full_length);
        let gathered = self.recent_at(now) * full.div_duration_f64(MEMORY);
        let by_rate = full.mul_f64(((gathered - few) / (many - few)).clamp(0.0, 1.0));
        self.needed = by_rate.max(2 * usual_wait).min(full);
        self.length = self.length.max(self.needed);
        self.stretch = match self.are_long() {
            true => usual_wait * 3 / 2,
            false => usual_wait / 3,
        }
        .min(LONGEST_STRETCH);
        self.usual_trip = usual_trip;
    }

    fn are_long(&self) -> bool {
        self.length >= SHORTEST_LONG_TICK
    }

    fn length(&self, is_urgent: bool) -> Duration {
        (self.length + self.stretch) / if is_urgent { URGENT_TICKS } else { 1 }
    }

    /// When a new request is split among the labs. On an idle leaf, that is now.
    pub fn next(&mut self, is_urgent: bool, now: Instant) -> Instant {
        let are_long = self.are_long();
        let (length, is_urgent) =
            if are_long { (BEAT, false) } else { (self.length(is_urgent), is_urgent) };
        let [ordinary, _] = self.latest;
        let latest = &mut self.latest[usize::from(is_urgent)];
        let next = match (*latest, ordinary) {
            (Some(coming), _) if coming >= now => coming,
            // Counted back from the ordinary tick, so that the last urgent one shares its frames.
            (_, Some(coming)) if coming >= now => {
                coming - length * (coming - now).div_duration_f64(length) as u32
            }
            // The labs' ticks fall on beats, so those keep their rhythm through a lull.
            (Some(past), _) if are_long && now < past + self.length => beat_from(past, now),
            (Some(past), _) => now.max(past + length),
            (None, _) => now,
        };
        *latest.insert(next)
    }

    /// When a request may leave for a lab that is so long a `round_trip` away, unless ticks are shared.
    pub fn next_of(
        &self,
        lab: &mut LabTicks,
        round_trip: Duration,
        is_urgent: bool,
        now: Instant,
    ) -> Option<Instant> {
        let beat = self.latest[0].filter(|_| self.are_long())?;
        if lab.coming.is_none() || is_urgent {
            let usual = self.length(is_urgent);
            let own = (usual + self.usual_trip).saturating_sub(round_trip);
            let length = own.clamp(usual * 2 / 3, usual * 4 / 3);
            // The nearest beat.
            let earliest = lab.last.map(|last| last + length - BEAT / 2).filter(|&it| it > now);
            lab.coming = earlier(lab.coming, Some(earliest.map_or(now, |it| beat_from(beat, it))));
        }
        lab.coming.max(Some(now))
    }
}

/// The first beat that is before neither a `known` one nor `time`.
fn beat_from(known: Instant, time: Instant) -> Instant {
    known + BEAT * time.saturating_duration_since(known).div_duration_f64(BEAT).ceil() as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::ms;

    /// After twenty seconds of so many requests a second, and with labs that take so long.
    fn under_load(full_length: u64, rate: u32, wait: u64) -> Ticks {
        let (start, mut ticks) = (Instant::now(), Ticks::new(ms(full_length)));
        (1..=20 * rate).for_each(|nth| ticks.note_request(start + ms(1000) * nth / rate));
        ticks.adapt(ms(wait), ms(24), start + ms(20_000));
        ticks
    }

    #[test]
    fn there_is_no_tick_until_requests_are_frequent_or_labs_are_busy() {
        let loads = [(1, 0), (20, 0), (50, 0), (110, 0), (20, 9), (20, 90)];
        let lengths =
            loads.map(|(rate, wait)| under_load(40, rate, wait).length(false).as_millis());
        assert_eq!(lengths, [0, 0, 13, 40, 21, 70]);
    }

    #[test]
    fn the_last_urgent_tick_before_an_ordinary_one_falls_on_it() {
        let (start, mut ticks) = (Instant::now(), under_load(40, 1000, 0));
        let mut next = |is_urgent, at| (ticks.next(is_urgent, start + ms(at)) - start).as_millis();
        assert_eq!([next(false, 0), next(true, 1), next(false, 2)], [0, 1, 40]);
        assert_eq!([3, 9, 23, 31, 39].map(|at| next(true, at)), [10, 10, 30, 40, 40]);
        assert_eq!([next(true, 100), next(false, 100)], [100, 100], "an idle leaf sends at once");
    }

    /// When a lab that is so far away gets frames, if requests come at these times.
    fn frames(length: u64, round_trip: u64, requests: &[(u64, bool)]) -> Vec<u64> {
        let (start, mut ticks) = (Instant::now(), under_load(length, 1000, 0));
        let (mut lab, mut gathered, mut send_at) = (LabTicks::default(), Vec::new(), None);
        let has_frame = |&at: &u64| {
            let now = start + ms(at);
            let new = requests.iter().filter(|(came, _)| *came == at);
            gathered.extend(new.map(|&(_, is_urgent)| (ticks.next(is_urgent, now), is_urgent)));
            for (_, is_urgent) in gathered.extract_if(.., |(beat, _)| *beat <= now) {
                send_at = ticks.next_of(&mut lab, ms(round_trip), is_urgent, now).or(Some(now));
            }
            send_at.take_if(|due| *due <= now).inspect(|_| lab.note_frame(now)).is_some()
        };
        (0..300).filter(has_frame).collect()
    }

    #[test]
    fn long_ticks_make_up_for_a_labs_distance_and_short_ones_do_not() {
        let steady = Vec::from_iter((0..150).map(|at| (at, false)));
        let all = [12, 24, 36, 300].map(|round_trip| frames(96, round_trip, &steady)[1]);
        assert_eq!(all, [108, 96, 84, 60]);
        assert_eq!(frames(40, 5, &steady), frames(40, 40, &steady));
    }

    #[test]
    fn an_urgent_request_cuts_a_long_tick_short_and_takes_the_others_along() {
        assert_eq!(frames(96, 24, &[(0, false), (2, false), (95, false)]), [0, 96]);
        assert_eq!(frames(96, 24, &[(0, false), (2, false), (3, true), (30, false)]), [0, 24, 120]);
    }

    #[test]
    fn long_ticks_follow_the_wait_at_the_labs() {
        let lengths = [(40, 30), (60, 0), (60, 30), (60, 300)]
            .map(|(length, wait)| under_load(length, 1000, wait).length(false).as_millis());
        assert_eq!(lengths, [50, 60, 105, 120]);
    }

    #[test]
    fn an_idle_leaf_sends_at_once_however_long_its_ticks() {
        assert_eq!(frames(96, 24, &[(3, false), (101, true), (207, false)]), [3, 101, 207]);
    }
}

//! When a leaf sends to its labs.
//!
//! Waking a lab costs as much as searching dozens of spectra in it. So requests wait for the lab's next
//! tick, and one frame carries them all: the rate of frames stops depending on the rate of batches.
//!
//! A batch waits for its last lab, so a far lab has shorter ticks than a near one. That also spreads
//! the leaf's work, and the labs', over the time. All ticks fall on the leaf's *beats*, at which it
//! splits the requests that have gathered.

use std::time::{Duration, Instant};

use crate::tuning::ms;

/// Urgent requests have ticks of their own, this many times as frequent.
const URGENT_TICKS: u32 = 4;
const LONGEST_STRETCH: Duration = ms(60);
/// A far lab has no shorter ticks than this, since a large one searches small frames slowly.
const SHORTEST_SPREAD: Duration = ms(40);
const LONGEST_BEAT: Duration = ms(12);

pub(super) struct Ticks {
    length: Duration,
    stretch: Duration,
    /// The mean of the labs' round trips.
    usual_trip: Duration,
    /// The latest that was handed out.
    beat: Option<Instant>,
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
    pub fn new(length: Duration) -> Ticks {
        Ticks { length, stretch: Duration::ZERO, usual_trip: Duration::ZERO, beat: None }
    }

    /// Lengthens the ticks by a third of the time for which frames wait at the labs anyway.
    pub fn adapt(&mut self, usual_wait: Duration, usual_trip: Duration) {
        self.stretch = (usual_wait / 3).min(LONGEST_STRETCH);
        self.usual_trip = usual_trip;
    }

    fn beat_length(&self) -> Duration {
        (self.length / URGENT_TICKS).min(LONGEST_BEAT)
    }

    /// On an idle leaf, that is now.
    pub fn next_beat(&mut self, now: Instant) -> Instant {
        self.beat.take_if(|past| *past + self.length <= now);
        *self.beat.insert(self.beat_from(now))
    }

    /// The first beat that is not before `time`.
    fn beat_from(&self, time: Instant) -> Instant {
        let length = self.beat_length();
        let Some(known) = self.beat.filter(|_| !length.is_zero()) else { return time };
        known
            + length * time.saturating_duration_since(known).div_duration_f64(length).ceil() as u32
    }

    /// When a request may leave for a lab that is so long a `round_trip` away.
    pub fn next(
        &self,
        lab: &mut LabTicks,
        round_trip: Duration,
        is_urgent: bool,
        now: Instant,
    ) -> Instant {
        if let Some(coming) = lab.coming.filter(|_| !is_urgent) {
            return coming.max(now);
        }
        let usual = self.length + self.stretch;
        let spread = self.length.saturating_sub(SHORTEST_SPREAD).min(self.length / 3);
        let own = (usual + self.usual_trip).saturating_sub(round_trip);
        let length = if is_urgent {
            usual / URGENT_TICKS
        } else {
            own.clamp(usual - spread, usual + spread)
        };
        // The nearest beat.
        let earliest = lab.last.map(|last| last + length - self.beat_length() / 2);
        let tick = earliest.filter(|&it| it > now).map_or(now, |it| self.beat_from(it));
        now.max(*lab.coming.insert(lab.coming.map_or(tick, |coming| coming.min(tick))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a lab that is so far away gets frames, if requests come at these times.
    fn frames(length: u64, round_trip: u64, requests: &[(u64, bool)]) -> Vec<u64> {
        let (start, mut ticks) = (Instant::now(), Ticks::new(ms(length)));
        ticks.adapt(Duration::ZERO, ms(24));
        let (mut lab, mut gathered, mut send_at) = (LabTicks::default(), Vec::new(), None);
        let has_frame = |&at: &u64| {
            let now = start + ms(at);
            let new = requests.iter().filter(|(came, _)| *came == at);
            gathered.extend(new.map(|&(_, is_urgent)| (ticks.next_beat(now), is_urgent)));
            for (_, is_urgent) in gathered.extract_if(.., |(beat, _)| *beat <= now) {
                send_at = Some(ticks.next(&mut lab, ms(round_trip), is_urgent, now));
            }
            send_at.take_if(|due| *due <= now).inspect(|_| lab.note_frame(now)).is_some()
        };
        (0..300).filter(has_frame).collect()
    }

    #[test]
    fn an_urgent_request_waits_a_quarter_of_a_tick_and_takes_the_others_along() {
        assert_eq!(frames(40, 24, &[(0, false), (2, false), (39, false)]), [0, 40]);
        assert_eq!(frames(40, 24, &[(0, false), (2, false), (3, true), (9, true)]), [0, 10]);
        assert_eq!(frames(40, 24, &[(0, false), (2, false), (23, true), (31, false)]), [0, 30, 70]);
        assert_eq!(frames(40, 24, &[(0, false), (2, false), (31, true), (39, true)]), [0, 40]);
    }

    #[test]
    fn an_idle_leaf_sends_at_once_and_so_does_one_without_ticks() {
        assert_eq!(frames(40, 24, &[(3, false), (101, true), (207, false)]), [3, 101, 207]);
        assert_eq!(frames(0, 5, &[(3, false), (4, true), (5, false)]), [3, 4, 5]);
    }

    #[test]
    fn long_ticks_make_up_for_a_labs_distance_and_short_ones_do_not() {
        let steady = Vec::from_iter((0..150).map(|at| (at, false)));
        let all = [12, 24, 36, 300].map(|round_trip| frames(96, round_trip, &steady)[1]);
        assert_eq!(all, [108, 96, 84, 60]);
        assert_eq!(frames(40, 5, &steady), frames(40, 40, &steady));
    }
}

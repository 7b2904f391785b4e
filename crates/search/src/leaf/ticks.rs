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
        let length = match is_urgent {
            true => usual / URGENT_TICKS,
            false => (usual + self.usual_trip)
                .saturating_sub(round_trip)
                .clamp(usual * 2 / 3, usual * 3 / 2),
        };
        // The nearest beat.
        let earliest = lab.last.map(|last| last + length - self.beat_length() / 2);
        let tick = earliest.filter(|&it| it > now).map_or(now, |it| self.beat_from(it));
        now.max(*lab.coming.insert(lab.coming.map_or(tick, |coming| coming.min(tick))))
    }
}

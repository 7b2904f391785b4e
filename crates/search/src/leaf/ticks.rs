//! When a leaf sends to its labs.
//!
//! Waking a lab costs as much as searching dozens of spectra in it. So requests wait for the next
//! tick, and one frame carries them all: the rate of frames stops depending on the rate of batches.
//! All of a leaf's labs share the ticks, so that their replies can go up together too.

use std::time::{Duration, Instant};

/// Urgent requests have ticks of their own, this many times as frequent.
const URGENT_TICKS: u32 = 4;
const LONGEST_STRETCH: Duration = Duration::from_millis(60);

pub(super) struct Ticks {
    length: Duration,
    stretch: Duration,
    /// The latest tick that was handed out, ordinary and urgent.
    latest: [Option<Instant>; 2],
}

impl Ticks {
    pub fn new(length: Duration) -> Ticks {
        Ticks { length, stretch: Duration::ZERO, latest: [None; 2] }
    }

    /// Lengthens the ticks by a third of the time for which frames wait at the labs anyway.
    pub fn stretch(&mut self, usual_wait: Duration) {
        self.stretch = (usual_wait / 3).min(LONGEST_STRETCH);
    }

    /// On an idle leaf, that is now.
    pub fn next(&mut self, is_urgent: bool, now: Instant) -> Instant {
        let length = (self.length + self.stretch) / if is_urgent { URGENT_TICKS } else { 1 };
        let latest = &mut self.latest[usize::from(is_urgent)];
        let next = match *latest {
            Some(coming) if coming >= now => coming,
            Some(past) => now.max(past + length),
            None => now,
        };
        *latest.insert(next)
    }
}

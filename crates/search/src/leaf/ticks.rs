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
        let [ordinary, _] = self.latest;
        let latest = &mut self.latest[usize::from(is_urgent)];
        let next = match (*latest, ordinary) {
            (Some(coming), _) if coming >= now => coming,
            // Counted back from the ordinary tick, so that the last urgent one shares its frames.
            (_, Some(coming)) if coming >= now => {
                coming - length * (coming - now).div_duration_f64(length) as u32
            }
            (Some(past), _) => now.max(past + length),
            (None, _) => now,
        };
        *latest.insert(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::ms;

    #[test]
    fn the_last_urgent_tick_before_an_ordinary_one_falls_on_it() {
        let (start, mut ticks) = (Instant::now(), Ticks::new(ms(40)));
        let mut next = |is_urgent, at| (ticks.next(is_urgent, start + ms(at)) - start).as_millis();
        assert_eq!([next(false, 0), next(true, 1), next(false, 2)], [0, 1, 40]);
        assert_eq!([3, 9, 23, 31, 39].map(|at| next(true, at)), [10, 10, 30, 40, 40]);
        assert_eq!([next(true, 100), next(false, 100)], [100, 100], "an idle leaf sends at once");
    }
}

//! Whether the labs have the CPU to start a batch before its first wave has given thresholds.
//!
//! That spares the researcher a round trip, and can double the far labs' work. So a gateway hurries
//! only so many spectra a second. That rate grows only while it is used, so a sudden load finds it
//! little higher than the labs have borne. At any sign of strain it halves, and all hurry pauses.

use std::time::{Duration, Instant};

use crate::tuning::ms;
use crate::{Answer, Backlog, Reason};

/// In spectra a second, each searched at every lab.
const FIRST_RATE: f64 = 1000.0;
/// Each second the rate grows by this share, and by so many spectra.
const GROWTH: (f64, f64) = (0.1, 25.0);
/// Labs near their limit show some strain more often than this.
const PAUSE: Duration = ms(5000);
/// What is not used is saved for this long, since batches come unevenly.
const SAVED_FOR: Duration = ms(1000);
/// Idle labs have less delay than this.
const BUSY_AT: f64 = 0.04;

pub(super) fn are_labs_busy(backlog: Backlog) -> bool {
    backlog.delay() > BUSY_AT
}

/// A backlog shows only what many labs share, and this shows a single one that cannot keep up.
pub(super) fn has_shed_lab(answer: &Answer) -> bool {
    answer.missing.values().any(|it| matches!(it, Reason::Overloaded | Reason::SlowAndStalled))
}

pub(super) struct SpareCpu {
    rate: f64,
    /// The spectra that may be hurried now. A large batch can overdraw it.
    credit: f64,
    /// The credit is that of this time, which lies ahead during a pause.
    counted: Option<Instant>,
}

impl Default for SpareCpu {
    fn default() -> SpareCpu {
        SpareCpu { rate: FIRST_RATE, credit: FIRST_RATE * SAVED_FOR.as_secs_f64(), counted: None }
    }
}

impl SpareCpu {
    pub fn note_strain(&mut self, now: Instant) {
        if !self.is_paused(now) {
            self.rate /= 2.0;
        }
        (self.credit, self.counted) = (0.0, Some(now + PAUSE));
    }

    /// Whether a batch of so much `work` may be hurried. If so, it is charged.
    pub fn take(&mut self, work: f64, now: Instant) -> bool {
        if self.is_paused(now) {
            return false;
        }
        let passed = self.counted.replace(now).map_or(Duration::ZERO, |then| now - then);
        let most = self.rate * SAVED_FOR.as_secs_f64();
        self.credit = (self.credit + self.rate * passed.as_secs_f64()).min(most);
        if self.credit < most / 2.0 || self.rate < FIRST_RATE {
            self.rate += (self.rate * GROWTH.0 + GROWTH.1) * passed.min(SAVED_FOR).as_secs_f64();
        }
        let has_credit = self.credit > 0.0;
        self.credit -= if has_credit { work } else { 0.0 };
        has_credit
    }

    fn is_paused(&self, now: Instant) -> bool {
        self.counted.is_some_and(|counted| now < counted)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each second, how many of so many batches of 100 spectra are hurried.
    fn hurried(seconds: &[(u32, bool)]) -> Vec<usize> {
        let (mut cpu, mut now) = (SpareCpu::default(), Instant::now());
        let second = |&(batches, is_strained): &(u32, bool)| {
            let take = |_: &u32| {
                now += ms(1000) / batches;
                is_strained.then(|| cpu.note_strain(now));
                cpu.take(100.0, now)
            };
            (0..batches).filter(take).count()
        };
        seconds.iter().map(second).collect()
    }

    #[test]
    fn a_steady_load_on_idle_labs_is_soon_hurried_whole() {
        assert_eq!(hurried(&[(10, false); 20]), [10; 20]);
        assert_eq!(hurried(&[(100, false); 30])[25..], [100; 5]);
    }

    #[test]
    fn a_surge_after_a_long_calm_is_hardly_hurried() {
        let seconds = [&[(5, false); 600][..], &[(500, false)]].concat();
        assert!(hurried(&seconds)[600] < 30);
    }

    #[test]
    fn after_a_strain_nothing_is_hurried_for_a_while_and_then_half_as_much() {
        let seconds = [&[(50, false); 20][..], &[(50, true); 3], &[(50, false); 20]].concat();
        let hurried = hurried(&seconds);
        assert_eq!(hurried[19..28], [50, 0, 0, 0, 0, 0, 0, 0, 0]);
        assert!(hurried[28] < 35 && hurried[42] == 50, "{hurried:?}");
    }
}

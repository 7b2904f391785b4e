//! Whether labs have the CPU to start a batch before its first wave has given thresholds.
//!
//! That spares the researcher a round trip, and can double a far lab's work. The time for which
//! requests wait at the labs grows long before they are full, so the hurry ends early, and by degrees.

use std::ops::Range;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use crate::overload::backlog::USUAL_BUDGET;
use crate::tuning::ms;
use crate::{Answer, Backlog, Reason};

/// Idle labs have less delay than this.
const BUSY_AT: f64 = 0.04;
/// As the mean wait at the labs goes through this range, the hurried share falls from all to none.
const EASING_OFF: Range<Duration> = ms(12)..ms(20);
/// A gateway that has just started knows nothing of the load, and may have come into a full mesh.
const FIRST_WAIT: Duration = ms(30);
/// What is usual is a mean over about this long. A full mesh has shorter lulls.
const USUAL_OVER: Duration = ms(4000);
const LATELY: Duration = ms(1000);
/// The labs' delay shows a surge too late. So the rate of hurried spectra may exceed its usual
/// height only by this share, and by so many a second.
const SURGE: (f64, f64) = (0.5, 1000.0);
/// A lab that has shed a batch is not hurried for this long.
const SPARED_FOR: Duration = ms(30_000);

pub(super) fn are_labs_busy(backlog: Backlog) -> bool {
    backlog.delay() > BUSY_AT
}

pub(super) struct SpareCpu {
    /// In seconds.
    mean_wait: f64,
    /// Hurried spectra a second, each searched at every lab: of late, and usually.
    rates: [f64; 2],
    /// Each batch adds the hurried share, and a hurried one takes 1.
    turn: f64,
    updated: Option<Instant>,
    /// A backlog shows only what many labs share. These cannot keep up by themselves, until then.
    slow_labs: FxHashMap<LabId, Instant>,
}

impl Default for SpareCpu {
    fn default() -> SpareCpu {
        let (rates, turn, updated, slow_labs) = Default::default();
        SpareCpu { mean_wait: FIRST_WAIT.as_secs_f64(), rates, turn, updated, slow_labs }
    }
}

impl SpareCpu {
    /// Whether a batch of so much `work` may be hurried. If so, it is counted.
    pub fn take(&mut self, work: f64, backlog: Backlog, now: Instant) -> bool {
        let passed = self.updated.replace(now).map_or(Duration::ZERO, |then| now - then);
        let kept = |memory| (-passed.div_duration_f64(memory)).exp();
        let wait = USUAL_BUDGET.as_secs_f64() * backlog.delay();
        self.mean_wait = wait + (self.mean_wait - wait) * kept(USUAL_OVER);
        let [lately, usually] = [self.rates[0] * kept(LATELY), self.rates[1] * kept(USUAL_OVER)];
        self.slow_labs.retain(|_, until| now < *until);

        let [all, none] = [EASING_OFF.start, EASING_OFF.end].map(|it| it.as_secs_f64());
        let is_surge = lately > usually * (1.0 + SURGE.0) + SURGE.1;
        if !are_labs_busy(backlog) && !is_surge {
            self.turn += ((none - self.mean_wait) / (none - all)).clamp(0.0, 1.0);
        }
        let hurried = self.turn.floor();
        self.turn -= hurried;
        let added = |memory: Duration| hurried * work / memory.as_secs_f64();
        self.rates = [lately + added(LATELY), usually + added(USUAL_OVER)];
        hurried > 0.0
    }

    pub fn note_answer(&mut self, answer: &Answer, now: Instant) {
        for (&lab, reason) in &answer.missing {
            if matches!(reason, Reason::Overloaded | Reason::SlowAndStalled) {
                self.slow_labs.insert(answer.roster[usize::from(lab)].id, now + SPARED_FOR);
            }
        }
    }

    pub fn is_slow(&self, lab: LabId) -> bool {
        self.slow_labs.contains_key(&lab)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each second of so many batches of 100 spectra, and of such a wait: how many are hurried.
    fn hurried(seconds: &[(u32, u64)]) -> Vec<usize> {
        let (mut cpu, mut now) = (SpareCpu::default(), Instant::now());
        assert!(!cpu.take(1.0, Backlog::default(), now));
        now += ms(60_000);
        let second = |&(batches, wait): &(u32, u64)| {
            let backlog = Backlog::default().behind(ms(wait));
            let take = |_: &u32| {
                now += ms(1000) / batches;
                cpu.take(100.0, backlog, now)
            };
            (0..batches).filter(take).count()
        };
        seconds.iter().map(second).collect()
    }

    #[test]
    fn a_steady_load_on_idle_labs_is_soon_hurried_whole() {
        assert_eq!(hurried(&[(10, 8); 20]), [10; 20]);
        assert_eq!(hurried(&[(100, 8); 30])[15..], [100; 15]);
    }

    #[test]
    fn a_surge_after_a_long_calm_is_hardly_hurried() {
        let seconds = [&[(5, 0); 600][..], &[(500, 0)]].concat();
        assert!(hurried(&seconds)[600] < 500 / 8);
    }

    #[test]
    fn the_longer_requests_wait_at_the_labs_the_fewer_batches_are_hurried() {
        let settled = [10, 16, 22].map(|wait| hurried(&[(10, wait); 30])[29]);
        assert!(matches!(settled, [10, 4..=6, 0]), "{settled:?}");
    }

    #[test]
    fn the_hurry_stops_at_once_among_busy_labs_and_comes_back_after_them() {
        let seconds = [&[(10, 8); 5][..], &[(10, 200); 2], &[(10, 8); 15]].concat();
        let hurried = hurried(&seconds);
        assert_eq!((&hurried[4..12], hurried[21]), (&[10, 0, 0, 0, 0, 0, 0, 0][..], 10));
    }
}

//! How long batches and requests take to reach each phase, for `/metrics`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const BUCKET: Duration = Duration::from_millis(20);
/// They reach the default deadline. One more holds all that is later.
const BOUNDED_BUCKETS: usize = 50;

/// A gateway counts from a batch's start, and an aggregator from a request's arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// An aggregator has split the request among its children. A leaf waits for the tick that its
    /// labs share, if they share one.
    Asked,
    /// The first wave is over, or an aggregator has heard of all its labs in it.
    FirstWave,
    HalfOfLabs,
    NineTenthsOfLabs,
    /// No lab is awaited any more.
    AllLabs,
}

impl Phase {
    pub const ALL: [Phase; 5] = [
        Phase::Asked,
        Phase::FirstWave,
        Phase::HalfOfLabs,
        Phase::NineTenthsOfLabs,
        Phase::AllLabs,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Phase::Asked => "asked",
            Phase::FirstWave => "first_wave",
            Phase::HalfOfLabs => "half_of_labs",
            Phase::NineTenthsOfLabs => "nine_tenths_of_labs",
            Phase::AllLabs => "all_labs",
        }
    }
}

/// Times one batch or request.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PhaseClock {
    started: Instant,
    /// A bit for each phase.
    reached: u8,
}

impl PhaseClock {
    pub fn start(now: Instant) -> PhaseClock {
        PhaseClock { started: now, reached: 0 }
    }

    /// Only the first time counts.
    pub fn reach(&mut self, phase: Phase, times: &mut PhaseTimes, now: Instant) {
        if self.reached & 1 << phase as u8 == 0 {
            self.reached |= 1 << phase as u8;
            times.0.entry(phase).or_default().add(now.saturating_duration_since(self.started));
        }
    }

    /// Notes each phase that has been reached once only `open` of `all` labs are awaited.
    pub fn note_labs(&mut self, open: usize, all: usize, times: &mut PhaseTimes, now: Instant) {
        let phases = [(Phase::HalfOfLabs, all / 2), (Phase::NineTenthsOfLabs, all / 10)];
        for (phase, most_open) in phases.into_iter().chain([(Phase::AllLabs, 0)]) {
            if open <= most_open {
                self.reach(phase, times, now);
            }
        }
    }
}

/// A histogram for each phase that has been reached at all.
#[derive(Clone, Debug, Default)]
pub struct PhaseTimes(pub BTreeMap<Phase, PhaseHistogram>);

#[derive(Clone, Debug)]
pub struct PhaseHistogram {
    counts: [u64; BOUNDED_BUCKETS + 1],
    pub sum: Duration,
}

impl Default for PhaseHistogram {
    fn default() -> PhaseHistogram {
        PhaseHistogram { counts: [0; BOUNDED_BUCKETS + 1], sum: Duration::ZERO }
    }
}

impl PhaseHistogram {
    fn add(&mut self, took: Duration) {
        let bucket = took.as_nanos().saturating_sub(1) / BUCKET.as_nanos();
        self.counts[bucket.min(BOUNDED_BUCKETS as u128) as usize] += 1;
        self.sum += took;
    }

    /// Each bucket's upper bound in seconds, and its own count.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        let bounds = (1..=BOUNDED_BUCKETS as u32).map(|n| (BUCKET * n).as_millis() as f64 / 1e3);
        bounds.chain([f64::INFINITY]).zip(self.counts).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuning::ms;

    #[test]
    fn each_phase_is_counted_once_when_it_is_first_reached() {
        let (start, mut times) = (Instant::now(), PhaseTimes::default());
        let mut clock = PhaseClock::start(start);
        for (open, after_ms) in [(11, 10), (10, 40), (9, 70), (0, 1500), (0, 1600)] {
            clock.note_labs(open, 20, &mut times, start + ms(after_ms));
        }
        let filled = |phase| {
            Vec::from_iter(times.0[&phase].buckets().into_iter().filter(|bucket| bucket.1 > 0))
        };
        assert_eq!(filled(Phase::HalfOfLabs), [(0.04, 1)]);
        assert_eq!(filled(Phase::NineTenthsOfLabs), [(f64::INFINITY, 1)]);
        assert_eq!(times.0[&Phase::AllLabs].sum, ms(1500));
    }
}

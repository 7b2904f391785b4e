//! The settings that trade time against work. None of them can change an answer's hits.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The shortest time between two frames to a lab, first waves aside.
    pub tick_ms: u64,
    /// The shortest time between two wake-ups of an aggregator.
    pub wake_interval_ms: u64,
    /// The most labs that all the others wait for, as a first wave. With 0, all labs are asked at once.
    pub first_wave: usize,
    /// A first wave has one lab for every so many that the batch concerns. This is no setting:
    /// only the simulation lowers it, so that its small meshes have waves of several labs.
    #[serde(skip)]
    pub labs_per_first_wave_lab: usize,
    /// Whether labs may start from guessed thresholds, and far ones need not wait for the first wave.
    pub guess_thresholds: bool,
    /// Whether a query tells labs the one or two best peptides that the first wave has found.
    pub send_bars: bool,
    /// One search in so many starts from a guess that is far too high. It lets a fault test strike
    /// repairs, which are rare otherwise. It is off (0) because such a search is done twice: turn it on
    /// only in tests (`journal/whole-repairs.md`).
    pub repair_drill_every: u32,
    /// A child that is this much overdue is hedged.
    pub hedge_after_ms: u64,
    /// A child that is this much overdue is put on probation, and no batch waits for it.
    pub stalled_ms: u64,
    /// A leaf checks a lab's ceiling before asking it only if the threshold, in millionths, is at
    /// least this: lower ones rarely rule anything out.
    pub ceilings_from: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Tuning {
            tick_ms: 40,
            wake_interval_ms: 2,
            first_wave: 64,
            labs_per_first_wave_lab: 8,
            guess_thresholds: true,
            send_bars: true,
            repair_drill_every: 0,
            hedge_after_ms: 130,
            stalled_ms: 380,
            ceilings_from: 500_000,
        }
    }
}

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub(crate) fn earlier(a: Option<Instant>, b: Option<Instant>) -> Option<Instant> {
    a.into_iter().chain(b).min()
}

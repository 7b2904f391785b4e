//! The settings that trade time against work. None of them can change an answer's hits.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long an aggregator holds results back for the labs that it has not heard from.
    pub hold_ms: u64,
    /// A child that is this much overdue is hedged.
    pub quiet_ms: u64,
    /// A child that is this much overdue is put on probation, and no batch waits for it.
    pub stalled_ms: u64,
    /// A leaf checks a lab's ceiling before asking it only if the threshold, in millionths, is at
    /// least this: lower ones rarely rule anything out.
    pub ceilings_from: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Tuning { hold_ms: 100, quiet_ms: 130, stalled_ms: 380, ceilings_from: 500_000 }
    }
}

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

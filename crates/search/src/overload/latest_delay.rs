//! A delay that is seen now and then, and must be known in between.

use std::time::{Duration, Instant};

use super::backlog::USUAL_BUDGET;
use crate::tuning::ms;

/// A delay stands for this long, which spans the time between two frames.
const HELD_FOR: Duration = ms(200);

/// The longest of the latest delays, and when it was seen.
#[derive(Default)]
pub(crate) struct LatestDelay(Option<(f64, Instant)>);

impl LatestDelay {
    pub fn note(&mut self, delay: f64, now: Instant) {
        self.0 = Some((delay.max(self.faded(Duration::ZERO, now)), now));
    }

    pub fn at(&self, now: Instant) -> f64 {
        self.faded(HELD_FOR, now)
    }

    /// After `hold`, it fades as a queue that nothing joins would.
    fn faded(&self, hold: Duration, now: Instant) -> f64 {
        let Some((delay, came)) = self.0 else { return 0.0 };
        (delay - (now - came).saturating_sub(hold).div_duration_f64(USUAL_BUDGET)).max(0.0)
    }
}

//! How a [quota](super::quota) finds out that the labs were only slow for a while.
//!
//! A load that begins together with a fault looks like a flood. Afterwards its labs are hardly
//! [busy](super::busy), but so are labs that take turns on one machine which is half full. Only more
//! work tells them apart. So the quota *surges*: it grows ever faster, and is put back if there is trouble.

use std::time::{Duration, Instant};

use super::priority::decay;
use crate::tuning::ms;

/// A surge begins when the labs are at most so much busier than usual, and fails at so much.
const BEGINS_AT: f64 = 0.04;
const FAILS_AT: f64 = 0.2;
/// For another, they must be half as busy as they were in the last, or less busy than this.
const SURELY_IDLE: f64 = 0.01;
/// There must have been no trouble for so long, which is about the time that news of it takes.
const QUIET_FOR: Duration = ms(400);
const USUAL_OVER: Duration = ms(4000);
/// In a second it grows by this times the multiple that it has reached, since a real flood meets its
/// limit early.
const GROWTH: f64 = 0.4;
const FASTEST_GROWTH: f64 = 3.0;
/// The labs may get so much busier in a second.
const BUSIER: f64 = 0.08;
/// While fewer labs than this have time for a batch, the leaves are shedding, and idle labs show no room.
const LEAST_SERVED: f64 = 0.8;

#[derive(Default)]
pub(super) struct Surge {
    /// How busy the labs are. It fades slowly, since those that are seldom asked are not reported on.
    busy: f64,
    /// The same in a calm without a quota.
    usual: f64,
    /// The least that it was during the latest surge.
    least_busy: Option<f64>,
    is_shed: bool,
    troubled: Option<Instant>,
    /// By how much the quota has been raised, while a surge lasts.
    multiple: Option<f64>,
}

impl Surge {
    pub fn lasts(&self) -> bool {
        self.multiple.is_some()
    }

    /// A new quota begins. It `is_the_same_flood` if the last one ended too early.
    pub fn start_over(&mut self, is_the_same_flood: bool) {
        (self.multiple, self.least_busy) = (None, self.least_busy.filter(|_| is_the_same_flood));
    }

    /// A heavy batch has been searched by this share of its labs.
    pub fn note_served(&mut self, share: f64) {
        self.is_shed = share < LEAST_SERVED;
    }

    /// There is no quota, and no trouble.
    pub fn note_usual(&mut self, busy: f64, elapsed: Duration) {
        self.usual = busy + (self.usual - busy) * decay(elapsed.min(QUIET_FOR), USUAL_OVER);
    }

    /// There is a quota.
    pub fn note_labs(&mut self, busy: f64, is_risky: bool, elapsed: Duration, now: Instant) {
        self.busy = busy.max(self.busy * decay(elapsed, QUIET_FOR / 2));
        if is_risky || busy > self.usual + FAILS_AT {
            self.troubled = Some(now);
        }
    }

    /// What to multiply the quota by, after so much `time` in which to grow.
    pub fn step(&mut self, time: Duration, now: Instant) -> f64 {
        if self.is_shed || self.troubled.is_some_and(|then| now - then < QUIET_FOR) {
            return self.multiple.take().map_or(1.0, f64::recip);
        }
        let Some(multiple) = &mut self.multiple else {
            let again_at = self.least_busy.map(|least| SURELY_IDLE.max(least / 2.0));
            if self.busy < again_at.unwrap_or(self.usual + BEGINS_AT) {
                (self.multiple, self.least_busy) = (Some(1.0), Some(self.busy));
            }
            return 1.0;
        };
        self.least_busy = self.least_busy.map(|least| least.min(self.busy));
        let fastest = FASTEST_GROWTH.min(BUSIER / (self.busy - self.usual).max(f64::EPSILON));
        let step = ((GROWTH * *multiple).min(fastest) * time.min(QUIET_FOR).as_secs_f64()).exp();
        *multiple *= step;
        step
    }
}

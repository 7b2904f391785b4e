//! How a [quota](super::quota) finds out whether it is still needed.
//!
//! A quota that works makes the mesh calm, and so does the end of a fault. Only more work tells them
//! apart. So in a calm the quota is *eased*, slowly at first, and after a [`SPELL`] it ends. A flood
//! makes the labs late long before that, and the easing starts over.

use std::time::Duration;

use super::trial::SPELL;
use crate::tuning::ms;

/// The most that a quota is multiplied by before it ends. More would outrun the news of a delay.
const MOST: f64 = 32.0;
/// The logarithm of the multiple grows with this power of the time.
const POWER: f64 = 1.5;
/// Work that makes the labs late is heard of within this long.
const NEWS: Duration = ms(700);
/// Near a level at which one has failed, an easing needs so much more calm first.
const CAUTION: Duration = ms(800);
/// Up to this multiple, such a calm counts for less as the delay nears its aim. Beyond it, work must be served.
const CAREFUL_UP_TO: f64 = 5.0;

#[derive(Default)]
pub(super) struct Easing {
    calm: Duration,
    /// The part of the calm in which nothing is eased yet.
    wait: Duration,
    /// The quota's level after the latest easing that made the labs late.
    failed_at: Option<f64>,
}

impl Easing {
    pub fn is_over(&self) -> bool {
        self.calm > self.wait + SPELL
    }

    /// What to multiply the quota by, on its way to the `needed` multiple.
    pub fn multiple(&self, needed: f64) -> f64 {
        self.multiple_before(Duration::ZERO, needed)
    }

    /// The part of that which the labs are known to have borne.
    pub fn proven(&self, needed: f64) -> f64 {
        self.multiple_before(NEWS, needed)
    }

    fn multiple_before(&self, ago: Duration, needed: f64) -> f64 {
        let progress = self.calm.saturating_sub(self.wait + ago).div_duration_f64(SPELL);
        needed.clamp(1.0, MOST).powf(progress.powf(POWER))
    }

    pub fn note_calm(&mut self, elapsed: Duration) {
        self.calm += elapsed;
    }

    /// The same under a load that may be a flood. The delay is this share of the way from its aim to
    /// that of `idle` labs. While its work `is_shed`, they are idle only because their leaves spare them.
    pub fn note_doubtful_calm(&mut self, elapsed: Duration, idle: f64, is_shed: bool, needed: f64) {
        self.calm = match self.multiple(needed) > CAREFUL_UP_TO {
            false if self.failed_at.is_some() => {
                self.calm + elapsed.mul_f64((1.3 * idle).clamp(0.3, 1.0))
            }
            true if is_shed => self.calm.saturating_sub(elapsed),
            _ => self.calm + elapsed,
        };
    }

    /// The labs are late, with the quota at this `level`.
    pub fn start_over(&mut self, level: f64, may_be_flood: bool) {
        if std::mem::take(&mut self.calm) > self.wait + NEWS && may_be_flood {
            self.failed_at = Some(level);
        }
        self.failed_at.take_if(|limit| level < *limit / 2.0);
        self.wait = self.failed_at.map_or(Duration::ZERO, |_| CAUTION);
    }
}

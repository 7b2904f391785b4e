//! How much work the mesh is known to carry. A gateway cannot see whether labs are idle, so it
//! compares their work with the most that they have done without trouble.

use std::time::{Duration, Instant};

use super::backlog::Backlog;
use crate::tuning::ms;

/// Work counts as carried if it went on for two spells of this length, with no delay above this.
/// One would not do, since it might end with the first moments of a flood.
const SPELL: Duration = ms(2000);
const TROUBLE: f64 = 0.4;
/// What was carried is forgotten over about this long, since machines and searches change.
const MEMORY: Duration = ms(600_000);

#[derive(Default)]
pub(super) struct KnownCapacity {
    carried: f64,
    /// When the present spell began, and the work that has been done since.
    spell: Option<(Instant, f64)>,
    previous_rate: f64,
    updated: Option<Instant>,
}

impl KnownCapacity {
    /// Returns the share of it that is in use.
    pub fn update(&mut self, backlog: Backlog, now: Instant) -> f64 {
        let elapsed = now - self.updated.replace(now).unwrap_or(now);
        self.carried *= (-elapsed.div_duration_f64(MEMORY)).exp();
        let (began, work) = self.spell.get_or_insert((now, 0.0));
        // An idle gateway hears nothing, and must not take its next news for the whole gap.
        *work += backlog.work() * elapsed.min(SPELL / 10).as_secs_f64();
        if backlog.delay() > TROUBLE {
            (self.spell, self.previous_rate) = (None, 0.0);
        } else if now - *began >= SPELL {
            let rate = *work / (now - *began).as_secs_f64();
            self.carried = self.carried.max(rate.min(self.previous_rate));
            (self.spell, self.previous_rate) = (None, rate);
        }
        if backlog.work() < self.carried { backlog.work() / self.carried } else { 1.0 }
    }
}

//! How a flood's [quota](super::quota) finds out that the labs were only slow for a while.
//!
//! A load that begins together with a fault looks like a flood. Afterwards its labs are hardly
//! [busy](super::busy), but so are labs that take turns on one machine which is half full. Only more
//! work tells them apart. So the quota *surges*: it grows ever faster, until there is trouble, or until
//! the mesh has borne so much more that it cannot have been full.

use std::time::{Duration, Instant};

use super::backlog::Backlog;
use super::priority::decay;
use crate::tuning::ms;

/// A surge begins when the labs are less busy than this, and is given up at twice as much.
const IDLE: f64 = 0.125;
/// After one that failed they must be half as busy as they were in it, or less busy than this.
const SURELY_IDLE: f64 = 0.01;
/// There must have been no trouble for so long, which is about the time that news of it takes.
const QUIET_FOR: Duration = ms(400);
/// In a second, the level grows by this times the multiple that it has reached.
const GROWTH: f64 = 0.4;
/// This multiple is reached after 2.2 s.
const NO_FLOOD_AT: f64 = 8.0;
/// While fewer labs than this have time for a batch, the leaves are shedding, and idle labs show no room.
const LEAST_SERVED: f64 = 0.8;

#[derive(Default)]
pub(super) struct Surge {
    /// It fades, since labs that are seldom asked are not reported on.
    busy: f64,
    is_shed: bool,
    troubled: Option<Instant>,
    /// The multiple that it has reached, while it lasts.
    multiple: Option<f64>,
    /// The least that the labs were busy during the latest one.
    least_busy: Option<f64>,
}

impl Surge {
    /// By how much the quota is raised.
    pub fn multiple(&self) -> f64 {
        self.multiple.unwrap_or(1.0)
    }

    pub fn has_succeeded(&self) -> bool {
        self.multiple() > NO_FLOOD_AT
    }

    /// A new quota begins. It `is_the_same_flood` if the last one ended too early.
    pub fn start_over(&mut self, is_the_same_flood: bool) {
        (self.multiple, self.least_busy) = (None, self.least_busy.filter(|_| is_the_same_flood));
    }

    /// A heavy batch has been searched by this share of its labs.
    pub fn note_served(&mut self, share: f64) {
        self.is_shed = share < LEAST_SERVED;
    }

    pub fn steer(&mut self, backlog: Backlog, is_late: bool, elapsed: Duration, now: Instant) {
        let busy = if backlog.labs() > 0 { backlog.busy() } else { 0.0 };
        self.busy = busy.max(self.busy * decay(elapsed, QUIET_FOR / 2));
        if is_late || busy > 2.0 * IDLE {
            self.troubled = Some(now);
        }
        let idle_at = self.least_busy.map_or(IDLE, |least| SURELY_IDLE.max(least / 2.0));
        if self.is_shed || self.troubled.is_some_and(|then| now - then < QUIET_FOR) {
            self.multiple = None;
        } else if let Some(multiple) = &mut self.multiple {
            *multiple *= (GROWTH * *multiple * elapsed.min(QUIET_FOR).as_secs_f64()).exp();
            self.least_busy = self.least_busy.map(|least| least.min(self.busy));
        } else if self.busy < idle_at {
            (self.multiple, self.least_busy) = (Some(1.0), Some(self.busy));
        }
    }
}

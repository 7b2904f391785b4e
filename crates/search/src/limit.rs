//! How a gateway's limit on spectra in flight follows the mesh's capacity.
//!
//! A full mesh does not slow down gently. Late first waves cost thresholds, and late labs cost extra
//! replies, so just beyond its capacity it does less than just below. The limit therefore falls
//! fast, remembers where the trouble began, comes back fast to a little below that, and only creeps
//! on from there. TCP CUBIC does the same.

use std::time::{Duration, Instant};

use crate::tuning::ms;

/// Batches end at their cut-off however long the queues are, so beyond this strain the latency no
/// longer says how far out the limit is. It is halved, and left until that has had time to tell.
const FAR_TOO_HIGH: f64 = 0.3;
const TELLS_AFTER: Duration = ms(1300);
/// The share by which the limit falls in a second, for each unit of strain.
const FALL: f64 = 1.5;
/// With this much slack the queues are empty, and the limit rises at its full rate.
const FULL_SLACK: f64 = 0.1;
/// The shares by which it rises in a second, far from where trouble last began, and near it.
const FAST_RISE: f64 = 0.3;
const SLOW_RISE: f64 = 0.01;
/// Trouble may have been a hiccup, and no sign of the capacity. So over this range of lasting slack
/// the rise grows by up to `CALM_RISE`, wherever the limit stands.
const CALM: std::ops::Range<f64> = 0.09..0.14;
const CALM_RISE: f64 = 0.12;
/// Lasting slack is an average over about so many seconds.
const CALM_SECONDS: f64 = 1.5;
/// While one researcher crowds the others, the limit must not overshoot at their expense.
const CROWDED_RISE: f64 = 0.08;
/// What counts as near.
const NEAR: std::ops::Range<f64> = 0.8..1.1;
/// A higher limit can add no more load than is being refused. So the less that is, the faster the
/// limit rises: by this over the square of the refused share.
const RISE_WHEN_HARMLESS: f64 = 0.002;
const FASTEST_RISE: f64 = 1.0;
/// The latency shows a change of the limit about this many seconds later.
const QUEUE_DELAY_SECONDS: f64 = 0.8;
/// A limit stays within this multiple of what is asked of it.
pub(crate) const HEADROOM: f64 = 1.5;

/// What a gateway saw during one epoch.
pub(crate) struct Observation {
    pub length: Duration,
    /// Above zero if the mesh is fuller than it should be, and below if it has slack.
    pub strain: f64,
    /// The limit that would just admit what is in flight.
    pub demand: f64,
    /// Absent if the limit refused nobody during the epoch.
    pub refused_share: Option<f64>,
    pub is_crowded: bool,
    pub floor: f64,
}

pub(crate) struct Limit {
    pub spectra: f64,
    /// The limit at which the mesh last became strained.
    trouble_at: f64,
    /// Its rate, if the limit has risen since it last fell.
    last_rise: Option<f64>,
    slack: f64,
    /// Until then, slow batches are those from before the last halving.
    settles: Instant,
}

impl Limit {
    /// Nothing is known yet of the mesh's capacity.
    pub fn new(spectra: f64, now: Instant) -> Limit {
        Limit { spectra, trouble_at: f64::INFINITY, last_rise: None, slack: 0.0, settles: now }
    }

    pub fn steer(&mut self, seen: &Observation, now: Instant) {
        let seconds = seen.length.as_secs_f64().min(QUEUE_DELAY_SECONDS);
        self.slack += ((-seen.strain).max(0.0) - self.slack) * seconds / CALM_SECONDS;
        if seen.strain > 0.0 {
            self.fall(seen, seconds, now);
        } else if let Some(refused_share) = seen.refused_share {
            // A limit that nobody meets must not grow, or it would be useless when needed.
            let rise =
                self.rise(refused_share, seen.is_crowded) * (-seen.strain / FULL_SLACK).min(1.0);
            self.spectra *= (rise * seconds).exp();
            self.last_rise = Some(rise);
        }
        self.spectra = self.spectra.max(seen.floor);
    }

    fn fall(&mut self, seen: &Observation, seconds: f64, now: Instant) {
        self.spectra = self.spectra.min(HEADROOM * seen.demand);
        if let Some(rise) = self.last_rise.take() {
            self.trouble_at = self.spectra / (rise * QUEUE_DELAY_SECONDS).exp();
        }
        if now < self.settles {
            return;
        }
        if seen.strain >= FAR_TOO_HIGH {
            self.spectra = self.spectra.min(seen.demand) / 2.0;
            self.settles = now + TELLS_AFTER;
        } else {
            self.spectra /= (FALL * seen.strain * seconds).exp();
        }
    }

    fn rise(&self, refused_share: f64, is_crowded: bool) -> f64 {
        let fast = if is_crowded { CROWDED_RISE } else { FAST_RISE };
        let calm = ((self.slack - CALM.start) / (CALM.end - CALM.start)).clamp(0.0, 1.0);
        let by_place = match self.spectra / self.trouble_at {
            place if place < NEAR.start => fast,
            // The capacity has grown, or the trouble was a passing one.
            place => (SLOW_RISE + calm * CALM_RISE + (place - NEAR.end).max(0.0)).min(fast),
        };
        (RISE_WHEN_HARMLESS / refused_share.powi(2)).clamp(by_place, FASTEST_RISE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How much a limit grows in six seconds at this strain, just after trouble at its level.
    fn growth(strain: f64) -> f64 {
        let (mut now, length) = (Instant::now(), ms(200));
        let mut limit = Limit { trouble_at: 1000.0, ..Limit::new(900.0, now) };
        for _ in 0..30 {
            now += length;
            let (demand, refused_share) = (limit.spectra, Some(0.5));
            let seen = Observation {
                length,
                strain,
                demand,
                refused_share,
                is_crowded: false,
                floor: 0.0,
            };
            limit.steer(&seen, now);
        }
        limit.spectra / 900.0
    }

    #[test]
    fn a_limit_creeps_while_labs_have_queues_and_recovers_from_a_hiccup_once_they_have_none() {
        assert!((1.0..1.1).contains(&growth(-0.07)), "{}", growth(-0.07));
        assert!(growth(-0.14) > 1.7, "{}", growth(-0.14));
    }
}

//! How much work a gateway takes from all its heavy researchers together, once the mesh has been full.
//!
//! A cut lets in a share of what is offered, so a program that offers more gets more, and a trial lets
//! in everything. The quota is an amount, and holds whatever is offered. It begins at what the mesh has
//! just served, and follows the delay from there. In a calm it is [eased](super::easing) away.

use std::time::{Duration, Instant};

use super::backlog::Backlog;
use super::easing::Easing;
use super::priority::decay;
use super::trial::{DELAY_OVER, LEEWAY, SPELL};
use crate::tuning::ms;

/// The delay that heavy work may add. It must not put anybody else's batches at risk.
const AIM: f64 = 0.045;
/// The aim is lower by this for each doubling of what one researcher gets beyond the least rate. So the
/// researchers of all gateways come to get the same.
const AIM_PER_DOUBLING: f64 = 0.002;
/// The delay of idle labs is the least that was seen, and is taken to grow by this in a second.
/// Under a limit it grows far less, or the queue that is aimed at would pass for it.
const IDLE_RISE: f64 = 0.02;
/// Labs are late once their delay is this far over the aim, under a load that they have borne and under
/// one that may be a flood.
const RIPPLE: f64 = 0.08;
const FLOODS_RIPPLE: f64 = 0.015;
const PROPORTIONAL: f64 = 1.6;
/// The most by which the level falls in a second, until the labs are saturated.
const FASTEST: f64 = 0.2;
/// At this delay the labs work without a break, so what they serve is all that they can.
const SATURATED: f64 = 0.3;
/// The level then stays between this share of that, and all of it.
const LEAST_SHARE: f64 = 0.6;
/// So many times what is offered is room for any burst.
const AMPLE: f64 = 2.0;
/// A cut never takes light researchers' work under this share of what the labs have lately served.
const LIGHT_SHARE: f64 = 0.5;
/// In default spectra a second.
const LEAST_RATE: f64 = 100.0;
/// Unused room is saved up for this long.
const SAVED_FOR: Duration = ms(100);
const SECOND: Duration = ms(1000);
const PEAK_OVER: Duration = ms(5000);

/// Work is in default spectra, and rates are over about a second.
#[derive(Default)]
pub(super) struct Quota {
    /// Everybody's work, whether or not it was refused.
    offered: f64,
    /// The part of it that labs have searched, and the most that this has lately been in a calm without a limit.
    served: f64,
    borne: f64,
    /// The heavy researchers' part of what was served, and the most that this has lately been.
    heavy_served: f64,
    peak: f64,
    /// The most that has lately been served of everybody's, and what is admitted of light researchers'.
    whole_peak: f64,
    light: f64,
    /// Whether most labs had no time for the latest heavy batch.
    is_shed: bool,
    mean_delay: f64,
    idle_delay: f64,
    steered: Option<Instant>,
    limit: Option<Limit>,
    ended: Option<Instant>,
}

struct Limit {
    rate: f64,
    /// The same, less its proportional part.
    level: f64,
    /// The work that has been let in ahead of the rate.
    debt: f64,
    easing: Easing,
    /// The mesh is not known to bear this load, so a calm may be the quota's own doing.
    may_be_flood: bool,
}

impl Quota {
    /// The mesh is full.
    pub fn begin(&mut self, now: Instant) {
        if self.limit.is_some() {
            return;
        }
        let has_just_ended = self.ended.is_some_and(|then| now - then < SPELL);
        self.limit = Some(Limit {
            rate: self.peak,
            level: self.peak.max(LEAST_RATE),
            debt: 0.0,
            easing: Easing::default(),
            may_be_flood: has_just_ended || self.offered > 2.0 * self.borne + LEAST_RATE,
        });
    }

    /// Whether light researchers send so little that refusing them would be no help.
    pub fn spares_light_work(&self) -> bool {
        self.light < LIGHT_SHARE * self.whole_peak
    }

    /// So many heavy `researchers` share it. They must give way before the delay is at `highest_aim`.
    pub fn steer(&mut self, backlog: Backlog, highest_aim: f64, researchers: usize, now: Instant) {
        let elapsed = now - self.steered.replace(now).unwrap_or(now);
        let (delay, seconds, kept) =
            (backlog.delay().min(1.0), elapsed.as_secs_f64(), decay(elapsed, SECOND));
        for rate in [&mut self.offered, &mut self.served, &mut self.heavy_served, &mut self.light] {
            *rate *= kept;
        }
        self.peak = self.heavy_served.max(self.peak * decay(elapsed, PEAK_OVER));
        self.whole_peak = self.served.max(self.whole_peak * decay(elapsed, PEAK_OVER));
        self.mean_delay = delay + (self.mean_delay - delay) * decay(elapsed, DELAY_OVER);
        let rise = if self.limit.is_some() { IDLE_RISE / 10.0 } else { IDLE_RISE };
        self.idle_delay = self.mean_delay.min(self.idle_delay + rise * seconds);

        let doublings = (self.peak / researchers.max(1) as f64 / LEAST_RATE).max(1.0).log2();
        let aim = (AIM - AIM_PER_DOUBLING * doublings + self.idle_delay).min(highest_aim);
        let lasting = delay.min(self.mean_delay);
        self.ended = self.limit.take_if(|it| it.easing.is_over()).map(|_| now).or(self.ended);
        let Some(limit) = &mut self.limit else {
            let calmly_served = if lasting > aim + RIPPLE { 0.0 } else { self.served };
            return self.borne = calmly_served.max(self.borne * decay(elapsed, PEAK_OVER));
        };

        let is_over = |delay: f64, ripple: f64| delay > highest_aim.min(aim + ripple);
        let (needed, is_rising) =
            (AMPLE * self.offered / limit.level, is_over(delay, FLOODS_RIPPLE));
        let proven = (self.heavy_served / limit.level).clamp(1.0, limit.easing.proven(needed));
        if is_over(lasting, if limit.may_be_flood { FLOODS_RIPPLE } else { RIPPLE }) {
            limit.level *= proven;
            limit.easing.start_over(limit.level, limit.may_be_flood);
        } else if !limit.may_be_flood {
            limit.easing.note_calm(elapsed);
        } else if !is_rising {
            let idle = (aim - delay) / (aim - self.idle_delay).max(f64::EPSILON);
            limit.easing.note_doubtful_calm(elapsed, idle, self.is_shed, needed);
        }
        // One late sample is enough to step back, since a delay is known to last only 0.2 s later.
        let multiple = limit.easing.multiple(needed).min(if is_rising { proven } else { f64::MAX });

        // For a while the leaves may still shed what is let in, and a calm then shows no room.
        if delay > aim || limit.level < LEEWAY * self.heavy_served {
            limit.level *= ((aim - delay).max(-FASTEST) * seconds).exp();
        }
        if lasting > SATURATED {
            limit.level = limit.level.clamp(LEAST_SHARE * self.peak, self.peak);
        }
        limit.level = limit.level.max(LEAST_RATE);
        limit.rate = limit.level * multiple * (PROPORTIONAL * (aim - delay)).exp();
        limit.debt = (limit.debt - limit.rate * seconds).max(-limit.rate * SAVED_FOR.as_secs_f64());
    }

    /// Whether there is room for heavy work, if it may be so far `ahead` of the rate.
    pub fn has_room(&mut self, ahead: f64, now: Instant) -> bool {
        // An idle gateway does not steer, so its limit has had no chance to end.
        let unsteered = now - self.steered.unwrap_or(now);
        self.limit.take_if(|_| unsteered > SPELL);
        self.limit.as_ref().is_none_or(|it| it.debt - it.rate * unsteered.as_secs_f64() <= ahead)
    }

    pub fn note_light(&mut self, work: f64) {
        self.light += work;
    }

    pub fn charge(&mut self, work: f64) {
        self.limit.iter_mut().for_each(|limit| limit.debt += work);
    }

    pub fn note_offered(&mut self, work: f64) {
        self.offered += work;
    }

    /// This `share` of a batch's labs have had time for it.
    pub fn note_served(&mut self, work: f64, share: f64, is_heavy: bool) {
        self.served += work * share;
        if is_heavy {
            self.heavy_served += work * share;
            self.is_shed = share < 0.5;
        }
    }
}

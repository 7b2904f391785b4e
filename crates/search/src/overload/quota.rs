//! How much work a gateway takes from all its heavy researchers together, once the mesh has been full.
//!
//! A cut lets in a share of what is offered, so a program that offers more gets more, and a trial lets
//! in everything. The quota is an amount, and holds whatever is offered. It begins at what the mesh has
//! just served, and follows the delay from there.

use std::time::{Duration, Instant};

use super::backlog::Backlog;
use super::priority::decay;
use super::surge::Surge;
use super::trial::{DELAY_OVER, LEEWAY, SPELL};
use crate::tuning::ms;

/// The delay that heavy work may add. It must not put anybody else's batches at risk.
const AIM: f64 = 0.045;
/// The aim is lower by this for each doubling of what one researcher gets beyond the least rate. So the
/// researchers of all gateways come to get the same.
const AIM_PER_DOUBLING: f64 = 0.003;
/// The delay of idle labs is the least that was seen, and is taken to grow by this in a second.
/// Under a limit it grows far less, or the queue that is aimed at would pass for it.
const IDLE_RISE: f64 = 0.02;
/// A delay that is no more than this over the aim is no sign of trouble.
const RIPPLE: f64 = 0.08;
const PROPORTIONAL: f64 = 1.6;
/// The most by which the level changes in a second, but for after a long calm.
const FASTEST: f64 = 0.2;
/// At this delay the labs work without a break, so what they serve is all that they can.
const SATURATED: f64 = 0.3;
/// The level then stays between this share of that, and all of it.
const LEAST_SHARE: f64 = 0.6;
/// So many times what is offered is room for any burst.
const AMPLE: f64 = 4.0;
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
    mean_delay: f64,
    idle_delay: f64,
    steered: Option<Instant>,
    limit: Option<Limit>,
    ended: Option<Instant>,
    surge: Surge,
}

struct Limit {
    rate: f64,
    /// The same, less its proportional part.
    level: f64,
    /// The work that has been let in ahead of the rate.
    debt: f64,
    began: Instant,
    last_late: Instant,
    last_refusal: Instant,
    /// The load was to blame, and not a fault. A calm is then the quota's own doing.
    is_flood: bool,
}

impl Quota {
    /// The mesh is full.
    pub fn begin(&mut self, now: Instant) {
        if self.limit.is_some() {
            return;
        }
        let has_just_ended = self.ended.is_some_and(|then| now - then < SPELL);
        self.surge.start_over(has_just_ended);
        self.limit = Some(Limit {
            rate: self.peak,
            level: self.peak,
            debt: 0.0,
            began: now,
            last_late: now,
            last_refusal: now,
            is_flood: has_just_ended || self.is_unheard_of(),
        });
    }

    /// Whether far more is offered than the mesh has lately borne.
    fn is_unheard_of(&self) -> bool {
        self.offered > 2.0 * self.borne + LEAST_RATE
    }

    /// So many heavy `researchers` share it. They must give way before the delay is at `highest_aim`.
    pub fn steer(&mut self, backlog: Backlog, highest_aim: f64, researchers: usize, now: Instant) {
        let elapsed = now - self.steered.replace(now).unwrap_or(now);
        let (delay, seconds, kept) =
            (backlog.delay().min(1.0), elapsed.as_secs_f64(), decay(elapsed, SECOND));
        for rate in [&mut self.offered, &mut self.served, &mut self.heavy_served] {
            *rate *= kept;
        }
        self.peak = self.heavy_served.max(self.peak * decay(elapsed, PEAK_OVER));
        self.mean_delay = delay + (self.mean_delay - delay) * decay(elapsed, DELAY_OVER);
        let rise = if self.limit.is_some() { IDLE_RISE / 10.0 } else { IDLE_RISE };
        self.idle_delay = self.mean_delay.min(self.idle_delay + rise * seconds);

        let doublings = (self.peak / researchers.max(1) as f64 / LEAST_RATE).max(1.0).log2();
        let aim = (AIM - AIM_PER_DOUBLING * doublings + self.idle_delay).min(highest_aim);
        let lasting = delay.min(self.mean_delay);
        let is_unheard_of = self.is_unheard_of();
        let is_over = |it: &mut Limit| {
            now - it.last_late > SPELL && (!it.is_flood || now - it.last_refusal > SPELL)
        };
        self.ended = self.limit.take_if(is_over).map(|_| now).or(self.ended);
        let Some(limit) = &mut self.limit else {
            if lasting <= aim {
                self.surge.note_usual(backlog.busy(), elapsed);
            }
            let calmly_served = if lasting > aim + RIPPLE { 0.0 } else { self.served };
            return self.borne = calmly_served.max(self.borne * decay(elapsed, PEAK_OVER));
        };
        if lasting > if limit.is_flood { aim } else { highest_aim.min(aim + RIPPLE) } {
            limit.last_late = now;
        }
        // For a while the leaves may still shed what is let in, and a calm then shows no room.
        let is_unproven = delay <= aim && limit.level > LEEWAY * self.heavy_served;
        let growth = match now - limit.last_late {
            _ if self.surge.lasts() => 0.0,
            calm if calm > 3 * SPELL => 2.0 * FASTEST,
            _ if is_unproven => 0.0,
            calm if calm > SPELL => FASTEST,
            _ => (aim - delay).max(-FASTEST),
        };
        limit.level *= (growth * seconds).exp();
        // A fault's quota ends by itself, and that is trial enough for a load that has grown meanwhile.
        let is_risky = lasting > aim + RIPPLE / 4.0 || !limit.is_flood && is_unheard_of;
        self.surge.note_labs(backlog.busy(), is_risky, elapsed, now);
        let time = if limit.level < AMPLE * self.offered { elapsed } else { Duration::ZERO };
        // One that fails leaves what the labs have served meanwhile.
        let served = limit.level.min(self.heavy_served);
        limit.level = served.max(limit.level * self.surge.step(time, now));
        if lasting > SATURATED {
            // Labs that go on serving next to nothing are not merely flooded.
            limit.is_flood &= now - limit.began < SPELL || self.served > LEAST_RATE / 10.0;
            limit.level = limit.level.clamp(LEAST_SHARE * self.peak, self.peak);
        }
        limit.level = limit.level.max(LEAST_RATE);
        limit.rate = limit.level * (PROPORTIONAL * (aim - delay)).exp();
        limit.debt = (limit.debt - limit.rate * seconds).max(-limit.rate * SAVED_FOR.as_secs_f64());
    }

    /// Whether there is room for heavy work, if it may be so far `ahead` of the rate.
    pub fn has_room(&mut self, ahead: f64, now: Instant) -> bool {
        // An idle gateway does not steer, so its limit has had no chance to end.
        let unsteered = now - self.steered.unwrap_or(now);
        self.limit.take_if(|_| unsteered > SPELL);
        let Some(limit) = &mut self.limit else { return true };
        let has_room = limit.debt - limit.rate * unsteered.as_secs_f64() <= ahead;
        if !has_room {
            limit.last_refusal = now;
        }
        has_room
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
            self.surge.note_served(share);
        }
    }
}

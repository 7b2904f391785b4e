//! How much work a gateway takes from all its heavy researchers together, once the mesh has been full.
//!
//! A cut lets in a share of what is offered, so a program that offers more gets more, and a trial lets
//! in everything. The quota is an amount, and holds whatever is offered. It begins at what the mesh has
//! just served, and follows the delay from there.

use std::time::{Duration, Instant};

use super::priority::decay;
use crate::knob;
use crate::tuning::ms;

const SERVED_OVER: Duration = ms(1000);

#[derive(Default)]
pub(super) struct Quota {
    /// The heavy work that labs have lately searched in a second.
    served: f64,
    peak: f64,
    mean: f64,
    idle: f64,
    pub t: f64,
    steered: Option<Instant>,
    limit: Option<Limit>,
}

struct Limit {
    rate: f64,
    /// The same, less its proportional part.
    level: f64,
    /// The work that has been let in ahead of the rate.
    debt: f64,
    last_late: Instant,
    last_refusal: Instant,
}

impl Quota {
    pub fn steer(&mut self, delay: f64, aim: f64, is_full: bool, researchers: usize, now: Instant) {
        let elapsed = now - self.steered.replace(now).unwrap_or(now);
        self.served *= decay(elapsed, SERVED_OVER);
        self.peak = self.served.max(self.peak * decay(elapsed, ms(knob("qpk", 5000.0) as u64)));
        let t = self.t + elapsed.as_secs_f64();
        if knob("trace", 0.0) > 0.0 && (t * 4.0) as u32 != (self.t * 4.0) as u32 && self.peak > 0.0 {
            println!("T {:p} {t:.2} d {delay:.2} aim {aim:.2} served {:.0} peak {:.0} {:.0?}", self, self.served, self.peak, self.limit.as_ref().map(|it| (it.level, it.rate, it.debt)));
        }
        self.t = t;
        self.mean = delay + (self.mean - delay) * decay(elapsed, ms(300));
        self.idle = self.mean.min(self.idle + if self.limit.is_some() { knob("qr", 0.005) } else { 0.02 } * elapsed.as_secs_f64());
        self.limit.take_if(|it| now - it.last_late > ms(knob("qend", 3800.0) as u64));
        if is_full && self.limit.is_none() {
            let (rate, level) = (self.peak, self.peak);
            self.limit = Some(Limit { rate, level, debt: 0.0, last_late: now, last_refusal: now });
        }
        let Some(limit) = &mut self.limit else { return };
        let least = knob("qmin", 100.0);
        let each = self.peak.max(least) / researchers.max(1) as f64;
        let aim = (knob("qa", 0.1) - knob("qs", 0.01) * (each / 1000.0).ln()).max(self.idle + 0.05).min(aim);
        let (error, seconds) = (delay.min(1.0) - aim, elapsed.as_secs_f64());
        if error > 0.0 && self.mean > aim {
            limit.last_late = now;
        }
        let growth = match now - limit.last_late > ms(knob("qh", 1000.0) as u64) && error < 0.0 {
            true => knob("qf", 0.3),
            false => (-knob("qi", 1.0) * error).clamp(-knob("qd", 0.2), knob("qu", 0.3)),
        };
        let mut level = limit.level * (growth * seconds).exp();
        if delay.min(self.mean) > knob("qc", 0.3) || level.is_infinite() {
            level = level.clamp(knob("ql", 0.6) * self.peak, knob("qo", 1.0) * self.peak);
        }
        level = level.max(least);
        if error < 0.0 || limit.level.is_finite() {
            limit.level = level;
        }
        limit.rate = level * (-knob("qp", 1.6) * error).exp();
        limit.debt = (limit.debt - limit.rate * seconds).max(-limit.rate * knob("qb", 0.1));
    }

    /// Whether there is room for a batch, if so much more work may be owed.
    pub fn has_room(&mut self, credit: f64, now: Instant) -> bool {
        let Some(limit) = &mut self.limit else { return true };
        let paid = limit.rate * (now - self.steered.unwrap_or(now)).as_secs_f64();
        let has_room = limit.debt - paid <= credit;
        if !has_room {
            limit.last_refusal = now;
        }
        has_room
    }

    pub fn charge(&mut self, work: f64) {
        self.limit.iter_mut().for_each(|limit| limit.debt += work);
    }

    pub fn note_served(&mut self, work: f64) {
        self.served += work / SERVED_OVER.as_secs_f64();
    }
}

//! Finding out whether a cut helps.
//!
//! Not every delay comes of load. A host that takes its cores away for moments delays its labs at any
//! load, and may do so by more than a cut aims at, though by less than begins one. Such a cut would
//! never end. So a cut on *trial* is lowered until the delay is high enough to need one. If the load
//! is the cause, that soon happens, and the trial is over. If not, the cut falls until it ends.
//!
//! A trial can cost a full mesh a second or two of batches. So it is held soon only if the delay is at
//! its aim while much capacity is unused, and ever more seldom while trials fail.

use std::time::{Duration, Instant};

use crate::tuning::ms;

/// The present load is the mean over about this long.
const MEAN_OVER: Duration = ms(400);
/// A cut is judged by a spell of this length, in which the delay never showed it to be needed.
const SPELL: Duration = ms(2000);
/// After a collapse a cut is too deep while the delay lingers, so no spell begins for this long.
const SETTLING: Duration = ms(2500);
/// It is in doubt if less than this share of the capacity is used, and yet the delay is more than
/// this share of its aim.
const DOUBTFUL: f64 = 0.72;
/// After a trial that failed, the next waits for this long, and twice as long each time.
const FIRST_PAUSE: Duration = ms(4000);
/// Even a cut that is in no doubt is tried this often, since capacity is only an estimate.
const LONGEST_PAUSE: Duration = ms(120_000);

/// What a controller steers by.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub delay: f64,
    /// The share of the capacity that is in use.
    pub used: f64,
}

/// The trials of one cut.
pub(super) struct Trials {
    mean: Load,
    /// When the present spell began, and its part of the means so far.
    spell: (Instant, Load),
    /// The means of the spell before it, unless the cut has been needed since.
    previous: Option<Load>,
    /// When the cut began or last failed a trial, and the pause that follows.
    pause: (Instant, Duration),
    is_on: bool,
}

impl Trials {
    pub fn new(load: Load, now: Instant) -> Trials {
        let (spell, pause) = ((now, Load::default()), (now, Duration::ZERO));
        Trials { mean: load, spell, previous: None, pause, is_on: false }
    }

    /// The load has lasted for `seconds`. If the cut is on trial, returns how far the delay is from
    /// the one at which it is `needed`.
    pub fn review(
        &mut self,
        load: Load,
        aim: f64,
        needed: f64,
        seconds: f64,
        now: Instant,
    ) -> Option<f64> {
        let weight = (seconds / MEAN_OVER.as_secs_f64()).min(1.0);
        self.mean = Load::default().plus(self.mean, 1.0 - weight).plus(load, weight);
        if now >= self.spell.0 {
            self.spell.1 = self.spell.1.plus(load, (seconds / SPELL.as_secs_f64()).min(1.0));
        }
        if self.mean.delay > needed {
            (self.spell, self.previous) = ((now + SETTLING, Load::default()), None);
            if std::mem::take(&mut self.is_on) {
                self.pause = (now, (2 * self.pause.1).clamp(FIRST_PAUSE, LONGEST_PAUSE));
            }
        } else if now >= self.spell.0 + SPELL {
            (self.spell, self.previous) = ((now, Load::default()), Some(self.spell.1));
        }
        let (since, pause) = self.pause;
        self.is_on |= self.previous.is_some_and(|Load { delay, used }| {
            let is_doubtful = used < DOUBTFUL && delay > DOUBTFUL * aim;
            now - since >= if is_doubtful { pause } else { LONGEST_PAUSE }
        });
        self.is_on.then_some(needed - self.mean.delay)
    }

    /// Whether much capacity is unused at present.
    pub fn has_room(&self) -> bool {
        self.mean.used < DOUBTFUL
    }
}

impl Load {
    fn plus(self, other: Load, weight: f64) -> Load {
        Load { delay: self.delay + weight * other.delay, used: self.used + weight * other.used }
    }
}

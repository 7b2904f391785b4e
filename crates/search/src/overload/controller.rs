//! The one controller: from a delay to a cut, which is the lowest priority that is let through.
//!
//! It is proportional and integral. Raising a cut by `x` lets through `exp(-x)` times as much.

use std::time::{Duration, Instant};

use super::priority::{HEAVY_ONLY, Priority};
use super::trial::{Load, Trials};
use crate::tuning::ms;

/// It lets through one of a light researcher's batches in 150.
const HIGHEST_LEVEL: f64 = 5.0;
/// A cut that is further than this under the usual work would stop none of it. That happens when a
/// heavy researcher has gone.
const DEEPEST_BELOW_USUAL: f64 = 0.5;
/// The longest step, in seconds, over which a delay is taken to have lasted.
const LONGEST_STEP: f64 = 0.1;
/// A cut rises only while it is offered work. Otherwise the delay is that of an old backlog.
const OFFERED_WITHIN: Duration = ms(200);
/// A delay cannot fall far below its aim. So after this long under it, a cut falls twice as fast,
/// and then faster and faster.
const HASTE_AFTER: Duration = ms(1000);
/// After this long under its aim, the overload may be over. So the cut is also relieved, by this much
/// times the cube of the further seconds, which undoes the highest cut within the promised five.
const RELIEF_AFTER: Duration = ms(1000);
const RELIEF: f64 = 0.14;
/// If the delay comes back, the cut returns to where it was this long before, when it was enough.
const DELAY_SHOWS_WITHIN: Duration = ms(1000);
/// A cut ends once it has stopped nothing, and the delay has been low, for this long.
const RELEASE_AFTER: Duration = ms(2000);

/// What differs between the scopes.
#[derive(Clone, Copy)]
pub(super) struct Gains {
    /// A cut begins only this far above the aim, so that a load is not cut merely for being near
    /// the limit.
    pub onset: f64,
    /// A mean delay above this shows that a cut is needed. It is a little more than begins one.
    pub needed_at: f64,
    /// How much delay beyond the onset, times seconds, passes for a burst.
    pub burst: f64,
    pub proportional: f64,
    /// In a second.
    pub integral: f64,
    /// The integral fades over so many seconds, so that equal delays lead to equal cuts.
    pub memory: f64,
    /// The most by which the cut falls in a second. Whatever it overshoots by spoils batches.
    pub fastest_fall: f64,
}

pub(super) struct Controller {
    gains: Gains,
    state: State,
    steered: Option<Instant>,
}

enum State {
    /// Everything is let through. So much of a burst has been seen.
    Open(f64),
    Cutting(Cut),
}

struct Cut {
    priority: Priority,
    /// The same, less its proportional part.
    level: f64,
    trials: Trials,
    /// The time under its aim that counts for relief.
    calm: Duration,
    last_late: Instant,
    last_offer: Instant,
    last_stopped: Instant,
}

impl Controller {
    pub fn new(gains: Gains) -> Controller {
        Controller { gains, state: State::Open(0.0), steered: None }
    }

    pub fn cut(&self) -> Option<Priority> {
        match &self.state {
            State::Open(_) => None,
            State::Cutting(cut) => Some(cut.priority),
        }
    }

    /// Ends the cut. If the delay goes on, it is no burst, and a new cut begins at once.
    pub fn start_over(&mut self) {
        self.state = State::Open(self.gains.burst);
    }

    pub fn lets_through(&mut self, priority: Priority, now: Instant) -> bool {
        // An idle node does not steer, so its cut has had no chance to end.
        if self.steered.is_some_and(|steered| now - steered > RELEASE_AFTER) {
            self.state = State::Open(0.0);
        }
        let State::Cutting(cut) = &mut self.state else { return true };
        cut.last_offer = now;
        if priority < cut.priority {
            cut.last_stopped = now;
        }
        priority >= cut.priority
    }

    /// `lowest` is the lowest usual priority of the work that is being done.
    pub fn steer(&mut self, load: Load, aim: f64, lowest: Priority, now: Instant) {
        let Gains { onset, needed_at, burst, proportional, integral, memory, fastest_fall } =
            self.gains;
        let seconds = (now - self.steered.replace(now).unwrap_or(now)).as_secs_f64();
        let load = Load { delay: load.delay.min(1.0), ..load };
        let on_trial = match &mut self.state {
            State::Open(_) => None,
            State::Cutting(cut) => cut.trials.review(load, aim, needed_at, seconds, now),
        };
        let error = on_trial.map_or(load.delay - aim, |headroom| -headroom);
        let lasting =
            |error: f64| error * if error > 0.0 { seconds.min(LONGEST_STEP) } else { seconds };
        let (mut step, excess) = (lasting(error), lasting(error - onset));
        let cut = match &mut self.state {
            State::Cutting(cut) => cut,
            State::Open(seen) if *seen + excess <= burst => {
                return *seen = (*seen + excess).max(0.0);
            }
            State::Open(_) => {
                let [last_late, last_offer, last_stopped] = [now; 3];
                let (priority, level) = (lowest, lowest.value());
                let (trials, calm) = (Trials::new(load, now), Duration::ZERO);
                let cut =
                    Cut { priority, level, trials, calm, last_late, last_offer, last_stopped };
                return self.state = State::Cutting(cut);
            }
        };
        cut.calm += Duration::from_secs_f64(seconds);
        // Once relief is well under way, a mere ripple does not undo it.
        let is_under_way = cut.calm > RELIEF_AFTER + DELAY_SHOWS_WITHIN;
        if error > 0.0 && (!is_under_way || load.delay > needed_at) {
            cut.end_relief(DELAY_SHOWS_WITHIN);
        } else if cut.priority.value() < HEAVY_ONLY && !cut.trials.has_room() && on_trial.is_none()
        {
            // What a heavy researcher gets must not put anybody else's batches at risk.
            cut.end_relief(Duration::ZERO);
        }
        if error > 0.0 {
            (cut.level, cut.last_late) = (cut.level.max(lowest.value() - DEEPEST_BELOW_USUAL), now);
            step *= f64::from(now - cut.last_offer <= OFFERED_WITHIN);
        }
        step *= 1.0 + (now - cut.last_late).div_duration_f64(HASTE_AFTER).powi(3);
        cut.level -= cut.level.max(0.0) * (seconds / memory).min(1.0);
        cut.level = (cut.level + (integral * step).max(-fastest_fall * seconds)).min(HIGHEST_LEVEL);
        cut.priority = Priority::of(cut.level + proportional * error - relief(cut.calm));
        if now - cut.last_late.max(cut.last_stopped) > RELEASE_AFTER {
            self.state = State::Open(0.0);
        }
    }
}

impl Cut {
    /// Keeps the relief that it had so long `ago`.
    fn end_relief(&mut self, ago: Duration) {
        self.level -= relief(std::mem::take(&mut self.calm).saturating_sub(ago));
    }
}

/// What is taken off a cut once the delay has been under its aim for so long.
fn relief(calm: Duration) -> f64 {
    RELIEF * calm.saturating_sub(RELIEF_AFTER).as_secs_f64().powi(3)
}

//! One call of the machine: the time, and what its parts ask for.

use std::time::{Duration, Instant};

use net::DualClockInstant;

use super::protocol::Action;

/// How long any part waits before it tries again what has failed.
pub const RETRY: Duration = Duration::from_secs(1);

pub struct Turn {
    pub now: DualClockInstant,
    pub actions: Vec<Action>,
    /// The earliest time that some part has looked at and found to be in the future.
    pub wake_at: Option<Instant>,
}

impl Turn {
    pub fn at(now: DualClockInstant) -> Turn {
        Turn { now, actions: Vec::new(), wake_at: None }
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn after(&self, time: Duration) -> Instant {
        self.now.monotonic + time
    }

    /// Whether `time` has come. If not, the machine is woken when it does.
    pub fn has_reached(&mut self, time: Instant) -> bool {
        let has_reached = time <= self.now.monotonic;
        if !has_reached && self.wake_at.is_none_or(|earliest| time < earliest) {
            self.wake_at = Some(time);
        }
        has_reached
    }
}

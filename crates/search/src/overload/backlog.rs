//! How far behind the labs below a node are, as each tier tells the one above.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::priority::Priority;
use crate::tuning::ms;

/// What the farthest leaves have left of a deadline of one second. A delay is a share of this, or of
/// a request's own time if that is longer.
pub(crate) const USUAL_BUDGET: Duration = ms(600);

/// A delay counts once over one lab in this many share it. Fewer are left to their leaves.
pub(crate) const FULL_AT: usize = 5;
/// Labs with no more delay than this keep up.
pub(crate) const KEEPING_UP: f64 = 0.1;
/// A leaf's cut is no cure where the aggregators are short of CPU too, as when they share a machine
/// with their labs. Such a delay counts once over one lab in this many have it,
pub(crate) const LAGGING_FULL_AT: usize = 12;
/// and only up to this multiple of the aggregator's own lag.
const DELAY_PER_LAG: f64 = 30.0;

/// It goes up with every pong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// In thousandths.
    delay: u16,
    /// How late the pings are on the worst line below, in milliseconds.
    line_lag: u16,
    /// How many labs it speaks for: those that have been asked lately.
    labs: u16,
    /// The lowest usual priority of their work.
    pub(super) lowest: Priority,
}

impl Backlog {
    pub(super) fn new(delay: f64, labs: usize, lowest: Priority) -> Backlog {
        let labs = labs.min(u16::MAX.into()) as u16;
        Backlog { labs, lowest, ..Backlog::default() }.with_delay(delay)
    }

    fn with_delay(self, delay: f64) -> Backlog {
        Backlog { delay: (delay * 1000.0) as u16, ..self }
    }

    /// The delay that its labs share.
    pub fn delay(self) -> f64 {
        f64::from(self.delay) / 1000.0
    }

    pub(crate) fn with_line_lag(self, lag: Duration) -> Backlog {
        Backlog { line_lag: lag.as_millis().try_into().unwrap_or(u16::MAX), ..self }
    }

    /// As read from a link of this `version`. Version 16 has a busy share in the place of the lag.
    pub(crate) fn read_at(self, version: u16) -> Backlog {
        if version > 16 { self } else { self.with_line_lag(Duration::ZERO) }
    }

    pub(crate) fn line_lag(self) -> Duration {
        ms(self.line_lag.into())
    }

    pub(super) fn labs(self) -> usize {
        self.labs.into()
    }

    /// As seen through an aggregator that is itself so late.
    pub(crate) fn behind(self, lag: Duration) -> Backlog {
        self.with_delay(self.delay() + lag.div_duration_f64(USUAL_BUDGET))
    }

    /// The part of its delay that goes with a lag of its aggregator.
    pub(super) fn explained_by(self, lag: Duration) -> Backlog {
        self.at_most(DELAY_PER_LAG * lag.div_duration_f64(USUAL_BUDGET))
    }

    pub(crate) fn at_most(self, most: f64) -> Backlog {
        self.with_delay(self.delay().min(most))
    }

    /// The delay that over one lab in so many has, if so many more are `idle`.
    pub(crate) fn of_all(mut parts: Vec<Backlog>, idle: usize, one_in: usize) -> Backlog {
        parts.retain(|part| part.labs > 0);
        parts.sort_unstable_by_key(|part| std::cmp::Reverse(part.delay));
        let labs: usize = parts.iter().map(|part| usize::from(part.labs)).sum();
        let mut ignored = (labs + idle) / one_in;
        let Some(deciding) = parts.iter().find(|part| {
            ignored.checked_sub(part.labs.into()).map(|rest| ignored = rest).is_none()
        }) else {
            return Backlog::default();
        };
        let mean = |of: fn(Backlog) -> f64| {
            parts.iter().map(|&part| of(part) * f64::from(part.labs)).sum::<f64>() / labs as f64
        };
        Backlog::new(deciding.delay(), labs, Priority::of_rank(mean(|it| it.lowest.rank())))
    }
}

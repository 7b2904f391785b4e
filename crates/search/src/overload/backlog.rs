//! How far behind the labs below a node are, as each tier tells the one above.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::priority::Priority;
use crate::tuning::ms;

/// What the farthest leaves have left of a deadline of one second. A delay is a share of this, or of
/// a request's own time if that is longer.
pub(super) const USUAL_BUDGET: Duration = ms(600);

/// A delay counts once over one lab in this many share it. Fewer are left to their leaves.
pub(crate) const FULL_AT: usize = 5;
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
    /// The part of that which a leaf's pings meet too, on their way to most of its labs.
    link_delay: u16,
    /// How many labs it speaks for: those that have been asked lately.
    labs: u16,
    /// The default spectra a second for which each of them is wanted.
    work: u32,
    /// The lowest usual priority of their work.
    pub(super) lowest: Priority,
}

impl Backlog {
    pub(super) fn new(delay: f64, labs: usize, lowest: Priority) -> Backlog {
        let labs = labs.min(u16::MAX.into()) as u16;
        Backlog { delay: (delay * 1000.0) as u16, link_delay: 0, labs, work: 0, lowest }
    }

    pub(super) fn with_link_delay(self, delay: f64) -> Backlog {
        Backlog { link_delay: (delay * 1000.0) as u16, ..self }
    }

    pub(super) fn with_work(self, work: f64) -> Backlog {
        Backlog { work: work as u32, ..self }
    }

    pub(super) fn work(self) -> f64 {
        self.work.into()
    }

    pub(super) fn link_delay(self) -> f64 {
        f64::from(self.link_delay) / 1000.0
    }

    /// The delay that its labs share.
    pub fn delay(self) -> f64 {
        f64::from(self.delay) / 1000.0
    }

    /// As seen through an aggregator that is itself so late.
    pub(super) fn behind(self, lag: Duration) -> Backlog {
        let delay = ((self.delay() + lag.div_duration_f64(USUAL_BUDGET)) * 1000.0) as u16;
        Backlog { delay, link_delay: 0, ..self }
    }

    /// The part of its delay that goes with a lag of its aggregator.
    pub(super) fn explained_by(self, lag: Duration) -> Backlog {
        self.at_most(DELAY_PER_LAG * lag.div_duration_f64(USUAL_BUDGET))
    }

    pub(super) fn at_most(self, most: f64) -> Backlog {
        Backlog { delay: (self.delay().min(most) * 1000.0) as u16, ..self }
    }

    /// The delay that over one lab in so many has. Those of `all_labs` that no part speaks for are
    /// idle.
    pub(crate) fn of_all(mut parts: Vec<Backlog>, one_in: usize, all_labs: usize) -> Backlog {
        parts.retain(|part| part.labs > 0);
        parts.sort_unstable_by_key(|part| std::cmp::Reverse(part.delay));
        let labs: usize = parts.iter().map(|part| usize::from(part.labs)).sum();
        let mut ignored = labs.max(all_labs) / one_in;
        let Some(deciding) = parts.iter().find(|part| {
            ignored.checked_sub(part.labs.into()).map(|rest| ignored = rest).is_none()
        }) else {
            return Backlog::default();
        };
        let mean = |of: fn(&Backlog) -> f64| {
            parts.iter().map(|part| of(part) * f64::from(part.labs)).sum::<f64>() / labs as f64
        };
        let lowest = Priority::of_rank(mean(|part| part.lowest.rank()));
        let whole =
            Backlog::new(deciding.delay(), labs, lowest).with_work(mean(|part| part.work()));
        Backlog { link_delay: deciding.link_delay, ..whole }
    }
}

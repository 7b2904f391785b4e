//! An aggregator that is slow but never silent, which shows in how late its pongs are.

use std::time::{Duration, Instant};

use super::avoidance::Avoidance;
use super::backlog::Backlog;
use super::lab_links::LabLinks;
use super::line::Line;
use crate::tuning::ms;

/// The lag is an average over about this long, in which no pong counts as later than this.
const MEMORY: Duration = ms(300);
/// A lost packet can raise the lag over this too, but not for as long as [`MEMORY`].
pub(crate) const TOLERATED_LAG: Duration = ms(60);
/// Some aggregator of many is always having a bad moment. So a few count only up to this multiple of
/// their mean delay, which is taken over about this long.
const SURGE: f64 = 1.5;
const MEAN_OVER: Duration = ms(1000);
/// What it said longer ago than this is out of date.
const FRESH_FOR: Duration = ms(300);
/// Its count of labs stands for longer, so that they do not pass for idle between two batches.
const ASKED_FOR: Duration = ms(2000);

/// What a relay knows of the load at one aggregator below it.
#[derive(Default)]
pub(crate) struct AggregatorLoad {
    lag: Duration,
    last_pong: Option<Instant>,
    backlog: Backlog,
    mean_delay: f64,
    lagging_since: Option<Instant>,
    avoidance: Avoidance,
    was_avoided: bool,
    pub links: LabLinks,
    pub line: Line,
}

impl AggregatorLoad {
    /// The pong took `lag` longer than the round trip.
    pub fn handle_pong(&mut self, lag: Duration, now: Instant) {
        let gap = now - self.last_pong.replace(now).unwrap_or(now);
        let weight = gap.min(MEMORY / 2).div_duration_f64(MEMORY);
        self.lag = self.lag.mul_f64(1.0 - weight) + lag.min(MEMORY).mul_f64(weight);
        let weight = gap.div_duration_f64(MEAN_OVER).min(0.5);
        self.mean_delay += weight * (self.backlog.delay() - self.mean_delay);
    }

    pub fn handle_backlog(&mut self, backlog: Backlog) {
        self.backlog = backlog;
    }

    /// Absent if it has not been asked lately.
    pub fn lag(&self, now: Instant) -> Option<Duration> {
        self.last_pong.filter(|&pong| now - pong < FRESH_FOR).map(|_| self.lag)
    }

    /// That of its labs, with its own lag added.
    pub fn backlog(&self, now: Instant) -> Option<Backlog> {
        self.lag(now).map(|lag| self.backlog.behind(lag))
    }

    /// The same, as far as the delay lasts and the aggregator shares in it.
    pub fn lagging_backlog(&self, now: Instant) -> Option<Backlog> {
        let lag = if self.is_avoided(now) { TOLERATED_LAG } else { self.lag };
        self.backlog(now).map(|backlog| backlog.explained_by(lag).at_most(SURGE * self.mean_delay))
    }

    /// How late the pings are on the way to its leaves.
    pub fn path_lag(&self, now: Instant) -> Duration {
        let below = self.lag(now).map(|_| self.backlog.line_lag());
        self.line.lateness(now) + below.unwrap_or_default()
    }

    /// How many of its labs have been asked lately, as far as this relay knows.
    pub fn labs_asked(&self, now: Instant) -> usize {
        self.last_pong.filter(|&pong| now - pong < ASKED_FOR).map_or(0, |_| self.backlog.labs())
    }

    /// The same, if they then had more than this delay.
    pub fn labs_behind(&self, delay: f64, now: Instant) -> usize {
        if self.backlog.delay() > delay { self.labs_asked(now) } else { 0 }
    }

    fn is_avoided(&self, now: Instant) -> bool {
        self.avoidance.lasts(now)
    }

    /// For when all its siblings are avoided too. That is a full mesh, and must not be held against
    /// them for minutes afterwards.
    pub fn shorten_avoidance(&mut self, now: Instant) {
        self.avoidance.shorten(now);
    }

    /// Whether to prefer any other path. `usual` is the lag of the relay's other children: if they
    /// are late too, the fault is not this one's.
    pub fn review(&mut self, usual: Duration, now: Instant) -> bool {
        // Its lag goes on counting, since it gets work whenever its twin is avoided too.
        if self.is_avoided(now) {
            return true;
        }
        if std::mem::take(&mut self.was_avoided) {
            (self.lag, self.lagging_since) = (Duration::ZERO, None);
        }
        let is_late = self.lag > usual + TOLERATED_LAG;
        self.lagging_since = is_late.then(|| self.lagging_since.unwrap_or(now));
        let has_lasted = self
            .lagging_since
            .zip(self.last_pong)
            .is_some_and(|(since, pong)| pong >= since + MEMORY);
        // One that is being tried again gets no benefit of the doubt.
        let is_lagging = has_lasted || is_late && self.avoidance.has_just_ended(now);
        if is_lagging {
            self.avoidance.begin(now);
            self.was_avoided = true;
        }
        is_lagging
    }
}

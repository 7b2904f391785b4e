//! What is not sent to an aggregator whose line cannot carry it.
//!
//! Pings stand in the same queue as requests, so late pongs show how long that is. What is under a
//! line's cut goes to the aggregator's twin, and is shed if that has no room either.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::backlog::USUAL_BUDGET;
use super::company::{Company, LONG_BUDGET};
use super::controller::Controller;
use super::priority::{Priority, RecentPriorities};
use super::shedding::LAB_GAINS;
use crate::tuning::ms;

/// A batch that crosses the line then waits about 60 ms longer.
const AIM: f64 = 0.1;
/// Nothing is sent behind a queue that would take this share of its time.
const HOPELESS_DELAY: f64 = 0.5;
/// Fewer spectra than this in a second take no more of a line than its pings, so a cut spares them.
const TRICKLE: f64 = 40.0;
/// A cut takes seconds to fall. Meanwhile it spares a line whose pongs have been so prompt for so long.
const PROMPT: Duration = ms(15);
const EMPTY_FOR: Duration = ms(500);
const THIN_FOR: Duration = ms(120_000);
const MOST_UNANSWERED: usize = 256;

pub(crate) struct Line {
    /// When each ping left that has had no pong, oldest first.
    unanswered: VecDeque<Instant>,
    latest: Option<Pong>,
    company: Company,
    /// What the queue is measured against.
    bearable: Duration,
    recent: RecentPriorities,
    controller: Controller,
    last_shed: Option<Instant>,
    /// Since when every pong has been prompt.
    empty_since: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Pong {
    came: Instant,
    round_trip: Duration,
    lag: Duration,
}

impl Default for Line {
    fn default() -> Line {
        let (unanswered, latest, company, recent, last_shed, empty_since) = Default::default();
        let controller = Controller::new(LAB_GAINS);
        Line {
            unanswered,
            latest,
            company,
            bearable: USUAL_BUDGET,
            recent,
            controller,
            last_shed,
            empty_since,
        }
    }
}

impl Line {
    /// Whether anything has lately been shed for it.
    pub fn is_thin(&self) -> bool {
        self.last_shed.is_some()
    }

    /// Whether it has a cut.
    pub fn is_congested(&self) -> bool {
        !self.controller.is_open()
    }

    pub fn has_queue(&self, now: Instant) -> bool {
        self.queue(now) > USUAL_BUDGET.mul_f64(AIM)
    }

    pub fn note_ping(&mut self, now: Instant) {
        if self.unanswered.len() < MOST_UNANSWERED {
            self.unanswered.push_back(now);
        }
    }

    /// The pong took so long a `trip`, which is `lag` longer than the round trip.
    pub fn handle_pong(&mut self, trip: Duration, lag: Duration, now: Instant) {
        while self.unanswered.pop_front_if(|left| *left + trip < now + ms(1)).is_some() {}
        self.empty_since = (lag < PROMPT).then(|| self.empty_since.unwrap_or(now));
        self.latest = Some(Pong { came: now, round_trip: trip.saturating_sub(lag), lag });
    }

    /// Whether to send a request of so many `spectra`, which has `budget` left.
    pub fn lets_through(
        &mut self,
        researcher: &str,
        priority: Priority,
        spectra: usize,
        budget: Duration,
        now: Instant,
    ) -> bool {
        let bearable = self.company.bearable(researcher, budget, now);
        self.bearable = if bearable < LONG_BUDGET { USUAL_BUDGET } else { bearable };
        self.recent.add(priority, spectra as f64, now);
        let is_over_cut = self.controller.lets_through(priority, now);
        let is_empty = self.empty_since.is_some_and(|since| now - since > EMPTY_FOR)
            && self.queue(now) < PROMPT;
        let is_sent = (is_over_cut || is_empty || self.recent.work() < TRICKLE)
            && self.queue(now) <= budget.max(USUAL_BUDGET).mul_f64(HOPELESS_DELAY);
        if !is_sent && self.is_congested() {
            self.last_shed = Some(now);
        }
        is_sent
    }

    /// So much of the queue is `shared` with most other lines, and not this one's own.
    pub fn steer(&mut self, shared: Duration, now: Instant) {
        self.last_shed.take_if(|then| now - *then > THIN_FOR);
        let delay = self.queue(now).saturating_sub(shared).div_duration_f64(self.bearable);
        self.controller.steer(delay, AIM, self.recent.lowest(), now);
    }

    /// How late its latest pong was, or its next one is already.
    pub fn lateness(&self, now: Instant) -> Duration {
        let Some(Pong { came, round_trip, lag }) = self.latest else { return Duration::ZERO };
        let oldest = self.unanswered.front();
        let overdue = oldest.map(|&left| now.saturating_duration_since(left + round_trip));
        lag.saturating_sub(now - came).max(overdue.unwrap_or_default())
    }

    /// Silence counts only after a late pong, since otherwise it means that the aggregator has stopped.
    fn queue(&self, now: Instant) -> Duration {
        let Some(Pong { came, lag, .. }) = self.latest else { return Duration::ZERO };
        match lag > USUAL_BUDGET.mul_f64(AIM) || self.is_congested() {
            true => self.lateness(now),
            false => lag.saturating_sub(now - came),
        }
    }
}

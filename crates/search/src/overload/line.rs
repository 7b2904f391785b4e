//! What is not sent to an aggregator whose line cannot carry it.
//!
//! Pings stand in the same queue as requests, so late pongs show how long that is. What is under a
//! line's cut goes to the aggregator's twin, and is shed if that has no room either.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::backlog::USUAL_BUDGET;
use super::company::{Company, LONG_BUDGET};
use super::controller::{Controller, Gains};
use super::priority::RecentPriorities;
use super::shedding::HOPELESS_DELAY;
use crate::BatchParams;
use crate::tuning::ms;

const AIM: f64 = 0.1;
const GAINS: Gains = Gains {
    onset: 0.19,
    burst: 0.3,
    needed_at: 0.37,
    calm_share: 0.5,
    proportional: 1.5,
    integral: 1.0,
    memory: 100.0,
    fastest_fall: 3.0,
};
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
}

#[derive(Clone, Copy)]
struct Pong {
    came: Instant,
    round_trip: Duration,
    lag: Duration,
}

impl Default for Line {
    fn default() -> Line {
        let (unanswered, latest, company, recent) = Default::default();
        let controller = Controller::new(GAINS.knobs("l"));
        Line { unanswered, latest, company, bearable: USUAL_BUDGET, recent, controller }
    }
}

impl Line {
    pub fn is_cut(&self) -> bool { !self.controller.is_open() }
    pub fn note_ping(&mut self, now: Instant) {
        if self.unanswered.len() < MOST_UNANSWERED {
            self.unanswered.push_back(now);
        }
    }

    /// The pong took so long a `trip`, which is `lag` longer than the round trip.
    pub fn handle_pong(&mut self, trip: Duration, lag: Duration, now: Instant) {
        while self.unanswered.pop_front_if(|left| *left + trip < now + ms(1)).is_some() {}
        self.latest = Some(Pong { came: now, round_trip: trip.saturating_sub(lag), lag });
    }

    /// Whether to send a request of so many `spectra`, which has `budget` left.
    pub fn lets_through(
        &mut self,
        params: &BatchParams,
        spectra: usize,
        budget: Duration,
        now: Instant,
    ) -> bool {
        let bearable = self.company.bearable(&params.researcher, budget, now);
        self.bearable = if bearable < LONG_BUDGET { USUAL_BUDGET } else { bearable };
        self.recent.add(params.priority, spectra as f64, now);
        self.queue(now) <= budget.max(USUAL_BUDGET).mul_f64(crate::knob("lh", HOPELESS_DELAY))
            && self.controller.lets_through(params.priority, now)
    }

    /// So much of the queue is `shared` with most other lines, and not this one's own.
    pub fn steer(&mut self, shared: Duration, now: Instant) {
        if crate::knob("ltrace", 0.0) > 0.0 && !self.controller.is_open() {
            static T: std::sync::OnceLock<Instant> = std::sync::OnceLock::new();
            println!("L {:p} {:.2?} q {:.0?} rtt {:.0?} cut {:?} low {:?}", self, now - *T.get_or_init(|| now), self.queue(now), self.latest.map(|it| it.round_trip), self.controller.cut(), self.recent.lowest());
        }
        let delay = self.queue(now).saturating_sub(shared).div_duration_f64(self.bearable);
        self.controller.steer(delay, crate::knob("la", AIM), self.recent.lowest(), now);
    }

    /// Silence counts only after a late pong, since otherwise it means that the aggregator has stopped.
    fn queue(&self, now: Instant) -> Duration {
        let Some(Pong { came, round_trip, lag }) = self.latest else { return Duration::ZERO };
        let oldest = self.unanswered.front().filter(|_| lag > ms(crate::knob("ll", 60.0) as u64) || !self.controller.is_open());
        let overdue = oldest.map(|&left| now.saturating_duration_since(left + round_trip));
        lag.saturating_sub(now - came).max(overdue.unwrap_or_default())
    }
}

//! Refusing at the gateway, when the mesh as a whole is full.
//!
//! All gateways hear of the same backlog, and so arrive at the same cut. A greedy researcher at one
//! of them therefore costs nobody anything at the others.

use std::time::Instant;

use super::aim::Aim;
use super::backlog::Backlog;
use super::controller::{Controller, Gains};
use super::priority::{Priority, ResearcherRates};
use super::quota::Quota;

const GAINS: Gains = Gains {
    onset: 0.0,
    burst: 0.2,
    needed_at: 0.26,
    calm_share: 1.0,
    proportional: 1.6,
    integral: 0.8,
    memory: 100.0,
    fastest_fall: 0.25,
};

/// Why a batch is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionError {
    /// It would have been admitted if its researcher had sent less.
    Greedy,
    Busy,
}

pub(crate) struct Admission {
    weights: ResearcherRates,
    quota: Quota,
    aim: Aim,
    controller: Controller,
}

impl Default for Admission {
    fn default() -> Admission {
        Admission {
            weights: ResearcherRates::default(),
            quota: Quota::default(),
            aim: Aim::default(),
            controller: Controller::new(GAINS.knobs("g")),
        }
    }
}

impl Admission {
    pub fn steer(&mut self, backlog: Backlog, now: Instant) {
        let aim = self.aim.update(backlog, self.controller.cut(), now);
        let was_on_trial = self.controller.is_on_trial();
        self.controller.steer(backlog.delay(), aim, backlog.lowest, now);
        let is_full = self.controller.cut().is_some() && backlog.delay() > aim;
        if backlog.lowest.is_heavy() && !self.controller.is_open() { self.controller.start_over(); }
        self.quota.steer(backlog.delay(), aim, is_full, self.weights.heavy.0, now);
        // What lowered the aim has gone, and a low aim could begin a new cut by itself.
        if was_on_trial && self.controller.is_open() {
            self.aim = Aim::default();
        }
    }

    /// The batch's size plays no part, so that it need not be read to be refused, and so that large
    /// batches are not starved by small ones.
    pub fn admit(&mut self, researcher: &str, now: Instant) -> Result<Priority, AdmissionError> {
        let (draw, weight) = self.weights.draw(researcher, now);
        if !self.controller.lets_through(Priority::of_rank(draw), now) {
            return Err(AdmissionError::Busy);
        }
        if weight > 1.0 {
            if !self.quota.has_room(self.weights.credit(researcher), now) {
                return Err(AdmissionError::Greedy);
            }
            self.quota.charge(self.weights.reserve(researcher));
        }
        Ok(Priority::of_rank(draw * weight))
    }

    /// An admitted batch has turned out to be so many default spectra.
    pub fn note_work(&mut self, researcher: &str, work: f64) {
        self.weights.note_work(researcher, work);
        if self.weights.is_heavy(researcher) {
            self.quota.charge(work.min(5000.0) - self.weights.unreserve(researcher));
        }
    }

    pub fn note_served(&mut self, researcher: &str, work: f64) {
        if self.weights.is_heavy(researcher) {
            self.quota.note_served(work.min(5000.0));
        }
    }

    /// The share of a light researcher's batches that is admitted.
    pub fn admitted_share(&self) -> f64 {
        self.controller.cut().map_or(1.0, |cut| cut.rank().min(1.0))
    }
}

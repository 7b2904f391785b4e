//! Refusing at the gateway, when the mesh as a whole is full.
//!
//! All gateways hear of the same backlog, and so arrive at the same cut. A greedy researcher at one
//! of them therefore costs nobody anything at the others.

use std::time::Instant;

use super::aim::Aim;
use super::backlog::Backlog;
use super::controller::{Controller, Gains};
use super::priority::{Priority, ResearcherRates};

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
    aim: Aim,
    controller: Controller,
}

impl Default for Admission {
    fn default() -> Admission {
        Admission {
            weights: ResearcherRates::default(),
            aim: Aim::default(),
            controller: Controller::new(GAINS.knobs("g")),
        }
    }
}

impl Admission {
    pub fn steer(&mut self, backlog: Backlog, now: Instant) {
        let aim = self.aim.update(backlog, self.controller.full_cut(), now);
        let was_on_trial = self.controller.is_on_trial();
        self.controller.steer(backlog.delay(), aim, backlog.lowest, now);
        // What lowered the aim has gone, and a low aim could begin a new cut by itself.
        if was_on_trial && self.controller.is_open() {
            self.aim = Aim::default();
        }
    }

    /// The batch's size plays no part, so that it need not be read to be refused, and so that large
    /// batches are not starved by small ones.
    pub fn admit(&mut self, researcher: &str, now: Instant) -> Result<Priority, AdmissionError> {
        let (draw, weight) = self.weights.draw(researcher, now);
        let [priority, if_light] = [draw * weight, draw].map(Priority::of_rank);
        match self.controller.lets_through(priority, now) {
            true => Ok(priority),
            false if Some(if_light) >= self.controller.cut() => Err(AdmissionError::Greedy),
            false => Err(AdmissionError::Busy),
        }
    }

    /// An admitted batch has turned out to be so many default spectra.
    pub fn note_work(&mut self, researcher: &str, work: f64) {
        self.weights.note_work(researcher, work);
    }

    /// The share of a light researcher's batches that is admitted.
    pub fn admitted_share(&self) -> f64 {
        self.controller.cut().map_or(1.0, |cut| cut.rank().min(1.0))
    }
}

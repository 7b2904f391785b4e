//! Refusing at the gateway, when the mesh as a whole is full.
//!
//! All gateways hear of the same backlog, and so arrive at the same cut. A greedy researcher at one
//! of them therefore costs nobody anything at the others.

use std::time::Instant;

use super::aim::Aim;
use super::backlog::Backlog;
use super::capacity::KnownCapacity;
use super::controller::{Controller, Gains};
use super::priority::{Priority, ResearcherRates};
use super::trial::Load;

const GAINS: Gains = Gains {
    onset: 0.0,
    needed_at: 0.29,
    burst: 0.2,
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
    capacity: KnownCapacity,
}

impl Default for Admission {
    fn default() -> Admission {
        Admission {
            weights: ResearcherRates::default(),
            aim: Aim::default(),
            controller: Controller::new(GAINS),
            capacity: KnownCapacity::default(),
        }
    }
}

impl Admission {
    pub fn steer(&mut self, backlog: Backlog, now: Instant) {
        // All gateways see the same use, and so put their cuts on trial together. But one that is left
        // cutting alone must find room too, although the others' work fills the mesh's figure.
        let own_part = (self.admitted_share() / backlog.lowest.rank().min(1.0)).min(1.0);
        let used = own_part * self.capacity.update(backlog, now);
        let aim = self.aim.update(backlog, self.controller.cut(), now);
        self.controller.steer(Load { delay: backlog.delay(), used }, aim, backlog.lowest, now);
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

//! Refusing at the gateway, when the mesh as a whole is full.
//!
//! Heavy researchers are held to a [quota](super::quota) first. Only if that is not enough does a cut
//! refuse a share of everybody's batches. All gateways hear of the same backlog, so a heavy researcher
//! at one of them costs nobody anything at the others.

use std::time::Instant;

use super::aim::Aim;
use super::backlog::Backlog;
use super::controller::{Controller, Gains};
use super::priority::Priority;
use super::quota::Quota;
use super::usage::{FULL_BATCH, Usage};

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
/// A batch counts as no more than a full one of the dearest standard search. Costly searches have
/// limits of their own.
const MOST_WORK: f64 = 5000.0;
/// Its multiples fill the range from 0 to 1 more evenly than random numbers do.
const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;

/// Why a batch is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionError {
    /// It would have been admitted if its researcher had sent less.
    Greedy,
    Busy,
}

pub(crate) struct Admission {
    usage: Usage,
    quota: Quota,
    aim: Aim,
    controller: Controller,
    draw: f64,
}

impl Default for Admission {
    fn default() -> Admission {
        let (usage, quota, aim) = Default::default();
        Admission { usage, quota, aim, controller: Controller::new(GAINS), draw: 0.0 }
    }
}

impl Admission {
    pub fn steer(&mut self, backlog: Backlog, now: Instant) {
        let aim = self.aim.update(backlog, self.controller.cut(), now);
        let was_on_trial = self.controller.is_on_trial();
        self.controller.steer(backlog.delay(), aim, backlog.lowest, now);
        // What lowered the aim has gone, and a low aim could begin a new cut by itself.
        if was_on_trial && self.controller.is_open() {
            self.aim = Aim::default();
        }
        if self.controller.cut().is_some() && backlog.delay() > aim {
            self.quota.begin(now);
        }
        self.quota.steer(backlog, aim, self.usage.heavy, now);
    }

    /// The batch's own size plays no part, so that it need not be read to be refused, and so that large
    /// batches are not starved by small ones.
    pub fn admit(&mut self, researcher: &str, now: Instant) -> Result<Priority, AdmissionError> {
        self.draw = (self.draw + GOLDEN_RATIO).fract();
        let mean_used = self.usage.mean_used;
        let account = self.usage.of(researcher, now);
        let (is_heavy, weight) = (account.is_heavy(), account.weight());
        account.note_offer();
        self.quota.note_offered(account.latest_work);
        if !self.controller.lets_through(Priority::of_rank(self.draw), now) {
            return Err(AdmissionError::Busy);
        }
        if is_heavy {
            // Whoever has had less than the others goes first, however often those ask.
            let ahead = if account.used < mean_used { FULL_BATCH } else { 0.0 };
            if !self.quota.has_room(ahead, now) {
                return Err(AdmissionError::Greedy);
            }
            account.reserved += account.latest_work;
            self.quota.charge(account.latest_work);
        }
        Ok(Priority::of_rank(self.draw * weight))
    }

    /// An admitted batch has turned out to be so many default spectra.
    pub fn note_work(&mut self, researcher: &str, work: f64, now: Instant) {
        let (account, work) = (self.usage.of(researcher, now), work.min(MOST_WORK));
        if account.is_heavy() || account.reserved > 0.0 {
            self.quota.charge(work - std::mem::take(&mut account.reserved));
        }
        self.quota.note_offered(work - account.latest_work);
        account.note_work(work);
    }

    /// A batch has been answered, and this `share` of its labs have had time for it.
    pub fn note_served(&mut self, researcher: &str, work: f64, share: f64, now: Instant) {
        let is_heavy = self.usage.of(researcher, now).is_heavy();
        self.quota.note_served(work.min(MOST_WORK), share, is_heavy);
    }

    /// The share of a light researcher's batches that is admitted.
    pub fn admitted_share(&self) -> f64 {
        self.controller.cut().map_or(1.0, |cut| cut.rank().min(1.0))
    }
}

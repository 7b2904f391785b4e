//! What a relay remembers while it compares a leaf's links to its labs with those of its twin.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use super::avoidance::Avoidance;
use crate::tuning::ms;

/// What a leaf said longer ago than this is out of date.
const FRESH_FOR: Duration = ms(400);

/// What a relay knows of the links between one child and its labs.
#[derive(Default)]
pub(crate) struct LabLinks {
    /// The labs that it has called late since the latest review.
    pub late: Vec<LabId>,
    /// How late each lab's pongs were, and when it said so.
    lags: FxHashMap<LabId, (Duration, Instant)>,
    /// When it last called each of these slow labs silent.
    silent: FxHashMap<LabId, Instant>,
    /// The labs of the latest comparison.
    pub compared: Vec<LabId>,
    pub state: State,
    pub avoidance: Avoidance,
}

#[derive(Clone, Copy, Default)]
pub(crate) enum State {
    #[default]
    Trusted,
    Compared(Comparison),
    /// When this ends it is compared again at once, since only real work fills a link.
    Avoided,
    RestingUntil(Instant),
}

#[derive(Clone, Copy)]
pub(crate) struct Comparison {
    pub ends: Instant,
    pub next_round: Instant,
    pub rounds_lost: u32,
}

impl LabLinks {
    pub fn handle_late(&mut self, labs: Vec<LabId>) {
        self.late = labs;
    }

    pub fn handle_lags(&mut self, lags: Vec<(LabId, u32)>, now: Instant) {
        self.lags.retain(|_, (_, said)| now - *said < FRESH_FOR);
        self.lags.extend(lags.into_iter().map(|(lab, lag)| (lab, (ms(lag.into()), now))));
    }

    pub fn handle_silent(&mut self, lab: LabId, now: Instant) {
        self.silent.retain(|_, said| now - *said < FRESH_FOR);
        self.silent.insert(lab, now);
    }

    pub fn is_silent(&self, lab: LabId, now: Instant) -> bool {
        self.silent.get(&lab).is_some_and(|said| now - *said < FRESH_FOR)
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        self.avoidance.lasts(now)
    }

    pub fn lag(&self, lab: LabId, now: Instant) -> Option<Duration> {
        self.lags.get(&lab).filter(|(_, said)| now - *said < FRESH_FOR).map(|(lag, _)| *lag)
    }
}

//! Two other ways to tell slow labs from a full mesh, built to be compared in simulation.
//!
//! What they add to the messages is not serialised, so they do nothing on a real network.

use std::time::{Duration, Instant};

use spectra::LabId;

use super::controller::{Controller, Gains};
use super::priority::Priority;
use crate::tuning::ms;

const GAINS: Gains = Gains {
    aim: 0.13,
    burst: 0.15,
    proportional: 1.6,
    integral: 0.8,
    memory: 100.0,
    fastest_fall: 0.25,
};
/// A lab is behind from this delay on.
const BEHIND: f64 = 0.1;
/// It must have had half of that for this long, so that a lost packet does not count.
const BEHIND_AFTER: Duration = ms(400);
/// It stays so until it has had under half of that for this long.
const BEHIND_FOR: Duration = ms(2000);
/// A lab that a cut holds at the aim must not seem to have caught up.
const BEHIND_FOR_UNDER_ONE_CUT: Duration = ms(5000);
/// The share of the labs that counts as many: over a tenth, and under one machine of eight.
const MANY: f64 = 0.115;
/// The gateway steers by the lab that has this many slower ones.
const TAIL_PLACE: usize = 2;
const HANDING_TAKES: Duration = ms(500);
const HANDED_FOR: Duration = ms(180_000);

/// How slow labs are told from a full mesh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Way {
    /// Each leaf has a cut for the delay that its labs share.
    #[default]
    SharedDelay,
    /// Gateways refuse for the slowest labs, and hand them to their leaves if that does not help.
    AskWhetherCuttingHelped,
    /// Leaves apply the gateway's cut to the labs that are behind, until those are many.
    DegradeBeforeRefusing,
}

/// What goes up: the slowest labs, and how many are behind.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Tail {
    slowest: [Option<(u16, LabId)>; 3],
    behind: usize,
    labs: usize,
}

impl Tail {
    pub fn of_lab(lab: LabId, delay: f64, is_behind: bool) -> Tail {
        let slowest = [Some(((delay * 1000.0) as u16, lab)), None, None];
        Tail { slowest, behind: is_behind.into(), labs: 1 }
    }

    /// Twin aggregators report the same labs.
    pub fn merge(self, other: Tail) -> Tail {
        let mut all: Vec<_> = self.slowest.into_iter().chain(other.slowest).flatten().collect();
        all.sort_unstable_by(|one, next| next.cmp(one));
        let is_first = |&place: &usize| all[..place].iter().all(|it| it.1 != all[place].1);
        let mut distinct = (0..all.len()).filter(is_first).map(|place| all[place]);
        let slowest = [(); 3].map(|()| distinct.next());
        Tail { slowest, behind: self.behind + other.behind, labs: self.labs + other.labs }
    }

    pub fn later_by(mut self, delay: f64) -> Tail {
        self.slowest.iter_mut().flatten().for_each(|it| it.0 += (delay * 1000.0) as u16);
        self
    }
}

/// What goes down with each request.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Directive {
    pub(super) cut: Option<Priority>,
    pub(super) is_refusing: bool,
    /// Cutting has not helped, so the labs that are still behind are their leaves' to deal with.
    hands_over: bool,
}

/// The gateway's part.
pub(super) struct TailControl {
    way: Way,
    controller: Controller,
    are_many_behind: bool,
    /// The cut at which only a few labs were first behind.
    trial_from: Option<Priority>,
    handing_until: Option<Instant>,
}

impl TailControl {
    pub fn new(way: Way) -> TailControl {
        let (are_many_behind, trial_from, handing_until) = Default::default();
        let fastest_fall = if way == Way::DegradeBeforeRefusing { 0.5 } else { GAINS.fastest_fall };
        let controller = Controller::new(Gains { fastest_fall, ..GAINS });
        TailControl { way, controller, are_many_behind, trial_from, handing_until }
    }

    pub fn steer(&mut self, tail: Tail, lowest: Priority, now: Instant) {
        self.handing_until.take_if(|until| *until <= now);
        let delay = tail.slowest[TAIL_PLACE].map_or(0.0, |(delay, _)| f64::from(delay) / 1000.0);
        self.are_many_behind = tail.behind as f64 > MANY * tail.labs as f64;
        if self.handing_until.is_none() {
            self.controller.steer(delay, lowest, now);
        }
        let cut = self.controller.level().filter(|_| !self.are_many_behind && tail.behind > 0);
        let Some(cut) = cut.filter(|_| self.way == Way::AskWhetherCuttingHelped) else {
            return self.trial_from = None;
        };
        let from = *self.trial_from.get_or_insert(cut);
        if cut.rank() <= 0.75 * from.rank() {
            self.handing_until = Some(now + HANDING_TAKES);
            self.trial_from = None;
            self.controller.restore(from, lowest);
        }
    }

    pub fn admits(&mut self, priority: Priority, now: Instant) -> bool {
        self.controller.lets_through(priority, now) || !self.directive().is_refusing
    }

    pub fn directive(&self) -> Directive {
        let cut = self.controller.cut();
        let may_refuse = self.way == Way::AskWhetherCuttingHelped || self.are_many_behind;
        let hands_over = self.handing_until.is_some();
        Directive { cut, is_refusing: may_refuse && cut.is_some(), hands_over }
    }
}

/// What a leaf knows of one lab.
#[derive(Default)]
pub(super) struct Standing {
    late_since: Option<Instant>,
    behind_until: Option<Instant>,
    handed_until: Option<Instant>,
}

impl Standing {
    pub fn review(&mut self, way: Way, delay: f64, directive: Directive, now: Instant) {
        self.behind_until.take_if(|until| *until <= now);
        self.handed_until.take_if(|until| *until <= now);
        self.late_since = (delay > BEHIND / 2.0).then(|| self.late_since.unwrap_or(now));
        let has_lasted = self.late_since.is_some_and(|since| since + BEHIND_AFTER <= now);
        if if self.is_behind() { self.late_since.is_some() } else { has_lasted && delay > BEHIND } {
            self.behind_until = Some(
                now + if way == Way::DegradeBeforeRefusing {
                    BEHIND_FOR_UNDER_ONE_CUT
                } else {
                    BEHIND_FOR
                },
            );
        }
        if directive.hands_over && self.is_behind() {
            self.handed_until = Some(now + HANDED_FOR);
        }
    }

    pub fn is_behind(&self) -> bool {
        self.behind_until.is_some()
    }

    pub fn is_handed(&self) -> bool {
        self.handed_until.is_some()
    }
}

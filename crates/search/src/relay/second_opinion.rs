//! A slow lab that one leaf does not hear is `stalled` only if its other leaves do not hear it either.
//!
//! Such a lab keeps its leaf for a while, so no hedge shows whether the lab has stopped or that leaf
//! is deaf. The leaf therefore tells its parents of the silence, and they have the other leaves ping
//! the lab. Those put it on probation unless it answers, and so cease to offer it. No work is sent twice.

use std::time::{Duration, Instant};

use spectra::LabId;

use super::child::Health;
use super::children::Children;
use super::fanout::Slot;
use super::tier::Tier;
use super::{Relay, RelayOutput};
use crate::overload::lag::AggregatorLoad;
use crate::tuning::ms;
use crate::{ChildId, Down};

const REPORT_EVERY: Duration = ms(100);

impl<T: Tier> Relay<T> {
    /// At a leaf, for a lab that would be overdue if it were not slow.
    pub(super) fn report_silence(&mut self, id: ChildId, now: Instant) {
        let Some(child) = self.children.by_id.get_mut(&id) else { return };
        let is_due = child.reported_silent.is_none_or(|then| then + REPORT_EVERY <= now);
        // One frame on a thin link often explains a shorter silence.
        let is_long = child.silence_excused(now) > ms(self.tuning.stalled_ms) / 2;
        if is_due && is_long && child.health != Health::Stalled {
            child.reported_silent = Some(now);
            self.outputs.extend(child.routes.iter().map(|route| RelayOutput::Silent(route.lab)));
        }
    }

    /// At its parent.
    pub(super) fn ask_others_to_check(&mut self, reporter: ChildId, lab: LabId, now: Instant) {
        for id in self.children.offering(lab).filter(|&id| id != reporter).collect::<Vec<_>>() {
            self.children.post(id, Down::CheckLab(lab), now);
        }
    }

    /// At the other leaves.
    pub fn check_lab(&mut self, lab: LabId, now: Instant) {
        for id in self.children.offering(lab).collect::<Vec<_>>() {
            self.children.get_mut(id).expect("it was just found").suspect(now, &self.tuning);
        }
    }
}

impl<Link> Children<Link> {
    /// Whether some node of the lab is on probation here, and each of those was slow before.
    pub fn was_slow_and_is_stalled(&self, lab: LabId) -> bool {
        let stalled = || self.leading_to(lab).filter(|node| node.health == Health::Stalled);
        stalled().next().is_some() && stalled().all(|node| node.is_excused_from_probation)
    }
}

impl Children<AggregatorLoad> {
    /// Whether a leaf that was not asked for the slot's lab has found nothing wrong with it so far.
    pub(super) fn is_heard_elsewhere(&self, slot: &Slot, now: Instant) -> bool {
        let lab = slot.target.lab;
        self.offering(lab)
            .any(|id| !slot.has_tried(id) && !self.by_id[&id].link.links.is_silent(lab, now))
    }
}

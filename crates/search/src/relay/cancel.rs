//! Stopping the work for an ask that nobody waits for any more.

use std::collections::VecDeque;
use std::time::Instant;

use smallvec::SmallVec;

use super::gathering::Gathering;
use super::{ChildId, ParentId, Relay};
use crate::{Down, is_costly};

/// More than a gateway can cancel while one of its frames is held up.
const REMEMBERED: usize = 1024;

/// A parent's latest cancelled asks. Frames overtake each other, so an ask may follow its
/// cancellation.
#[derive(Default)]
pub(super) struct Cancelled(VecDeque<u64>);

impl Cancelled {
    pub fn contains(&self, ask: u64) -> bool {
        self.0.contains(&ask)
    }

    fn insert(&mut self, ask: u64) {
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(ask);
    }
}

impl Relay {
    /// Ends the gatherings of both waves of a parent's ask.
    pub(super) fn cancel(&mut self, parent: ParentId, ask: u64, now: Instant) {
        self.parents.entry(parent).and_modify(|parent| parent.cancelled.insert(ask));
        let is_meant = |each: &Gathering| each.parent == parent && each.ask_id() == ask;
        let meant = self.gatherings.iter().filter(|(_, gathering)| is_meant(gathering));
        for id in meant.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.gatherings.entry(id).and_modify(|gathering| gathering.expires = now);
            self.advance(id, now);
        }
    }

    /// Tells the children that are still at work for a gathering that has ended. An ordinary ask
    /// would be answered before the message could reach its lab.
    pub(super) fn cancel_below(&mut self, id: u64, ended: &Gathering, now: Instant) {
        if !is_costly(&ended.terms.options) {
            return;
        }
        let tries = ended.slots.iter().flat_map(|slot| &slot.tries);
        let mut at_work: SmallVec<[ChildId; 8]> =
            tries.filter(|(_, awaited)| *awaited).map(|(child, _)| *child).collect();
        at_work.sort_unstable();
        at_work.dedup();
        for child in at_work {
            self.children.by_id.entry(child).and_modify(|child| child.post(Down::Cancel(id), now));
        }
    }
}

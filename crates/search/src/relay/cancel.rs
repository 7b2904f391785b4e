//! Stopping the work for a request that nobody waits for any more.

use std::collections::VecDeque;
use std::time::Instant;

use smallvec::SmallVec;

use super::fanout::Fanout;
use super::{ChildId, ParentId, Relay};
use crate::Down;

/// More than a gateway can cancel while one of its frames is held up.
const REMEMBERED: usize = 1024;

/// A parent's latest cancelled requests. Frames overtake each other, so a request may follow its
/// cancellation.
#[derive(Default)]
pub(super) struct Cancelled(VecDeque<u64>);

impl Cancelled {
    pub fn contains(&self, request: u64) -> bool {
        self.0.contains(&request)
    }

    fn insert(&mut self, request: u64) {
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(request);
    }
}

impl Relay {
    /// Ends the fan-outs of both waves of a parent's request.
    pub(super) fn cancel(&mut self, parent: ParentId, request: u64, now: Instant) {
        self.parents.entry(parent).and_modify(|parent| parent.cancelled.insert(request));
        let is_meant = |each: &Fanout| each.parent == parent && each.request_id() == request;
        let meant = self.fanouts.iter().filter(|(_, fanout)| is_meant(fanout));
        for id in meant.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.fanouts.entry(id).and_modify(|fanout| fanout.expires = now);
            self.advance(id, now);
        }
    }

    /// Tells the children that are still at work for a fan-out that has ended. An ordinary request
    /// would be answered before the message could reach its lab.
    pub(super) fn cancel_below(&mut self, id: u64, ended: &Fanout, now: Instant) {
        if !ended.params.is_costly() {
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

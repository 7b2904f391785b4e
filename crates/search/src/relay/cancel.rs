//! Stopping the work for a request that nobody waits for any more.

use std::time::Instant;

use smallvec::SmallVec;

use super::Relay;
use super::fanout::Fanout;
use super::tier::Tier;
use crate::{ChildId, Down};

impl<T: Tier> Relay<T> {
    /// Ends each fan-out that `is_meant`, given its number and that of its request.
    pub fn cancel(&mut self, is_meant: impl Fn(u64, u64) -> bool, now: Instant) {
        let meant = self.fanouts.values().filter(|fanout| is_meant(fanout.id, fanout.request_id()));
        for id in meant.map(|fanout| fanout.id).collect::<Vec<_>>() {
            self.fanouts.entry(id).and_modify(|fanout| fanout.expires = now);
            self.advance(id, now);
        }
    }

    /// Tells the children that are still at work for a fan-out that has ended. An ordinary request
    /// would be answered before the message could reach its lab.
    pub(super) fn cancel_below(&mut self, ended: &Fanout, now: Instant) {
        if !ended.params.is_costly() {
            return;
        }
        let mut at_work: SmallVec<[ChildId; 8]> =
            ended.slots.iter().flat_map(|slot| slot.awaited()).collect();
        at_work.sort_unstable();
        at_work.dedup();
        for id in at_work {
            if let Some(child) = self.children.get_mut(id) {
                T::withdraw(&mut child.link, ended.id);
            }
            self.children.post(id, Down::Cancel(ended.id), now);
        }
    }
}

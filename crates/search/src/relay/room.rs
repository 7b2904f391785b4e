//! Finding an aggregator whose [line](crate::overload::line) has room for a request.

use std::time::Instant;

use smallvec::SmallVec;

use super::children::Children;
use super::fanout::Fanout;
use crate::ChildId;
use crate::overload::lag::AggregatorLoad;

/// What each line has said of one request. It is asked once, for all its labs.
#[derive(Default)]
pub(super) struct Room(SmallVec<[(ChildId, bool); 16]>);

impl Room {
    /// The `planned` child, or else the best other one behind which the lab at `place` is up.
    pub fn find(
        &mut self,
        children: &mut Children<AggregatorLoad>,
        fanout: &Fanout,
        place: usize,
        planned: ChildId,
        now: Instant,
    ) -> Option<ChildId> {
        let (slot, mut id) = (&fanout.slots[place], planned);
        while !self.lets_through(children, fanout, id, now) {
            let is_left = |other| !slot.has_tried(other) && !self.0.contains(&(other, false));
            (id, _) = children.best(slot.target.lab, is_left).filter(|&(_, is_up)| is_up)?;
        }
        Some(id)
    }

    fn lets_through(
        &mut self,
        children: &mut Children<AggregatorLoad>,
        fanout: &Fanout,
        id: ChildId,
        now: Instant,
    ) -> bool {
        if let Some(&(_, has_room)) = self.0.iter().find(|(asked, _)| *asked == id) {
            return has_room;
        }
        let child = children.get_mut(id).expect("a plan names only present children");
        let budget = fanout.expires.saturating_duration_since(now);
        let (researcher, priority) = (&fanout.params.researcher, fanout.params.priority);
        let has_room = !fanout.may_be_shed()
            || child.link.line.lets_through(researcher, priority, fanout.packed.len(), budget, now);
        if !has_room {
            // Only pongs show that the queue has gone.
            child.keep_in_touch(now);
        }
        self.0.push((id, has_room));
        has_room
    }
}

//! The life of a fan-out in a relay: it starts, merges replies, passes them up, and ends.

use std::time::Instant;

use rustc_hash::FxHashMap;

use super::children::Children;
use super::fanout::{Fanout, LabProgress};
use super::{ChildId, Parent, ParentId, Relay, earlier};
use crate::outlines::Outlines;
use crate::tuning::ms;
use crate::{Hits, Outcome, Reason, Reply, Request, Up};

impl Relay {
    pub(super) fn start(&mut self, parent: ParentId, request: Request, now: Instant) {
        let id = self.fresh_id();
        // Enough may be saved up to hedge all that is in flight.
        self.hedges.earn(request.targets.len(), request.targets.len() * self.fanouts.len());
        let mut fanout = Fanout::new(parent, request, ms(self.tuning.hold_ms), now);
        let (mut dispatch, fanouts) = self.dispatch(now);
        dispatch.start(id, &mut fanout);
        fanouts.insert(id, fanout);
        self.advance(id, now);
    }

    pub(super) fn handle_reply(&mut self, child_id: ChildId, mut reply: Reply, now: Instant) {
        let Some(child) = self.children.by_id.get_mut(&child_id) else { return };
        if let [(_, outcome)] = reply.outcomes[..] {
            child.shedder.handle_reply(reply.id, outcome, now);
        }
        // A reply may outlive its fan-out.
        let Some(fanout) = self.fanouts.get_mut(&reply.id) else { return };
        // A lab has one outcome, and its word on its own ceilings would pass for the leaf's.
        let says_too_much =
            child.is_lab() && (reply.outcomes.len() > 1 || !reply.ceilings.is_empty());
        if says_too_much || !fanout.is_plausible(child_id, &reply) {
            return self.disconnect(child_id, now);
        }
        // Only at a leaf: aggregators are trusted to have done this.
        let Fanout { hit_checks, packed, params, .. } = fanout;
        if child.is_lab() && !hit_checks.could_be_found(&reply.hits, packed, &params.options) {
            return self.disconnect(child_id, now);
        }
        if child.is_lab() && !child.byte_rate_limit.spend(&reply.hits, now) {
            (reply.hits, reply.counts) = (Hits::default(), Vec::new());
            reply.outcomes[0].1 = Outcome::Missing(Reason::Overloaded);
        }
        if !fanout.has_room_for(&reply.hits) {
            send_unsent(fanout, &mut self.parents);
        }
        fanout.merge(&mut reply);
        let mut failures = Vec::new();
        for (ordinal, outcome) in reply.outcomes {
            let Some(place) = fanout.place_of(ordinal) else { continue };
            let mut tries = fanout.slots[place].tries.iter_mut();
            if outcome != Outcome::Late
                && let Some((_, awaited)) = tries.find(|try_| **try_ == (child_id, true))
            {
                *awaited = false;
                child.complete(reply.id, now);
            }
            if outcome != Outcome::Covered {
                failures.push((place, outcome));
            }
        }
        let is_lab = child.is_lab();
        self.handle_failure(reply.id, is_lab, &failures, now);
    }

    /// Sees to it that the fan-out's results go up.
    pub(super) fn note_unsent(&mut self, id: u64, now: Instant) {
        if let Some(fanout) = self.fanouts.get_mut(&id) {
            fanout.flush_at.get_or_insert(now + fanout.straggler_hold);
        }
        self.advance(id, now);
    }

    /// Passes a fan-out's results up if they are due, and ends the fan-out if it is over.
    pub(super) fn advance(&mut self, id: u64, now: Instant) {
        let Some(fanout) = self.fanouts.get_mut(&id) else { return };
        let is_wanted = self.parents.contains_key(&fanout.parent) && now < fanout.expires;
        fanout.time_out_erratic_labs(now);
        if fanout.awaited == 0 || fanout.flush_at.is_some_and(|due| due <= now) {
            add_ceilings(fanout, &mut self.outlines, &self.children);
            send_unsent(fanout, &mut self.parents);
        }
        if is_wanted && fanout.open > 0 {
            let next = earlier(fanout.flush_at, Some(fanout.expires));
            let next = earlier(next, fanout.time_out);
            return self.wake_by(next, now);
        }

        let tries = fanout.slots.iter().flat_map(|slot| &slot.tries);
        for (child, _) in tries.filter(|(_, awaited)| *awaited) {
            self.children.by_id.entry(*child).and_modify(|child| child.complete(id, now));
        }
        self.parents.entry(fanout.parent).and_modify(|parent| parent.fanouts -= 1);
        if let Some(ended) = self.fanouts.remove(&id) {
            self.cancel_below(id, &ended, now);
        }
    }
}

fn send_unsent(fanout: &mut Fanout, parents: &mut FxHashMap<ParentId, Parent>) {
    if let (Some(unsent), Some(parent)) = (fanout.take_unsent(), parents.get_mut(&fanout.parent)) {
        parent.outbox.push(Up::Reply(unsent));
    }
}

/// Lets the gateway rule out the labs that have not been heard.
fn add_ceilings(fanout: &mut Fanout, outlines: &mut Outlines, children: &Children) {
    if outlines.is_empty() {
        return;
    }
    for place in 0..fanout.slots.len() {
        let slot = &mut fanout.slots[place];
        // A first wave's results go up before most of its labs could have answered.
        let is_early = fanout.is_first_wave && slot.progress == LabProgress::Awaited;
        if slot.progress != LabProgress::Covered
            && !is_early
            && !std::mem::replace(&mut slot.was_weighed, true)
            && !children.might_decline(slot.target.lab, &fanout.params)
            && let Some(ceilings) = outlines.ceilings(&fanout.packed, &fanout.params, slot.target)
        {
            fanout.add_ceilings(place, ceilings);
        }
    }
}

//! The life of a fan-out in a relay: it starts, merges replies, passes them up, and ends.

use std::cmp::Reverse;
use std::hint::black_box;
use std::time::{Duration, Instant};

use smallvec::SmallVec;

use super::fanout::{Fanout, Slot};
use super::tier::{Tier, Violation};
use super::{HEARTBEAT, Relay, RelayOutput};
use crate::{ChildId, Outcome, Phase, Reason, Reply, Request, Up};

/// An aggregator at work is polled for each heartbeat, so a longer gap is a pause or a leap of its clock.
const LONG_GAP: Duration = HEARTBEAT.saturating_mul(2);

impl<T: Tier> Relay<T> {
    /// `id` must be higher than any before it. The request seems to have `waited` on its way here.
    pub fn start(&mut self, id: u64, request: Request, waited: Duration, now: Instant) {
        self.note_time(now);
        // Enough may be saved up to hedge all that is in flight.
        self.hedges.earn(request.targets.len(), request.targets.len() * self.fanouts.len());
        self.overdue.budget.earn(request.targets.len(), 0);
        let mut fanout = Fanout::new(id, request, self.tier.hold(), now);
        // A leap of the clock passes for such a wait, until the parent has said otherwise.
        fanout.may_expire_early = waited > LONG_GAP;
        self.unstarted.push(Reverse((self.tier.start_at(&fanout, now), id)));
        assert!(self.fanouts.insert(id, fanout).is_none(), "a fan-out's number is used once");
        self.start_due(now);
    }

    /// Marks the fan-outs that have lived through a gap in this node's time, and blames no child for it.
    pub(super) fn note_time(&mut self, now: Instant) {
        let Some(then) = self.latest_time.replace(now).filter(|&then| then != now) else { return };
        let gap = now - then;
        // A node without work has gaps of any length.
        if gap <= LONG_GAP || self.fanouts.is_empty() {
            return;
        }
        self.fanouts.values_mut().for_each(|fanout| fanout.may_expire_early = true);
        // The rest still counts, since a node that is short of CPU has many short gaps.
        for child in self.children.by_id.values_mut() {
            T::discount_own_pause(&mut child.link, gap - LONG_GAP);
        }
    }

    /// Asks the children for each fan-out whose time has come, unless it has been cancelled.
    pub(super) fn start_due(&mut self, now: Instant) {
        while let Some(&Reverse((due, id))) = self.unstarted.peek()
            && due <= now
        {
            self.unstarted.pop();
            if let Some(fanout) = self.fanouts.get_mut(&id) {
                fanout.clock.reach(Phase::Asked, &mut self.phase_times, now);
            }
            let (mut dispatch, fanouts) = self.dispatch(now);
            fanouts.entry(id).and_modify(|fanout| dispatch.start(fanout));
            self.watch_for_overdue(id, now);
            self.advance(id, now);
        }
    }

    /// A lab's frame has a reply for each of many fan-outs, which have all left the processor's cache.
    /// In these tight loops the waits for memory overlap, where each reply would wait several times.
    pub fn prefetch(&self, messages: &[Up]) {
        let replies = messages.iter().filter_map(|message| match message {
            Up::Reply(reply) => Some((self.fanouts.get(&reply.id)?, reply.outcomes.first()?.0)),
            _ => None,
        });
        let replies = SmallVec::<[_; 128]>::from_iter(replies);
        black_box(replies.iter().map(|(fanout, _)| fanout.prefetch()).sum::<usize>());
        let slots = replies.iter().filter_map(|&(fanout, lab)| fanout.slot_of(lab));
        let slots = SmallVec::<[_; 128]>::from_iter(slots);
        let is_due =
            |slot: &&&Slot| slot.awaits_any() & slot.is_open() & !slot.target.pin.is_spent();
        black_box(slots.iter().filter(is_due).count());
    }

    pub(super) fn handle_reply(
        &mut self,
        child_id: ChildId,
        mut reply: Reply,
        now: Instant,
    ) -> Result<(), Violation> {
        let Some(child) = self.children.get_mut(child_id) else { return Ok(()) };
        // A reply may outlive its fan-out.
        let Some(fanout) = self.fanouts.get_mut(&reply.id) else {
            return self.tier.vet(&mut child.link, None, &reply, now);
        };
        let places = fanout.places_in(child_id, &reply).ok_or(Violation)?;
        self.tier.vet(&mut child.link, Some(fanout), &reply, now)?;
        fanout.drop_if_overextended(&mut reply, &places);
        if !fanout.has_room_for(&reply) {
            self.outputs
                .extend(fanout.take_unsent().map(|unsent| RelayOutput::Results(reply.id, unsent)));
        }
        fanout.merge(&mut reply, &places);
        fanout.hurry_if_ahead(&reply, now);
        let mut failures = Vec::new();
        for (&(_, outcome), &place) in reply.outcomes.iter().zip(&places) {
            fanout.slots[place].was_shed |= outcome == Outcome::Missing(Reason::Overloaded);
            if outcome == Outcome::Late {
                fanout.slots[place].note_late_at(child_id);
            } else if fanout.slots[place].stop_awaiting(child_id) {
                child.complete(reply.id);
            }
            // If a clock has slipped, the pong will show it.
            if outcome == Outcome::Missing(Reason::Deadline) {
                child.ping_with_next_frame(now);
            }
            if outcome != Outcome::Covered {
                failures.push((place, outcome));
            }
        }
        if !self.children.disputed.is_empty() {
            let covered =
                reply.outcomes.iter().zip(&places).filter(|((_, it), _)| *it == Outcome::Covered);
            covered.for_each(|(_, &place)| {
                self.children.note_covered(fanout.slots[place].target.lab, now)
            });
        }
        if !failures.is_empty() {
            self.handle_failures(reply.id, &failures, now);
        }
        self.note_unsent(reply.id, now);
        Ok(())
    }

    pub(super) fn pass_on_refusals(&mut self, now: Instant) {
        let refusals = self.children.by_id.iter_mut().flat_map(|(&id, child)| {
            T::take_refusals(child, now).into_iter().map(move |reply| (id, reply))
        });
        for (id, reply) in refusals.collect::<Vec<_>>() {
            let outcome = self.handle_reply(id, reply, now);
            debug_assert!(outcome.is_ok(), "the child was asked for it");
        }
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
        self.note_time(now);
        let Some(fanout) = self.fanouts.get_mut(&id) else { return };
        fanout.time_out_slow_labs(now);
        // The parent may then still have time for another path.
        if fanout.may_expire_early && now >= fanout.expires {
            (0..fanout.slots.len()).for_each(|place| fanout.give_up(place, Reason::Deadline));
        }
        if fanout.awaited == 0 || now >= fanout.expires {
            let phase = if fanout.is_first_wave { Phase::FirstWave } else { Phase::AllLabs };
            fanout.clock.reach(phase, &mut self.phase_times, now);
        }
        if fanout.awaited == 0 || fanout.flush_at.is_some_and(|due| due <= now) {
            self.tier.before_results(&self.children, fanout);
            self.outputs
                .extend(fanout.take_unsent().map(|unsent| RelayOutput::Results(id, unsent)));
        }
        if now < fanout.expires && fanout.open > 0 {
            let alarm = fanout.alarm();
            return self.wake_by(Some(alarm), now);
        }

        let ended = self.fanouts.remove(&id).expect("it was just found");
        for child in ended.slots.iter().flat_map(|slot| slot.awaited()) {
            self.children.complete(child, id);
        }
        self.cancel_below(&ended, now);
        self.tier.forget(id);
        self.outputs.push(RelayOutput::Ended(id));
    }
}

//! What a relay does when a path is slow or gone: hedge, retry, and in the end give the reason.

use std::time::{Duration, Instant};

use super::child::{ChildId, Health};
use super::fanout::LabProgress;
use super::{Command, HEARTBEAT, ROUTES_DELAY, Relay};
use crate::{Outcome, Reason};

/// When more labs than this are late at once, load is the likely cause, and hedges would add to it.
const MAX_LATE_TOGETHER: usize = 3;

impl Relay {
    /// A child has replied, and said that the labs at these places are late or missing.
    pub(super) fn handle_failure(
        &mut self,
        id: u64,
        from_lab: bool,
        troubled: &[(usize, Outcome)],
        now: Instant,
    ) {
        let (mut worth_retrying, mut shed) = (Vec::new(), Vec::new());
        let late = troubled.iter().filter(|(_, outcome)| *outcome == Outcome::Late).count();
        for &(place, outcome) in troubled {
            let retry = match outcome {
                // The gateway needs this count, which another node's refusal would replace.
                Outcome::Missing(Reason::Ahead(_) | Reason::AlsoRetired(_)) => false,
                // All nodes of a lab have one policy.
                Outcome::Missing(Reason::Declined(_)) => false,
                // Another node of the same lab may be in better shape.
                _ if from_lab => true,
                Outcome::Missing(Reason::Unreachable) => true,
                // The fault may lie in the path between the lab and one of its leaves.
                Outcome::Missing(Reason::Stalled) => !self.is_root,
                // The lab's other nodes may have dialled other leaves.
                Outcome::Missing(Reason::Behind) => !self.is_root,
                Outcome::Late => !self.is_root && late <= MAX_LATE_TOGETHER,
                _ => false,
            };
            worth_retrying.extend(retry.then_some(place));
            if outcome == Outcome::Missing(Reason::Overloaded) && !from_lab && !self.is_root {
                shed.push(place);
            }
        }
        let (mut dispatch, fanouts) = self.dispatch(now);
        let Some(fanout) = fanouts.get_mut(&id) else { return };
        // A lab that was hedged when it became suspect has had its chance on the other path by now.
        for &(place, outcome) in troubled {
            if outcome == Outcome::Missing(Reason::Stalled)
                && fanout.slots[place].progress == LabProgress::Late
                && fanout.slots[place].tries.len() > 1
            {
                fanout.record(place, outcome);
            }
        }
        dispatch.retry(id, fanout, &worth_retrying, from_lab);
        shed.sort_unstable();
        shed.dedup();
        dispatch.divert(id, fanout, &shed);
        for &(place, outcome) in troubled {
            let is_hoped_for = fanout.slots[place].awaits_any();
            match outcome {
                Outcome::Missing(Reason::Stalled) if is_hoped_for => {
                    fanout.record(place, Outcome::Late);
                }
                Outcome::Missing(
                    Reason::Ahead(_) | Reason::AlsoRetired(_) | Reason::Declined(_),
                ) => fanout.record(place, outcome),
                Outcome::Missing(_) if is_hoped_for => {}
                _ => fanout.record(place, outcome),
            }
        }
        self.note_unsent(id, now);
    }

    /// Finds the children that have been silent for too long. `lateness` is this node's own.
    pub(super) fn review_children(&mut self, now: Instant, lateness: Duration) {
        let mut worsened = Vec::new();
        for (&id, child) in &mut self.children.by_id {
            // After a pause here, the children's replies are waiting in the sockets.
            if lateness > HEARTBEAT {
                child.discount_own_pause(now, lateness);
            } else if child.review(now, &self.tuning) {
                worsened.push((id, child.health, child.is_lab()));
            }
        }
        for (id, health, is_lab) in worsened {
            if health == Health::Stalled {
                self.announce_at.get_or_insert(now + ROUTES_DELAY);
            }
            let reason = if is_lab { Reason::Stalled } else { Reason::Unreachable };
            self.work_around(id, (health == Health::Stalled).then_some(reason), now);
        }
    }

    pub(super) fn disconnect(&mut self, id: ChildId, now: Instant) {
        self.commands.push(Command::Disconnect(id));
        self.forget_child(id, Reason::Invalid, now);
    }

    pub(super) fn forget_child(&mut self, id: ChildId, reason: Reason, now: Instant) {
        self.children.set_routes(id, Vec::new());
        if self.children.by_id.remove(&id).is_some() {
            self.announce_at.get_or_insert(now + ROUTES_DELAY);
            self.work_around(id, Some(reason), now);
        }
    }

    /// Asks others for all that `child` owes. With a `verdict`, stops waiting for it too.
    fn work_around(&mut self, child: ChildId, verdict: Option<Reason>, now: Instant) {
        let ids: Vec<u64> = self.fanouts.keys().copied().collect();
        for id in ids {
            let (mut dispatch, fanouts) = self.dispatch(now);
            let Some(fanout) = fanouts.get_mut(&id) else { continue };
            let slots = fanout.slots.iter().enumerate();
            let owed: Vec<usize> =
                slots.filter(|(_, slot)| slot.awaits(child)).map(|(place, _)| place).collect();
            if owed.is_empty() {
                continue;
            }
            let is_unhedged = |place: &usize| {
                let tries = &fanout.slots[*place].tries;
                tries.iter().all(|&(tried, awaited)| tried == child || !awaited)
            };
            let unhedged: Vec<usize> = owed.iter().copied().filter(is_unhedged).collect();
            let is_gone = !dispatch.children.by_id.contains_key(&child);
            dispatch.retry(id, fanout, &unhedged, is_gone);

            for place in owed {
                let tries = &mut fanout.slots[place].tries;
                // A lab's other node that has fallen silent too is no reason to wait any longer.
                let may_answer = |other: ChildId| {
                    let other = dispatch.children.by_id.get(&other);
                    other.is_none_or(|other| !other.is_lab() || other.health == Health::Live)
                };
                let has_other = (tries.iter())
                    .any(|&(tried, awaited)| tried != child && awaited && may_answer(tried));
                if verdict.is_some() {
                    tries.iter_mut().for_each(|(tried, awaited)| *awaited &= *tried != child);
                    dispatch
                        .children
                        .by_id
                        .entry(child)
                        .and_modify(|child| child.complete(id, now));
                }
                if !has_other {
                    fanout.record(place, verdict.map_or(Outcome::Late, Outcome::Missing));
                }
            }
            self.note_unsent(id, now);
        }
    }
}

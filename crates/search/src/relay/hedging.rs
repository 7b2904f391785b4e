//! What a relay does when a path is slow or gone: hedge, retry, and in the end give the reason.

use std::time::{Duration, Instant};

use super::child::Health;
use super::fanout::Fanout;
use super::tier::{SecondTry, Tier};
use super::{HEARTBEAT, Relay, RelayOutput};
use crate::tuning::ms;
use crate::{Backlog, ChildId, Outcome, Reason};

/// When more labs than this are late at once, load is the likely cause, and hedges would add to it.
const MAX_LATE_TOGETHER: usize = 3;
/// Labs with this delay have little room for work that is sent twice.
const BUSY_AT: f64 = 0.1;
/// This is time enough for a verdict on a silent child, and for a second trip after that.
const AMPLE_TIME: Duration = ms(3000);
/// A child withdraws a route soon after its verdict, and from then on a second try is free.
const ROUTES_FOLLOW_WITHIN: Duration = ms(50);

/// Which of a relay's fan-outs are meant.
type Which = fn(&Fanout) -> bool;
const ALL: Which = |_| true;
const NEVER_SHED: Which = |fanout| !fanout.may_be_shed();

impl<T: Tier> Relay<T> {
    /// A child has replied, and said that the labs at these places are late or missing.
    pub(super) fn handle_failures(&mut self, id: u64, failures: &[(usize, Outcome)], now: Instant) {
        self.work_around(id, failures, Some(now + ROUTES_FOLLOW_WITHIN), now);
    }

    pub(super) fn reconsider_verdicts(&mut self, id: u64, now: Instant) {
        let Some(fanout) = self.fanouts.get_mut(&id) else { return };
        if let Some((_, failures)) = fanout.postponed.take_if(|(until, _)| *until <= now) {
            self.work_around(id, &failures, None, now);
            self.note_unsent(id, now);
        }
    }

    /// A verdict for which only the budget forbids a second try is put off until `later`, if given.
    fn work_around(
        &mut self,
        id: u64,
        failures: &[(usize, Outcome)],
        later: Option<Instant>,
        now: Instant,
    ) {
        let (mut dispatch, fanouts) = self.dispatch(now);
        let Some(fanout) = fanouts.get_mut(&id) else { return };
        // A child may be deaf, so its verdict ends the other tries only if they bear it out.
        for &(place, outcome) in failures {
            let (slot, stalled) = (&mut fanout.slots[place], Outcome::Missing(Reason::Stalled));
            let has_verdict =
                outcome == stalled || outcome == Outcome::Late && slot.was_called_stalled;
            // Any other second try is of another node.
            slot.was_called_stalled |=
                has_verdict && dispatch.tier.second_try(stalled) == Some(SecondTry::Hedge);
            if has_verdict && slot.is_late_wherever_awaited() {
                fanout.record(place, stalled);
            }
        }
        let late = failures.iter().filter(|(_, outcome)| *outcome == Outcome::Late).count();
        let is_crowd = |outcome| outcome == Outcome::Late && late > MAX_LATE_TOGETHER;
        for how in [SecondTry::Free, SecondTry::Hedge, SecondTry::OtherNode, SecondTry::OtherRegion]
        {
            let suits =
                |outcome| dispatch.tier.second_try(outcome) == Some(how) && !is_crowd(outcome);
            let suited = failures.iter().filter(|(_, outcome)| suits(*outcome));
            let places: Vec<usize> = suited.map(|(place, _)| *place).collect();
            dispatch.retry(fanout, &places, how);
        }
        for &(place, outcome) in failures {
            let is_hoped_for = fanout.slots[place].awaits_any();
            match outcome {
                Outcome::Missing(Reason::Stalled) if is_hoped_for => {
                    fanout.record(place, Outcome::Late);
                }
                Outcome::Missing(reason) if is_hoped_for && !reason.is_final() => {}
                Outcome::Missing(Reason::Stalled | Reason::PathStalled | Reason::Unreachable)
                    if let Some(later) = later
                        && dispatch.tier.second_try(outcome) == Some(SecondTry::Hedge)
                        && dispatch.untried_path(&fanout.slots[place]).is_some() =>
                {
                    fanout.postponed.get_or_insert((later, Vec::new())).1.push((place, outcome));
                }
                Outcome::Missing(Reason::SlowAndStalled)
                    if dispatch.tier.doubts_silence(
                        dispatch.children,
                        &fanout.slots[place],
                        now,
                    ) =>
                {
                    fanout.give_up(place, Reason::Overloaded);
                }
                Outcome::Missing(Reason::Unreachable) => {
                    let lab = fanout.slots[place].target.lab;
                    fanout.give_up(place, T::without_path(dispatch.children, lab));
                }
                _ => fanout.record(place, outcome),
            }
        }
    }

    /// Lets the tier look at the load, and hedges what a child owes once the tier avoids it.
    pub(super) fn review_load(&mut self, now: Instant) {
        let (before, were_all) = (self.children.avoided(), self.children.are_all_avoided());
        self.backlog = self.tier.review_load(&mut self.children, now);
        if self.children.are_all_avoided() != were_all {
            self.outputs.push(RelayOutput::RoutesChanged);
        }
        for id in self.children.avoided().into_iter().filter(|id| !before.contains(id)) {
            self.hedge(id, ALL, now);
        }
    }

    /// A slow lab may be silent for longer only because batches are shed, and hardly wait for it.
    /// Work that is never shed treats it as any other lab.
    pub(super) fn give_up_on_silent_slow_labs(&mut self, now: Instant) {
        let children = self.children.by_id.iter();
        let all = children.map(|(&id, child)| (id, child.health_unexcused(now, &self.tuning)));
        for (id, health) in all.filter(|(_, health)| *health != Health::Live).collect::<Vec<_>>() {
            if let Some(child) = self.children.by_id.get_mut(&id) {
                child.is_excused_from_probation = health == Health::Stalled;
            }
            self.report_silence(id, now);
            self.hedge(id, NEVER_SHED, now);
            self.stop_waiting(
                id,
                (health == Health::Stalled).then_some(T::SILENCE),
                NEVER_SHED,
                now,
            );
        }
    }

    /// Finds the children that have been silent for too long. `lateness` is this node's own.
    pub(super) fn review_children(&mut self, now: Instant, lateness: Duration) {
        let mut worsened = Vec::new();
        for (&id, child) in &mut self.children.by_id {
            // After a pause here, the children's replies are waiting in the sockets.
            if lateness > HEARTBEAT {
                child.discount_own_pause(now, lateness);
            } else if child.review(now, &self.tuning) {
                worsened.push((id, child.health == Health::Stalled));
                // No hedge will take a request to the lab's other leaves, so they must check it too.
                if child.checked.is_some() && child.health == Health::Suspect {
                    self.outputs.extend(child.routes.iter().map(|it| RelayOutput::Silent(it.lab)));
                }
            }
        }
        for (id, is_stalled) in worsened {
            self.outputs.extend(is_stalled.then_some(RelayOutput::RoutesChanged));
            let may_wait = !is_stalled && T::SILENCE == Reason::PathStalled;
            let backlog = self.backlog;
            self.hedge(id, |it| !(may_wait && waits_for_verdict(it, backlog, now)), now);
            self.stop_waiting(id, is_stalled.then_some(T::SILENCE), ALL, now);
        }
    }

    pub(super) fn forget_child(&mut self, id: ChildId, reason: Reason, now: Instant) {
        self.children.set_routes(id, Vec::new());
        if self.children.by_id.remove(&id).is_some() {
            self.outputs.push(RelayOutput::RoutesChanged);
            self.hedge(id, ALL, now);
            self.stop_waiting(id, Some(reason), ALL, now);
        }
    }

    /// Asks others for what only `child` owes.
    fn hedge(&mut self, child: ChildId, which: impl Fn(&Fanout) -> bool, now: Instant) {
        let how = if self.has_child(child) { SecondTry::Hedge } else { SecondTry::Free };
        let (mut dispatch, fanouts) = self.dispatch(now);
        for fanout in fanouts.values_mut().filter(|fanout| which(fanout)) {
            let mut places = fanout.owed_by(child);
            places.retain(|&place| fanout.slots[place].awaited().all(|other| other == child));
            dispatch.retry(fanout, &places, how);
        }
    }

    /// Reports the labs that nobody else may answer for: as late, or with a `verdict` as missing.
    fn stop_waiting(
        &mut self,
        child: ChildId,
        verdict: Option<Reason>,
        which: Which,
        now: Instant,
    ) {
        let meant = self.fanouts.values().filter(|fanout| which(fanout));
        for id in meant.map(|fanout| fanout.id).collect::<Vec<_>>() {
            let Some(fanout) = self.fanouts.get_mut(&id) else { continue };
            let owed = fanout.owed_by(child);
            for &place in &owed {
                // A lab's other node that has fallen silent too is no reason to wait any longer.
                let is_stalled = |other| {
                    let health = self.children.by_id.get(&other).map(|other| other.health);
                    T::SILENCE == Reason::Stalled && health > Some(Health::Live)
                };
                let slot = &mut fanout.slots[place];
                let has_other = slot.awaited().any(|other| other != child && !is_stalled(other));
                if verdict.is_some() {
                    slot.stop_awaiting(child);
                    self.children.complete(child, id);
                }
                let verdict = verdict.map(|reason| match reason {
                    Reason::Unreachable => T::without_path(&self.children, slot.target.lab),
                    _ => reason,
                });
                if !has_other {
                    fanout.record(place, verdict.map_or(Outcome::Late, Outcome::Missing));
                }
            }
            if !owed.is_empty() {
                self.note_unsent(id, now);
            }
        }
    }
}

/// A suspect aggregator has mostly just lost a packet, and a hedge then gives its labs the same work
/// twice. So work that can make a long queue is hedged only once the aggregator is on probation.
fn waits_for_verdict(fanout: &Fanout, backlog: Backlog, now: Instant) -> bool {
    let is_flood = fanout.params.priority.is_heavy() && backlog.delay() > BUSY_AT;
    fanout.may_be_shed() && (is_flood || fanout.expires > now + AMPLE_TIME)
}

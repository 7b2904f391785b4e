//! The tiers whose children are aggregators: regional aggregators, and gateways.

use std::time::{Duration, Instant};

use super::child::{Child, Health};
use super::children::Children;
use super::fanout::{Fanout, Slot};
use super::room::Room;
use super::tier::{AGGREGATOR_HOLD, Plan, SecondTry, Tier, Violation};
use crate::overload::backlog::{FULL_AT, KEEPING_UP, LAGGING_FULL_AT};
use crate::overload::lag::{AggregatorLoad, TOLERATED_LAG};
use crate::tuning::ms;
use crate::{Backlog, ChildId, MAX_LABS, Outcome, QuerySubset, Reason, Route, Target, Up};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum UpperTier {
    Regional,
    Gateway,
}

impl Tier for UpperTier {
    type Link = AggregatorLoad;
    const SILENCE: Reason = Reason::PathStalled;
    const PING_EVERY: Duration = ms(50);

    fn hold(&self) -> Duration {
        match self {
            UpperTier::Regional => AGGREGATOR_HOLD,
            UpperTier::Gateway => Duration::ZERO,
        }
    }

    /// A regional's own hedge comes first, and has time to be answered.
    fn overdue_after(&self) -> Duration {
        AGGREGATOR_HOLD + ms(if *self == UpperTier::Regional { 50 } else { 200 })
    }

    /// Otherwise the labs are slow themselves, and would only get the work twice.
    fn may_do_better(
        twin: &AggregatorLoad,
        own: &AggregatorLoad,
        _: Backlog,
        now: Instant,
    ) -> bool {
        own.path_lag(now) > 2 * twin.path_lag(now) + TOLERATED_LAG
    }

    fn send(
        &mut self,
        children: &mut Children<AggregatorLoad>,
        fanout: &mut Fanout,
        plan: Plan,
        now: Instant,
    ) -> Vec<usize> {
        let mut by_child: Vec<(ChildId, Vec<Target>)> = Vec::with_capacity(children.by_id.len());
        let ample = plan.len().min(3 * plan.len() / children.by_id.len().max(1));
        let mut room = Room::default();
        for (place, planned) in plan {
            let target = fanout.slots[place].target;
            let Some(child) = planned.and_then(|it| room.find(children, fanout, place, it, now))
            else {
                let is_spent = target.pin.is_spent() && !target.requires_lease(&fanout.params);
                match is_spent && !children.might_decline(target.lab, &fanout.params) {
                    true => fanout.spare(place),
                    false if fanout.slots[place].awaits_any() => {}
                    false if planned.is_some() => fanout.give_up(place, Reason::Overloaded),
                    false => fanout.give_up(place, Self::without_path(children, target.lab)),
                }
                continue;
            };
            let share = by_child.iter().position(|(id, _)| *id == child).unwrap_or_else(|| {
                by_child.push((child, Vec::with_capacity(ample)));
                by_child.len() - 1
            });
            by_child[share].1.push(target);
            fanout.slots[place].add_try(child, true);
        }
        for (id, targets) in by_child {
            let child = children.get_mut(id).expect("a plan names only present children");
            child.ask(fanout, targets.into(), QuerySubset::all(fanout.packed.clone()), now);
        }
        Vec::new()
    }

    /// A gateway hears only what a regional has checked.
    fn doubts_silence(&self, leaves: &Children<AggregatorLoad>, slot: &Slot, now: Instant) -> bool {
        *self == UpperTier::Regional && leaves.is_heard_elsewhere(slot, now)
    }

    fn second_try(&self, outcome: Outcome) -> Option<SecondTry> {
        use Reason::{Behind, Damaged, Invalid, Overloaded, SlowAndStalled, Stalled, Unproven};
        let is_of_one_node = matches!(
            outcome,
            Outcome::Late
                | Outcome::Missing(
                    Behind | Damaged | Invalid | Overloaded | SlowAndStalled | Stalled | Unproven
                )
        );
        match outcome {
            Outcome::Missing(Reason::Unreachable | Reason::PathStalled) => Some(SecondTry::Hedge),
            // A child's time ends with this node's, so a clock on that path has slipped.
            Outcome::Missing(Reason::Deadline) => Some(SecondTry::Free),
            // The lab may have upgraded another of its nodes, which even a leaf of second choice may
            // be alone in hearing. No lab was asked, so none gets the work twice.
            Outcome::Missing(Reason::Outdated) => Some(match self {
                UpperTier::Gateway => SecondTry::OtherRegion,
                UpperTier::Regional => SecondTry::Free,
            }),
            // Its child tries all of one region, but the lab's other nodes may dial another.
            _ if *self == UpperTier::Gateway => is_of_one_node.then_some(SecondTry::OtherRegion),
            // The fault may lie in the path between the lab and one of its leaves, and the lab's
            // other nodes may have dialled other leaves.
            Outcome::Late | Outcome::Missing(Stalled | Behind | Invalid) => Some(SecondTry::Hedge),
            Outcome::Missing(Overloaded | SlowAndStalled | Damaged | Unproven) => {
                Some(SecondTry::OtherNode)
            }
            _ => None,
        }
    }

    fn may_offer(_: &AggregatorLoad, routes: &[Route]) -> bool {
        routes.len() <= MAX_LABS
    }

    fn handle_pong(load: &mut AggregatorLoad, trip: Duration, lag: Duration, now: Instant) {
        load.handle_pong(lag, now);
        load.line.handle_pong(trip, lag, now);
    }

    fn before_frame(child: &mut Child<AggregatorLoad>, now: Instant) {
        if child.is_ping_due(now) {
            child.link.line.note_ping(now);
        }
    }

    fn handle_other(
        &mut self,
        load: &mut AggregatorLoad,
        message: Up,
        now: Instant,
    ) -> Result<(), Violation> {
        match message {
            Up::Backlog(backlog) => load.handle_backlog(backlog),
            Up::LateLinks(labs) if labs.len() <= MAX_LABS => load.links.handle_late(labs),
            Up::LinkLags(lags) if lags.len() <= MAX_LABS => load.links.handle_lags(lags, now),
            Up::Silent(lab) => load.links.handle_silent(lab, now),
            _ => return Err(Violation),
        }
        Ok(())
    }

    fn review_load(&mut self, children: &mut Children<AggregatorLoad>, now: Instant) -> Backlog {
        let at_work = children.by_id.iter().filter(|(id, _)| !is_relieved(children, **id, now));
        let loads = at_work.map(|(_, child)| &child.link);
        let parts = loads.clone().filter_map(|load| load.backlog(now)).collect();
        // A regional works around a lagging leaf, so only a gateway minds the lag of a few.
        let lagging = match self {
            UpperTier::Gateway => loads.filter_map(|it| it.lagging_backlog(now)).collect(),
            _ => Vec::new(),
        };
        // A lag that all of a regional's leaves have is its own, and no excuse for the last of them.
        let is_excuse = |child: &Child<_>| *self == UpperTier::Gateway || !child.is_avoided;
        let lag = |child: &Child<AggregatorLoad>| {
            Some(child.link.lag(now)? * u32::from(is_excuse(child)))
        };
        let mut lags = Vec::from_iter(children.by_id.values().filter_map(lag));
        lags.sort_unstable();
        let usual = lags[..lags.len() / 2].last().copied().unwrap_or_default();
        children.review_links(now);
        if *self == UpperTier::Regional {
            children.review_paths(now);
        }
        for child in children.by_id.values_mut() {
            // What most aggregators share is for the gateways to refuse.
            let shared = if *self == UpperTier::Gateway { usual } else { Duration::ZERO };
            child.link.line.steer(shared, now);
            if child.link.line.is_congested() {
                // Only pongs show that the queue has gone.
                child.keep_in_touch(now);
            }
            child.has_slow_links = child.link.links.is_avoided(now);
            // A congested one still gets what its twin has no room for.
            let is_lagging = child.link.review(usual, now) || child.link.line.is_congested();
            child.is_avoided = is_lagging || child.has_slow_links;
            child.is_still_late = child.is_avoided && child.link.line.has_queue(now);
        }
        if children.are_all_avoided() {
            for child in children.by_id.values_mut() {
                child.link.shorten_avoidance(now);
                // This node may get no work meanwhile, and must still wake to see the end of that.
                child.keep_in_touch(now);
            }
        }
        // One lab of several is never enough, although each of its regionals reports it.
        let one_in = |full_at| (children.lab_count() / 2).clamp(2, full_at);
        // Only a gateway refuses, so only there must a few labs that are asked not pass for them all.
        let idle = match self {
            UpperTier::Gateway => {
                children.by_id.keys().map(|&id| idle_labs(children, id, now)).sum()
            }
            UpperTier::Regional => 0,
        };
        let mut of_labs = Backlog::of_all(parts, idle, one_in(FULL_AT));
        // Just after a batch, the labs that kept up are not idle yet, and are no longer heard from.
        let loads = children.by_id.values().map(|child| &child.link);
        let behind: usize = loads.clone().map(|it| it.labs_behind(KEEPING_UP, now)).sum();
        let asked: usize = loads.map(|it| it.labs_asked(now)).sum();
        if *self == UpperTier::Gateway && behind <= (asked + idle) / one_in(FULL_AT) {
            of_labs = of_labs.at_most(KEEPING_UP);
        }
        let with_lag = Backlog::of_all(lagging, idle, one_in(LAGGING_FULL_AT));
        let are_all_avoided = children.are_all_avoided();
        // What a silent child owes is hedged from here.
        let is_in_use = |child: &Child<_>| {
            child.health == Health::Live && (are_all_avoided || !child.is_avoided)
        };
        let owing = children.by_id.values().filter(|child| child.load > 0 && is_in_use(child));
        let line_lag = owing.map(|child| child.link.line.lateness(now)).max().unwrap_or_default();
        if with_lag.delay() > of_labs.delay() { with_lag } else { of_labs }.with_line_lag(line_lag)
    }
}

/// Whether sound twins have taken over all of an aggregator's labs. They then tell of those labs' delay,
/// and what is left of this one's is its own, which no refusal would shorten.
fn is_relieved(children: &Children<AggregatorLoad>, id: ChildId, now: Instant) -> bool {
    let child = &children.by_id[&id];
    let is_at_work = |other| {
        let twin = &children.by_id[&other];
        other != id && !twin.is_avoided && twin.link.labs_asked(now) > 0
    };
    let is_taken_over = |route: &Route| {
        (child.is_avoided || Some(route.cost) > children.cost(route.lab))
            && children.offering(route.lab).any(is_at_work)
    };
    let mut up = child.routes.iter().filter(|route| route.cost < Route::DOWN).peekable();
    up.peek().is_some() && up.all(is_taken_over)
}

/// The labs that are up behind an aggregator, and that nobody has asked lately.
fn idle_labs(children: &Children<AggregatorLoad>, id: ChildId, now: Instant) -> usize {
    let child = &children.by_id[&id];
    let up = || child.routes.iter().filter(|route| route.cost < Route::DOWN);
    let asked = child.link.labs_asked(now);
    let is_in_use = |other| other != id && children.by_id[&other].link.labs_asked(now) > 0;
    let has_twin_in_use =
        || up().next().is_some_and(|it| children.best(it.lab, is_in_use).is_some());
    // If its work goes to its twin, that one counts the same labs.
    if child.is_avoided || child.health != Health::Live || asked == 0 && has_twin_in_use() {
        return 0;
    }
    up().count().saturating_sub(asked)
}

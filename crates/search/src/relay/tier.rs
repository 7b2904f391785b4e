//! What a relay leaves to its tier, which knows whether the children are labs or aggregators.

use std::time::{Duration, Instant};

use spectra::LabId;

use super::child::Child;
use super::children::Children;
use super::fanout::{Fanout, Slot};
use crate::overload::backlog::KEEPING_UP;
use crate::tuning::ms;
use crate::{Backlog, ChildId, Outcome, Reason, Reply, Route, Up};

pub(super) const AGGREGATOR_HOLD: Duration = ms(300);

/// For some of a fan-out's places: the child to ask, if there is one.
pub(crate) type Plan = Vec<(usize, Option<ChildId>)>;

/// How a lab that one child has failed is asked of another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SecondTry {
    /// The first try is over, and so cannot be adding to anyone's load.
    Free,
    /// Only within the budget for hedges, unless the paths that were tried are down.
    Hedge,
    /// Only if another path leads to another of the lab's nodes.
    OtherNode,
    /// Only if a child names another of the lab's nodes than those that were asked, or has a
    /// better way to it.
    OtherRegion,
}

/// The child sent something that no honest one would.
pub(crate) struct Violation;

pub(crate) trait Tier {
    /// What the tier keeps for each child.
    type Link;
    /// Why a silent child's labs are missing.
    const SILENCE: Reason;
    /// How often a child that is being asked anyway is pinged.
    const PING_EVERY: Duration;
    /// The dearest path that may lead to another of a lab's nodes. Above a leaf, a node's second
    /// choice leads to the same node as its first.
    const DEAREST_OTHER_NODE: u8 = 0;

    /// How long results are held back, to be merged with those of the labs not yet heard from.
    fn hold(&self) -> Duration {
        AGGREGATOR_HOLD
    }

    /// So long beyond the round trip, what a child still owes is [overdue](super::overdue).
    fn overdue_after(&self) -> Duration {
        AGGREGATOR_HOLD
    }

    /// Whether a `twin` may bring what is overdue on a child's `own` link. At a leaf it is another node.
    fn may_do_better(_twin: &Self::Link, _own: &Self::Link, backlog: Backlog, _: Instant) -> bool {
        backlog.delay() <= KEEPING_UP
    }

    /// When a new fan-out is split among the children.
    fn start_at(&mut self, _fanout: &Fanout, now: Instant) -> Instant {
        now
    }

    /// Carries out a plan, and returns the places that it has shed.
    fn send(
        &mut self,
        children: &mut Children<Self::Link>,
        fanout: &mut Fanout,
        plan: Plan,
        now: Instant,
    ) -> Vec<usize>;

    /// Why a lab is missing that none of the children who answer can reach.
    fn without_path(children: &Children<Self::Link>, lab: LabId) -> Reason {
        if children.has_silent_path(lab) { Self::SILENCE } else { Reason::Unreachable }
    }

    /// Whether one child's word that the slot's slow lab is silent may well be that child's fault.
    fn doubts_silence(&self, _: &Children<Self::Link>, _: &Slot, _now: Instant) -> bool {
        false
    }

    fn second_try(&self, outcome: Outcome) -> Option<SecondTry>;

    fn may_offer(link: &Self::Link, routes: &[Route]) -> bool;

    /// Sees each reply before it is merged, with its fan-out unless that has ended.
    fn vet(
        &mut self,
        _link: &mut Self::Link,
        _fanout: Option<&Fanout>,
        _reply: &Reply,
        _now: Instant,
    ) -> Result<(), Violation> {
        Ok(())
    }

    /// Takes in a pong that took so long a `trip`, which is `lag` longer than the round trip.
    fn handle_pong(_link: &mut Self::Link, _trip: Duration, _lag: Duration, _now: Instant) {}

    /// Takes in a lab's word that a request waits behind other researchers', in so long a `queue`.
    fn handle_gave_way(_link: &mut Self::Link, _id: u64, _queue: Duration, _now: Instant) {}

    /// Takes in a message that only one tier understands.
    fn handle_other(
        &mut self,
        link: &mut Self::Link,
        message: Up,
        now: Instant,
    ) -> Result<(), Violation>;

    /// May act on what a child's message has changed.
    fn after_message(&mut self, _child: &mut Child<Self::Link>, _now: Instant) {}

    /// Replies in the child's name, for the requests that were held back from it and will not be sent.
    fn take_refusals(_child: &mut Child<Self::Link>, _now: Instant) -> Vec<Reply> {
        Vec::new()
    }

    /// Drops the request of a costly fan-out that has ended, if it is still held back from the child.
    fn withdraw(_link: &mut Self::Link, _fanout: u64) {}

    /// This node has lost so much time, which is no delay of the child's.
    fn discount_own_pause(_link: &mut Self::Link, _pause: Duration) {}

    /// Looks at the children's load, and says how far behind their labs are.
    fn review_load(&mut self, children: &mut Children<Self::Link>, now: Instant) -> Backlog;

    /// May add to a child's frame as it leaves.
    fn before_frame(_child: &mut Child<Self::Link>, _now: Instant) {}

    /// May add to a fan-out's results as they go up.
    fn before_results(&mut self, _children: &Children<Self::Link>, _fanout: &mut Fanout) {}

    /// A fan-out has ended.
    fn forget(&mut self, _fanout: u64) {}
}

//! Hedging for a path that is slow, and never silent.
//!
//! A child on a thin link keeps sending something, so it is never suspect, and its pongs take longer
//! to show the queue than a batch can wait. But a child passes its results up after a fixed hold. What
//! it still owes after that is *overdue*, and is asked of another path while there is time for that.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::{Duration, Instant};

use super::Relay;
use super::extra_work::ExtraWorkBudget;
use super::fanout::LabProgress;
use super::tier::{SecondTry, Tier};
use crate::ChildId;
use crate::overload::company::LONG_BUDGET;
use crate::tuning::ms;

/// What a second try takes beyond its round trip, if all goes well.
const LEAST_TIME: Duration = ms(80);

pub(super) struct OverdueWatch {
    /// When each fan-out is looked at next, and when it is overdue at a child that is no way off.
    looks: BinaryHeap<Reverse<(Instant, u64, Instant)>>,
    /// Apart from that of the hedges for silence, which a few lost packets can use up.
    pub budget: ExtraWorkBudget,
}

impl OverdueWatch {
    pub fn new(budget: ExtraWorkBudget) -> OverdueWatch {
        OverdueWatch { looks: BinaryHeap::new(), budget }
    }
}

impl<T: Tier> Relay<T> {
    /// Its children have just been asked. Work with much time can wait until its path is avoided.
    pub(super) fn watch_for_overdue(&mut self, id: u64, now: Instant) {
        let Some(fanout) = self.fanouts.get(&id) else { return };
        if fanout.may_be_shed() && fanout.expires < now + LONG_BUDGET {
            let due = now + self.tier.overdue_after();
            self.overdue.looks.push(Reverse((due, id, due)));
        }
    }

    /// It needs no timer, since a child that is not silent has this node polled.
    pub(super) fn hedge_overdue(&mut self, now: Instant) {
        while let Some(&Reverse((look, id, due))) = self.overdue.looks.peek()
            && look <= now
        {
            self.overdue.looks.pop();
            let Some(fanout) = self.fanouts.get(&id) else { continue };
            // For each child: how many labs it was asked for, and those that only it can bring.
            let mut shares = BTreeMap::<ChildId, (usize, Vec<usize>)>::new();
            for (place, slot) in fanout.slots.iter().enumerate() {
                let Some((child, _)) = slot.tries().next() else { continue };
                let (asked, owed) = shares.entry(child).or_default();
                *asked += 1;
                if slot.progress == LabProgress::Awaited && slot.tries().eq([(child, true)]) {
                    owed.push(place);
                }
            }
            let (mut overdue, mut next_look) = (Vec::new(), None);
            for (child, (asked, owed)) in shares {
                let Some(child) = self.children.by_id.get(&child) else { continue };
                let due_here = due + child.round_trip();
                let has_time = due_here.max(now) + child.round_trip() + LEAST_TIME < fanout.expires;
                if !has_time || owed.is_empty() {
                    continue;
                } else if now < due_here {
                    next_look = crate::tuning::earlier(next_look, Some(due_here));
                } else if T::blames_path(&child.link, owed.len(), asked, self.backlog) {
                    overdue.extend(owed);
                }
            }
            self.overdue.looks.extend(next_look.map(|look| Reverse((look, id, due))));
            if self.overdue.budget.spend(overdue.len()) {
                let (mut dispatch, fanouts) = self.dispatch(now);
                fanouts.entry(id).and_modify(|it| dispatch.retry(it, &overdue, SecondTry::Free));
            }
        }
    }
}

//! Hedging for a path that is slow, and never silent.
//!
//! A child on a thin link keeps sending something, so it is never suspect, and it is avoided only
//! once its lag has lasted for longer than a batch can wait. But a child passes its results up after a fixed hold. What
//! it still owes after that is *overdue*, and is asked of another path while there is time for that.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use super::Relay;
use super::extra_work::ExtraWorkBudget;
use super::tier::{SecondTry, Tier};
use crate::overload::company::LONG_BUDGET;
use crate::tuning::{earlier, ms};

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
            let (mut overdue, mut next_look) = (Vec::new(), None);
            for (place, slot) in fanout.slots.iter().enumerate() {
                let mut awaited = slot.awaited().filter_map(|id| self.children.by_id.get(&id));
                let (true, Some(own), None) = (slot.is_open(), awaited.next(), awaited.next())
                else {
                    continue;
                };
                let due_here = due + own.round_trip();
                if due_here.max(now) + own.round_trip() + LEAST_TIME > fanout.expires {
                    continue;
                } else if now < due_here {
                    next_look = earlier(next_look, Some(due_here));
                } else if let Some((twin, true)) =
                    self.children.best(slot.target.lab, |id| !slot.has_tried(id))
                    && T::may_do_better(
                        &self.children.by_id[&twin].link,
                        &own.link,
                        self.backlog,
                        now,
                    )
                {
                    overdue.push(place);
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

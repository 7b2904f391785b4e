//! Sending a request's labs down the best paths, and down others when those fail.

use std::time::Instant;

use super::children::Children;
use super::extra_work::ExtraWorkBudget;
use super::fanout::{Fanout, Slot};
use super::tier::{Plan, SecondTry, Tier};
use crate::{ChildId, Reason};

/// What dispatching needs of a relay, borrowed apart from its fan-outs.
pub(super) struct Dispatcher<'a, T: Tier> {
    pub tier: &'a mut T,
    pub children: &'a mut Children<T::Link>,
    pub hedges: &'a mut ExtraWorkBudget,
    pub now: Instant,
}

impl<T: Tier> Dispatcher<'_, T> {
    /// Asks for every lab of a new fan-out, or says at once why that cannot be done.
    pub fn start(&mut self, fanout: &mut Fanout) {
        self.children.prefetch(fanout.slots.iter().map(|slot| slot.target.lab));
        let best = |lab| self.children.best(lab, |_| true).map(|(child, _)| child);
        let labs = fanout.slots.iter().map(|slot| slot.target.lab);
        let plan = labs.map(self.children.for_each_way(best)).enumerate().collect();
        self.send(fanout, plan);
        // A slow node is soon given up, which must not cost the lab its coverage if it has another.
        let slow = fanout.slow.clone();
        self.retry(fanout, &slow, SecondTry::Free);
    }

    /// Asks again for the open labs at `places` that are up on a path not yet tried.
    pub fn retry(&mut self, fanout: &mut Fanout, places: &[usize], how: SecondTry) {
        let plan = places.iter().filter_map(|&place| {
            let slot = Some(&fanout.slots[place]).filter(|slot| slot.is_open())?;
            let (lab, is_untried) = (slot.target.lab, |id| !slot.has_tried(id));
            let child = match how {
                SecondTry::OtherNode if slot.awaits_any() => None,
                SecondTry::OtherRegion => {
                    let is_tried = |id| slot.has_tried(id);
                    let other = self.children.other_region(lab, is_tried);
                    other.or_else(|| self.children.cheaper(lab, is_tried))
                }
                SecondTry::OtherNode => {
                    self.children.other_node(lab, T::DEAREST_OTHER_NODE, is_untried)
                }
                _ => self.untried_path(slot),
            };
            Some((place, Some(child?)))
        });
        let mut plan: Plan = plan.collect();
        plan.sort_unstable();
        plan.dedup();
        if how == SecondTry::Hedge {
            // Paths that are down get no new work, so only what they owed can be moved for free.
            let is_free = |&(place, _): &(usize, _)| {
                let slot = &fanout.slots[place];
                slot.tries().all(|(child, _)| self.children.is_down(child, slot.target.lab))
            };
            if !self.hedges.spend(plan.iter().filter(|it| !is_free(it)).count()) {
                plan.retain(is_free);
            }
        }
        if !plan.is_empty() {
            self.send(fanout, plan);
        }
    }

    /// The best child that has not been asked for the slot's lab, if the lab is up that way.
    pub fn untried_path(&self, slot: &Slot) -> Option<ChildId> {
        let best = self.children.best(slot.target.lab, |id| !slot.has_tried(id));
        best.filter(|&(_, is_up)| is_up).map(|(id, _)| id)
    }

    fn send(&mut self, fanout: &mut Fanout, plan: Plan) {
        let shed = self.tier.send(self.children, fanout, plan, self.now);
        self.retry(fanout, &shed, SecondTry::OtherNode);
        for place in shed {
            let slot = &mut fanout.slots[place];
            let shed_for = slot.tries().filter(|(_, is_awaited)| !is_awaited);
            let is_silent = (shed_for.filter_map(|(id, _)| self.children.by_id.get(&id)))
                .all(|node| node.is_excused_from_probation);
            slot.was_shed |= !is_silent;
            if !slot.awaits_any() {
                let reason = if is_silent { Reason::SlowAndStalled } else { Reason::Overloaded };
                fanout.give_up(place, reason);
            }
        }
    }
}

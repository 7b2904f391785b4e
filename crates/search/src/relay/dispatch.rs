//! Sending a request's labs down the best paths, and down others when those fail.

use std::time::{Duration, Instant};

use smallvec::{SmallVec, smallvec};

use super::child::{Child, ChildId};
use super::children::Children;
use super::fanout::Fanout;
use super::shedding::Offer;
use super::ticks::Ticks;
use crate::extra_work::ExtraWorkBudget;
use crate::outlines::Outlines;
use crate::priority::Demand;
use crate::{Down, Outcome, QuerySubset, Reason, Request, Target, relative_cost};

/// A child that owes this many (query entry, lab) pairs is seconds behind, and gets no more.
const MAX_LAB_LOAD: usize = 200_000;

/// A request with less time than this cannot afford a whole tick.
const SHORT_BUDGET: Duration = Duration::from_millis(150);

/// What dispatching needs of a relay, borrowed apart from its fan-outs.
pub(super) struct Dispatch<'a> {
    pub children: &'a mut Children,
    pub outlines: &'a mut Outlines,
    pub ticks: &'a mut Ticks,
    pub hedges: &'a mut ExtraWorkBudget,
    pub demand: &'a mut Demand,
    pub ceilings_from: u32,
    pub now: Instant,
}

impl Dispatch<'_> {
    /// Asks for every lab of a new fan-out, or says at once why that cannot be done.
    pub fn start(&mut self, id: u64, fanout: &mut Fanout) {
        let mut plan = Vec::with_capacity(fanout.slots.len());
        for place in 0..fanout.slots.len() {
            let lab = fanout.slots[place].target.lab;
            plan.push((place, self.children.best(lab, |_| true).map(|(child, _)| child)));
        }
        self.send(id, fanout, plan);
    }

    /// Asks again for the open labs at `places` that are up on a path not yet tried. That is
    /// free only if the first try `is_lost`, and so cannot be adding to anyone's load.
    pub fn retry(&mut self, id: u64, fanout: &mut Fanout, places: &[usize], is_lost: bool) {
        let plan = places.iter().filter_map(|&place| {
            let slot = &fanout.slots[place];
            let (child, is_up) = self.children.best(slot.target.lab, |id| !slot.has_tried(id))?;
            (is_up && slot.is_open()).then_some((place, Some(child)))
        });
        let mut plan: Vec<_> = plan.collect();
        plan.sort_unstable();
        plan.dedup();
        if !plan.is_empty() && (is_lost || self.hedges.spend(plan.len())) {
            self.send(id, fanout, plan);
        }
    }

    /// Asks other nodes of the labs at `places`, where one node has shed the request.
    pub fn divert(&mut self, id: u64, fanout: &mut Fanout, places: &[usize]) {
        let plan = places.iter().filter_map(|&place| {
            let slot = &fanout.slots[place];
            let child = self.children.other_node(slot.target.lab, |id| !slot.has_tried(id))?;
            (slot.is_open() && !slot.awaits_any()).then_some((place, Some(child)))
        });
        let plan: Vec<_> = plan.collect();
        if !plan.is_empty() {
            self.send(id, fanout, plan);
        }
    }

    fn send(&mut self, id: u64, fanout: &mut Fanout, plan: Vec<(usize, Option<ChildId>)>) {
        let (params, packed) = (fanout.params.clone(), fanout.packed.clone());
        let expires = fanout.expires;
        let is_first_wave = fanout.is_first_wave;
        // A retry has lost time already.
        let is_urgent = is_first_wave
            || expires < self.now + SHORT_BUDGET
            || fanout.slots.iter().any(|slot| !slot.tries.is_empty());
        let request = |child: &Child, sent, targets, entries| {
            let budget_ms = child.budget(sent, expires).as_millis() as u32;
            Down::Request(Request {
                id,
                budget_ms,
                is_first_wave,
                params: params.clone(),
                targets,
                entries,
            })
        };
        let routing = self.outlines.route(&packed, &params, self.ceilings_from);
        let mut by_aggregator: Vec<(ChildId, SmallVec<[Target; 1]>)> = Vec::new();
        let (cost, mut shed) = (relative_cost(&params.options), Vec::new());
        let may_shed = !self.outlines.is_empty() && !params.is_costly() && !packed.is_empty();
        let work = cost * (packed.len() * plan.len()) as f64;
        let percentile = may_shed.then(|| self.demand.add(params.priority, work, self.now));

        for (place, child_id) in plan {
            let target = fanout.slots[place].target;
            let might_decline = self.children.might_decline(target.lab, &params);
            let child = child_id.and_then(|id| Some((id, self.children.by_id.get_mut(&id)?)));
            let (child_id, child, sent) = match child {
                Some((child_id, child)) if !child.is_lab() => {
                    match by_aggregator.iter_mut().find(|(id, _)| *id == child_id) {
                        Some((_, targets)) => targets.push(target),
                        None => by_aggregator.push((child_id, smallvec![target])),
                    }
                    (child_id, child, self.now)
                }
                lab_or_none => {
                    let entries = self.outlines.choose(&routing, &packed, &params, target);
                    if entries.is_empty() && !target.requires_lease(&params) && !might_decline {
                        fanout.record(place, Outcome::Covered);
                        continue;
                    }
                    let Some((child_id, child)) = lab_or_none else {
                        let is_connected = self.children.is_connected(target.lab);
                        let reason =
                            if is_connected { Reason::Stalled } else { Reason::Unreachable };
                        fanout.give_up(place, reason);
                        continue;
                    };
                    let tick = self.ticks.next(is_urgent, self.now);
                    let offer = percentile.map(|percentile| Offer {
                        id,
                        spectra: entries.len(),
                        work: cost * entries.len() as f64,
                        percentile,
                        due: tick + child.round_trip(),
                        expires,
                    });
                    if child.load > MAX_LAB_LOAD
                        || offer.is_some_and(|offer| !child.shedder.admit(&offer, self.now))
                    {
                        child.note_shed(self.now);
                        fanout.slots[place].tries.push((child_id, false));
                        shed.push(place);
                        continue;
                    }
                    fanout.note_asked(
                        place,
                        may_shed && (target.is_slow || child.shedder.is_erratic()),
                    );
                    child.post(request(child, tick, smallvec![target], entries), tick);
                    (child_id, child, tick)
                }
            };
            // Costly work waits behind all other work at a lab, and so must not make it look full.
            child.add_outstanding(id, if params.is_costly() { 1 } else { packed.len() }, sent);
            fanout.slots[place].tries.push((child_id, true));
        }
        for (child_id, targets) in by_aggregator {
            if let Some(child) = self.children.by_id.get_mut(&child_id) {
                child.post(
                    request(child, self.now, targets, QuerySubset::all(packed.clone())),
                    self.now,
                );
            }
        }
        self.divert(id, fanout, &shed);
        for place in shed {
            if !fanout.slots[place].awaits_any() {
                fanout.give_up(place, Reason::Overloaded);
            }
        }
    }
}

//! All links downward, and which of them is the best way to each lab.

use std::time::Instant;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spectra::LabId;

use super::child::{Child, ChildId, Health};
use crate::{BatchParams, CatchUpHint, Down, Guard, Route};

/// A suspect child is worse than any path that is up, and better than none.
const SUSPECT_COST: u8 = Route::DOWN - 1;

#[derive(Default)]
pub(super) struct Children {
    pub by_id: FxHashMap<ChildId, Child>,
    /// A lab stays listed after its last link is gone, since its ceilings are still known.
    paths: FxHashMap<LabId, SmallVec<[(ChildId, u8); 4]>>,
    /// The latest word on each lab. Its paths differ only while a change is on its way up.
    guards: FxHashMap<LabId, Guard>,
}

impl Children {
    pub fn set_routes(&mut self, id: ChildId, routes: Vec<Route>) {
        let Some(child) = self.by_id.get_mut(&id) else { return };
        for route in &child.routes {
            self.paths.entry(route.lab).or_default().retain(|(through, _)| *through != id);
        }
        for route in &routes {
            self.paths.entry(route.lab).or_default().push((id, route.cost));
            if route.cost < Route::DOWN || !self.guards.contains_key(&route.lab) {
                self.guards.insert(route.lab, route.guard);
            }
        }
        child.routes = routes;
    }

    /// The cheapest child for `lab` that `allowed` lets through and that is not on probation, and
    /// whether the lab is up that way. Among equals, the least burdened.
    pub fn best(&self, lab: LabId, allowed: impl Fn(ChildId) -> bool) -> Option<(ChildId, bool)> {
        let paths = self.paths.get(&lab)?.iter().filter(|(id, _)| allowed(*id));
        let rated = paths.filter_map(|&(id, cost)| {
            let child = &self.by_id[&id];
            match child.health {
                Health::Live => Some((cost, child.weighted_load(), id)),
                Health::Suspect => Some((cost.max(SUSPECT_COST), child.weighted_load(), id)),
                Health::Stalled => None,
            }
        });
        rated.min().map(|(cost, _, id)| (id, cost < SUSPECT_COST))
    }

    /// Whether only the lab itself can say if it allows the search.
    pub fn might_decline(&self, lab: LabId, params: &BatchParams) -> bool {
        match self.guards.get(&lab) {
            None | Some(Guard::None) => false,
            Some(Guard::NonStandard) => !params.options.is_standard(),
            Some(Guard::Any) => true,
        }
    }

    /// The least burdened child that `allowed` lets through, and that is the first choice of one of
    /// the lab's nodes. Any dearer path leads to one of the same nodes.
    pub fn other_node(&self, lab: LabId, allowed: impl Fn(ChildId) -> bool) -> Option<ChildId> {
        let paths = self.paths.get(&lab)?.iter();
        let first_choices = paths.filter(|&&(id, cost)| {
            cost == 0 && allowed(id) && self.by_id[&id].health == Health::Live
        });
        first_choices.map(|&(id, _)| id).min_by_key(|id| self.by_id[id].weighted_load())
    }

    /// Goes down every path, since each of the lab's nodes may be behind.
    pub fn hint_catch_up(&mut self, catch_up_hint: &CatchUpHint, now: Instant) {
        for (id, _) in self.paths.get(&catch_up_hint.lab).into_iter().flatten() {
            let child = self.by_id.get_mut(id).filter(|child| child.health != Health::Stalled);
            child
                .into_iter()
                .for_each(|child| child.post(Down::CatchUpHint(catch_up_hint.clone()), now));
        }
    }

    /// Whether one of the lab's own nodes is connected here.
    pub fn is_connected(&self, lab: LabId) -> bool {
        let paths = self.paths.get(&lab);
        paths.is_some_and(|paths| paths.iter().any(|(id, _)| self.by_id[id].is_lab()))
    }

    /// What this node offers its own parents.
    pub fn routes(&self) -> Vec<Route> {
        let cost = |&(id, cost): &(ChildId, u8)| match self.by_id[&id].health {
            Health::Stalled => Route::DOWN,
            Health::Live | Health::Suspect => cost,
        };
        let routes = self.paths.iter().map(|(&lab, paths)| Route {
            lab,
            cost: paths.iter().map(cost).min().unwrap_or(Route::DOWN),
            guard: self.guards.get(&lab).copied().unwrap_or_default(),
        });
        routes.collect()
    }
}

//! All links downward, and which of them is the best way to each lab.

use std::cell::OnceCell;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use spectra::LabId;

use super::child::{Child, Health};
use super::ways::Ways;
use crate::tuning::ms;
use crate::{BatchParams, CatchUpHint, ChildId, Down, GuardedSearches, Route, Work};

/// A suspect child is worse than any path that is up, and better than none.
const SUSPECT_COST: u8 = Route::DOWN - 1;
/// An avoided child is worse than a lab's second choice of path.
const AVOIDED_COST: u8 = 2;
/// The usual round trip between a lab that is abroad and its leaf.
const WAY_ABROAD: Duration = ms(120);
/// Round trips are compared in such steps, so that twins count as equally far.
const DISTANCE_STEP_MS: u128 = 25;
/// With fewer labs than this for each child, sorting them into ways does not pay.
const LABS_FOR_WAYS: usize = 4;

/// What one child offers for one lab.
#[derive(Clone, Copy)]
struct Path {
    child: ChildId,
    cost: u8,
    node: u32,
    guard: GuardedSearches,
    is_abroad: bool,
}

pub(crate) struct Children<Link> {
    /// Between polls, a child is changed only through [`Children::get_mut`].
    pub by_id: FxHashMap<ChildId, Child<Link>>,
    /// Those whose timers may have moved since the latest poll.
    changed: Vec<ChildId>,
    /// A lab stays listed after its last link is gone, since its ceilings are still known.
    paths: FxHashMap<LabId, SmallVec<[Path; 4]>>,
    /// Worked out from the paths when it is first needed.
    ways: OnceCell<Ways>,
    /// The latest word on each lab. Its paths differ only while a change is on its way up.
    guards: FxHashMap<LabId, GuardedSearches>,
    /// The labs that are stalled behind one child and up behind another, and since when they are covered.
    pub(super) disputed: FxHashMap<LabId, Option<Instant>>,
}

impl<Link> Default for Children<Link> {
    fn default() -> Self {
        let (by_id, changed, paths, ways, guards, disputed) = Default::default();
        Children { by_id, changed, paths, ways, guards, disputed }
    }
}

impl<Link> Children<Link> {
    pub fn insert(&mut self, id: ChildId, child: Child<Link>) {
        self.by_id.insert(id, child);
        self.changed.push(id);
    }

    pub fn get_mut(&mut self, id: ChildId) -> Option<&mut Child<Link>> {
        let child = self.by_id.get_mut(&id)?;
        if self.changed.get(child.place_among_changed) != Some(&id) {
            child.place_among_changed = self.changed.len();
            self.changed.push(id);
        }
        Some(child)
    }

    /// The children that may have changed since the last call, some perhaps twice.
    pub fn take_changed(&mut self) -> impl Iterator<Item = &Child<Link>> {
        self.changed.drain(..).filter_map(|id| self.by_id.get(&id))
    }

    /// Queues a message for a child, unless it is gone.
    pub fn post(&mut self, id: ChildId, message: Down, now: Instant) {
        if let Some(child) = self.get_mut(id) {
            child.post(message, now);
        }
    }

    /// One lab's outcome is no longer owed by a child, unless it is gone.
    pub fn complete(&mut self, id: ChildId, fanout: u64) {
        if let Some(child) = self.get_mut(id) {
            child.complete(fanout);
        }
    }

    /// Stops offering a lab that no child offers, and says whether it did.
    pub fn forget(&mut self, lab: LabId) -> bool {
        let is_gone = self.paths.get(&lab).is_some_and(|paths| paths.is_empty());
        if is_gone {
            self.paths.remove(&lab);
            self.guards.remove(&lab);
        }
        is_gone
    }

    /// Whether the child has left a request unanswered for too long.
    pub fn is_stalled(&self, id: ChildId) -> bool {
        self.by_id.get(&id).is_some_and(|child| child.health == Health::Stalled)
    }

    /// The labs that any child has ever offered.
    pub fn lab_count(&self) -> usize {
        self.paths.len()
    }

    pub fn round_trip(&self, id: ChildId) -> Option<Duration> {
        self.by_id.get(&id).map(Child::round_trip)
    }

    /// Those that are on probation count as avoided, if any is.
    pub fn are_all_avoided(&self) -> bool {
        let mut all = self.by_id.values();
        all.clone().any(|child| child.is_avoided)
            && all.all(|child| child.is_avoided || child.health == Health::Stalled)
    }

    pub fn avoided(&self) -> Vec<ChildId> {
        self.by_id.iter().filter(|(_, child)| child.is_avoided).map(|(&id, _)| id).collect()
    }

    /// That of the child by which `lab` would be asked, and the long way on if the lab is abroad.
    pub fn round_trip_toward(&self, lab: LabId) -> Option<Duration> {
        self.best_path(lab, |_| true).map(|(path, _)| self.length_of(path))
    }

    fn length_of(&self, path: &Path) -> Duration {
        self.by_id[&path.child].round_trip() + WAY_ABROAD * u32::from(path.is_abroad)
    }

    /// Whether `lab` is up, and at most `round_trip` away.
    pub fn is_within(&self, lab: LabId, round_trip: Duration) -> bool {
        let best = self.best_path(lab, |_| true);
        best.is_some_and(|(path, is_up)| is_up && self.length_of(path) <= round_trip)
    }

    pub fn set_routes(&mut self, id: ChildId, routes: Vec<Route>) {
        let Some(child) = self.by_id.get_mut(&id) else { return };
        self.ways.take();
        for route in &child.routes {
            self.paths.entry(route.lab).or_default().retain(|path| path.child != id);
        }
        for route in &routes {
            let paths = self.paths.entry(route.lab).or_default();
            let Route { cost, node, guard, is_abroad, .. } = *route;
            paths.push(Path { child: id, cost, node, guard, is_abroad });
            let guard = self.guards.entry(route.lab).or_insert(route.guard);
            if route.cost < Route::DOWN {
                *guard = route.guard;
            } else if paths.iter().all(|path| path.cost >= Route::DOWN) {
                // Nobody can tell which path heard the lab last.
                *guard = route.guard.max(*guard);
            }
        }
        child.routes = routes;
    }

    /// For a `question` about a lab's best path that is put for many labs in a row.
    pub fn for_each_way<Answer: Copy>(
        &self,
        question: impl Fn(LabId) -> Answer,
    ) -> impl Fn(LabId) -> Answer {
        self.ways().unwrap_or(Ways::NONE).remember(question)
    }

    /// Absent if few labs share one, as at a leaf, or if a lab's best path rests on more than its way.
    fn ways(&self) -> Option<&Ways> {
        let are_shared = self.paths.len() >= LABS_FOR_WAYS * self.by_id.len()
            && self.by_id.values().all(|child| child.shunned_until.is_empty());
        let up = self.paths.iter().filter(|(_, all)| all.iter().all(|it| it.cost < Route::DOWN));
        let way = |path: &Path| (path.child, path.cost, path.is_abroad);
        let labs = up.map(|(&lab, all)| (lab, SmallVec::<[_; 4]>::from_iter(all.iter().map(way))));
        are_shared.then(|| self.ways.get_or_init(|| Ways::of(labs)))
    }

    /// Brings these labs' paths into the processor's cache. In one tight loop the waits for memory overlap.
    pub fn prefetch(&self, labs: impl Iterator<Item = LabId>) {
        if self.ways().is_some() {
            return;
        }
        let paths = labs.filter_map(|lab| self.paths.get(&lab));
        std::hint::black_box(paths.map(SmallVec::len).sum::<usize>());
    }

    /// The cheapest child for `lab` that `allowed` lets through and that is not on probation, and
    /// whether the lab is up that way. Among equals, the nearest if the lab is abroad, and then the
    /// least loaded.
    pub fn best(&self, lab: LabId, allowed: impl Fn(ChildId) -> bool) -> Option<(ChildId, bool)> {
        self.best_path(lab, allowed).map(|(path, is_up)| (path.child, is_up))
    }

    fn best_path(&self, lab: LabId, allowed: impl Fn(ChildId) -> bool) -> Option<(&Path, bool)> {
        let paths = self.paths.get(&lab)?.iter().filter(|path| allowed(path.child));
        // A child that lost the lab before it blocked somebody would still rule it out by its bins.
        let paths = paths
            .filter(|path| path.cost < Route::DOWN || Some(&path.guard) >= self.guards.get(&lab));
        let rated = paths.filter_map(|path @ &Path { child: id, cost, .. }| {
            let child = &self.by_id[&id];
            let is_avoided = child.is_avoided || child.shunned_until.contains_key(&lab);
            let cost = match child.health {
                Health::Live if is_avoided && cost < SUSPECT_COST => {
                    (cost + (AVOIDED_COST << u8::from(child.is_still_late))).min(SUSPECT_COST - 1)
                }
                Health::Live => cost,
                Health::Suspect => cost.max(SUSPECT_COST),
                Health::Stalled => return None,
            };
            let distance = || (child.round_trip().as_millis() / DISTANCE_STEP_MS) as u8;
            Some(((cost, path.is_abroad.then(distance), child.load, id), path))
        });
        rated
            .min_by_key(|&(rating, _)| rating)
            .map(|((cost, ..), path)| (path, cost < SUSPECT_COST))
    }

    /// The children that answer, and behind which `lab` is up.
    pub fn offering(&self, lab: LabId) -> impl Iterator<Item = ChildId> {
        let up = self.paths.get(&lab).into_iter().flatten().filter(|path| path.cost < Route::DOWN);
        up.map(|path| path.child).filter(|id| self.by_id[id].health == Health::Live)
    }

    pub(super) fn leading_to(&self, lab: LabId) -> impl Iterator<Item = &Child<Link>> {
        self.paths.get(&lab).into_iter().flatten().map(|path| &self.by_id[&path.child])
    }

    /// The children that call `lab` stalled.
    pub fn stalled_at(&self, lab: LabId) -> impl Iterator<Item = ChildId> {
        let paths = self.paths.get(&lab).into_iter().flatten();
        paths.filter(|path| path.cost == Route::DOWN).map(|path| path.child)
    }

    /// Whether the child is on probation, or no longer offers `lab` as up.
    pub fn is_down(&self, id: ChildId, lab: LabId) -> bool {
        let path = self.paths.get(&lab).into_iter().flatten().find(|path| path.child == id);
        path.is_none_or(|path| {
            path.cost >= Route::DOWN || self.by_id[&id].health == Health::Stalled
        })
    }

    /// Whether only the lab itself can say if it allows the search. One that has not been heard of
    /// since this node started may block anyone. A gateway's own question is always for the lab itself.
    pub fn might_decline(&self, lab: LabId, params: &BatchParams) -> bool {
        match self.guards.get(&lab) {
            // No tier knows who gets a lab's sightings.
            _ if matches!(params.work, Work::LeaseRefresh | Work::Sightings(_)) => true,
            Some(GuardedSearches::None) => false,
            Some(GuardedSearches::NonStandard) => !params.options.is_standard(),
            None | Some(GuardedSearches::Any) => true,
        }
    }

    /// The least loaded child that `allowed` lets through, among those that offer the lab for at most
    /// `dearest`.
    pub fn other_node(
        &self,
        lab: LabId,
        dearest: u8,
        allowed: impl Fn(ChildId) -> bool,
    ) -> Option<ChildId> {
        let paths = self.paths.get(&lab)?;
        let is_tried = |node| paths.iter().any(|path| path.node == node && !allowed(path.child));
        let usable = paths.iter().filter(|&&Path { child: id, cost, node, .. }| {
            let child = &self.by_id[&id];
            // A leaf with slow links may have handed this very node over to its twin.
            let is_futile = child.has_slow_links && is_tried(node);
            cost <= dearest && allowed(id) && child.health == Health::Live && !is_futile
        });
        usable.map(|path| path.child).min_by_key(|id| self.by_id[id].load)
    }

    /// The best child that is up and leads to none of the nodes behind the children that were `tried`.
    pub fn other_region(&self, lab: LabId, tried: impl Fn(ChildId) -> bool) -> Option<ChildId> {
        let paths = self.paths.get(&lab)?;
        let is_tried = |node| paths.iter().any(|path| path.node == node && tried(path.child));
        let is_new = |id| paths.iter().any(|path| path.child == id && !is_tried(path.node));
        self.best(lab, is_new).filter(|&(_, is_up)| is_up).map(|(id, _)| id)
    }

    /// The best child that is up, if it offers the lab for less than all that were `tried`. A regional
    /// whose own lines are congested sheds what its twin can serve.
    pub fn cheaper(&self, lab: LabId, tried: impl Fn(ChildId) -> bool) -> Option<ChildId> {
        let (best, is_up) = self.best_path(lab, |id| !tried(id))?;
        let mut others = self.paths[&lab].iter().filter(|path| tried(path.child));
        (is_up && others.all(|path| path.cost > best.cost)).then_some(best.child)
    }

    /// Goes down every path, since each of the lab's nodes may be behind.
    pub fn hint_catch_up(&mut self, catch_up_hint: &CatchUpHint, now: Instant) {
        for Path { child: id, .. } in
            self.paths.get(&catch_up_hint.lab).cloned().unwrap_or_default()
        {
            if self.by_id[&id].health != Health::Stalled {
                self.post(id, Down::CatchUpHint(catch_up_hint.clone()), now);
            }
        }
    }

    /// Whether the lab was connected behind a child that has since fallen silent.
    pub fn has_silent_path(&self, lab: LabId) -> bool {
        let mut paths = self.paths.get(&lab).into_iter().flatten();
        paths.any(|path| path.cost < Route::GONE && self.by_id[&path.child].health != Health::Live)
    }

    /// What this node offers the lab for. Absent if no child has ever offered it.
    pub fn cost(&self, lab: LabId) -> Option<u8> {
        self.offer(lab).map(|(cost, ..)| cost)
    }

    /// The cheapest path's cost, whether it is abroad, and its node. Twins name the same node among equals.
    fn offer(&self, lab: LabId) -> Option<(u8, bool, u32)> {
        let rate = |path: &Path| match self.by_id[&path.child].health {
            Health::Stalled => (path.cost.max(Route::DOWN), path.is_abroad, path.node),
            Health::Live | Health::Suspect => (path.cost, path.is_abroad, path.node),
        };
        Some(self.paths.get(&lab)?.iter().map(rate).min().unwrap_or((Route::GONE, false, 0)))
    }

    /// What this node offers its own parents.
    pub fn routes(&self) -> impl Iterator<Item = Route> {
        // If all children lag, the fault may be this node's own, and its twin should have the work.
        let surcharge = u8::from(self.are_all_avoided());
        self.guards.iter().filter_map(move |(&lab, &guard)| {
            let (cost, is_abroad, node) = self.offer(lab)?;
            let cost = cost.max(cost.saturating_add(surcharge).min(SUSPECT_COST - 1));
            Some(Route { lab, cost, guard, node, is_abroad })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lab_abroad_is_asked_by_the_nearer_way_and_in_no_first_wave() {
        let (lab, start, mut children) = (LabId(0), Instant::now(), Children::default());
        for (id, round_trip) in [(0, 200), (1, 20)] {
            let mut child = Child::new((), Duration::ZERO, start);
            child.handle_pong(0, start + ms(round_trip));
            child.load = id as usize;
            children.insert(ChildId(id), child);
            children.set_routes(ChildId(id), vec![Route { is_abroad: true, ..Route::new(lab, 0) }]);
        }
        assert_eq!(children.best(lab, |_| true), Some((ChildId(1), true)));
        assert!(!children.is_within(lab, ms(50)));
    }

    #[test]
    fn a_leaf_with_slow_links_gets_a_second_try_only_for_another_node() {
        let (lab, [tried, slow]) = (LabId(0), [0, 1].map(ChildId));
        for (node, expected) in [(0, None), (1, Some(slow))] {
            let mut children = Children::default();
            for (id, node) in [(tried, 0), (slow, node)] {
                let mut child = Child::new((), Duration::ZERO, Instant::now());
                child.has_slow_links = id == slow;
                children.insert(id, child);
                children.set_routes(id, vec![Route { node, ..Route::new(lab, 0) }]);
            }
            assert_eq!(children.other_node(lab, 0, |id| id != tried), expected);
        }
    }
}

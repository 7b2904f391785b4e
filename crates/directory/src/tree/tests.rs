//! Labs' plans and one registry, on a clock of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tokio::sync::watch;

use super::link::Handle;
use super::plan::Plan;
use super::ranking::Learnt;
use super::registry::{Registry, with_host};
use super::*;
use crate::Replicas;

const STEP: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq)]
enum Leaf {
    Well,
    Dead,
    /// Its connections stay open.
    Frozen,
    Draining,
}

struct Lab {
    name: String,
    wishes: Wishes,
    learnt: Learnt,
    plan: Plan,
}

/// A leaf's address is its name, and its region the first letter of that.
struct World {
    now: Instant,
    steps: usize,
    leaves: BTreeMap<String, Leaf>,
    labs: Vec<Lab>,
    registry: Option<Registry>,
}

fn names(text: &str) -> Vec<String> {
    text.split_whitespace().map(String::from).collect()
}

impl World {
    fn new(leaves: &str, labs: usize) -> World {
        let (now, listed) = (Instant::now(), names("a0 a1"));
        let wishes = Wishes { seeker: Seeker::Lab, listed, spreads: true, ..Wishes::default() };
        let lab = |n| Lab {
            name: format!("lab-{n}"),
            wishes: wishes.clone(),
            learnt: Learnt::default(),
            plan: Plan::new(Vec::new(), now),
        };
        let (labs, registry) = ((0..labs).map(lab).collect(), Some(Registry::default()));
        let mut world = World { now, steps: 0, leaves: BTreeMap::new(), labs, registry };
        world.after(leaves, Leaf::Well, 20);
        world
    }

    /// Changes these leaves, and lets time pass. Returns the first lab's links that really work.
    fn after(&mut self, leaves: &str, state: Leaf, seconds: usize) -> Vec<String> {
        self.leaves.extend(names(leaves).into_iter().map(|name| (name, state)));
        (0..2 * seconds).for_each(|_| self.step());
        let plan = &self.labs[0].plan;
        let works = |key: &&String| plan.is_up(key) && self.leaves[*key] != Leaf::Frozen;
        plan.links.keys().filter(works).cloned().collect()
    }

    fn costs(&self, leaves: [&str; 2]) -> [u8; 2] {
        leaves.map(|leaf| self.labs[0].plan.links[leaf].cost)
    }

    fn load(&self, leaf: &str) -> u32 {
        let is_there = |lab: &&Lab| lab.plan.is_up(leaf) && lab.plan.links[leaf].cost < 2;
        self.labs.iter().filter(is_there).count() as u32
    }

    fn step(&mut self) {
        (self.now, self.steps) = (self.now + STEP, self.steps + 1);
        let (now, mut registry) = (self.now, self.registry.take());
        let runs = |state| matches!(state, Leaf::Well | Leaf::Draining);
        if let Some(registry) = &mut registry {
            for (name, &state) in self.leaves.iter().filter(|(_, state)| runs(**state)) {
                let linked = self.labs.iter().filter(|lab| lab.plan.is_up(name));
                let said = Registration {
                    address: name.clone(),
                    region: Some(name[..1].into()),
                    takes_labs: true,
                    is_draining: state == Leaf::Draining,
                    children: linked.map(|lab| (None, lab.name.clone())).collect(),
                    load: self.load(name),
                    ..Registration::default()
                };
                registry.register(name, said, now);
            }
            registry.review(Vec::new(), now);
        }
        for (place, Lab { name, wishes, learnt, plan }) in self.labs.iter_mut().enumerate() {
            let is_due =
                (self.steps + place).is_multiple_of(if plan.is_in_doubt() { 3 } else { 8 });
            if let Some(registry) = registry.as_ref().filter(|_| is_due) {
                let query = TreeQuery {
                    leaves: plan.settled_pair().unwrap_or_default(),
                    ..TreeQuery::default()
                };
                let news = registry.news(&(None, name.clone()), &query, now);
                news.chart.inspect(|chart| learnt.take_chart(&chart.stations, now));
                news.heard_by.inspect(|heard_by| _ = plan.hear(heard_by, now));
                plan.note_heard(&mut learnt.last_heard);
                news.better_leaves.inspect(|better| _ = learnt.move_to(better, wishes));
            }
            plan.review(&learnt.rank(wishes, name, |key| plan.is_up(key)), wishes.wanted(), now);
            for key in Vec::from_iter(plan.links.keys().cloned()) {
                let is_up = runs(self.leaves[&key])
                    || self.leaves[&key] == Leaf::Frozen && plan.is_up(&key);
                if is_up != plan.is_up(&key) {
                    plan.set_up(&key, is_up, now);
                }
            }
        }
        self.registry = registry;
    }
}

#[test]
fn a_lab_that_restarts_goes_back_to_the_leaves_that_worked() {
    for (leaves, expected) in [("a0 a1 a2 a3", "a2 a3"), ("a0 a1 b0 b1", "b0 b1")] {
        let mut world = World::new(leaves, 1);
        assert_eq!(world.after("a0 a1", Leaf::Dead, 20), names(expected));
        world.labs[0].plan = Plan::new(world.labs[0].learnt.last_heard.clone(), world.now);
        assert_eq!(world.after("", Leaf::Well, 1), names(expected));
        assert_eq!(world.after("a0 a1", Leaf::Well, 15), names("a0 a1"));
    }
}

#[test]
fn a_lab_leaves_a_dead_or_frozen_region_in_time_and_comes_home() {
    for fault in [Leaf::Dead, Leaf::Frozen] {
        let mut world = World::new("a0 a1 b0 b1", 1);
        assert_eq!(world.after("a0 a1", fault, 12), names("b0 b1"));
        assert_eq!(world.after("a0 a1", Leaf::Well, 12), names("a0 a1"));
    }
}

#[test]
fn a_lab_stays_in_its_region_for_a_restart_and_while_any_leaf_there_works() {
    let mut world = World::new("a0 a1 a2 b0 b1", 1);
    assert_eq!(world.after("a0 a1", Leaf::Dead, 2), names(""));
    assert_eq!(world.after("a1", Leaf::Well, 20), names("a1 a2"));
    assert_eq!(world.after("a1", Leaf::Dead, 20), names("a2"));
}

#[test]
fn a_lab_needs_no_directory_to_get_past_a_large_dead_region() {
    let region = Vec::from_iter((0..80).map(|n| format!("a{n}"))).join(" ");
    let mut world = World::new(&format!("{region} b0 b1"), 1);
    world.registry = None;
    assert_eq!(world.after(&region, Leaf::Dead, 5), names("b0 b1"));
}

#[test]
fn the_second_leaf_is_first_while_the_first_is_gone() {
    let mut world = World::new("a0 a1", 1);
    let planned = &world.labs[0].plan.links["a1"];
    let (cost, mut second) = watch::channel(planned.cost);
    let handle = Handle { candidate: watch::Sender::new(planned.candidate.clone()), cost };
    assert_eq!(world.costs(["a0", "a1"]), [0, 1]);
    for (first, cost) in [(Leaf::Dead, 0), (Leaf::Well, 1)] {
        world.after("a0", first, 1);
        handle.follow(&world.labs[0].plan.links["a1"]);
        assert!(second.has_changed().unwrap());
        assert_eq!(*second.borrow_and_update(), cost);
    }
    assert_eq!(world.costs(["a0", "a1"]), [0, 1]);
}

#[test]
fn a_stranded_lab_has_a_first_choice_in_each_of_the_two_nearest_regions() {
    let mut world = World::new("a0 a1 b0 b1 c0 c1 d0 d1", 1);
    world.labs[0].learnt.near = names("d b");
    let [one, other] = &world.after("a0 a1", Leaf::Dead, 12)[..] else { panic!("not two links") };
    assert_eq!([&one[..1], &other[..1]], ["b", "d"]);
    assert_eq!(world.costs([one, other]), [0, 0]);

    assert_eq!(world.after("b0 b1", Leaf::Dead, 20), names("d0 d1"));
    assert_eq!(world.costs(["d0", "d1"]).iter().sum::<u8>(), 1);
    assert_eq!(world.after("a0 a1", Leaf::Well, 12), names("a0 a1"));
}

#[test]
fn an_emptied_directory_moves_nobody() {
    let mut world = World::new("a0 a1 b0 b1", 1);
    world.registry = Some(Registry::default());
    (0..20).for_each(|_| assert_eq!(world.after("", Leaf::Well, 1), names("a0 a1")));
}

#[test]
fn a_draining_leaf_is_left_only_for_one_that_works() {
    let mut world = World::new("a0 a1", 1);
    assert_eq!(world.after("a0 a1", Leaf::Draining, 60), names("a0 a1"));
    (0..20).for_each(|_| assert!(world.after("b0 b1", Leaf::Well, 1).len() >= 2));
    assert_eq!(world.after("", Leaf::Well, 0), names("b0 b1"));
    assert_eq!(world.after("b0 b1", Leaf::Dead, 5), names("a0 a1"));
}

#[test]
fn a_lab_dials_only_what_it_allows_and_shows_its_summary_only_where_its_file_says() {
    let mut world = World::new("a0 a1 b0 b1 c0 c1", 1);
    let chosen = |world: &World| {
        let Lab { wishes, plan, .. } = &world.labs[0];
        let links = plan.links.values().filter(|link| wishes.has_chosen(&link.candidate));
        Vec::from_iter(links.map(|link| link.candidate.key.clone()))
    };
    assert_eq!(world.after("a0 a1", Leaf::Dead, 20).len(), 2);
    assert_eq!(chosen(&world), names("a0 a1"));
    for (allowed, linked) in [("", ""), ("c", ""), ("region:c", "c0 c1"), ("b1", "b1")] {
        world.labs[0].wishes.allowed = Some(names(allowed));
        assert_eq!(world.after("", Leaf::Well, 20), names(linked));
        assert_eq!(chosen(&world), names(&format!("a0 a1 {linked}")));
    }
}

#[test]
fn labs_spread_over_new_leaves_and_then_stay() {
    let mut world = World::new("a0 a1", 64);
    world.after("a2 a3 b0", Leaf::Well, 300);
    let loads = |world: &World| ["a0", "a1", "a2", "a3", "b0"].map(|leaf| world.load(leaf));
    let settled = loads(&world);
    assert!(
        settled[..4].iter().all(|load| (26..=38).contains(load)) && settled[4] == 0,
        "{settled:?}"
    );
    world.after("", Leaf::Well, 30);
    assert_eq!(loads(&world), settled);
    assert!(world.labs.iter().all(|lab| lab.plan.links.len() == 2));
}

#[test]
fn aggregators_whose_files_name_no_region_share_one_with_those_that_they_list() {
    let (mut registry, now) = (Registry::default(), Instant::now());
    for (name, parents) in [("r0", ""), ("r1", ""), ("r2", ""), ("x", "r1 r0"), ("y", "r2")] {
        registry.register(
            name,
            Registration { listed_parents: names(parents), ..Registration::default() },
            now,
        );
    }
    registry.review(Vec::new(), now);
    let regions = Vec::from_iter(registry.chart().stations.iter().map(|it| it.region.clone()));
    assert_eq!(regions, names("r0 r0 r2 r0 r2"));
}

#[test]
fn an_aggregator_that_listens_everywhere_is_registered_where_others_can_dial_it() {
    let at = |listen, from: &str| with_host(listen, from.parse().unwrap(), Some("m0.example:7100"));
    assert_eq!(at("0.0.0.0:7300", "192.0.2.7"), "192.0.2.7:7300");
    assert_eq!(at("[::]:7300", "2001:db8::7"), "[2001:db8::7]:7300");
    assert_eq!(at("0.0.0.0:7300", "127.0.1.1"), "m0.example:7300");
    assert_eq!(at("leaf.example:7300", "192.0.2.7"), "leaf.example:7300");
}

#[test]
fn a_list_of_one_replica_or_in_another_order_comes_to_reach_them_all() {
    for listed in ["c", "c b a", "a a a"] {
        let replicas = Replicas::from(names(listed));
        replicas.learn(&["a", "b", "c"].map(|it| Some(it.to_owned())));
        assert!(!replicas.learn(&[None, None, None]));
        assert_eq!(BTreeSet::from_iter(replicas.in_use()), BTreeSet::from_iter(names("a b c")));
    }
}

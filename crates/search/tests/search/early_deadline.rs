//! A child that is out of time while its parent is not has a clock that slipped, and costs no lab.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);
const TICK: Duration = Duration::from_millis(10);
const OUT_OF_TIME: Outcome = Outcome::Missing(Reason::Deadline);

/// An aggregator whose children all lead to the lab, the first of them most cheaply.
struct Scene {
    node: Aggregator,
    parent: ParentId,
    /// What each says to a request, if anything.
    children: Vec<(ChildId, Option<Outcome>)>,
    now: Instant,
    requests: u64,
    /// The id of the latest request that a child left unanswered.
    unanswered: u64,
    pings: usize,
    passed_up: Vec<Outcome>,
}

impl Scene {
    fn new(kind: ChildKind, outcomes: &[Option<Outcome>]) -> Scene {
        let (now, mut node) = (Instant::now(), Aggregator::new(Tuning::default()));
        let children = Vec::from_iter(outcomes.iter().zip(0..).map(|(&outcome, cost)| {
            let child = node.add_child(kind, now);
            let routes = vec![Route { guard: GuardedSearches::Any, ..Route::new(LAB, cost) }];
            node.handle_child_message(child, Up::Routes { version: 0, routes }, now);
            (child, outcome)
        }));
        let parent = node.add_parent(now);
        let mut scene = Scene {
            node,
            parent,
            children,
            now,
            requests: 0,
            unanswered: 0,
            pings: 0,
            passed_up: Vec::new(),
        };
        scene.run(1000);
        scene
    }

    fn ask(&mut self) {
        self.ask_within(900);
    }

    fn ask_within(&mut self, budget_ms: u32) {
        let peaks = [(200_000, 255)].into_iter().collect();
        let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
        self.requests += 1;
        let request = Request {
            id: self.requests,
            budget_ms,
            is_first_wave: true,
            word: Default::default(),
            params: BatchParams::default().into(),
            targets: [Target::new(LAB, 0, Pin::default())].into(),
            entries: QuerySubset::all(Arc::new(packed)),
        };
        self.node.handle_parent_message(self.parent, Down::Request(request), self.now);
    }

    fn run(&mut self, ticks: usize) {
        for _ in 0..ticks {
            self.now += TICK;
            for command in self.node.poll(self.now) {
                match command {
                    Command::SendDown(child, frame) => {
                        frame.into_iter().for_each(|message| self.answer(child, message))
                    }
                    Command::SendUp(_, frame) => {
                        for message in frame {
                            let Up::Reply(reply) = message else { continue };
                            self.passed_up.extend(reply.outcomes.iter().map(|&(_, it)| it));
                        }
                    }
                    Command::Disconnect(_) => panic!("the children are honest"),
                }
            }
        }
    }

    fn answer(&mut self, child: ChildId, message: Down) {
        let (_, outcome) = *self.children.iter().find(|(id, _)| *id == child).unwrap();
        let answer = match (message, outcome) {
            (Down::Timestamp { micros, is_ping: true }, _) => {
                self.pings += 1;
                Up::Pong(micros)
            }
            (Down::Request(Request { id, .. }), Some(outcome)) => {
                Up::Reply(Reply { id, outcomes: [(0, outcome)].into(), ..Reply::default() })
            }
            (Down::Request(Request { id, .. }), None) => return self.unanswered = id,
            _ => return,
        };
        self.node.handle_child_message(child, answer, self.now);
    }
}

/// They are more than the budget for hedges allows.
#[test]
fn a_regional_asks_the_twin_for_every_batch_that_a_leaf_calls_too_late() {
    let mut scene = Scene::new(ChildKind::Aggregator, &[Some(OUT_OF_TIME), Some(Outcome::Covered)]);
    for _ in 0..200 {
        (0..10).for_each(|_| scene.ask());
        scene.run(1);
    }
    scene.run(10);
    assert_eq!(scene.passed_up.len(), 2000);
    assert!(scene.passed_up.iter().all(|&outcome| outcome == Outcome::Covered));
}

#[test]
fn a_lab_that_every_path_calls_too_late_is_given_up() {
    let mut scene = Scene::new(ChildKind::Aggregator, &[Some(OUT_OF_TIME); 2]);
    scene.ask();
    scene.run(10);
    assert_eq!(scene.passed_up, [OUT_OF_TIME]);
}

/// Only a pong brings the report by which a slip is found.
#[test]
fn a_lab_that_calls_a_request_too_late_is_pinged_with_the_next() {
    let mut scene = Scene::new(ChildKind::Lab(LAB), &[Some(OUT_OF_TIME)]);
    scene.ask();
    scene.run(5);
    let before = scene.pings;
    scene.ask();
    scene.run(5);
    assert_eq!(scene.pings, before + 1);
}

#[test]
fn a_leaf_whose_clock_leaps_tells_its_parent_of_the_requests_that_it_ends() {
    let mut scene = Scene::new(ChildKind::Lab(LAB), &[None]);
    scene.ask();
    scene.run(3);
    scene.now += Duration::from_secs(2);
    scene.run(1);
    assert_eq!(scene.passed_up, [OUT_OF_TIME]);
}

/// The request ends with the leap, or soon after it, and the parent has most of its time left.
#[test]
fn a_leaf_whose_clock_leaps_by_about_a_budget_tells_its_parent_too() {
    for leap_ms in [800, 860, 900, 950] {
        let mut scene = Scene::new(ChildKind::Lab(LAB), &[None]);
        scene.ask();
        scene.run(3);
        scene.now += Duration::from_millis(leap_ms);
        scene.run(8);
        assert_eq!(scene.passed_up.last(), Some(&OUT_OF_TIME), "a leap of {leap_ms} ms");
    }
}

/// The leap passes for a wait on the link, which leaves the request a few milliseconds.
#[test]
fn a_leaf_tells_its_parent_of_a_request_that_came_just_after_a_leap_and_ran_out() {
    let mut scene = Scene::new(ChildKind::Lab(LAB), &[None]);
    for leap_ms in [0, 880] {
        scene.now += Duration::from_millis(leap_ms);
        let timestamp = Down::Timestamp { micros: 0, is_ping: false };
        scene.node.handle_parent_message(scene.parent, timestamp, scene.now);
    }
    scene.ask();
    scene.run(5);
    assert_eq!(scene.passed_up, [OUT_OF_TIME]);
}

#[test]
fn a_leaf_does_not_take_its_own_pause_for_its_labs_delay() {
    let mut scene = Scene::new(ChildKind::Lab(LAB), &[None]);
    scene.ask();
    scene.run(3);
    scene.now += Duration::from_secs(1);

    // The next request is read before the reply that has been waiting.
    scene.children[0].1 = Some(Outcome::Covered);
    scene.ask();
    scene.run(3);
    assert_eq!(scene.passed_up.last(), Some(&Outcome::Covered));
}

#[test]
fn a_reply_that_waited_for_a_paused_leaf_shows_no_backlog() {
    let mut scene = Scene::new(ChildKind::Lab(LAB), &[None]);
    scene.ask();
    scene.run(3);
    let id = scene.unanswered;
    scene.now += Duration::from_millis(700);
    let reply = Reply { id, outcomes: [(0, Outcome::Covered)].into(), ..Reply::default() };
    scene.node.handle_child_message(scene.children[0].0, Up::Reply(reply), scene.now);
    scene.run(3);
    assert_eq!(scene.passed_up, [Outcome::Covered]);
    assert!(scene.node.backlog().delay() < 0.2);
}

#[test]
fn a_long_deadline_that_was_on_its_way_during_a_pause_shows_no_backlog() {
    let mut scene = Scene::new(ChildKind::Lab(LAB), &[Some(Outcome::Covered)]);
    // A prompt reply shows that the link needs no pings.
    scene.ask_within(2500);
    scene.run(3);
    scene.children[0].1 = None;
    scene.ask_within(2500);
    scene.run(3);
    let id = scene.unanswered;
    scene.now += Duration::from_millis(700);
    let reply = Reply { id, outcomes: [(0, Outcome::Covered)].into(), ..Reply::default() };
    scene.node.handle_child_message(scene.children[0].0, Up::Reply(reply), scene.now);
    scene.run(3);
    assert_eq!(scene.passed_up, [Outcome::Covered; 2]);
    assert!(scene.node.backlog().delay() < 0.1, "{}", scene.node.backlog().delay());
}

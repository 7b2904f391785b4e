//! The pings that a leaf sends to a lab which has fallen quiet.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);
const ROUND_TRIP_MS: u64 = 20;

/// A leaf with one lab. Times are in milliseconds since the start.
struct Leaf {
    aggregator: Aggregator,
    parent: ParentId,
    lab: ChildId,
    start: Instant,
    now: u64,
    /// What the lab takes for a search, unless it says nothing at all.
    search_ms: Option<u64>,
    answers: VecDeque<(u64, Up)>,
    /// When the frames without a request left.
    pings: Vec<u64>,
    said_silent: Vec<u64>,
}

impl Leaf {
    /// It is the lab's `choice`, and its first pings are over.
    fn new(choice: u8) -> Leaf {
        let (start, mut aggregator) = (Instant::now(), Aggregator::new(Tuning::default()));
        let parent = aggregator.add_parent(start);
        let lab = aggregator.add_child(ChildKind::Lab(LAB), start);
        let answers =
            [(0, Up::Routes { version: 0, routes: vec![Route::new(LAB, choice)] })].into();
        let (now, pings, said_silent) = Default::default();
        let search_ms = Some(1);
        let mut leaf =
            Leaf { aggregator, parent, lab, start, now, search_ms, answers, pings, said_silent };
        leaf.run(6000);
        leaf
    }

    fn time(&self) -> Instant {
        self.start + Duration::from_millis(self.now)
    }

    fn ask(&mut self) {
        let peaks = [(200_000, 255)].into_iter().collect();
        let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
        let request = Request {
            id: self.now,
            budget_ms: 900,
            is_first_wave: false,
            word: Default::default(),
            params: Default::default(),
            targets: [Target::new(LAB, 0, Pin { deposits: 1, ..Pin::default() })].into(),
            entries: QuerySubset::all(Arc::new(packed)),
        };
        self.aggregator.handle_parent_message(self.parent, Down::Request(request), self.time());
        self.poll();
    }

    /// Returns how long after the call each ping left. The leaf is polled only when it asks for that.
    fn run(&mut self, length: u64) -> Vec<u64> {
        let first = self.now;
        while self.now < first + length {
            self.now += 1;
            while let Some((_, message)) = self.answers.pop_front_if(|it| it.0 <= self.now) {
                self.aggregator.handle_child_message(self.lab, message, self.time());
                self.poll();
            }
            if self.aggregator.wake_at().is_some_and(|due| due <= self.time()) {
                self.poll();
            }
        }
        self.pings.drain(..).map(|at| at - first).collect()
    }

    fn poll(&mut self) {
        for command in self.aggregator.poll(self.time()) {
            match command {
                Command::SendDown(_, frame) => self.read(frame),
                Command::SendUp(_, frame) => {
                    let is_silent = frame.iter().any(|it| matches!(it, Up::Silent(LAB)));
                    self.said_silent.extend(is_silent.then_some(self.now));
                }
                Command::Disconnect(_) => panic!("the lab is honest"),
            }
        }
    }

    fn read(&mut self, frame: Vec<Down>) {
        self.pings.extend((frame.len() == 1).then_some(self.now));
        let (Some(search_ms), back) = (self.search_ms, self.now + ROUND_TRIP_MS) else { return };
        self.answers.extend(frame.into_iter().filter_map(|message| match message {
            Down::Timestamp { micros, is_ping: true } => Some((back, Up::Pong(micros))),
            Down::Request(Request { id, .. }) => {
                let outcomes = [(0, Outcome::Covered)].into();
                Some((back + search_ms, Up::Reply(Reply { id, outcomes, ..Reply::default() })))
            }
            _ => None,
        }));
    }
}

#[test]
fn a_lab_is_checked_only_by_its_first_leaf_and_only_while_the_mesh_is_in_use() {
    for (choice, checks) in [(0, 31), (1, 0)] {
        let mut leaf = Leaf::new(choice);
        assert!(leaf.run(10_000).is_empty());
        leaf.ask();
        assert_eq!(leaf.run(10_000).len(), checks);
        leaf.run(300_000);
        assert!(leaf.run(10_000).is_empty());
    }
}

#[test]
fn a_stall_is_known_and_passed_on_without_a_batch() {
    let mut leaf = Leaf::new(0);
    leaf.ask();
    leaf.run(1000);
    leaf.search_ms = None;
    leaf.run(750);
    assert!(leaf.aggregator.is_stalled(leaf.lab));
    assert_eq!(leaf.said_silent.len(), 1);
    leaf.search_ms = Some(1);
    leaf.run(1100);
    assert!(!leaf.aggregator.is_stalled(leaf.lab));
}

#[test]
fn a_late_answer_is_followed_by_one_ping_unless_the_lab_always_takes_so_long() {
    let mut leaf = Leaf::new(0);
    let mut pings_for = |search_ms| {
        leaf.search_ms = search_ms;
        leaf.ask();
        leaf.run(140)
    };
    assert!(pings_for(Some(1)).is_empty());
    assert!(matches!(pings_for(Some(60))[..], [25..=35]));
    assert!(pings_for(Some(60)).is_empty());
    assert!(matches!(pings_for(None)[..], [80..=95]));
}

//! A clock that slips is not taken for a queue for long, and a queue is never taken for a slip.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// An aggregator, another below it, and a link between them. Each has a clock of its own.
struct Pair {
    upper: Aggregator,
    lower: Aggregator,
    upper_clock: Instant,
    lower_clock: Instant,
    true_time: Duration,
    asker: ParentId,
    child: ChildId,
    parent: ParentId,
    delay_down: Duration,
    delay_up: Duration,
    downward: VecDeque<(Duration, Vec<Down>)>,
    upward: VecDeque<(Duration, Vec<Up>)>,
    /// What the latest request had left when it was sent on to the lab.
    budget_ms: Option<u32>,
    lab: ChildId,
}

impl Pair {
    fn new(one_way: Duration) -> Pair {
        let now = Instant::now();
        let [mut upper, mut lower] = [(); 2].map(|()| Aggregator::new(Tuning::default()));
        let lab = lower.add_child(ChildKind::Lab(LAB), now);
        let routes = vec![Route { guard: GuardedSearches::Any, ..Route::new(LAB, 0) }];
        lower.handle_child_message(lab, Up::Routes { version: 0, routes }, now);
        let mut pair = Pair {
            asker: upper.add_parent(now),
            child: upper.add_child(ChildKind::Aggregator, now),
            parent: lower.add_parent(now),
            upper,
            lower,
            upper_clock: now,
            lower_clock: now,
            true_time: Duration::ZERO,
            delay_down: one_way,
            delay_up: one_way,
            downward: VecDeque::new(),
            upward: VecDeque::new(),
            budget_ms: None,
            lab,
        };
        pair.run_for(ms(10_000));
        pair
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() {
            self.upper_clock += ms(1);
            self.run_upper();
            self.run_lower();
        }
    }

    /// The upper node's machine stands still, and its clock too.
    fn freeze_upper(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_lower());
    }

    fn run_upper(&mut self) {
        while let Some((_, frame)) = self.upward.pop_front_if(|(due, _)| *due <= self.true_time) {
            for message in frame {
                self.upper.handle_child_message(self.child, message, self.upper_clock);
            }
        }
        for command in self.upper.poll(self.upper_clock) {
            if let Command::SendDown(_, frame) = command {
                self.downward.push_back((self.true_time + self.delay_down, frame));
            }
        }
    }

    /// One millisecond passes.
    fn run_lower(&mut self) {
        self.true_time += ms(1);
        self.lower_clock += ms(1);
        while let Some((_, frame)) = self.downward.pop_front_if(|(due, _)| *due <= self.true_time) {
            for message in frame {
                self.lower.handle_parent_message(self.parent, message, self.lower_clock);
            }
        }
        for command in self.lower.poll(self.lower_clock) {
            match command {
                Command::SendUp(_, frame) => {
                    self.upward.push_back((self.true_time + self.delay_up, frame))
                }
                Command::SendDown(_, frame) => frame.into_iter().for_each(|it| self.answer(it)),
                Command::Disconnect(_) => panic!("the lab is honest"),
            }
        }
    }

    fn answer(&mut self, message: Down) {
        let answer = match message {
            Down::Timestamp { micros, is_ping: true } => Up::Pong(micros),
            Down::Request(Request { id, budget_ms, .. }) => {
                self.budget_ms = Some(budget_ms);
                Up::Reply(Reply {
                    id,
                    outcomes: [(0, Outcome::Covered)].into(),
                    ..Reply::default()
                })
            }
            _ => return,
        };
        self.lower.handle_child_message(self.lab, answer, self.lower_clock);
    }

    fn ask(&mut self) {
        let peaks = [(200_000, 255)].into_iter().collect();
        let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
        let request = Request {
            id: self.true_time.as_millis() as u64,
            budget_ms: 1000,
            is_first_wave: true,
            word: Default::default(),
            params: BatchParams::default().into(),
            targets: [Target::new(LAB, 0, Pin::default())].into(),
            entries: QuerySubset::all(Arc::new(packed)),
        };
        self.upper.handle_parent_message(self.asker, Down::Request(request), self.upper_clock);
    }

    fn load_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 50 {
            self.ask();
            self.run_for(ms(50));
        }
    }

    /// The budget with which a new request reaches the lab, or 0 if it never does.
    fn budget_at_lab(&mut self) -> u32 {
        self.ask();
        self.run_for(self.delay_down - ms(1));
        self.budget_ms = None;
        self.run_for(ms(40));
        self.budget_ms.unwrap_or(0)
    }
}

/// Five seconds after `slip`, a request has all the time that it had before.
fn assert_recovers(slip: impl Fn(&mut Pair, Duration)) {
    for (one_way, size) in [(2, 2000), (125, 2000), (125, 200), (20, 3_600_000)] {
        for pass_time in [Pair::run_for, Pair::load_for] {
            let mut pair = Pair::new(ms(one_way));
            pass_time(&mut pair, ms(1000));
            let before = pair.budget_at_lab();
            assert!(before > 700);
            slip(&mut pair, ms(size));
            pass_time(&mut pair, ms(5000));
            let after = pair.budget_at_lab();
            assert!(after + 25 > before, "{before} then {after} ms: {one_way}, {size}");
            pair.run_for(ms(one_way));
            let round_trip = pair.upper.round_trip(pair.child).unwrap();
            assert!(round_trip >= ms(2 * one_way), "{round_trip:?}: {one_way}, {size}");
        }
    }
}

#[test]
fn requests_get_their_time_back_after_the_senders_clock_stood_still() {
    assert_recovers(|pair, size| pair.freeze_upper(size.min(ms(20_000))));
}

#[test]
fn requests_get_their_time_back_after_the_receivers_clock_jumped() {
    assert_recovers(|pair, size| pair.lower_clock += size);
}

#[test]
fn a_standing_queue_is_not_taken_for_a_slip() {
    let mut pair = Pair::new(ms(20));
    let before = pair.budget_at_lab();
    for _ in 0..30 {
        pair.delay_down += ms(10);
        pair.load_for(ms(50));
    }
    pair.load_for(ms(10_000));
    let after = pair.budget_at_lab();
    assert!((280..=320).contains(&(before - after)), "{before} then {after} ms");
}

#[test]
fn a_lab_reports_a_wait_and_forgets_it_when_told_that_a_clock_slipped() {
    let state = SearchableState {
        hashes: &[[0; 8]; 4096],
        through: 0,
        retired: &[],
        era: None,
        hinted: 0,
        retired_at_least: 0,
        damaged: false,
        keeps_up: false,
        lease: Lease::default(),
    };
    let mut access = Access { policy: Policy::default(), budgets: Budgets::new(u64::MAX, 0, 0) };
    let (mut link, start) = (LeafLink::new(LAB), Instant::now());
    let mut hear = |sent_ms: u64, came_ms, more: &[Down]| {
        let timestamp = Down::Timestamp { micros: 1000 * sent_ms, is_ping: true };
        let frame = wire::encode_down(&[&[timestamp], more].concat()).concat().into();
        let frame = wire::decode_down(&frame).unwrap();
        let replies = link.handle_frame(frame, &state, &mut access, start + ms(came_ms)).replies;
        (link.queue_delay().as_millis(), matches!(replies[..], [_, Up::Waited { .. }]))
    };
    assert_eq!(hear(0, 0, &[]), (0, false));
    assert_eq!(hear(1000, 3000, &[]), (1997, true));
    assert_eq!(hear(1010, 3010, &[Down::ClockSlipped]), (0, false));
    assert_eq!(hear(2000, 4000, &[]), (0, false));
}

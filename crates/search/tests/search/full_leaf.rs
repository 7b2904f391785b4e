//! A leaf whose labs are all behind must not add to their load.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LABS: u16 = 8;
const STEP: Duration = Duration::from_millis(5);

/// What the leaf did in one second.
#[derive(Debug, Default)]
struct Second {
    frames: usize,
    labs_reported_late: usize,
    first_lab_covered: usize,
}

struct Leaf {
    aggregator: Aggregator,
    parent: ParentId,
    now: Instant,
    requests: u64,
    params: Arc<BatchParams>,
    /// What each lab takes beyond its turn.
    extra_ms: [u64; LABS as usize],
    replies: VecDeque<(Instant, ChildId, Reply)>,
}

impl Leaf {
    fn new() -> Leaf {
        let (now, mut aggregator) = (Instant::now(), Aggregator::new(Tuning::default()));
        let parent = aggregator.add_parent(now);
        for lab in (0..LABS.into()).map(LabId) {
            let child = aggregator.add_child(ChildKind::Lab(lab), now);
            let routes = Up::Routes { version: 0, routes: vec![Route::new(lab, 0)] };
            for message in [routes, Up::Pong(0)] {
                aggregator.handle_child_message(child, message, now);
            }
        }
        let (params, extra_ms, replies) = Default::default();
        Leaf { aggregator, parent, now, requests: 0, params, extra_ms, replies }
    }

    /// Labs get the CPU only once in so many milliseconds, and then answer all that they have.
    fn run(&mut self, turn_ms: u32, seconds: u32) -> Second {
        let (mut seen, start) = (Second::default(), self.now);
        for step in 0..200 * seconds {
            if step % 200 == 0 {
                seen = Second::default();
            }
            self.now += STEP;
            self.ask();
            while let Some((_, lab, reply)) = self.replies.pop_front_if(|it| it.0 <= self.now) {
                self.aggregator.handle_child_message(lab, Up::Reply(reply), self.now);
            }
            let turn =
                start + Duration::from_millis((5 * step + 10).next_multiple_of(turn_ms).into());
            for command in self.aggregator.poll(self.now) {
                self.carry_out(command, turn, &mut seen);
            }
        }
        seen
    }

    fn ask(&mut self) {
        let peaks = [(200_000, 255)].into_iter().collect();
        let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
        let pin = Pin { deposits: 1, ..Pin::default() };
        self.requests += 1;
        let request = Request {
            id: self.requests,
            budget_ms: 900,
            is_first_wave: false,
            word: Default::default(),
            params: self.params.clone(),
            targets: (0..LABS).map(|lab| Target::new(LabId(lab.into()), lab, pin)).collect(),
            entries: QuerySubset::all(Arc::new(packed)),
        };
        self.aggregator.handle_parent_message(self.parent, Down::Request(request), self.now);
    }

    fn carry_out(&mut self, command: Command, turn: Instant, seen: &mut Second) {
        match command {
            Command::SendDown(lab, frame) => {
                seen.frames += 1;
                for message in frame {
                    let Down::Request(Request { id, targets, .. }) = message else { continue };
                    let outcomes = [(targets[0].ordinal, Outcome::Covered)].into();
                    let extra = self.extra_ms[usize::from(targets[0].ordinal)];
                    let due = turn + Duration::from_millis(extra);
                    let place = self.replies.partition_point(|(other, ..)| *other <= due);
                    self.replies
                        .insert(place, (due, lab, Reply { id, outcomes, ..Reply::default() }));
                }
            }
            Command::SendUp(_, frame) => {
                for message in frame {
                    let Up::Reply(reply) = message else { continue };
                    let late = reply.outcomes.iter().filter(|(_, it)| *it == Outcome::Late);
                    seen.labs_reported_late += late.count();
                    seen.first_lab_covered +=
                        usize::from(reply.outcomes.contains(&(0, Outcome::Covered)));
                }
            }
            Command::Disconnect(_) => panic!("every lab is honest"),
        }
    }
}

#[test]
fn labs_that_are_all_behind_get_fewer_frames_and_are_not_hedged() {
    let (quick, behind) = (Leaf::new().run(5, 3), Leaf::new().run(200, 3));
    assert!(4 * behind.frames < 3 * quick.frames, "{behind:?} against {quick:?}");
    assert_eq!(behind.labs_reported_late, 0);
}

#[test]
fn a_leaf_that_is_cut_off_from_its_labs_reports_them_at_once() {
    let mut leaf = Leaf::new();
    leaf.run(5, 1);
    assert!(leaf.run(10_000, 1).labs_reported_late > 0);
}

#[test]
fn a_request_that_names_a_slow_lab_waits_for_it() {
    let [unnamed, named] = [false, true].map(|names_labs| {
        let mut leaf = Leaf::new();
        leaf.params = Arc::new(BatchParams { names_labs, ..BatchParams::default() });
        leaf.extra_ms[0] = 600;
        leaf.run(5, 4).first_lab_covered
    });
    assert!(unnamed == 0 && named > 0, "{unnamed} and {named}");
}

#[test]
fn stalled_labs_take_no_patience_from_a_slow_one() {
    let mut leaf = Leaf::new();
    leaf.extra_ms[..3].copy_from_slice(&[380, 60_000, 60_000]);
    assert!(leaf.run(5, 8).first_lab_covered > 0);
}

//! A regional with two leaves that reach the same lab, each answering after a time of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

struct Regional {
    relay: Relay,
    parent: ParentId,
    leaves: [ChildId; 2],
    /// When each reply is due, from which leaf, and to which ask.
    replies: BTreeSet<(Instant, ChildId, u64)>,
    now: Instant,
}

impl Regional {
    fn new() -> Regional {
        let (now, mut relay) = (Instant::now(), Relay::new(Tuning::default()));
        let parent = relay.add_parent(now);
        let leaves = [(); 2].map(|()| {
            let leaf = relay.add_child(ChildKind::Aggregator, now);
            let routes = vec![Route::new(LabId(0), 0)];
            relay.handle_child_message(leaf, Up::Routes { version: 0, routes }, now);
            relay.handle_child_message(leaf, Up::Pong(0), now);
            leaf
        });
        Regional { relay, parent, leaves, replies: BTreeSet::new(), now }
    }

    /// Sends 1,000 asks in 5 s, and returns how many of them the first leaf got.
    fn requests_to_the_first(&mut self, turnaround_ms: [u64; 2]) -> usize {
        let mut count = 0;
        for id in 0..1000 {
            self.now += Duration::from_millis(5);
            self.hear_leaves();
            self.relay.handle_parent_message(self.parent, Down::Request(request(id)), self.now);
            for command in self.relay.poll(self.now) {
                let Command::SendDown(leaf, frame) = command else { continue };
                let Some(Down::Request(request)) = frame.last() else { continue };
                let taken = turnaround_ms[usize::from(leaf == self.leaves[1])];
                self.replies.insert((self.now + Duration::from_millis(taken), leaf, request.id));
                count += usize::from(leaf == self.leaves[0]);
            }
        }
        count
    }

    fn hear_leaves(&mut self) {
        self.leaves
            .iter()
            .for_each(|&leaf| self.relay.handle_child_message(leaf, Up::Heartbeat, self.now));
        while let Some(&(due, leaf, id)) = self.replies.first()
            && due <= self.now
        {
            self.replies.pop_first();
            let reply =
                Reply { id, outcomes: vec![(0, Outcome::Covered)].into(), ..Reply::default() };
            self.relay.handle_child_message(leaf, Up::Reply(reply), self.now);
        }
    }
}

fn request(id: u64) -> Request {
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let params = BatchParams { researcher: "r".into(), ..BatchParams::default() };
    let pin = Pin { deposits: 1, retired: 0, after: 0 };
    Request {
        id,
        budget_ms: 900,
        is_first_wave: false,
        params: params.into(),
        targets: [Target::new(LabId(0), 0, pin)].into_iter().collect(),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&[query]))),
    }
}

#[test]
fn a_slow_leaf_is_spared_until_it_recovers() {
    let mut regional = Regional::new();
    regional.requests_to_the_first([600, 120]);
    assert!((1..=10).contains(&regional.requests_to_the_first([600, 120])));
    regional.requests_to_the_first([120, 120]);
    assert!((450..=550).contains(&regional.requests_to_the_first([120, 120])));
}

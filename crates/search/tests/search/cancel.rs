//! A costly request that nobody waits for is cancelled at its labs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, PrecursorTolerance, Query, SearchOptions};
use spectramesh_search::*;

/// A leaf with one lab.
struct Leaf {
    relay: Aggregator,
    parent: ParentId,
    now: Instant,
}

impl Leaf {
    fn new() -> Leaf {
        let (now, mut relay) = (Instant::now(), Aggregator::new(Tuning::default()));
        let parent = relay.add_parent(now);
        let child = relay.add_child(ChildKind::Lab(LabId(0)), now);
        let routes = vec![Route::new(LabId(0), 0)];
        relay.handle_child_message(child, Up::Routes { version: 0, routes }, now);
        Leaf { relay, parent, now }
    }

    fn hear(&mut self, message: Down) -> Vec<(&'static str, u64)> {
        self.relay.handle_parent_message(self.parent, message, self.now);
        self.sent_to_lab()
    }

    fn sent_to_lab(&mut self) -> Vec<(&'static str, u64)> {
        self.now += Duration::from_millis(60);
        let frames = self.relay.poll(self.now).into_iter().flat_map(|command| match command {
            Command::SendDown(_, frame) => {
                wire::decode_down(&wire::encode_down(&frame).concat().into()).unwrap()
            }
            _ => Vec::new(),
        });
        let summary = |message| match message {
            Down::Request(request) => Some(("ask", request.id)),
            Down::Cancel(id) => Some(("cancel", id)),
            _ => None,
        };
        frames.filter_map(summary).collect()
    }
}

fn costly_request(id: u64) -> Down {
    request(id, 500.0, 200)
}

fn request(id: u64, precursor_da: f64, spectra: usize) -> Down {
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let options =
        SearchOptions { precursor: PrecursorTolerance::Da(precursor_da), ..Default::default() };
    Down::Request(Request {
        id,
        budget_ms: 60_000,
        is_first_wave: false,
        word: Default::default(),
        params: BatchParams { options, researcher: "r".into(), ..BatchParams::default() }.into(),
        targets: [Target::new(LabId(0), 0, Pin { deposits: 1, retired: 0, after: 0 })].into(),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&vec![query; spectra]))),
    })
}

#[test]
fn only_the_cancelled_request_is_cancelled_at_the_lab() {
    let mut leaf = Leaf::new();
    // Both fit the lab's window.
    let [_, second] = [7, 8].map(|id| leaf.hear(request(id, 500.0, 100))[0].1);
    assert_eq!(leaf.hear(Down::Cancel(8)), [("cancel", second)]);
}

#[test]
fn a_request_that_its_cancellation_overtook_is_never_sent() {
    let mut leaf = Leaf::new();
    leaf.hear(Down::Cancel(7));
    assert_eq!(leaf.hear(costly_request(7)), []);
}

#[test]
fn the_requests_of_a_parent_that_has_gone_are_cancelled() {
    let mut leaf = Leaf::new();
    let id = leaf.hear(costly_request(7))[0].1;
    leaf.relay.remove_parent(leaf.parent, leaf.now);
    assert_eq!(leaf.sent_to_lab(), [("cancel", id)]);
}

/// Each gateway admits only a few, but there may be any number of gateways.
#[test]
fn costly_requests_leave_a_lab_room_for_an_ordinary_one() {
    let mut leaf = Leaf::new();
    (0..1100)
        .for_each(|id| leaf.relay.handle_parent_message(leaf.parent, costly_request(id), leaf.now));
    leaf.sent_to_lab();
    assert!(matches!(leaf.hear(request(2000, 0.01, 200))[..], [("ask", _)]));
}

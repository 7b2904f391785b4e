//! A costly ask that nobody waits for is cancelled at its labs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, PrecursorTolerance, Query, SearchOptions};
use spectramesh_search::*;

/// A leaf with one lab.
struct Leaf {
    relay: Relay,
    parent: ParentId,
    now: Instant,
}

impl Leaf {
    fn new() -> Leaf {
        let (now, mut relay) = (Instant::now(), Relay::new(Tuning::default()));
        let parent = relay.add_parent(now);
        let child = relay.add_child(ChildKind::Lab(LabId(0)), now);
        let routes = vec![Route::new(LabId(0), 0)];
        relay.hear_child(child, Up::Reach { version: 0, routes }, now);
        Leaf { relay, parent, now }
    }

    fn hear(&mut self, message: Down) -> Vec<(&'static str, u64)> {
        self.relay.hear_parent(self.parent, message, self.now);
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
            Down::Ask(ask) => Some(("ask", ask.id)),
            Down::Cancel(id) => Some(("cancel", id)),
            _ => None,
        };
        frames.filter_map(summary).collect()
    }
}

fn costly_ask(id: u64) -> Down {
    ask(id, 500.0)
}

fn ask(id: u64, precursor_da: f64) -> Down {
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let options =
        SearchOptions { precursor: PrecursorTolerance::Da(precursor_da), ..Default::default() };
    Down::Ask(Ask {
        id,
        budget_ms: 60_000,
        is_first_wave: false,
        terms: Terms { options, researcher: "r".into(), ..Terms::default() }.into(),
        targets: [Target::new(LabId(0), 0, Pin { deposits: 1, retired: 0, after: 0 })].into(),
        probes: Probes::all(Arc::new(Pack::new(&vec![query; 200]))),
    })
}

#[test]
fn only_the_cancelled_ask_is_cancelled_at_the_lab() {
    let mut leaf = Leaf::new();
    let [_, second] = [7, 8].map(|id| leaf.hear(costly_ask(id))[0].1);
    assert_eq!(leaf.hear(Down::Cancel(8)), [("cancel", second)]);
}

#[test]
fn an_ask_that_its_cancellation_overtook_is_never_sent() {
    let mut leaf = Leaf::new();
    leaf.hear(Down::Cancel(7));
    assert_eq!(leaf.hear(costly_ask(7)), []);
}

#[test]
fn the_asks_of_a_parent_that_has_gone_are_cancelled() {
    let mut leaf = Leaf::new();
    let id = leaf.hear(costly_ask(7))[0].1;
    leaf.relay.remove_parent(leaf.parent);
    assert_eq!(leaf.sent_to_lab(), [("cancel", id)]);
}

/// Each gateway admits only a few, but there may be any number of gateways.
#[test]
fn costly_asks_leave_a_lab_room_for_an_ordinary_one() {
    let mut leaf = Leaf::new();
    (0..1100).for_each(|id| leaf.relay.hear_parent(leaf.parent, costly_ask(id), leaf.now));
    leaf.sent_to_lab();
    assert!(matches!(leaf.hear(ask(2000, 0.01))[..], [("ask", _)]));
}

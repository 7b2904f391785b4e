//! A leaf that hears the directory tells a lab and a gateway that do not of a retirement.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);
const ERA: EraId = EraId(0);

/// A leaf, and a node with ten deposits that knows of no retirement by itself.
struct Mesh {
    leaf: Aggregator,
    gateway: ParentId,
    link: LeafLink,
    hinted: Vec<u32>,
    takes_hints: bool,
    now: Instant,
}

#[derive(Debug, PartialEq)]
enum Verdict {
    Searched,
    Held,
    AlsoRetired(Vec<u32>),
}

impl Mesh {
    fn new() -> Mesh {
        let (mut leaf, now) = (Aggregator::new(Tuning::default()), Instant::now());
        let (gateway, child) = (leaf.add_parent(now), leaf.add_child(ChildKind::Lab(LAB), now));
        let routes = Up::Routes { version: 0, routes: vec![Route::new(LAB, 0)] };
        leaf.handle_child_message(child, routes, now);
        Mesh { leaf, gateway, link: LeafLink::new(LAB), hinted: vec![], takes_hints: true, now }
    }

    fn hearing(era: EraId, retired: &[u32]) -> Mesh {
        let mut mesh = Mesh::new();
        mesh.leaf.note_retired(CatchUpHint::new(LAB, era, retired));
        mesh
    }

    /// Shows the lab's link a frame, or else the requests that it holds.
    fn at_lab(&mut self, frame: Option<Vec<Down>>) -> FrameActions {
        let state = SearchableState {
            through: 10,
            era: Some(ERA),
            retired: &self.hinted,
            hinted: self.hinted.len(),
            keeps_up: true,
            lease: Lease::without_peers(10),
            ..SearchableState::default()
        };
        let budgets = Budgets::new(u64::MAX, 0, 0);
        let mut access = Access { policy: Policy::default(), budgets };
        match frame {
            Some(frame) => self.link.handle_frame(frame, &state, &mut access, self.now),
            None => self.link.review_held(&state, &mut access, self.now),
        }
    }

    /// Asks the lab to vouch for a pin with these retirements.
    fn ask(&mut self, retired: &[u32]) -> Verdict {
        let peaks = [(200_000, 255)].into_iter().collect();
        let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
        let pin = Pin { deposits: 10, retired: retired.len() as u32, after: 0 };
        let retired_checksum = Retirements::from(retired).checksum();
        let request = Request {
            id: retired.len() as u64,
            budget_ms: 900,
            is_first_wave: true,
            params: BatchParams { require_lease: true, ..BatchParams::default() }.into(),
            targets: [Target { retired_checksum, ..Target::new(LAB, 0, pin) }].into(),
            entries: QuerySubset::all(Arc::new(packed)),
        };
        self.leaf.handle_parent_message(self.gateway, Down::Request(request), self.now);
        let mut messages = Vec::new();
        for _ in 0..10 {
            self.now += Duration::from_millis(2);
            for command in self.leaf.poll(self.now) {
                let Command::SendDown(_, frame) = command else { continue };
                messages
                    .extend(wire::decode_down(&wire::encode_down(&frame).concat().into()).unwrap());
            }
        }
        assert!(messages.iter().any(|message| matches!(message, Down::Request(_))));
        let first = self.at_lab(Some(messages));
        if let Some(hint) = first.catch_up_hint.as_ref().filter(|_| self.takes_hints) {
            self.hinted = hint.retired.to_vec();
        }
        verdict_in(first).or_else(|| verdict_in(self.at_lab(None))).unwrap_or(Verdict::Held)
    }
}

fn verdict_in(actions: FrameActions) -> Option<Verdict> {
    let refusal = actions.replies.into_iter().find_map(|message| match message {
        Up::Reply(mut reply) => Some(Verdict::AlsoRetired(reply.also_retired.remove(0).1)),
        _ => None,
    });
    refusal.or((!actions.searches.is_empty()).then_some(Verdict::Searched))
}

#[test]
fn a_lab_names_the_retirements_that_its_leaf_has_heard_of_and_is_then_covered() {
    let mut mesh = Mesh::hearing(ERA, &[7, 2]);
    assert_eq!(mesh.ask(&[]), Verdict::AlsoRetired(vec![7, 2]));
    assert_eq!(mesh.ask(&[7]), Verdict::AlsoRetired(vec![2]));
    assert_eq!(mesh.ask(&[7, 2]), Verdict::Searched);
}

#[test]
fn no_word_of_a_gateway_makes_a_lab_name_a_retirement() {
    let mut mesh = Mesh::new();
    let lie = CatchUpHint::new(LAB, ERA, &[7]);
    for message in [Down::Retired(lie.clone()), Down::CatchUpHint(lie)] {
        mesh.leaf.handle_parent_message(mesh.gateway, message, mesh.now);
    }
    assert_eq!(mesh.ask(&[]), Verdict::Searched);
}

#[test]
fn a_false_hint_is_not_passed_on_beside_or_in_place_of_the_leafs_word() {
    for (lie, verdict) in [(vec![7, 3], Verdict::AlsoRetired(vec![7])), (vec![3], Verdict::Held)] {
        let mut mesh = Mesh { hinted: lie, takes_hints: false, ..Mesh::hearing(ERA, &[7]) };
        assert_eq!(mesh.ask(&[]), verdict);
    }
}

#[test]
fn what_a_leaf_heard_in_another_era_stops_no_search() {
    assert_eq!(Mesh::hearing(EraId(5), &[7]).ask(&[]), Verdict::Searched);
}

//! A lab's node holds a request that it can answer in a moment: for a new pin, or for a peer's word.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);
const BEHIND: Outcome = Outcome::Missing(Reason::Behind);
const UNPROVEN: Outcome = Outcome::Missing(Reason::Unproven);

fn request(deposits: u32, require_lease: bool) -> Request {
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let params = BatchParams { researcher: "r".into(), require_lease, ..BatchParams::default() };
    Request {
        id: 1,
        budget_ms: 900,
        is_first_wave: false,
        word: Default::default(),
        params: params.into(),
        targets: [Target::new(LAB, 0, Pin { deposits, ..Pin::default() })].into(),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&[query]))),
    }
}

/// It has one deposit at first.
struct Node {
    link: LeafLink,
    state: SearchableState<'static>,
    access: Access,
    now: Instant,
}

impl Node {
    fn new() -> Node {
        let (era, lease) = (Some(EraId::default()), Lease::without_peers(1));
        Node {
            link: LeafLink::new(LAB),
            state: SearchableState {
                hashes: &[[0; 8]; 4096],
                through: 1,
                era,
                lease,
                keeps_up: true,
                ..Default::default()
            },
            access: Access { policy: Policy::default(), budgets: Budgets::new(u64::MAX, 0, 0) },
            now: Instant::now(),
        }
    }

    /// Its peers have answered all that it has asked so far.
    fn of_three() -> Node {
        let mut node = Node::new();
        node.state.lease =
            Lease { published: Some(1), next_round: 5, heard: 4, tried: 4, ..Lease::default() };
        node
    }

    fn read(&mut self, frame: Vec<Down>) -> FrameActions {
        self.link.handle_frame(frame, &self.state, &mut self.access, self.now)
    }

    fn ask(&mut self, request: Request) -> FrameActions {
        self.read(vec![Down::Request(request)])
    }

    fn after(&mut self, milliseconds: u64) -> FrameActions {
        self.now += Duration::from_millis(milliseconds);
        self.link.review_held(&self.state, &mut self.access, self.now)
    }
}

/// A search counts as covered.
fn outcomes(actions: FrameActions) -> Vec<Outcome> {
    let said = actions.replies.iter().map(|message| match message {
        Up::Reply(reply) => reply.outcomes[0].1,
        other => panic!("{other:?} is no reply"),
    });
    said.chain(actions.searches.iter().flatten().map(|_| Outcome::Covered)).collect()
}

#[test]
fn a_request_for_a_new_deposit_is_searched_when_that_is_indexed() {
    let mut node = Node::new();
    let actions = node.ask(request(2, false));
    assert!(actions.needs_sync && actions.log.is_empty() && outcomes(actions).is_empty());
    node.state.through = 2;
    let actions = node.after(30);
    assert_eq!((actions.searches[0][0].budget_ms, actions.log.len()), (870, 1));
    assert_eq!(node.link.wake_at(), None);
}

#[test]
fn a_request_for_a_new_retirement_is_searched_when_the_node_has_heard_of_it() {
    let (mut node, mut request) = (Node::new(), request(1, false));
    request.targets[0].pin.retired = 1;
    request.targets[0].retired_checksum = Retirements::from(vec![1]).checksum();
    assert_eq!(outcomes(node.ask(request)), []);
    node.state.retired = &[1];
    assert_eq!(outcomes(node.after(30)), [Outcome::Covered]);
}

#[test]
fn a_node_names_a_count_that_it_has_yet_to_index() {
    let mut node = Node::new();
    node.state.lease = Lease::without_peers(2);
    assert_eq!(outcomes(node.ask(request(1, true))), []);
    (node.state.through, node.state.lease) = (2, Lease::without_peers(3));
    assert_eq!(searched_and_named(node.after(10)), (2, vec![2], true));
}

/// The deposits that are searched, those that the reply names, and whether it vouches.
fn searched_and_named(actions: FrameActions) -> (u32, Vec<u32>, bool) {
    let request = &actions.searches[0][0];
    let Reply { named, unvouched, .. } = Reply::covering(request);
    let counts = named.iter().map(|(_, named)| named.history.deposits).collect();
    (request.targets[0].pin.deposits, counts, unvouched.is_empty())
}

#[test]
fn a_tentative_request_waits_neither_for_a_peer_nor_for_the_index() {
    let ask = |mut node: Node, published, through| {
        let mut request = request(1, false);
        Arc::make_mut(&mut request.params).is_tentative = true;
        (node.state.lease.published, node.state.through) = (published, through);
        searched_and_named(node.ask(request))
    };
    assert_eq!(ask(Node::new(), Some(1), 2), (1, vec![], true));
    assert_eq!(ask(Node::new(), Some(2), 3), (2, vec![2], true));
    assert_eq!(ask(Node::new(), Some(3), 2), (2, vec![2], false));
    assert_eq!(ask(Node::new(), None, 2), (1, vec![], false));
    assert_eq!(ask(Node::of_three(), Some(2), 2), (2, vec![2], false));
}

#[test]
fn a_batch_that_is_asked_again_stands_once_in_the_log() {
    let mut node = Node::new();
    let logged = [(1, false), (1, true), (2, true), (2, true)].map(|(batch, is_repeat)| {
        let params = BatchParams { batch, is_repeat, ..(*request(1, false).params).clone() }.into();
        node.ask(Request { params, ..request(1, false) }).log.len()
    });
    assert_eq!(logged, [1, 0, 1, 0]);
}

#[test]
fn a_node_that_lags_is_late_and_then_behind_and_soon_keeps_nobody_waiting() {
    let mut node = Node::new();
    node.ask(request(2, false));
    for (wait, outcome) in [(100, Outcome::Late), (350, BEHIND)] {
        assert_eq!(node.link.wake_at(), Some(node.now + Duration::from_millis(wait)));
        assert_eq!(outcomes(node.after(wait)), [outcome]);
    }
    node.after(550);
    assert_eq!(outcomes(node.ask(request(3, false))), [BEHIND]);
    node.state.through = 2;
    assert_eq!(outcomes(node.ask(request(3, false))), []);
}

#[test]
fn a_node_that_is_rebuilding_holds_nothing() {
    let mut node = Node::new();
    node.state.keeps_up = false;
    assert_eq!(outcomes(node.ask(request(2, false))), [BEHIND]);
}

#[test]
fn a_link_holds_only_so_much_and_nothing_that_was_cancelled() {
    let mut node = Node::new();
    let frame = (0..1025).map(|id| Down::Request(Request { id, ..request(2, false) })).collect();
    assert_eq!(outcomes(node.read(frame)), [BEHIND]);
    node.read((0..1024).map(Down::Cancel).collect());
    assert_eq!(node.link.wake_at(), None);
}

#[test]
fn a_node_of_three_vouches_only_with_a_round_that_began_after_the_request_came() {
    let mut node = Node::of_three();
    assert_eq!(outcomes(node.ask(request(1, false))), [Outcome::Covered]);
    assert!(node.ask(request(1, true)).needs_lease);
    node.state.lease.next_round = 6;
    assert!(node.ask(request(1, true)).needs_lease);
    node.state.lease =
        Lease { published: Some(1), next_round: 7, heard: 5, tried: 5, ..Lease::default() };
    assert_eq!(outcomes(node.after(1)), [Outcome::Covered], "only the first was asked for");
    node.state.lease =
        Lease { published: Some(2), next_round: 7, heard: 6, tried: 5, ..Lease::default() };
    node.state.through = 2;
    assert_eq!(searched_and_named(node.after(1)), (2, vec![2], true));
}

#[test]
fn a_node_of_three_is_unproven_as_soon_as_its_peers_have_failed() {
    let mut node = Node::of_three();
    node.ask(request(1, true));
    node.state.lease.tried = u64::MAX;
    assert_eq!(outcomes(node.after(1)), [UNPROVEN]);
    assert_eq!(outcomes(node.ask(request(1, true))), [UNPROVEN]);
}

/// A peer whose disk hangs says that it is working, and so never fails.
#[test]
fn a_node_whose_peers_owe_it_an_answer_for_long_keeps_nobody_waiting() {
    let mut node = Node::of_three();
    node.ask(request(1, true));
    assert_eq!(outcomes(node.after(1000)), [UNPROVEN]);
    let actions = node.ask(request(1, true));
    assert!(actions.needs_lease);
    assert_eq!(outcomes(actions), [UNPROVEN]);
    node.state.lease =
        Lease { published: Some(1), next_round: 6, heard: 5, tried: 5, ..Lease::default() };
    assert_eq!(outcomes(node.ask(request(1, true))), []);
}

#[test]
fn a_leaf_asks_the_twin_of_a_node_that_has_held_a_request_for_a_while() {
    let (mut node, mut leaf) = (Node::new(), Aggregator::new(Tuning::default()));
    let parent = leaf.add_parent(node.now);
    let children = [0, 1].map(|cost| {
        let (child, routes) =
            (leaf.add_child(ChildKind::Lab(LAB), node.now), [Route::new(LAB, cost)]);
        leaf.handle_child_message(
            child,
            Up::Routes { version: 0, routes: routes.into() },
            node.now,
        );
        child
    });
    let asked = |leaf: &mut Aggregator, now| {
        let requests = leaf.poll(now).into_iter().filter_map(|command| match command {
            Command::SendDown(child, mut frame) => match frame.pop() {
                Some(Down::Request(request)) => Some((child, request)),
                _ => None,
            },
            Command::Disconnect(_) => panic!("the node is honest"),
            Command::SendUp(..) => None,
        });
        requests.last().expect("a node is asked")
    };
    leaf.handle_parent_message(parent, Down::Request(request(2, false)), node.now);
    let (first, request) = asked(&mut leaf, node.now);
    node.ask(request);
    for late in node.after(100).replies {
        leaf.handle_child_message(first, late, node.now);
    }
    assert_eq!([first, asked(&mut leaf, node.now).0], children);
}

#[test]
fn a_look_up_that_waives_its_contexts_is_still_not_searched_at_an_old_pin() {
    let (mut node, mut request) = (Node::new(), request(1, true));
    (node.state.through, node.state.retired, node.state.lease) = (2, &[1], Lease::without_peers(2));
    let params = Arc::make_mut(&mut request.params);
    (params.work, params.context) = (Work::Lookup("PEPK".into()), Some(Default::default()));
    assert_eq!(outcomes(node.ask(request)), [Outcome::Missing(Reason::Ahead)]);
}

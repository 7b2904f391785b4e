//! A node that has just returned, or a leaf that is deaf, must not cost a lab its coverage while
//! another path can answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);

/// A regional aggregator that has been asked for the lab, with two leaves that offer these costs.
fn regional(costs: [u8; 2], now: Instant) -> (Aggregator, [ChildId; 2]) {
    let mut relay = Aggregator::new(Tuning::default());
    let parent = relay.add_parent(now);
    let leaves = costs.map(|cost| {
        let leaf = relay.add_child(ChildKind::Aggregator, now);
        relay.handle_child_message(
            leaf,
            Up::Routes { version: 0, routes: vec![Route::new(LAB, cost)] },
            now,
        );
        leaf
    });
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let request = Request {
        id: 1,
        budget_ms: 900,
        is_first_wave: false,
        word: Default::default(),
        params: BatchParams::default().into(),
        targets: [Target::new(LAB, 0, Pin::default())].into(),
        entries: QuerySubset::all(Arc::new(PackedBatch::new(&[query]))),
    };
    relay.handle_parent_message(parent, Down::Request(request), now);
    (relay, leaves)
}

fn next_request(relay: &mut Aggregator, now: Instant) -> Option<(ChildId, Request)> {
    relay.poll(now).into_iter().find_map(|command| match command {
        Command::SendDown(leaf, ref frame) if let [.., Down::Request(request)] = &frame[..] => {
            Some((leaf, request.clone()))
        }
        _ => None,
    })
}

#[test]
fn a_peers_second_leaf_comes_before_the_first_leaf_of_a_node_that_is_catching_up() {
    let now = Instant::now();
    let (mut relay, leaves) = regional([Route::cost_of(0, true), Route::cost_of(1, false)], now);
    assert_eq!(next_request(&mut relay, now).unwrap().0, leaves[1]);
}

#[test]
fn a_lab_that_is_behind_at_one_leaf_is_asked_at_another() {
    let now = Instant::now();
    let (mut relay, leaves) = regional([0, 1], now);
    let (first, request) = next_request(&mut relay, now).unwrap();
    relay.handle_child_message(first, Up::Reply(Reply::refusing(&request, Reason::Behind)), now);
    assert_eq!(next_request(&mut relay, now).map(|(leaf, _)| leaf), Some(leaves[1]));
}

/// What the regional says of the lab, after its first (0) and second (1) leaf have said this.
fn passed_up(words: &[(usize, Outcome)]) -> Vec<Outcome> {
    let now = Instant::now();
    let (mut relay, leaves) = regional([0, 1], now);
    let (_, Request { id, .. }) = next_request(&mut relay, now).unwrap();
    let mut outcomes = Vec::new();
    for &(leaf, outcome) in words {
        let reply = Reply { id, outcomes: [(0, outcome)].into(), ..Reply::default() };
        relay.handle_child_message(leaves[leaf], Up::Reply(reply), now);
        for command in relay.poll(now) {
            let Command::SendUp(_, frame) = command else { continue };
            for message in frame {
                let Up::Reply(reply) = message else { continue };
                outcomes.extend(reply.outcomes.iter().map(|&(_, outcome)| outcome));
            }
        }
    }
    outcomes
}

#[test]
fn one_leafs_word_does_not_make_a_lab_stalled_while_another_hears_from_it() {
    let (late, stalled) = (Outcome::Late, Outcome::Missing(Reason::Stalled));
    for last in [Outcome::Covered, stalled] {
        assert_eq!(passed_up(&[(0, late), (0, stalled), (1, last)]), [late, last]);
    }
}

/// The first leaf has just restarted, and only the lab's older node has dialled it so far.
#[test]
fn a_lab_is_outdated_only_if_each_of_its_leaves_says_so() {
    let outdated = Outcome::Missing(Reason::Outdated);
    assert_eq!(passed_up(&[(0, outdated)]), []);
    for last in [Outcome::Covered, outdated] {
        assert_eq!(passed_up(&[(0, outdated), (1, last)]), [last]);
    }
}

#[test]
fn a_lab_that_is_stalled_at_one_leaf_and_late_at_the_other_is_not_waited_for() {
    let (late, stalled) = (Outcome::Late, Outcome::Missing(Reason::Stalled));
    assert_eq!(passed_up(&[(0, late), (1, late), (0, stalled)]), [late, stalled]);
}

#[test]
fn a_lab_that_is_stalled_at_one_leaf_and_shed_at_the_other_is_overloaded() {
    let [stalled, shed] = [Reason::Stalled, Reason::Overloaded].map(Outcome::Missing);
    assert_eq!(passed_up(&[(0, Outcome::Late), (1, shed), (0, stalled)]), [Outcome::Late, shed]);
}

#[test]
fn all_that_a_leaf_owed_goes_to_its_twin_once_it_has_withdrawn_the_route() {
    let mut now = Instant::now();
    let (mut relay, [first, twin]) = regional([0, 1], now);
    let (parent, (_, request)) = (relay.add_parent(now), next_request(&mut relay, now).unwrap());
    // That is far more than the budget for hedges.
    (0..2000)
        .for_each(|_| relay.handle_parent_message(parent, Down::Request(request.clone()), now));
    let asked = |relay: &mut Aggregator, leaf, now| {
        let frames = relay.poll(now).into_iter().filter_map(|command| match command {
            Command::SendDown(to, frame) if to == leaf => Some(frame),
            _ => None,
        });
        Vec::from_iter(frames.flatten().filter_map(|message| match message {
            Down::Request(request) => Some(request),
            _ => None,
        }))
    };
    for request in asked(&mut relay, first, now) {
        relay.handle_child_message(
            first,
            Up::Reply(Reply::refusing(&request, Reason::Stalled)),
            now,
        );
    }
    let at_once = asked(&mut relay, twin, now).len();
    let routes = vec![Route::new(LAB, Route::DOWN)];
    relay.handle_child_message(first, Up::Routes { version: 1, routes }, now);
    now += Duration::from_millis(60);
    assert_eq!(at_once + asked(&mut relay, twin, now).len(), 2000);
}

//! Which labs a gateway asks, and where else a lab is asked when one of its nodes cannot answer.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);
const TICK: Duration = Duration::from_millis(10);

fn one_query() -> PackedBatch {
    let peaks = [(200_000, 255)].into_iter().collect();
    PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }])
}

fn batch_for_the_lab() -> Batch {
    let mut view = View::default();
    let (name, contact, retired) = ("lab".into(), "".into(), Default::default());
    view.set_member(Member {
        id: LAB,
        name,
        contact,
        deposits: 0,
        retired,
        history: Default::default(),
        is_confirmed: true,
    });
    view.route(BatchParams::default(), one_query(), &Selection::default())
}

/// Who is asked, and under which number.
fn next_request(gateway: &mut Coordinator, now: Instant) -> Option<(ChildId, u64)> {
    gateway.poll(now).into_iter().find_map(|command| match command {
        Command::SendDown(child, ref frame) if let Some(Down::Request(request)) = frame.last() => {
            Some((child, request.id))
        }
        _ => None,
    })
}

/// Why the lab is missing from a gateway's answer. It has no bin in the window. Each regional offers
/// a route, and gives the outcome if it is asked.
fn missing_at_a_gateway(regionals: &[(Route, Outcome)]) -> Option<Reason> {
    let mut now = Instant::now();
    let mut gateway = Coordinator::new(Tuning::default());
    let children = Vec::from_iter(regionals.iter().map(|&(route, outcome)| {
        let child = gateway.add_child(ChildKind::Aggregator, now);
        gateway.handle_child_message(child, Up::Routes { version: 0, routes: vec![route] }, now);
        (child, outcome)
    }));
    gateway.submit(batch_for_the_lab(), now + 90 * TICK, now);
    loop {
        for command in gateway.poll(now) {
            let Command::SendDown(child, frame) = command else { continue };
            let Some(Down::Request(request)) = frame.last() else { continue };
            let (_, outcome) = *children.iter().find(|(id, _)| *id == child).unwrap();
            let reply =
                Reply { id: request.id, outcomes: [(0, outcome)].into(), ..Reply::default() };
            gateway.handle_child_message(child, Up::Reply(reply), now);
        }
        if let Some((_, answer)) = gateway.take_answers().pop() {
            return answer.missing.get(&0).copied();
        }
        now += TICK;
    }
}

fn blocking(cost: u8) -> Route {
    Route { guard: GuardedSearches::Any, ..Route::new(LAB, cost) }
}

#[test]
fn only_a_lab_that_is_known_to_block_nobody_is_ruled_out_by_its_bins() {
    let gone = Outcome::Missing(Reason::Unreachable);
    let (open, blocks) = ((Route::new(LAB, Route::DOWN), gone), (blocking(Route::DOWN), gone));
    assert_eq!(missing_at_a_gateway(&[open]), None);
    for regionals in [&[][..], &[blocks], &[open, blocks], &[blocks, open]] {
        assert_eq!(missing_at_a_gateway(regionals), Some(Reason::Unreachable), "{regionals:?}");
    }
}

/// It would rule the lab out by its bins.
#[test]
fn a_child_that_lost_a_lab_before_its_block_is_not_asked_for_it() {
    let unaware = (Route::new(LAB, Route::DOWN), Outcome::Covered);
    let aware = (blocking(Route::GONE), Outcome::Missing(Reason::Unreachable));
    for children in [[unaware, aware], [aware, unaware]] {
        assert_eq!(missing_at_a_gateway(&children), Some(Reason::Unreachable));
    }
}

#[test]
fn a_lab_whose_node_in_one_region_cannot_answer_is_asked_in_another() {
    use Reason::{Behind, Damaged, Overloaded, Stalled, Unproven};
    for reason in [Behind, Damaged, Overloaded, Stalled, Unproven] {
        let here = (blocking(0), Outcome::Missing(reason));
        // That node's first leaf may be down.
        for cost in [0, 1] {
            let there = (Route { node: 1, ..blocking(cost) }, Outcome::Covered);
            assert_eq!(missing_at_a_gateway(&[here, here, there, there]), None, "{reason}");
        }
        assert_eq!(missing_at_a_gateway(&[here, here]), Some(reason));
    }
}

/// The dearer one has congested lines, and was asked before it said so.
#[test]
fn what_a_regional_sheds_goes_to_its_twin_if_that_has_a_cheaper_way() {
    let (mut now, mut gateway) = (Instant::now(), Coordinator::new(Tuning::default()));
    let twins = [(); 2].map(|()| gateway.add_child(ChildKind::Aggregator, now));
    let offer = |version, cost| Up::Routes { version, routes: vec![blocking(cost)] };
    twins.iter().for_each(|&twin| gateway.handle_child_message(twin, offer(0, 0), now));
    gateway.submit(batch_for_the_lab(), now + 90 * TICK, now);
    let (asked, id) = next_request(&mut gateway, now).unwrap();
    now += TICK;
    let outcomes = [(0, Outcome::Missing(Reason::Overloaded))].into();
    for message in [offer(1, 1), Up::Reply(Reply { id, outcomes, ..Reply::default() })] {
        gateway.handle_child_message(asked, message, now);
    }
    assert!(next_request(&mut gateway, now).is_some_and(|(twin, _)| twin != asked));
}

/// Its leaves may wait for seconds before they call it stalled.
#[test]
fn a_lab_that_is_late_in_one_region_is_asked_in_another() {
    let here = (blocking(0), Outcome::Late);
    let there = (Route { node: 1, ..blocking(0) }, Outcome::Covered);
    assert_eq!(missing_at_a_gateway(&[here, here, there, there]), None);
}

/// A clock on the first one's path has slipped.
#[test]
fn a_gateway_asks_the_twin_of_a_regional_that_is_out_of_time_too_early() {
    let twins = [Outcome::Missing(Reason::Deadline), Outcome::Covered].map(|it| (blocking(0), it));
    assert_eq!(missing_at_a_gateway(&twins), None);
}

/// The labs of a flooded mesh look stalled or overloaded, and must not get each batch twice.
#[test]
fn a_regional_that_leads_to_the_same_node_is_not_asked_again() {
    for reason in [Reason::Overloaded, Reason::Stalled] {
        let twins = [Outcome::Missing(reason), Outcome::Covered].map(|it| (blocking(0), it));
        assert_eq!(missing_at_a_gateway(&twins), Some(reason));
    }
}

/// The second node's first leaf is frozen, which that node has not noticed yet.
#[test]
fn a_leaf_asks_a_labs_other_node_when_one_is_slow_although_it_is_that_nodes_second_choice() {
    let (start, mut leaf) = (Instant::now(), Aggregator::new(Tuning::default()));
    let parent = leaf.add_parent(start);
    let [slow, _] = [0, 1].map(|cost| {
        let node = leaf.add_child(ChildKind::Lab(LAB), start);
        leaf.handle_child_message(
            node,
            Up::Routes { version: 0, routes: vec![blocking(cost)] },
            start,
        );
        node
    });
    let (mut due, mut outcomes) = (Vec::<(u32, ChildId, Up)>::new(), Vec::new());
    for tick in 0..1000 {
        let now = start + tick * TICK;
        if tick % 5 == 0 {
            let request = Request {
                id: tick.into(),
                budget_ms: 900,
                is_first_wave: false,
                word: Default::default(),
                params: BatchParams::default().into(),
                targets: [Target::new(LAB, 0, Pin { deposits: 1, ..Pin::default() })].into(),
                entries: QuerySubset::all(Arc::new(one_query())),
            };
            leaf.handle_parent_message(parent, Down::Request(request), now);
        }
        leaf.handle_child_message(slow, Up::Heartbeat, now);
        for (_, node, message) in due.extract_if(.., |(at, ..)| *at <= tick) {
            leaf.handle_child_message(node, message, now);
        }
        for command in leaf.poll(now) {
            match command {
                Command::SendDown(node, frame) => {
                    due.extend(frame.into_iter().filter_map(|it| match it {
                        Down::Timestamp { micros, is_ping: true } => {
                            Some((tick, node, Up::Pong(micros)))
                        }
                        Down::Request(Request { id, .. }) => {
                            let outcomes = [(0, Outcome::Covered)].into();
                            let reply = Up::Reply(Reply { id, outcomes, ..Reply::default() });
                            Some((tick + if node == slow { 60 } else { 0 }, node, reply))
                        }
                        _ => None,
                    }))
                }
                Command::SendUp(_, frame) => {
                    for message in frame {
                        let Up::Reply(reply) = message else { continue };
                        outcomes.extend(reply.outcomes.iter().map(|&(_, outcome)| outcome));
                    }
                }
                Command::Disconnect(_) => panic!("the nodes are honest"),
            }
        }
    }
    assert!(outcomes.len() > 180);
    assert!(outcomes.iter().all(|&outcome| outcome == Outcome::Covered), "{outcomes:?}");
}

#[test]
fn aggregators_name_the_node_of_their_cheapest_path_in_whatever_order_they_heard() {
    let paths = [(1, 5), (0, 8), (0, 7)].map(|(cost, node)| Route { node, ..blocking(cost) });
    for kind in [ChildKind::Lab(LAB), ChildKind::Aggregator] {
        for order in [[0, 1, 2], [2, 1, 0]] {
            let (now, mut aggregator) = (Instant::now(), Aggregator::new(Tuning::default()));
            for routes in order.map(|place| vec![paths[place]]) {
                let child = aggregator.add_child(kind, now);
                aggregator.handle_child_message(child, Up::Routes { version: 0, routes }, now);
            }
            assert_eq!(aggregator.routes(), [paths[2]]);
        }
    }
}

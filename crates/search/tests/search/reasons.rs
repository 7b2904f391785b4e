//! A lab is `unreachable` only if no path leads to it, and `stalled` if its path is only silent.

use std::time::{Duration, Instant};

use spectra::{LabId, Query};
use spectramesh_search::*;

const LAB: LabId = LabId(0);
const TICK: Duration = Duration::from_millis(10);

/// What an aggregator does when it is asked.
#[derive(Clone, Copy)]
enum Child {
    Silent,
    Says(Reason),
    Covers,
    HangsUp,
}

/// Why the lab is missing from two batches of a gateway, of which the second follows the first's
/// answer. Each child offers the lab for its cost.
fn reasons(children: &[(u8, Child)]) -> [Option<String>; 2] {
    let (mut now, mut view) = (Instant::now(), View::default());
    let mut gateway = Coordinator::new(Tuning::default());
    let children = Vec::from_iter(children.iter().map(|&(cost, child)| {
        let id = gateway.add_child(ChildKind::Aggregator, now);
        let routes = vec![Route { guard: GuardedSearches::Any, ..Route::new(LAB, cost) }];
        gateway.handle_child_message(id, Up::Routes { version: 0, routes }, now);
        gateway.handle_child_message(id, Up::Pong(0), now);
        (id, child)
    }));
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
    [(); 2].map(|()| {
        let peaks = [(200_000, 255)].into_iter().collect();
        let packed = PackedBatch::new(&[Query { key: 50_000_000, charge: 2, peaks }]);
        let batch = view.route(BatchParams::default(), packed, &Selection::default());
        gateway.submit(batch, now + 90 * TICK, now);
        loop {
            for command in gateway.poll(now) {
                let Command::SendDown(to, frame) = command else { continue };
                let Some(&Down::Request(Request { id, .. })) = frame.last() else { continue };
                let says =
                    |it| Up::Reply(Reply { id, outcomes: [(0, it)].into(), ..Reply::default() });
                match children.iter().find(|(id, _)| *id == to).unwrap().1 {
                    Child::Silent => {}
                    Child::Says(why) => {
                        gateway.handle_child_message(to, says(Outcome::Missing(why)), now)
                    }
                    Child::Covers => gateway.handle_child_message(to, says(Outcome::Covered), now),
                    Child::HangsUp => gateway.remove_child(to, now),
                }
            }
            if let Some((_, answer)) = gateway.take_answers().pop() {
                return answer.missing.get(&0).map(Reason::to_string);
            }
            now += TICK;
        }
    })
}

fn both(reason: &str) -> [Option<String>; 2] {
    [Some(reason.into()), Some(reason.into())]
}

#[test]
fn a_lab_behind_a_silent_aggregator_is_stalled() {
    let gone = (Route::GONE, Child::Says(Reason::Unreachable));
    assert_eq!(reasons(&[(0, Child::Silent), (0, Child::Silent)]), both("stalled"));
    assert_eq!(reasons(&[(0, Child::Silent), gone]), both("stalled"));
    assert_eq!(reasons(&[(0, Child::Silent), (Route::GONE, Child::HangsUp)]), both("stalled"));
}

#[test]
fn a_lab_that_no_path_leads_to_is_unreachable() {
    let gone = (Route::GONE, Child::Says(Reason::Unreachable));
    for children in [[gone, gone], [(0, Child::HangsUp); 2], [(0, Child::HangsUp), gone]] {
        assert_eq!(reasons(&children), both("unreachable"));
    }
}

#[test]
fn a_regional_whose_leaves_are_silent_is_worked_around() {
    let children = [(0, Child::Says(Reason::PathStalled)), (0, Child::Covers)];
    assert_eq!(reasons(&children), [None, None]);
}

#[test]
fn a_leaf_that_the_lab_has_left_is_not_asked_before_one_at_which_it_is_stalled() {
    let (now, mut leaf) = (Instant::now(), Aggregator::new(Tuning::default()));
    let lab = leaf.add_child(ChildKind::Lab(LAB), now);
    leaf.handle_child_message(
        lab,
        Up::Routes { version: 0, routes: vec![Route::new(LAB, 0)] },
        now,
    );
    leaf.remove_child(lab, now);
    let left = (leaf.routes()[0].cost, Child::Says(Reason::Unreachable));
    assert_eq!(reasons(&[left, (Route::DOWN, Child::Says(Reason::Stalled))]), both("stalled"));
}

#[test]
fn a_lab_that_is_shed_behind_the_twin_of_a_silent_aggregator_is_overloaded() {
    let children = [(0, Child::Silent), (0, Child::Says(Reason::Overloaded))];
    assert_eq!(reasons(&children), both("overloaded"));
}

//! Paths that are slow and never silent, and what another path is asked for them.

use spectramesh_search::*;

use crate::extra_work::{LABS, Node, ms, request};

/// The first child's pings get no pong, and the rest of its frames keep trickling in.
fn trickle(node: &mut Node, tenths: usize) {
    for _ in 0..tenths {
        node.run_for(ms(100), &[None, Some(ms(0))]);
        node.hear(0, Up::Heartbeat);
    }
}

/// Its first leaf has been asked, and pinged.
fn regional_at_work() -> Node {
    let mut regional = Node::regional();
    regional.run_for(ms(100), &[Some(ms(0)); 2]);
    regional.ask(request(LABS, 1));
    regional
}

#[test]
fn what_a_leaf_owes_after_its_hold_is_hedged_if_its_pongs_are_overdue_too() {
    let mut regional = regional_at_work();
    trickle(&mut regional, 3);
    assert_eq!(regional.owed_by(1), 0);
    trickle(&mut regional, 1);
    assert_eq!(regional.owed_by(1), usize::from(LABS));
}

#[test]
fn slow_labs_behind_a_prompt_leaf_get_no_work_twice() {
    let mut regional = regional_at_work();
    regional.run_for(ms(800), &[Some(ms(0)); 2]);
    assert_eq!(regional.owed_by(1), 0);
}

#[test]
fn a_labs_other_node_is_asked_for_what_a_trickling_one_owes() {
    let mut leaf = Node::leaf_of_nodes(2);
    leaf.ask(request(1, 1));
    trickle(&mut leaf, 2);
    assert_eq!([0, 1].map(|node| leaf.owed_by(node)), [1, 0]);
    trickle(&mut leaf, 3);
    assert_eq!([0, 1].map(|node| leaf.owed_by(node)), [1, 1]);
}

#[test]
fn a_lab_whose_node_has_lied_at_one_leaf_is_asked_at_the_other() {
    let mut regional = regional_at_work();
    regional.answer(1, Outcome::Missing(Reason::Invalid));
    assert_eq!(regional.owed_by(1), 1);
}

//! Daily budgets, at one node of a lab and over several.

use compact_str::CompactString;
use proptest::prelude::*;
use spectramesh_search::{Budgets, Decline};

const ADA: CompactString = CompactString::const_new("ada");

fn share(nodes: &mut [Budgets], from: usize, to: usize) {
    let usage = nodes[from].usage_since(0, usize::MAX);
    nodes[to].merge(usage);
}

#[test]
fn a_budget_can_be_used_to_the_last_spectrum_and_starts_again_the_next_day() {
    let mut budgets = Budgets::new(500, 0, 7);
    assert_eq!(budgets.charge(&ADA, 1, 400), Ok(400));
    assert_eq!(budgets.charge(&ADA, 2, 101), Err(Decline::Budget));
    assert_eq!(budgets.charge(&ADA, 3, 100), Ok(500));
    assert_eq!(budgets.charge(&ADA, 3, 100), Ok(500), "a hedge is free");
    assert_eq!(budgets.charge(&ADA, 4, 1), Err(Decline::Budget));
    assert_eq!(budgets.charge(&"bo".into(), 5, 1), Ok(1));

    let yesterday = budgets.usage_since(0, usize::MAX);
    budgets.set_day(8);
    budgets.merge(yesterday);
    assert_eq!(budgets.charge(&ADA, 6, 1), Ok(1));
}

#[test]
fn a_clock_that_steps_to_other_days_and_back_gives_no_new_budget() {
    for steps in [&[8][..], &[0], &[8, 9000]] {
        let mut budgets = Budgets::new(500, 0, 1);
        for day in 1..=7 {
            budgets.set_day(day);
            assert_eq!(budgets.charge(&ADA, day, 400), Ok(400));
        }
        for &day in steps {
            budgets.set_day(day);
            budgets.charge(&"bo".into(), 100 + day, 1).unwrap();
        }
        // A node may also restart while its clock is wrong, or after it has been put right.
        let restarted = [steps[0], 7].map(|day| {
            let mut restarted = Budgets::new(500, 0, day);
            restarted.merge(budgets.usage_since(0, usize::MAX));
            restarted
        });
        for mut budgets in restarted.into_iter().chain([budgets]) {
            budgets.set_day(7);
            assert_eq!(budgets.charge(&ADA, 50, 101), Err(Decline::Budget), "{steps:?}");
            assert_eq!(budgets.charge(&ADA, 51, 100), Ok(500));
        }
    }
}

#[test]
fn a_node_whose_clock_is_wrong_still_learns_the_right_days_use() {
    let mut nodes = [0, 1].map(|node| Budgets::new(500, node, 7));
    nodes[1].set_day(8);
    nodes[0].charge(&ADA, 1, 400).unwrap();
    share(&mut nodes, 0, 1);
    assert_eq!(nodes[1].used(&ADA), 0);
    nodes[1].set_day(7);
    assert_eq!(nodes[1].used(&ADA), 400);
}

#[test]
fn a_node_whose_midnight_comes_late_knows_what_its_peer_has_granted_since() {
    let mut nodes = [0, 1].map(|node| Budgets::new(500, node, 1));
    for day in 1..=9 {
        nodes[0].set_day(day);
        assert_eq!(nodes[0].charge(&ADA, day, 400), Ok(400));
        share(&mut nodes, 0, 1);
        // It may also restart before its own midnight.
        let mut restarted = Budgets::new(500, 1, day - 1);
        restarted.merge(nodes[1].usage_since(0, usize::MAX));
        for late in [&mut restarted, &mut nodes[1]] {
            late.set_day(day);
            assert_eq!(late.used(&ADA), 400, "on day {day}");
        }
    }
}

#[test]
fn a_peer_whose_clock_runs_wild_takes_no_day_away_and_fills_no_memory() {
    let mut nodes = [0, 1].map(|node| Budgets::new(500, node, 7));
    nodes[0].charge(&ADA, 1, 400).unwrap();
    nodes[0].set_day(8);
    for day in 100..200 {
        nodes[1].set_day(day);
        nodes[1].charge(&ADA, day, 1).unwrap();
        share(&mut nodes, 1, 0);
    }
    assert!(!nodes[0].usage_since(0, 6).is_partial, "it keeps over six days");
    nodes[0].set_day(7);
    assert_eq!(nodes[0].used(&ADA), 400);
}

#[test]
fn less_than_a_hundredth_of_a_budget_is_ever_left_to_wait() {
    let mut budgets = Budgets::new(100_000, 0, 0);
    let (mut saved, mut saves) = (budgets.usage_since(0, usize::MAX), 0);
    for batch in 0..500 {
        let used = budgets.charge(&ADA, batch, 200).unwrap();
        if budgets.urgent_revision() > saved.revision {
            (saved, saves) = (budgets.usage_since(0, usize::MAX), saves + 1);
        }
        let mut restarted = Budgets::new(100_000, 0, 0);
        restarted.merge(saved.clone());
        assert!(used - restarted.used(&ADA) < 1000);
    }
    assert_eq!(saves, 100);
}

#[test]
fn pages_of_usage_add_up_to_the_whole() {
    let [mut first, mut second] = [0, 1].map(|node| Budgets::new(1000, node, 0));
    let name = |number: u64| CompactString::from(format!("researcher-{}", number % 7));
    for batch in 0..20 {
        first.charge(&name(batch), batch, 1 + batch as u32).unwrap();
    }
    let (mut revision, mut is_partial) = (0, true);
    while is_partial {
        let page = first.usage_since(revision, 3);
        (revision, is_partial) = (page.revision, page.is_partial);
        second.merge(page);
    }
    (0..7).for_each(|number| assert_eq!(second.used(&name(number)), first.used(&name(number))));
}

proptest! {
    /// Each step is a batch that arrives at a node, or one node hearing from another.
    #[test]
    fn a_batch_is_paid_once_however_many_nodes_it_reaches(
        steps in prop::collection::vec((0..3usize, 0..3usize, prop::option::of(0..6u64)), 0..40),
    ) {
        let mut nodes = [0, 1, 2].map(|node| Budgets::new(u64::MAX, node, 0));
        let mut sent = 0;
        for (node, other, batch) in steps {
            match batch {
                // The sizes are powers of two, so the sum says which batches were paid for.
                Some(batch) => {
                    nodes[node].charge(&ADA, batch, 1 << batch).unwrap();
                    sent |= 1 << batch;
                }
                None => share(&mut nodes, other, node),
            }
        }
        for _ in 0..2 {
            (0..9).for_each(|pair| share(&mut nodes, pair / 3, pair % 3));
        }
        prop_assert_eq!(nodes.map(|node| node.used(&ADA)), [sent; 3]);
    }
}

//! No read has come in time, so every lab must vouch.

use super::*;

/// A second search of the others would be work for nothing.
#[test]
fn a_lab_that_is_ahead_is_asked_again_alone_and_while_another_is_still_awaited() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(vouched(gateway.batch()));
    gateway.name(0, 11, &[], false);
    gateway.reply(&first, &[(0, AHEAD), (1, COVERED)], &[(1, 9), (1, 5)]);
    let second = gateway.next_request().unwrap();
    assert_eq!((pins(&second), second.params.require_lease), (vec![(0, 11)], false));
    gateway.reply(&second, &[(0, COVERED)], &[(0, 7), (0, 3)]);

    let answer = gateway.answer();
    assert_eq!(hits(&answer), [(1, 9), (0, 7), (1, 5)]);
    assert_eq!(answer.missing, [(2, Reason::Deadline)].into());
    assert_eq!((counts(&answer), answer.labs_ahead[0].0.deposits), (vec![11, 10, 10], 10));
}

fn look_up(gateway: &mut Gateway) -> Request {
    let params = BatchParams { work: Work::Lookup("PEPK".into()), ..BatchParams::default() };
    let batch = gateway.view.route(params, PackedBatch::for_lookup(), &Selection::default());
    gateway.submit(vouched(batch))
}

#[test]
fn a_look_up_keeps_the_counts_of_both_tries() {
    let mut gateway = Gateway::new();
    let first = look_up(&mut gateway);
    gateway.name(0, 11, &[], false);
    gateway.words.counts = vec![(1, 2.into())];
    gateway.reply(&first, &[(0, AHEAD), (1, COVERED)], &[]);
    let second = gateway.next_request().unwrap();
    gateway.words.counts = vec![(0, 3.into())];
    gateway.reply(&second, &[(0, COVERED)], &[]);
    assert_eq!(gateway.answer().counts, [(0, 3.into()), (1, 2.into())].into());
}

#[test]
fn a_node_of_another_era_may_move_its_pin_each_time_that_it_is_asked() {
    let mut gateway = Gateway::new();
    let first = look_up(&mut gateway);
    gateway.name(0, 11, &[1], false);
    gateway.words.named[0].1.is_of_another_era = true;
    gateway.reply(&first, &[(0, AHEAD)], &[]);
    let second = gateway.next_request().unwrap();
    assert!(second.targets[0].requires_lease(&second.params));
}

/// Under a filter it may be the lower, if a context has been corrected in between.
#[test]
fn a_look_up_keeps_the_count_of_the_most_deposits() {
    let mut gateway = Gateway::new();
    let first = look_up(&mut gateway);
    for (through, spectra) in [(11, 5), (12, 2)] {
        gateway.name(0, through, &[], true);
        gateway.words.counts = vec![(0, Count { through, ..spectra.into() })];
        gateway.reply(&first, &[(0, COVERED)], &[]);
        assert!(!gateway.is_answered());
    }
    assert_eq!(gateway.answer().counts[&0].spectra, 2);
}

#[test]
fn a_look_up_drops_a_count_that_has_a_retired_deposit() {
    let mut gateway = Gateway::new();
    let first = look_up(&mut gateway);
    gateway.name(0, 10, &[1], false);
    gateway.words.counts = vec![(0, 5.into()), (1, 2.into())];
    gateway.reply(&first, &[(0, AHEAD), (0, COVERED), (1, COVERED), (2, COVERED)], &[]);
    let second = gateway.next_request().unwrap();
    gateway.reply(&second, &[(0, COVERED)], &[]);
    let answer = gateway.answer();
    assert_eq!((answer.counts, answer.missing.len()), ([(1, 2.into())].into(), 0));
}

#[test]
fn a_late_reply_for_a_pin_that_has_moved_brings_no_hit_and_costs_no_lab() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(vouched(gateway.batch()));
    gateway.name(0, 10, &[1], false);
    gateway.reply(&first, &[(0, AHEAD)], &[]);
    let second = gateway.next_request().unwrap();
    // Another node has searched the deposit that is now retired, whose hits displace one of lab 1.
    gateway.reply(&first, ALL, &[(0, 9), (0, 8), (1, 7)]);
    let third = gateway.next_request().unwrap();
    assert_eq!(pins(&third), [(1, 10), (2, 10)]);
    gateway.reply(&second, &[(0, COVERED)], &[]);
    gateway.reply(&third, &[(1, COVERED), (2, COVERED)], &[(1, 7), (1, 6)]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len()), (vec![(1, 7), (1, 6)], 0));
    assert_eq!(answer.roster[0].retired[..], [1]);
}

#[test]
fn a_lab_that_is_ahead_and_then_covers_its_old_pin_costs_the_others_nothing() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(vouched(gateway.batch()));
    gateway.name(0, 11, &[], false);
    gateway.reply(&first, &[(0, AHEAD)], &[]);
    gateway.next_request().unwrap();
    // A relay merges these two.
    gateway.reply(&first, &[(0, COVERED)], &[(0, 9)]);
    gateway.reply(&first, &[(1, COVERED), (2, COVERED)], &[(1, 7)]);
    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len()), (vec![(0, 9), (1, 7)], 0));
    assert_eq!(counts(&answer), [10, 10, 10], "its other node has vouched for that");
}

#[test]
fn a_lab_whose_nodes_name_different_files_is_missing_alone() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(vouched(gateway.batch()));
    gateway.name(0, 11, &[], true);
    gateway.name(0, 12, &[], true);
    gateway.words.named[1].1.is_of_another_era = true;
    gateway.reply(&first, ALL, &[(0, 9), (1, 7)]);
    let second = gateway.next_request().unwrap();
    assert_eq!(pins(&second), [(1, 10), (2, 10)]);
    gateway.reply(&second, &ALL[1..], &[(1, 7)]);
    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing), (vec![(1, 7)], [(0, Reason::Unproven)].into()));
}

#[test]
fn labs_that_vouch_include_one_that_the_latest_page_has_brought() {
    let mut gateway = Gateway::new();
    let first = gateway.view.roster()[0].clone();
    gateway.view.note_ahead(&first, spectra::History { deposits: 11, hash: [0; 8] }, &[]);
    gateway.set_lab(3, 1, &[]);
    let params = BatchParams { require_lease: true, ..BatchParams::default() };
    let batch = gateway.view.route(params, PackedBatch::new(&[]), &Selection::default());
    assert_eq!(batch.roster.len(), 4);
}

/// Lab 0 cannot vouch, lab 1 has hits, and lab 2 has stalled.
fn search_without_a_read() -> Gateway {
    let mut gateway = Gateway::new();
    let batch =
        Batch { read_due: Some(gateway.now + Duration::from_millis(500)), ..gateway.batch() };
    let first = gateway.submit(vouched(batch));
    gateway.reply(&first, &[(0, UNPROVEN), (1, COVERED), (2, STALLED)], &[(1, 9), (1, 5), (1, 2)]);
    assert!(!gateway.is_answered());
    gateway
}

#[test]
fn a_lab_that_could_not_vouch_is_asked_alone_once_the_directory_has_been_read() {
    let mut gateway = search_without_a_read();
    gateway.set_lab(0, 11, &[4]);
    gateway.set_lab(1, 11, &[]);
    let second = gateway.read().unwrap();
    assert_eq!(pins(&second), [(0, 11)]);
    assert!(!second.targets[0].requires_lease(&second.params));
    gateway.reply(&second, &[(0, COVERED)], &[(0, 7), (0, 3)]);

    let answer = gateway.answer();
    assert_eq!(hits(&answer), [(1, 9), (0, 7), (1, 5)]);
    assert_eq!(answer.missing, [(2, Reason::Stalled)].into());
    let counts = answer.roster.iter().map(|member| (member.deposits, member.retired.len()));
    assert_eq!(Vec::from_iter(counts), [(11, 1), (10, 0), (10, 0)]);
}

#[test]
fn it_is_not_asked_again_in_another_era_or_among_other_members() {
    let changes: [fn(&mut Gateway); 3] = [
        |gateway| gateway.view.doubt_all(),
        |gateway| gateway.set_lab(3, 1, &[]),
        |gateway| {
            gateway.view.set_era(EraId(7));
            gateway.set_lab(0, 10, &[]);
        },
    ];
    for change in changes {
        let mut gateway = search_without_a_read();
        change(&mut gateway);
        gateway.coordinator.renew(gateway.id.unwrap(), gateway.batch(), gateway.now);
        assert_eq!(gateway.answer().missing, [(0, Reason::Unproven), (2, Reason::Stalled)].into());
    }
}

#[test]
fn a_lab_that_searches_less_than_it_names_is_asked_for_all_of_that() {
    let mut gateway = Gateway::new();
    let first = look_up(&mut gateway);
    gateway.name(0, 11, &[1], false);
    gateway.reply(&first, ALL, &[]);
    assert_eq!(pins(&gateway.next_request().unwrap()), [(0, 11)]);
}

/// Deposit 11 may have replaced deposit 4.
#[test]
fn a_retirement_that_a_read_brings_comes_with_the_deposits_before_it() {
    let mut gateway = search_without_a_read();
    gateway.set_lab(1, 11, &[4]);
    let second = gateway.read().unwrap();
    assert_eq!(pins(&second), [(0, 10), (1, 11)]);
    gateway.reply(&second, &ALL[..2], &[(1, 9)]);
    let answer = gateway.answer();
    assert_eq!((counts(&answer), answer.missing.len()), (vec![10, 11, 10], 1));
}

#[test]
fn a_retirement_that_a_lab_names_comes_with_the_deposits_before_it() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(vouched(gateway.batch()));
    assert!(gateway.read().is_none());
    gateway.name(0, 11, &[4], false);
    gateway.reply(&first, &[(0, AHEAD), (1, COVERED), (2, COVERED)], &[]);
    let second = gateway.next_request().unwrap();
    assert_eq!(pins(&second), [(0, 11)]);
    gateway.reply(&second, &[(0, COVERED)], &[]);
    let answer = gateway.answer();
    assert_eq!((counts(&answer), answer.missing.len()), (vec![11, 10, 10], 0));
}

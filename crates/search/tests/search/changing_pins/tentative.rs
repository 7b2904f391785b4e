//! A batch goes out while the directory is being read.

use super::*;

#[test]
fn no_answer_leaves_before_the_read_and_none_covers_a_lab_without_it() {
    for is_read in [true, false] {
        let mut gateway = Gateway::new();
        let first = gateway.begin();
        gateway.reply(&first, ALL, &[(0, 9)]);
        assert!(!gateway.is_answered());
        assert!(!is_read || gateway.read().is_none() && gateway.is_answered());
        let answer = gateway.answer();
        assert_eq!(
            (answer.hits.len(), answer.missing.len()),
            if is_read { (1, 0) } else { (0, 3) }
        );
    }
}

#[test]
fn a_lab_keeps_the_pin_that_it_has_vouched_for() {
    let mut gateway = Gateway::new();
    let first = gateway.begin();
    gateway.reply(&first, ALL, &[(0, 9)]);
    gateway.set_lab(0, 11, &[]);
    assert!(gateway.read().is_none());
    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len(), counts(&answer)[0]), (vec![(0, 9)], 0, 10));
}

#[test]
fn one_that_has_not_vouched_is_asked_again_only_if_the_read_has_more() {
    let mut gateway = Gateway::new();
    let first = gateway.begin();
    gateway.name(1, 12, &[], true);
    gateway.words.unvouched = vec![0, 1, 2];
    gateway.reply(&first, ALL, &[(1, 7)]);
    (0..2).for_each(|lab| gateway.set_lab(lab, 11, &[]));
    let second = gateway.read().unwrap();
    assert_eq!(pins(&second), [(0, 11)]);
    assert!(!second.targets[0].requires_lease(&second.params) && !second.params.is_tentative);
    gateway.reply(&second, &[(0, COVERED)], &[(0, 9)]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len()), (vec![(0, 9), (1, 7)], 0));
    assert_eq!(counts(&answer), [11, 12, 10]);
}

#[test]
fn an_unheard_lab_gets_the_new_pin_at_once_and_its_first_reply_will_do() {
    let mut gateway = Gateway::new();
    let first = gateway.begin();
    gateway.set_lab(2, 11, &[]);
    assert_eq!(pins(&gateway.read().unwrap()), [(2, 11)]);
    gateway.name(2, 11, &[], true);
    gateway.reply(&first, ALL, &[(2, 7)]);
    assert!(gateway.is_answered());
    assert_eq!(counts(&gateway.answer()), [10, 10, 11]);
}

#[test]
fn a_second_wave_that_follows_the_read_takes_its_pins() {
    let mut gateway = Gateway::tuned(Tuning::default());
    let first = gateway.begin();
    gateway.set_lab(2, 11, &[]);
    assert!(gateway.read().is_none());
    gateway.reply(&first, &[(0, COVERED)], &[(0, 9)]);
    let second = gateway.next_request().unwrap();
    assert_eq!(pins(&second), [(1, 10), (2, 11)]);
    gateway.reply(&second, &ALL[1..], &[(2, 7)]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len()), (vec![(0, 9), (2, 7)], 0));
    assert_eq!(answer.roster[2].deposits, 11);
}

#[test]
fn thresholds_are_repaired_if_a_deposit_behind_them_has_been_retired() {
    let mut gateway = Gateway::tuned(Tuning::default());
    let first = gateway.begin();
    gateway.reply(&first, &[(0, COVERED)], &[(0, 10), (0, 9), (0, 8)]);
    let second = gateway.next_request().unwrap();
    assert_eq!(second.entries.pack().entry(0).threshold, 8);
    gateway.reply(&second, &ALL[1..], &[]);
    gateway.set_lab(0, 10, &[1]);
    let third = gateway.read().unwrap();
    assert_eq!((pins(&third), third.entries.len()), (vec![(0, 10), (1, 10), (2, 10)], 2));
    gateway.reply(&third, &ALL[1..], &[(2, 7)]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing), (vec![(2, 7)], [(0, Reason::Deadline)].into()));
}

#[test]
fn a_retirement_or_a_suspension_that_takes_no_hit_away_needs_no_repair() {
    let mut gateway = Gateway::new();
    let first = gateway.begin();
    gateway.reply(&first, &ALL[..2], &[(0, 3), (1, 2)]);
    assert!(!gateway.is_answered());
    gateway.reply(&first, &ALL[2..], &[(2, 9), (2, 8), (2, 7)]);
    gateway.set_lab(0, 10, &[1]);
    gateway.view.set_suspended(LabId(1), true);
    assert!(gateway.read().is_none());
    let answer = gateway.answer();
    assert_eq!((&answer.roster[0].retired[..], answer.hits.len()), (&[1][..], 3));
    assert_eq!(answer.missing, [(1, Reason::Suspended)].into());
}

#[test]
fn the_hits_of_a_lab_that_has_been_suspended_are_replaced() {
    let mut gateway = Gateway::new();
    let first = gateway.begin();
    gateway.reply(&first, ALL, &[(1, 9), (1, 8), (0, 7)]);
    gateway.view.set_suspended(LabId(1), true);
    let second = gateway.read().unwrap();
    gateway.reply(&second, &[(0, COVERED), (2, COVERED)], &[(0, 7), (2, 6)]);
    let answer = gateway.answer();
    assert_eq!(hits(&answer), [(0, 7), (2, 6)]);
    assert_eq!(answer.missing, [(1, Reason::Suspended)].into());
}

#[test]
fn a_batch_starts_over_among_other_members_or_groups_or_in_another_era() {
    let changes: [fn(&mut Gateway) -> Batch; 3] = [
        |gateway| {
            gateway.view.remove_member(gateway.view.roster()[0].clone());
            gateway.batch()
        },
        |gateway| {
            let mut batch = gateway.batch();
            Arc::make_mut(&mut batch.params).groups.push("clinic".into());
            batch
        },
        |gateway| {
            gateway.view.set_era(EraId(7));
            gateway.batch()
        },
    ];
    for change in changes {
        let mut gateway = Gateway::new();
        let first = gateway.begin();
        gateway.reply(&first, &ALL[..1], &[(0, 9)]);
        let newer = change(&mut gateway);
        let (labs, second) = (newer.roster.len(), gateway.renew(newer).unwrap());
        gateway.reply(&first, &ALL[1..], &[(1, 8)]);
        gateway.reply(&second, &ALL[..labs], &[(1, 5)]);
        let answer = gateway.answer();
        assert_eq!((hits(&answer), answer.missing.len()), (vec![(1, 5)], 0));
    }
}

#[test]
fn without_a_read_only_the_labs_that_have_not_vouched_are_asked_to() {
    let mut gateway = Gateway::new();
    let first = gateway.begin();
    gateway.words.unvouched = vec![1];
    gateway.reply(&first, &ALL[..2], &[(0, 9)]);
    let second = gateway.renew(vouched(gateway.batch())).unwrap();
    assert_eq!((pins(&second), second.params.require_lease), (vec![(1, 10), (2, 10)], true));
    gateway.reply(&second, &[(1, UNPROVEN), (2, COVERED)], &[]);
    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing), (vec![(0, 9)], [(1, Reason::Unproven)].into()));
}

#[test]
fn a_lab_that_was_ahead_and_is_searching_again_at_the_cut_off_has_run_out_of_time() {
    let mut gateway = Gateway::new();
    let first = gateway.begin();
    gateway.set_lab(2, 11, &[]);
    assert_eq!(pins(&gateway.read().unwrap()), [(2, 11)]);
    gateway.name(2, 12, &[], true);
    gateway.reply(&first, &[(0, COVERED), (1, COVERED), (2, AHEAD)], &[]);
    assert_eq!(gateway.answer().missing, [(2, Reason::Deadline)].into());
}

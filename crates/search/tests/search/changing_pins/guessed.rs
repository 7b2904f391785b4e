//! A batch starts from guessed thresholds, which may be too high.

use super::*;

fn submit_with(guesses: [u32; 2]) -> (Gateway, Request) {
    let mut gateway = Gateway::new();
    let first = gateway.submit(Batch { guesses: guesses.into(), ..gateway.batch() });
    assert_eq!(thresholds(&first), guesses);
    (gateway, first)
}

fn thresholds(request: &Request) -> Vec<u32> {
    request.entries.pack().iter().map(|entry| entry.threshold).collect()
}

#[test]
fn a_guess_holds_if_k_hits_reach_it() {
    let (mut gateway, first) = submit_with([7, 0]);
    gateway.reply(&first, ALL, &[(0, 9), (1, 8), (2, 7)]);
    assert!(gateway.is_answered());
    assert!(gateway.answer().missing.is_empty());
}

#[test]
fn a_batch_is_searched_again_if_one_guess_was_too_high() {
    let (mut gateway, first) = submit_with([0, 7]);
    gateway.reply(&first, ALL, &[(0, 9)]);
    let second = gateway.next_request().unwrap();
    assert_eq!((second.targets.len(), thresholds(&second)), (3, vec![1, 1]));
    assert!(second.params.is_repeat && second.params.batch == first.params.batch);
    gateway.spectrum = 1;
    gateway.reply(&second, ALL, &[(2, 4)]);
    let answer = gateway.answer();
    let spectra = Vec::from_iter(answer.hits.iter().map(|(number, _)| number));
    assert_eq!(
        (hits(&answer), spectra, answer.missing.len()),
        (vec![(0, 9), (2, 4)], vec![0, 1], 0)
    );
}

#[test]
fn a_lab_that_misses_the_repair_and_has_no_hit_in_the_answer_is_missing_alone() {
    let (mut gateway, first) = submit_with([7, 0]);
    gateway.reply(&first, ALL, &[(1, 9)]);
    let second = gateway.next_request().unwrap();
    gateway.reply(&second, &ALL[1..], &[(1, 9), (2, 4)]);
    let answer = gateway.answer();
    assert_eq!(hits(&answer), [(1, 9), (2, 4)]);
    assert_eq!(answer.missing, [(0, Reason::Deadline)].into());
}

/// Lab 0 has hits for the first spectrum, which have displaced one of lab 1 in their merged reply.
/// It stalls before the second spectrum is repaired.
#[test]
fn a_lab_that_misses_the_repair_is_missing_alone_and_its_hits_are_replaced_at_once() {
    for (outcome, reason) in [(STALLED, Reason::Stalled), (Outcome::Late, Reason::Deadline)] {
        let (mut gateway, first) = submit_with([0, 7]);
        gateway.reply(&first, &ALL[..2], &[(0, 9), (0, 8), (1, 7)]);
        gateway.reply(&first, &ALL[2..], &[(2, 3)]);
        let second = gateway.next_request().unwrap();
        assert_eq!(thresholds(&second), [1, 1]);
        let outcomes = [(0, outcome), (1, COVERED), (2, COVERED)];
        gateway.reply(&second, &outcomes, &[(1, 7), (1, 6), (2, 3)]);
        let answer = gateway.answer();
        assert_eq!(hits(&answer), [(1, 7), (1, 6), (2, 3)]);
        assert_eq!(answer.missing, [(0, reason)].into());
    }
}

#[test]
fn a_repair_has_thresholds_that_outlast_the_lab_with_all_the_best_hits() {
    let (mut gateway, first) = submit_with([0, 7]);
    gateway.reply(&first, &ALL[..1], &[(0, 9), (0, 8), (0, 7)]);
    assert!(!gateway.is_answered());
    gateway.reply(&first, &ALL[1..], &[(1, 6), (2, 5), (1, 4)]);
    let second = gateway.next_request().unwrap();
    assert_eq!(thresholds(&second), [4, 1]);
    gateway.reply(&second, &ALL[1..], &[(1, 6), (2, 5), (1, 4)]);
    let answer = gateway.answer();
    assert_eq!(hits(&answer), [(1, 6), (2, 5), (1, 4)]);
    assert_eq!(answer.missing, [(0, Reason::Deadline)].into());
}

#[test]
fn labs_that_miss_the_repair_together_leave_no_hit_behind() {
    let (mut gateway, first) = submit_with([0, 7]);
    gateway.reply(&first, ALL, &[(0, 9), (0, 8), (1, 7)]);
    let second = gateway.next_request().unwrap();
    gateway.reply(&second, &[(0, STALLED), (2, COVERED)], &[(2, 3)]);
    let answer = gateway.answer();
    assert_eq!(hits(&answer), [(2, 3)]);
    assert_eq!(answer.missing, [(0, Reason::Stalled), (1, Reason::Deadline)].into());
}

#[test]
fn labs_that_are_not_asked_do_not_pass_for_labs_that_have_answered() {
    let mut gateway = Gateway::new();
    for lab in 3..12 {
        gateway.set_lab(lab, 10, &[]);
        gateway.view.set_suspended(LabId(lab), true);
    }
    gateway.submit(Batch { guesses: vec![7, 7], ..gateway.batch() });
    assert!(gateway.next_request().is_none());
}

#[test]
fn a_repair_is_urgent_once_time_is_short() {
    for (time_left, is_urgent) in [(1000, false), (500, true)] {
        let mut gateway = Gateway::new();
        gateway.cut_off = gateway.now + Duration::from_millis(time_left);
        let first = gateway.submit(Batch { guesses: vec![0, 7], ..gateway.batch() });
        gateway.reply(&first, ALL, &[]);
        assert_eq!(gateway.next_request().unwrap().is_first_wave, is_urgent);
    }
}

#[test]
fn a_lab_of_another_era_that_has_outrun_its_repair_may_vouch_again() {
    for (outcome, missing) in [(COVERED, None), (UNPROVEN, Some((0, Reason::Unproven)))] {
        let mut gateway = Gateway::new();
        let first = gateway.submit(Batch { guesses: vec![7, 7], ..vouched(gateway.batch()) });
        gateway.reply(&first, ALL, &[(0, 9)]);
        let second = gateway.next_request().unwrap();
        gateway.reply(&second, &[(0, UNPROVEN), (1, COVERED), (2, COVERED)], &[(1, 4)]);
        let third = gateway.next_request().unwrap();
        assert_eq!((pins(&third), third.params.require_lease), (vec![(0, 10)], true));
        let found = if missing.is_none() { vec![(0, 9), (0, 5)] } else { vec![] };
        if missing.is_none() {
            gateway.name(0, 11, &[], true);
        }
        gateway.reply(&third, &[(0, outcome)], &found);
        assert!(gateway.is_answered());
        let answer = gateway.answer();
        assert_eq!(hits(&answer), [found, vec![(1, 4)]].concat());
        assert!(missing.is_some() || counts(&answer) == [11, 10, 10]);
        assert_eq!(answer.missing, missing.into_iter().collect());
    }
}

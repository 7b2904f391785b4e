use super::*;

fn record(number: u32) -> RecordedDeposit {
    RecordedDeposit { number, digest: [number as u8; 32], name: SealedName::default(), spectra: 1 }
}

fn holding(numbers: &[u32]) -> Ledger {
    let mut ledger = Ledger::default();
    for &number in numbers {
        assert_eq!(ledger.learn(record(number)), Ok(true));
        ledger.mark_searchable(&record(number));
    }
    ledger
}

#[test]
fn a_gap_holds_back_the_deposits_after_it() {
    let mut ledger = holding(&[3, 1]);
    ledger.reconcile(1);
    assert_eq!((ledger.through(), ledger.is_current()), (1, false));
    ledger.learn(record(2)).unwrap();
    assert_eq!((ledger.through(), ledger.is_current()), (1, false));
    ledger.mark_searchable(&record(2));
    assert_eq!((ledger.through(), ledger.is_current()), (3, true));
}

#[test]
fn nothing_is_current_before_the_directorys_last_page() {
    let mut ledger = holding(&[1]);
    assert!(!ledger.is_current());
    ledger.reconcile(2);
    assert!(!ledger.is_current());
}

#[test]
fn retiring_a_lost_deposit_mends_the_lab() {
    let mut ledger = holding(&[1, 2, 3]);
    ledger.mark_unsearchable(2);
    assert!(ledger.set_lost(2, true) && !ledger.set_lost(3, true));
    assert_eq!(ledger.through(), 1);
    ledger.learn_retired(&[2]);
    ledger.reconcile(3);
    ledger.learn_retired(&[]);
    ledger.mark_unsearchable(2);
    assert!(ledger.is_current() && ledger.lost().is_empty());
}

#[test]
fn a_number_keeps_its_digest_and_a_digest_its_number() {
    let mut ledger = holding(&[1]);
    assert_eq!(ledger.learn(record(1)), Ok(false));
    let other_bytes = RecordedDeposit { digest: [9; 32], ..record(1) };
    let other_number = RecordedDeposit { number: 2, ..record(1) };
    assert_eq!(ledger.learn(other_bytes), Err(Contradiction(1)));
    assert_eq!(ledger.learn(other_number), Err(Contradiction(2)));
    assert_eq!(ledger.learn(record(0)), Err(Contradiction(0)));
}

#[test]
fn a_withdrawn_deposit_is_erasable_once_no_batch_counts_it_and_under_any_number() {
    let mut ledger = holding(&[1, 2, 3]);
    ledger.learn_retired(&[3, 2]);
    ledger.learn_withdrawn(&[[2; 32]]);
    assert!(ledger.erasable(1).is_empty());
    assert_eq!(ledger.erasable(2), [([2; 32], Some(2))].into());
    ledger.start_over();
    let (facts, replaces) = ledger.take_unsaved(true);
    assert!(replaces);
    assert_eq!(Ledger::from_facts(facts).erasable(0), [([2; 32], None)].into());
}

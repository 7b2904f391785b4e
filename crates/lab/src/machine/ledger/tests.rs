use super::*;

fn record(number: u32) -> RecordedDeposit {
    let (digest, name) = ([number as u8; 32], SealedName::default());
    RecordedDeposit { number, digest, name, reading: directory::Reading::of(1) }
}

#[test]
fn a_number_keeps_its_digest_a_digest_its_number_and_there_is_no_gap() {
    let mut ledger = Ledger::default();
    assert!(ledger.append(record(1)) && ledger.append(record(1)));
    let other_bytes = RecordedDeposit { digest: [9; 32], ..record(1) };
    let other_number = RecordedDeposit { number: 2, ..record(1) };
    let mut other_reading = record(1);
    other_reading.reading.provenance.entries = Some([9; 16]);
    for refused in [other_bytes, other_reading, other_number, record(0), record(3)] {
        assert!(!ledger.append(refused));
    }
}

#[test]
fn a_record_keeps_the_earliest_date_that_it_has_come_with() {
    let dated = |month| {
        let mut record = record(1);
        record.reading.month = Month::new(2026, month);
        record
    };
    let mut ledger = Ledger::default();
    for record in [record(1), dated(12), dated(11), record(1), dated(12)] {
        assert!(ledger.append(record));
    }
    let read = Ledger::from_facts(ledger.take_unsaved().0, true);
    assert!([ledger, read].iter().all(|it| it.months()[..] == [Month::new(2026, 11)]));
}

#[test]
fn a_file_is_read_in_any_order_up_to_its_first_gap() {
    let records = [2, 1, 4].map(|number| Fact::Recorded(record(number)));
    let facts = records.into_iter().chain([Fact::Retired(4), Fact::Retired(2)]).collect();
    let mut ledger = Ledger::from_facts(facts, true);
    assert_eq!((ledger.count(), &ledger.retired()[..]), (2, &[2][..]));
    assert!(ledger.take_unsaved().1, "the file must be written again");
}

#[test]
fn the_marks_of_release_0_4_are_typed_at_level_17_and_stay_the_same_for_peers() {
    let of_policy = "000000006c696e6557af58b6f4decf05e07c6eae661ffc740000000000000001";
    let of_policy = Digest::from(blake3::Hash::from_hex(of_policy).unwrap());
    let closed = earlier::form_of(Mark::Closed([1; 16])).unwrap();
    let bars = [of_policy, closed.packed(), [7; 32]];
    let mut old = Ledger::from_facts(bars.map(Fact::Withdrawn).into(), true);
    old.set_forms(false, true);
    old.mark(Mark::Kept([2; 16]));
    let kept = Fact::Withdrawn(Mark::Kept([2; 16]).packed());
    assert_eq!(old.take_unsaved(), (vec![kept], false));

    old.set_forms(true, false);
    let (facts, replaces) = old.take_unsaved();
    assert!(replaces && facts[1..].iter().all(|it| matches!(it, Fact::Marked(_))));
    let mut new = Ledger::from_facts(facts, true);
    new.set_forms(true, false);
    assert!(!new.has_unsaved() && new.withdrawn().iter().eq(&[[7; 32]]));
    assert!(new.marks().has(Mark::Closed([1; 16])));
    assert!(new.marks().policy_changes().map(|it| it.number).eq([1]));
    assert!(bars.iter().all(|bar| new.bars().contains(bar)));
    assert_eq!(new.withdrawn_sum(), old.withdrawn_sum());
}

proptest::proptest! {
    #[test]
    fn retirements_are_taken_only_from_a_sound_list_that_has_all_the_earlier(
        lists in proptest::collection::vec(proptest::collection::vec(0..6_u32, 0..5), 1..30),
    ) {
        let mut ledger = Ledger::default();
        (1..=4).for_each(|number| assert!(ledger.append(record(number))));
        for list in lists {
            let old = ledger.retired().to_vec();
            let absent = Vec::from_iter(list.iter().copied().filter(|it| !old.contains(it)));
            assert_eq!(absent_from(&old, &list), absent);
            let all = BTreeSet::from_iter(list.iter().copied());
            let is_taken = all.len() == list.len()
                && all.iter().all(|it| (1..=4).contains(it))
                && old.iter().all(|it| all.contains(it));
            let new = all.into_iter().filter(|it| is_taken && !old.contains(it));
            assert_eq!(ledger.set_retired(&list), Vec::from_iter(new));
            assert_eq!(ledger.retired()[..], if is_taken { list } else { old });
        }
    }
}

#[test]
fn a_withdrawal_outlasts_its_number() {
    let mut ledger = Ledger::default();
    (1..=3).for_each(|number| assert!(ledger.append(record(number))));
    ledger.set_retired(&[3, 1]);
    ledger.withdraw([3; 32]);
    ledger.truncate(2);
    let read = Ledger::from_facts(ledger.take_unsaved().0, true);
    assert!(read.is_withdrawn(&[3; 32]) && read.number_of(&[3; 32]).is_none());
    assert_eq!(read.retired()[..], [1]);
}

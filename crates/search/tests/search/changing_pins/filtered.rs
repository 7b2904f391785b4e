//! A lab answers a search with a filter twice, and a context may have changed in between.

use super::*;

/// Lab 0's first reply has a hit of deposit 1, and may hide more behind those of lab 1, which is lost.
fn repaired_with(found: &[(u16, u32)]) -> Answer {
    let mut gateway = Gateway::new();
    let wanted = [("disease".to_owned(), vec!["measles".to_owned()])].into();
    let filter = Some(Arc::new(context::ContextFilter::from_map(&wanted).unwrap()));
    let mut batch = gateway.batch();
    let params = Arc::make_mut(&mut batch.params);
    (params.context, params.is_tentative) = (filter.clone(), true);
    let first = gateway.submit(batch);
    gateway.reply(&first, &ALL[..2], &[(0, 9), (1, 8), (1, 7)]);
    gateway.reply(&first, &ALL[2..], &[]);

    gateway.view.set_suspended(LabId(1), true);
    let mut batch = gateway.batch();
    Arc::make_mut(&mut batch.params).context = filter;
    let repair = gateway.renew(batch).unwrap();
    assert_eq!(pins(&repair), [(0, 10)]);
    gateway.reply(&repair, &ALL[..1], found);
    let answer = gateway.answer();
    assert_eq!(answer.missing, [(1, Reason::Suspended)].into());
    answer
}

#[test]
fn a_deposit_that_the_repair_filters_out_keeps_no_hit_of_the_first_reply() {
    assert_eq!(hits(&repaired_with(&[])), []);
}

#[test]
fn one_that_it_lets_in_has_all_its_hits() {
    assert_eq!(hits(&repaired_with(&[(0, 9), (0, 6)])), [(0, 9), (0, 6)]);
}

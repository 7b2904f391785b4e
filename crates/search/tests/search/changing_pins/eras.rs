//! Which era an answer's counts belong to.

use super::*;

#[test]
fn a_batch_that_starts_again_in_a_new_era_is_answered_under_that() {
    let mut gateway = Gateway::new();
    gateway.begin();
    gateway.view.set_era(EraId(7));
    let again = gateway.read().unwrap();
    gateway.reply(&again, ALL, &[]);
    assert_eq!(gateway.answer().era, EraId(7));
}

#[test]
fn a_count_of_another_era_stays_in_doubt_in_later_batches() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(vouched(gateway.batch()));
    (0..2).for_each(|lab| gateway.name(lab, 11, &[], true));
    gateway.words.named[0].1.is_of_another_era = true;
    gateway.reply(&first, ALL, &[]);
    gateway.answer().follow_labs_ahead(&mut gateway.view);

    let params = BatchParams { require_lease: true, ..BatchParams::default() };
    let next = gateway.view.route(params, PackedBatch::new(&[]), &Selection::default());
    let members = Vec::from_iter(next.roster.iter().map(|it| (it.deposits, it.is_confirmed)));
    assert_eq!(members, [(11, false), (11, true), (10, true)]);
}

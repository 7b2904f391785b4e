//! An ordinary day: few batches, and among 2,000 labs a new stall every one and a half seconds.

use crate::federation::Federation;
use crate::record::Record;
use crate::{THIN_SPREAD, ms, seed};

/// Each stall lasts for 30 s.
fn day(rate: f64, stalls: usize, with_stalls: bool) -> Record {
    let mut federation = Federation::new(THIN_SPREAD, seed());
    federation.batch_sizes = Some([10, 10]);
    let stalled = Vec::from_iter((0..stalls).map(|stall| (stall * 7 % THIN_SPREAD.labs) as u16));
    let first = federation.offer(rate, ms(5000)).end;
    let mut end = first;
    for &lab in &stalled {
        if with_stalls {
            federation.stop(&[federation.labs[usize::from(lab)]], ms(30_000));
        }
        end = federation.offer(rate, ms(1500)).end;
    }
    let record = federation.record(first..end, rate);
    assert_eq!(record.covering(|lab| !with_stalls || !stalled.contains(&lab)), 1.0);
    record
}

#[test]
fn stalls_add_little_to_the_median_wait_at_any_load() {
    let added = [(0.3, 200), (1.0, 100), (10.0, 30)].map(|(rate, stalls)| {
        let [calm, stalling] = [false, true].map(|it| day(rate, stalls, it).median_wait());
        println!("{rate} a second: {calm:?} without stalls, {stalling:?} with them");
        stalling.saturating_sub(calm)
    });
    assert!(added.iter().all(|&it| it <= ms(30)));
}

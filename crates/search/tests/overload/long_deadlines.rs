//! A flood with a long deadline costs the others no more than one with the usual deadline.

use crate::federation::{Federation, Shape};
use crate::machine::Machine;
use crate::record::Record;
use crate::{LARGE_SPREAD, ms, seed, us};

/// One lab can serve about 40 batches a second, for want of bandwidth or of CPU.
fn with_a_slow_lab(is_link: bool) -> Federation {
    let mut federation = Federation::new(Shape { labs: 24, ..LARGE_SPREAD }, seed());
    let node = federation.labs[0];
    match is_link {
        true => federation.mesh.lab(node).link_per_spectrum = us(250),
        false => federation.move_to(&[node], Machine::new(1, 0.15)),
    }
    federation
}

/// The flood's batches and the others', after so many seconds to settle.
fn observe(mut federation: Federation, rate: f64, settle_s: u64) -> (Record, Record) {
    federation.offer(rate, ms(1000 * settle_s));
    let batches = federation.offer(rate, ms(20_000));
    federation.greedy_rate = 0.0;
    federation.offer(rate, federation.greedy_cut_off);
    let (flood, others) = federation.record(batches, rate).split();
    println!("complete {:.3}; {flood}\n{others}", flood.complete());
    (flood, others)
}

#[test]
fn a_researcher_with_a_long_deadline_takes_no_slow_lab_from_the_others() {
    for (cut_off, is_link) in [(4900, true), (4900, false), (60_000, true), (60_000, false)] {
        let mut federation = with_a_slow_lab(is_link);
        federation.offer(2.0, ms(5000));
        (federation.greedy_rate, federation.greedy_cut_off) = (80.0, ms(cut_off));
        let (flood, others) = observe(federation, 2.0, 5);
        assert!(others.good() >= 0.9 && flood.complete() >= 0.3, "{cut_off} ms, {is_link}");
    }
}

#[test]
fn a_newcomer_who_meets_a_lone_flood_soon_has_the_slow_lab() {
    let mut federation = with_a_slow_lab(true);
    (federation.greedy_rate, federation.greedy_cut_off) = (80.0, ms(60_000));
    federation.offer(0.0, ms(15_000));
    assert!(observe(federation, 10.0, 6).1.good() >= 0.9);
}

#[test]
fn a_full_mesh_refuses_a_flood_with_a_long_deadline_and_keeps_the_rest_complete() {
    for cut_off in [4900, 15_000, 60_000] {
        let mut federation = Federation::new(LARGE_SPREAD, seed());
        // The others come too seldom for their own delay to steer the cut.
        federation.offer(2.0, ms(5000));
        (federation.greedy_rate, federation.greedy_cut_off) =
            (2.0 * LARGE_SPREAD.peak, ms(cut_off));
        let (flood, others) = observe(federation, 2.0, 5);
        assert!(flood.complete() >= 0.35 && flood.complete() + flood.refused() >= 0.97);
        assert!(others.good() >= 0.85, "{cut_off} ms");
    }
}

#[test]
fn a_moments_silence_does_not_put_a_long_queue_on_its_link_twice() {
    let mut federation = with_a_slow_lab(true);
    (federation.greedy_rate, federation.greedy_cut_off) = (80.0, ms(60_000));
    federation.offer(0.0, ms(2000));
    federation.stop(&[federation.labs[0]], ms(300));
    federation.offer(0.0, ms(1000));
    assert_eq!(federation.pairs_at(federation.leaves[1]), 0);
}

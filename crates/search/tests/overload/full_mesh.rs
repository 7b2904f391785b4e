//! More load than the whole mesh can take.

use crate::federation::{Federation, Shape};
use crate::machine::Machine;
use crate::record::Record;
use crate::{LARGE_SPREAD, ONE_MACHINE, THIN_SPREAD, ms, seed};

/// Just under the shape's peak passes. Beyond it, nine tenths of it stay good.
fn assert_no_cliff(shape: Shape, multiples: &[f64], seconds: u64) {
    let good_at = |multiple: f64| {
        let record = Federation::new(shape, seed()).observe(multiple * shape.peak, 5, seconds);
        println!("{multiple} P: {:.2} P good; {record}", multiple * record.good());
        record.good()
    };
    assert!(good_at(0.95) >= 0.99, "the peak has fallen");
    for &multiple in multiples {
        assert!(multiple * good_at(multiple) >= 0.9, "at {multiple} P");
    }
}

#[test]
fn large_labs_on_unequal_machines_have_no_cliff() {
    assert_no_cliff(LARGE_SPREAD, &[1.2, 2.0, 10.0], 30);
}

#[test]
fn two_thousand_thin_labs_on_unequal_machines_have_no_cliff() {
    assert_no_cliff(THIN_SPREAD, &[1.2, 2.0], 15);
}

#[test]
fn labs_on_one_machine_have_no_cliff() {
    assert_no_cliff(ONE_MACHINE, &[1.2, 2.0, 10.0], 20);
}

/// Each leaf's labs are on four machines, so one that is full looks like a few slow labs.
/// The goal is that of the full size: 0.8 of the peak.
#[test]
fn large_labs_on_many_machines_have_no_cliff() {
    let good_at = |rate: f64| {
        let shape = Shape { labs: 256, labs_per_leaf: 32, ..LARGE_SPREAD };
        let mut federation = Federation::new(shape, seed());
        for number in 0..32 {
            let labs = federation.labs[number / 8 * 64 + number % 8..].iter().copied();
            let labs: Vec<_> = labs.step_by(8).take(8).collect();
            federation.move_to(&labs, Machine::new(8, 0.9 + 0.01 * (number * 13 % 32) as f64));
        }
        let record = federation.observe(rate, 5, 20);
        println!("{rate}: {:.0} good a second; {record}", rate * record.good());
        rate * record.good()
    };
    let peak = 245.0;
    assert!(good_at(peak) >= 0.99 * peak, "the peak has fallen");
    assert!(good_at(1.2 * peak) >= 0.8 * peak && good_at(2.0 * peak) >= 0.8 * peak);
}

#[test]
fn a_mesh_that_is_far_too_full_refuses_and_recovers_when_the_load_falls() {
    let (mut federation, peak) = (Federation::new(ONE_MACHINE, seed()), ONE_MACHINE.peak);
    let flood = federation.observe(10.0 * peak, 5, 5);
    let after = federation.observe(0.7 * peak, 5, 5);
    println!("{flood}\n{after}");
    assert!(flood.refused() > 0.85 && after.good() == 1.0);
}

#[test]
fn a_stop_of_all_labs_spoils_at_most_half_a_second_of_batches() {
    for shape in [ONE_MACHINE, LARGE_SPREAD] {
        let (mut federation, rate) = (Federation::new(shape, seed()), 0.7 * shape.peak);
        federation.offer(rate, ms(3000));
        let before = federation.offer(rate, ms(1000));
        federation.stop(&federation.labs.clone(), ms(250));
        let after = federation.offer(rate, ms(5000));
        let record = federation.record(before.start..after.end, rate);
        println!("{record}");
        assert!(6.0 * (1.0 - record.good()) <= 0.5);
    }
}

#[test]
fn a_greedy_researcher_gets_only_what_the_others_leave() {
    for shape in [ONE_MACHINE, LARGE_SPREAD] {
        let mut federation = Federation::new(shape, seed());
        federation.greedy_rate = 2.0 * shape.peak;
        let (greedy, others) = federation.observe(0.4 * shape.peak, 5, 20).split();
        println!("{greedy}\n{others}");
        assert!(others.good() >= 0.99 && 2.0 * greedy.good() >= 0.45);
    }
}

#[test]
fn a_crowd_that_follows_a_greedy_researcher_meets_no_cliff() {
    let (mut federation, peak) = (Federation::new(ONE_MACHINE, seed()), ONE_MACHINE.peak);
    federation.greedy_rate = 2.0 * peak;
    federation.offer(0.4 * peak, ms(8000));
    federation.greedy_rate = 0.0;
    let record = federation.observe(2.0 * peak, 6, 10);
    println!("{record}");
    assert!(2.0 * record.good() >= 0.9);
}

#[test]
fn a_researcher_with_a_long_deadline_may_queue_for_longer() {
    let mut federation = Federation::new(LARGE_SPREAD, seed());
    (federation.greedy_rate, federation.greedy_cut_off) = (2.0 * LARGE_SPREAD.peak, ms(30_000));
    let batches = federation.offer(0.0, ms(1500));
    federation.greedy_rate = 0.0;
    federation.offer(1.0, ms(10_000));
    let Record(samples) = federation.record(batches, 1.0);
    assert!(
        samples.iter().all(|it| it.answer.as_ref().is_some_and(|(_, missing)| missing.is_empty()))
    );
}

#[test]
fn a_researcher_with_a_short_deadline_costs_the_others_nothing() {
    let (mut federation, peak) = (Federation::new(LARGE_SPREAD, seed()), LARGE_SPREAD.peak);
    (federation.greedy_rate, federation.greedy_cut_off) = (0.1 * peak, ms(120));
    let (_, others) = federation.observe(0.75 * peak, 2, 10).split();
    println!("{others}");
    assert!(others.good() >= 0.99);
}

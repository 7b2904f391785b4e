//! Work with a long deadline waits at the leaf, and so takes no thin link from anybody else.

use std::time::Duration;

use crate::federation::{Federation, Shape};
use crate::record::Record;
use crate::{LARGE_SPREAD, ms, seed, us};

/// So many of its 24 labs have a link that takes so long for a spectrum.
fn with_thin_links(labs: usize, per_spectrum: Duration) -> Federation {
    let mut federation = Federation::new(Shape { labs: 24, ..LARGE_SPREAD }, seed());
    for &node in &federation.labs[..labs] {
        federation.mesh.lab(node).link_per_spectrum = per_spectrum;
    }
    federation
}

/// The greedy researcher's batches of so many seconds, and the others'.
fn observe(mut federation: Federation, rate: f64, seconds: u64) -> (Record, Record) {
    let batches = federation.offer(rate, ms(1000 * seconds));
    federation.greedy_rate = 0.0;
    federation.offer(rate, federation.greedy_cut_off);
    let (greedy, others) = federation.record(batches, rate).split();
    println!("complete {:.3}; {greedy}\n{others}", greedy.complete());
    (greedy, others)
}

#[test]
fn a_run_with_a_few_batches_in_flight_shares_a_thin_link_and_nobody_loses_the_lab() {
    let mut federation = with_thin_links(1, us(750));
    federation.offer(2.0, ms(3000));
    (federation.greedy_rate, federation.greedy_cut_off) = (200.0, ms(4900));
    federation.greedy_in_flight = Some(8);
    let (run, others) = observe(federation, 2.0, 20);
    assert!(run.complete() == 1.0 && others.good() >= 0.95);
    assert!(run.0.len() >= 150, "the link could carry 225, and carried {}", run.0.len());
}

#[test]
fn a_newcomer_has_the_lab_at_once_however_long_a_lone_floods_queue_is() {
    let shares = [3, 8, 15].map(|seconds| {
        let mut federation = with_thin_links(1, us(250));
        (federation.greedy_rate, federation.greedy_cut_off) = (80.0, ms(60_000));
        federation.offer(0.0, ms(1000 * seconds));
        observe(federation, 10.0, 5).1.good()
    });
    assert!(shares.iter().all(|&share| share >= 0.95), "{shares:?}");
}

/// A flood of twice what the links carry, beside researchers who send little.
fn flood(thin_links: usize, cut_off: Duration) -> (Record, Record) {
    let mut federation = with_thin_links(thin_links, us(250));
    federation.offer(2.0, ms(2000));
    (federation.greedy_rate, federation.greedy_cut_off) = (80.0, cut_off);
    federation.offer(2.0, ms(5000));
    observe(federation, 2.0, 20)
}

#[test]
fn several_thin_links_give_up_the_same_batches_of_a_flood_long_before_their_deadline() {
    let (flood, others) = flood(4, ms(60_000));
    assert!(flood.complete() >= 0.3 && flood.median_wait() < ms(10_000) && others.good() >= 0.95);
}

#[test]
fn a_flood_that_waits_at_every_leaf_is_refused() {
    let (flood, others) = flood(24, ms(15_000));
    assert!(flood.complete() + flood.refused() >= 0.95 && others.good() >= 0.9);
}

/// One lab's link takes so long for each full batch of a run, and the others send small batches.
fn with_a_run(batch_ms: u64) -> Federation {
    let mut federation = with_thin_links(1, ms(batch_ms) / 200);
    federation.batch_sizes = Some([2, 200]);
    federation.offer(10.0, ms(3000));
    (federation.greedy_rate, federation.greedy_cut_off) = (20.0, ms(4900));
    federation.greedy_in_flight = Some(4);
    federation
}

#[test]
fn a_run_on_a_thin_link_has_the_lab_again_soon_after_a_stop() {
    for (batch_ms, stop_ms) in [(200, 1000), (280, 0), (280, 3000), (330, 500), (400, 10_000)] {
        let mut federation = with_a_run(batch_ms);
        federation.offer(10.0, ms(6000));
        federation.stop(&[federation.labs[0]], ms(stop_ms));
        federation.offer(10.0, ms(stop_ms + 2000));
        let (run, others) = observe(federation, 10.0, 10);
        assert!(run.complete() == 1.0 && others.good() >= 0.98, "{batch_ms} ms, {stop_ms} ms");
    }
}

#[test]
fn a_run_whose_replies_take_long_too_has_the_lab_again_soon_after_a_stop() {
    for phase_ms in [0, 70, 140, 210] {
        let mut federation = with_a_run(280);
        federation.mesh.lab(federation.labs[0]).cost.spectrum = us(400);
        federation.offer(10.0, ms(6000 + phase_ms));
        federation.stop(&[federation.labs[0]], ms(3000));
        federation.offer(10.0, ms(5000));
        let (run, others) = observe(federation, 10.0, 10);
        assert!(run.complete() == 1.0 && others.good() >= 0.98, "{phase_ms} ms");
    }
}

#[test]
fn the_cut_for_a_surge_on_a_thin_link_ends_although_a_run_goes_on() {
    let mut federation = with_a_run(330);
    federation.offer(10.0, ms(6000));
    let usual_sizes = federation.batch_sizes.replace([100, 200]);
    federation.offer(20.0, ms(4500));
    federation.batch_sizes = usual_sizes;
    federation.offer(10.0, ms(8000));
    let (run, others) = observe(federation, 10.0, 10);
    assert!(run.complete() == 1.0 && others.good() >= 0.98);
}

/// The leaves begin to shed too, and hold the delay near the gateways' aim.
#[test]
fn a_light_crowd_that_fills_all_links_is_refused_and_not_answered_in_part() {
    let mut federation = with_thin_links(24, us(500));
    federation.batch_sizes = Some([10, 10]);
    let record = federation.observe(400.0, 10, 15);
    println!("{record}");
    assert!(record.good() + record.refused() >= 0.97 && record.good() >= 0.4);
}

//! A researcher who takes much of a lab's threads gives way to the others there.

use crate::federation::{Federation, Shape};
use crate::lab::LabCost;
use crate::{LARGE_SPREAD, ms, seed, us};

/// Each lab has cores for all its threads, and they can search about 50 batches a second.
const FEW_DEAR: Shape = Shape {
    labs: 8,
    cost: LabCost { spectrum: us(300), ..Shape::LARGE },
    peak: 50.0,
    ..LARGE_SPREAD
};

#[test]
fn bursts_that_are_over_before_any_cut_cost_the_others_nothing() {
    let (mut federation, rate) = (Federation::new(FEW_DEAR, seed()), 5.0);
    let mut batches = federation.offer(rate, ms(1000));
    for _ in 0..20 {
        federation.greedy_rate = 2000.0;
        federation.offer(rate, ms(40));
        federation.greedy_rate = 0.0;
        batches.end = federation.offer(rate, ms(1500)).end;
    }
    let (bursts, others) = federation.record(batches, rate).split();
    println!("{bursts}\n{others}");
    assert!(others.good() >= 0.95);
}

#[test]
fn a_flood_that_gives_way_is_still_refused_and_the_rest_of_it_stays_complete() {
    let shares = [(930, 5.0), (4900, 5.0), (60_000, 1.0)].map(|(cut_off, rate)| {
        // The labs are alike, so that none is merely slow.
        let mut federation = Federation::new(Shape { is_spread: false, ..FEW_DEAR }, seed());
        for node in federation.labs.clone() {
            federation.mesh.lab(node).cost = FEW_DEAR.cost;
        }
        federation.offer(5.0, ms(2000));
        (federation.greedy_rate, federation.greedy_cut_off) = (3.0 * FEW_DEAR.peak, ms(cut_off));
        let (flood, others) = federation.observe(rate, 8, 15).split();
        println!("complete {:.3}; {flood}\n{others}", flood.complete());
        [flood.complete() + flood.refused(), others.good()]
    });
    assert!(shares.as_flattened().iter().all(|&share| share >= 0.95), "{shares:?}");
}

#[test]
fn a_flood_that_gives_way_builds_no_queue_that_keeps_the_others_out_for_long() {
    let mut federation = Federation::new(FEW_DEAR, seed());
    federation.offer(5.0, ms(2000));
    (federation.greedy_rate, federation.greedy_cut_off) = (10.0 * FEW_DEAR.peak, ms(60_000));
    let (_, others) = federation.observe(5.0, 12, 10).split();
    println!("{others}");
    assert!(others.good() >= 0.9);
}

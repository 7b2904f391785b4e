//! Aggregators that die or are short of CPU, and large labs that pause, while the mesh is busy.

use crate::federation::{Federation, Shape};
use crate::lab::LabCost;
use crate::machine::Machine;
use crate::mesh::NodeId;
use crate::{LARGE_SPREAD, ONE_MACHINE, THIN_SPREAD, ms, seed, us};

/// At 80% of the peak, it must cost under 1% of the batches of 30 s. All are lost in the first few.
fn assert_costs_little(shape: Shape, fault: impl Fn(&mut Federation, NodeId)) {
    let lost = [true, false].map(|is_leaf| {
        let (mut federation, rate) = (Federation::new(shape, seed()), 0.8 * shape.peak);
        federation.offer(rate, ms(3000));
        let mut batches = federation.offer(rate, ms(1000));
        let victim = if is_leaf { federation.leaves[0] } else { federation.regionals[4] };
        fault(&mut federation, victim);
        batches.end = federation.offer(rate, ms(5000)).end;
        let record = federation.record(batches, rate);
        println!("leaf {is_leaf}: {record}");
        (1.0 - record.good()) * 6.0 / 30.0
    });
    assert!(lost.iter().all(|&share| share < 0.01), "{lost:?}");
}

#[test]
fn an_aggregator_that_is_killed_near_the_peak_costs_few_batches() {
    for shape in [LARGE_SPREAD, THIN_SPREAD, ONE_MACHINE] {
        assert_costs_little(shape, |federation, victim| federation.mesh.kill(victim));
    }
}

#[test]
fn an_aggregator_that_falls_silent_near_the_peak_costs_few_batches() {
    for shape in [LARGE_SPREAD, THIN_SPREAD, ONE_MACHINE] {
        assert_costs_little(shape, |federation, victim| federation.stop(&[victim], ms(60_000)));
    }
}

/// Each aggregator of the tier has a slow core to itself, and the labs have time to spare.
fn assert_has_no_cliff(tier: fn(&Federation) -> &[NodeId], speed: f64, peak: f64) {
    let good_at = |multiple: f64| {
        let shape = Shape { labs: 64, cost: Shape::THIN, ..LARGE_SPREAD };
        let mut federation = Federation::new(shape, seed());
        for node in tier(&federation).to_vec() {
            federation.move_to(&[node], Machine::new(1, speed));
        }
        let record = federation.observe(multiple * peak, 5, 12);
        println!("{multiple} P: {:.2} P good; {record}", multiple * record.good());
        multiple * record.good()
    };
    let good = [1.0, 2.0, 4.0].map(good_at);
    assert!(good[0] >= 0.99 && good[1..].iter().all(|&it| it >= 0.8), "{good:?}");
}

#[test]
fn leaves_that_are_short_of_cpu_have_no_cliff() {
    assert_has_no_cliff(|it| &it.leaves, 0.0063, 90.0);
}

#[test]
fn regionals_that_are_short_of_cpu_have_no_cliff() {
    assert_has_no_cliff(|it| &it.regionals, 0.019, 160.0);
}

/// Each of the three keeps 40% of its four threads busy, so a pause leaves it a long queue.
#[test]
fn large_labs_that_pause_among_small_ones_get_nobody_refused() {
    let cost = LabCost { spectrum: us(1), ..Shape::THIN };
    let (shape, rate) = (Shape { labs: 48, cost, ..ONE_MACHINE }, 200.0);
    let mut federation = Federation::new(shape, seed());
    let large = federation.labs[..3].to_vec();
    large.iter().for_each(|&lab| federation.mesh.enlarge(lab, us(80)));
    let mut batches = federation.offer(rate, ms(3000));
    for _ in 0..7 {
        federation.stop(&large, ms(250));
        batches.end = federation.offer(rate, ms(3000)).end;
    }
    let record = federation.record(batches, rate);
    assert!(record.good() >= 0.99 && record.refused() == 0.0, "{record}");
}

//! A region whose aggregators are all on a line that cannot carry its work.

use std::time::Duration;

use crate::federation::{Federation, Shape};
use crate::mesh::NodeId;
use crate::{LARGE_SPREAD, ms, seed};

const RATE: f64 = 100.0;
const REGION: usize = 3;
/// The region's own gateway sends each of its batches twice, once for each wave.
const REQUESTS: f64 = RATE * 9.0 / 8.0;

/// Each of these lines carries this share of the region's work.
fn narrow(federation: &mut Federation, nodes: &[NodeId], share: f64) {
    for &node in nodes {
        federation.mesh.nodes[node].line_per_spectrum = ms(10).div_f64(REQUESTS * share);
    }
}

/// `twins` are the two aggregators of one tier, whose lines carry these shares of the work together.
fn assert_costs_only_itself(twins: fn(&Federation) -> &[NodeId], shares: &[f64]) {
    let is_theirs = |lab: u16| usize::from(lab) % 8 == REGION;
    let verdicts = shares.iter().map(|&share| {
        let mut federation = Federation::new(Shape { labs: 48, ..LARGE_SPREAD }, seed());
        let usual_wait = federation.observe(RATE, 1, 5).median_wait();
        let twins = twins(&federation)[2 * REGION..][..2].to_vec();
        narrow(&mut federation, &twins, share / 2.0);
        let record = federation.observe(RATE, 0, 60);
        let (others, theirs) = (record.covering(|lab| !is_theirs(lab)), record.covering(is_theirs));
        println!("{share}: others {others:.3}, usual wait {usual_wait:?}; {record}");

        twins.iter().for_each(|&it| federation.mesh.nodes[it].line_per_spectrum = Duration::ZERO);
        let afterwards = federation.observe(RATE, 5, 5);
        println!("afterwards {afterwards}");
        [
            others >= 0.99,
            record.median_wait() <= usual_wait.mul_f64(1.15),
            // On the thinnest line, one full batch takes a quarter of a second by itself.
            theirs >= share.min(1.0) * if share < 0.2 { 0.25 } else { 0.75 },
            afterwards.good() >= 0.99,
        ]
    });
    let verdicts = Vec::from_iter(verdicts);
    assert!(verdicts.as_flattened().iter().all(|&holds| holds), "{verdicts:?}");
}

#[test]
fn a_region_whose_regionals_are_on_thin_lines_costs_only_itself() {
    assert_costs_only_itself(|it| &it.regionals, &[0.15, 0.45, 0.9, 1.5]);
}

#[test]
fn a_region_whose_leaves_are_on_thin_lines_costs_only_itself() {
    assert_costs_only_itself(|it| &it.leaves, &[0.15, 0.45, 0.9, 1.5]);
}

/// Each of the region's regionals is on a line that carries nearly nothing, for so long.
fn choked(regionals: usize, length: Duration) -> (Federation, Vec<NodeId>) {
    let mut federation = Federation::new(Shape { labs: 24, ..LARGE_SPREAD }, seed());
    federation.mesh.loss = 0.0;
    federation.offer(RATE, ms(2000));
    let nodes = federation.regionals[2 * REGION..][..regionals].to_vec();
    narrow(&mut federation, &nodes, 0.1);
    federation.offer(RATE, length);
    (federation, nodes)
}

#[test]
fn a_thin_line_gets_no_work_that_its_twin_can_carry() {
    let (mut federation, _) = choked(1, ms(2000));
    let record = federation.observe(RATE, 0, 4);
    assert!(record.good() == 1.0, "{record}");
}

#[test]
fn nothing_is_shed_two_seconds_after_thin_lines_have_healed() {
    let (mut federation, twins) = choked(2, ms(8000));
    twins.iter().for_each(|&it| federation.mesh.nodes[it].line_per_spectrum = Duration::ZERO);
    let record = federation.observe(RATE, 2, 3);
    assert!(record.good() == 1.0, "{record}");
}

/// An open bug. A cut leaves such a line idle for much of the time.
#[test]
#[should_panic(expected = "the region is covered")]
fn the_thinnest_lines_carry_most_of_what_they_can() {
    let share = 0.15;
    let mut federation = Federation::new(Shape { labs: 48, ..LARGE_SPREAD }, seed());
    federation.observe(RATE, 1, 5);
    let twins = federation.regionals[2 * REGION..][..2].to_vec();
    narrow(&mut federation, &twins, share / 2.0);
    let theirs = federation.observe(RATE, 5, 30).covering(|lab| usize::from(lab) % 8 == REGION);
    assert!(theirs >= 0.75 * share, "the region is covered in {theirs:.3}");
}

//! A leaf that is well itself, but whose links to its labs are congested.

use std::time::Duration;

use crate::federation::{Federation, Shape};
use crate::machine::Machine;
use crate::mesh::NodeId;
use crate::{LARGE_SPREAD, THIN_SPREAD, ms, seed, us};

/// Each region has one leaf in use, with six labs, and one that stands by.
const FORTY_EIGHT: Shape = Shape { labs: 48, ..LARGE_SPREAD };

/// The time for a spectrum on a link that carries a third of so many batches a second.
fn a_third_of(rate: f64) -> Duration {
    ms(30).div_f64(rate)
}

/// The first region's work in each of so many seconds: what its two leaves were asked for.
fn work_by_second(federation: &mut Federation, rate: f64, seconds: usize) -> Vec<[u64; 2]> {
    let so_far = |it: &Federation| [0, 1].map(|place| it.pairs_at(it.leaves[place]));
    let each = (0..seconds).map(|_| {
        let before = so_far(federation);
        federation.offer(rate, ms(1000));
        [0, 1].map(|place| so_far(federation)[place] - before[place])
    });
    each.collect()
}

/// In how many of those seconds the leaf that stands by had the most.
fn seconds_at_standby(work: &[[u64; 2]]) -> usize {
    println!("{work:?}");
    work.iter().filter(|[first, standby]| standby > first).count()
}

#[test]
fn a_leaf_whose_links_to_its_labs_are_congested_is_avoided() {
    for rate in [20.0, 100.0] {
        let mut federation = Federation::new(FORTY_EIGHT, seed());
        federation.offer(rate, ms(2000));
        // In half of the regions, which is enough to make the whole mesh look full.
        for &leaf in federation.leaves.iter().step_by(4) {
            federation.mesh.congest_links_below(leaf, a_third_of(rate));
        }
        // Gateways need a few seconds to end their cut. The leaf is tried again meanwhile.
        let record = federation.observe(rate, 12, 28);
        println!("{record}");
        assert!(record.good() >= 0.95 && record.refused() <= 0.01);
    }
}

#[test]
fn a_leaf_gets_its_work_back_once_its_links_are_clear() {
    let (mut federation, rate) = (Federation::new(FORTY_EIGHT, seed()), 50.0);
    federation.mesh.congest_links_below(federation.leaves[0], a_third_of(rate));
    federation.offer(rate, ms(15_000));
    assert_eq!(seconds_at_standby(&work_by_second(&mut federation, rate, 5)), 5);
    federation.mesh.congest_links_below(federation.leaves[0], Duration::ZERO);
    federation.offer(rate, ms(20_000));
    assert_eq!(seconds_at_standby(&work_by_second(&mut federation, rate, 5)), 0);
}

fn with_both_leaves_congested(rate: f64) -> Federation {
    let mut federation = Federation::new(FORTY_EIGHT, seed());
    for leaf in [0, 1].map(|place| federation.leaves[place]) {
        federation.mesh.congest_links_below(leaf, a_third_of(rate));
    }
    federation
}

#[test]
fn work_that_moved_to_a_leaf_that_is_congested_too_goes_back_to_stay() {
    let mut federation = with_both_leaves_congested(50.0);
    // Each regional decides for itself.
    federation.stop(&[federation.regionals[1]], ms(100_000));
    let at_first = work_by_second(&mut federation, 50.0, 30);
    assert!(at_first.iter().any(|[first, standby]| 2 * standby > *first));
    assert_eq!(seconds_at_standby(&work_by_second(&mut federation, 50.0, 60)), 0);
}

/// The two regionals may end up with a leaf each, and try the other at growing intervals.
#[test]
fn work_does_not_flap_between_two_leaves_that_are_both_congested() {
    let mut federation = with_both_leaves_congested(50.0);
    federation.offer(50.0, ms(30_000));
    let work = work_by_second(&mut federation, 50.0, 60);
    // Less than that is hedges.
    let is_in_use = |seconds: &[[u64; 2]]| seconds.iter().all(|[first, other]| 4 * other > *first);
    let in_use: Vec<bool> = work.chunks(2).map(is_in_use).collect();
    let moves = in_use.windows(2).filter(|pair| pair[0] != pair[1]).count();
    assert!(moves <= 4, "{moves} moves in a minute: {work:?}");
}

#[test]
fn labs_that_are_slow_themselves_stay_with_their_leaf() {
    let short_of_cpu = |federation: &mut Federation, labs: &[NodeId]| {
        labs.iter().for_each(|&node| federation.mesh.lab(node).cost.spectrum = us(60));
        federation.move_to(labs, Machine::new(1, 1.0));
    };
    let on_thin_links = |federation: &mut Federation, labs: &[NodeId]| {
        labs.iter().for_each(|&node| federation.mesh.lab(node).link_per_spectrum = us(600));
    };
    for slow_down in [short_of_cpu as fn(&mut _, &[_]), on_thin_links] {
        let mut federation = Federation::new(Shape { labs: 48, ..THIN_SPREAD }, seed());
        let region: Vec<NodeId> = federation.labs.iter().copied().step_by(8).collect();
        slow_down(&mut federation, &region);
        // The twin's pings may happen to find the labs idle, and then it is tried for 5 s.
        assert!(seconds_at_standby(&work_by_second(&mut federation, 50.0, 30)) <= 5);
    }
}

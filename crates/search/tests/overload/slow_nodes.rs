//! A few nodes that cannot keep up, in a mesh that can.

use std::ops::Range;

use crate::federation::{Federation, Shape};
use crate::machine::Machine;
use crate::record::Record;
use crate::{LARGE_SPREAD, ONE_MACHINE, THIN_SPREAD, ms, seed, us};

const FORTY_EIGHT: Shape = Shape { labs: 48, ..LARGE_SPREAD };
/// In three regions.
const THREE: Range<u16> = 0..3;

fn assert_others_are_unharmed(
    record: &Record,
    undisturbed: &Record,
    is_slow: impl Fn(u16) -> bool,
) {
    let others = record.covering(|lab| !is_slow(lab));
    println!("others {others:.3}, usual wait {:?}; {record}", undisturbed.median_wait());
    assert!(record.refused() <= 0.01 && others >= 0.99);
    assert!(record.median_wait() <= undisturbed.median_wait().mul_f64(1.15));
}

#[test]
fn three_labs_on_one_core_serve_what_they_can_in_the_same_batches_and_recover() {
    let (mut federation, rate) = (Federation::new(FORTY_EIGHT, seed()), 150.0);
    let undisturbed = federation.observe(rate, 1, 5);
    let three = federation.labs[..3].to_vec();
    three.iter().for_each(|&node| federation.mesh.lab(node).cost.spectrum = us(40));
    // With thresholds from six labs, the three need 2.5 cores.
    let could_serve = 0.4;
    federation.move_to(&three, Machine::new(1, 1.0));
    let record = federation.observe(rate, 0, 60);
    let each: Vec<f64> = THREE.map(|slow| record.covering(|lab| lab == slow)).collect();
    println!("each {each:.3?}");
    assert_others_are_unharmed(&record, &undisturbed, |lab| THREE.contains(&lab));
    assert!(each.iter().all(|&share| share >= 0.75 * could_serve));
    assert!(record.good() >= 0.75 * each.into_iter().fold(1.0, f64::min));

    federation.move_to(&three, Machine::new(8, 1.0));
    assert_eq!(federation.observe(rate, 3, 5).good(), 1.0);
}

#[test]
fn slow_labs_of_very_different_speeds_each_serve_what_they_can() {
    let (mut federation, rate) = (Federation::new(FORTY_EIGHT, seed()), 150.0);
    let undisturbed = federation.observe(rate, 1, 5);
    let could_serve = [0.02, 0.05, 0.1, 0.4, 0.8];
    for (lab, share) in could_serve.into_iter().enumerate() {
        let node = federation.labs[lab];
        federation.mesh.lab(node).cost.spectrum = us(48);
        federation.move_to(&[node], Machine::new(1, share));
    }
    let record = federation.observe(rate, 0, 60);
    let each = [3, 4].map(|slow| record.covering(|lab| lab == slow));
    println!("each {each:.3?}");
    assert_others_are_unharmed(&record, &undisturbed, |lab| lab < 5);
    assert!(each[0] >= 0.75 * could_serve[3] && each[1] >= 0.75 * could_serve[4]);
}

#[test]
fn a_slow_machine_costs_no_refusal_and_no_other_lab() {
    let (mut federation, rate) = (Federation::new(LARGE_SPREAD, seed()), 140.0);
    let undisturbed = federation.observe(rate, 1, 5);
    let region: Vec<_> = federation.labs.iter().copied().step_by(8).collect();
    federation.move_to(&region, Machine::new(2, 1.0));
    let record = federation.observe(rate, 5, 30);
    assert_others_are_unharmed(&record, &undisturbed, |lab| lab % 8 == 0);
    // Its two cores could serve about half of the batches.
    assert!(record.good() >= 0.4);
}

#[test]
fn a_slow_machine_of_many_costs_no_refusal_and_no_other_lab() {
    // It has the labs of one leaf, in one of eight regions.
    for leaves_in_region in [7, 4] {
        let leaves: u16 = 8 * leaves_in_region;
        let shape = Shape { labs: (8 * leaves).into(), labs_per_leaf: 8, ..THIN_SPREAD };
        let (mut federation, rate) = (Federation::new(shape, seed()), 60.0);
        let undisturbed = federation.observe(rate, 1, 5);
        let slow: Vec<_> = federation.labs.iter().copied().step_by(leaves.into()).collect();
        slow.iter().for_each(|&node| federation.mesh.lab(node).cost.spectrum = us(30));
        federation.move_to(&slow, Machine::new(1, 1.0));
        let record = federation.observe(rate, 5, 30);
        assert_others_are_unharmed(&record, &undisturbed, |lab| lab % leaves == 0);
        // Its core could serve a little over half of the batches.
        assert!(record.good() >= 0.4);
    }
}

fn assert_a_slow_tenth_does_no_harm(slow_down: fn(&mut Federation, usize)) {
    let (mut federation, rate) = (Federation::new(THIN_SPREAD, seed()), 0.7 * THIN_SPREAD.peak);
    let undisturbed = federation.observe(rate, 1, 3);
    let is_slow = |lab: u16| lab % 70 < 7;
    for lab in (0..2000).filter(|&lab| is_slow(lab)) {
        let node = federation.labs[usize::from(lab)];
        slow_down(&mut federation, node);
    }
    assert_others_are_unharmed(&federation.observe(rate, 0, 20), &undisturbed, is_slow);
}

#[test]
fn a_tenth_of_two_thousand_labs_with_a_quarter_of_their_cpu_do_no_harm() {
    assert_a_slow_tenth_does_no_harm(|federation, node| {
        federation.mesh.nodes[node].process.throttle = Some(0.004);
    });
}

#[test]
fn a_tenth_of_two_thousand_labs_with_a_quarter_of_their_link_do_no_harm() {
    assert_a_slow_tenth_does_no_harm(|federation, node| {
        federation.mesh.lab(node).link_per_spectrum = us(800);
    });
}

#[test]
fn three_labs_that_stop_for_a_quarter_of_a_second_again_and_again_shed_nothing() {
    let (mut federation, rate) = (Federation::new(ONE_MACHINE, seed()), 0.7 * ONE_MACHINE.peak);
    let mut batches = federation.offer(rate, ms(1000));
    for _ in 0..7 {
        federation.stop(&federation.labs.clone()[..3], ms(250));
        batches.end = federation.offer(rate, ms(3000)).end;
    }
    let record = federation.record(batches, rate);
    println!("{record}");
    assert!(record.good() >= 0.99);
}

#[test]
fn a_stalled_lab_is_covered_again_soon_and_costs_no_other_lab() {
    let (mut federation, rate) = (Federation::new(ONE_MACHINE, seed()), 0.9 * ONE_MACHINE.peak);
    federation.offer(rate, ms(2000));
    federation.stop(&federation.labs.clone()[..2], ms(10_000));
    let (during, after) = (federation.observe(rate, 0, 8), federation.observe(rate, 2, 3));
    println!("{during}\n{after}");
    assert!(during.covering(|lab| lab >= 2) >= 0.995 && after.good() >= 0.995);
}

#[test]
fn an_aggregator_that_is_slow_but_never_silent_is_avoided() {
    for is_leaf in [true, false] {
        let (mut federation, rate) = (Federation::new(ONE_MACHINE, seed()), 0.7 * ONE_MACHINE.peak);
        federation.offer(rate, ms(2000));
        let node = if is_leaf { federation.leaves[0] } else { federation.regionals[0] };
        federation.move_to(&[node], Machine::new(1, if is_leaf { 0.015 } else { 0.01 }));
        let record = federation.observe(rate, 0, 60);
        println!("{record}");
        assert!(record.good() >= 0.99);
    }
}

#[test]
fn an_avoided_leaf_gets_its_work_back_once_it_has_recovered() {
    let (mut federation, rate) = (Federation::new(FORTY_EIGHT, seed()), 100.0);
    let [leaf, standby] = [0, 1].map(|place| federation.leaves[place]);
    let standbys_share = |federation: &mut Federation, seconds: u64| {
        let before = federation.pairs_at(standby);
        federation.offer(rate, ms(1000 * seconds));
        // Of six labs' work, at 100 spectra a batch.
        (federation.pairs_at(standby) - before) as f64 / (6.0 * 100.0 * seconds as f64 * rate)
    };
    federation.offer(rate, ms(2000));
    federation.move_to(&[leaf], Machine::new(1, 0.003));
    federation.offer(rate, ms(9000));
    let while_slow = standbys_share(&mut federation, 2);
    federation.move_to(&[leaf], Machine::new(1, 1.0));
    federation.offer(rate, ms(25_000));
    // A lost packet rightly has a fifth of a second's work hedged, which is a tenth of this window.
    let loss = std::mem::take(&mut federation.mesh.loss);
    let afterwards = standbys_share(&mut federation, 2);
    assert!(while_slow > 0.8 && afterwards < 0.01, "{while_slow}, then {afterwards}");
    // The shortest avoidance, by one regional of two, would be an eighth of this one.
    federation.mesh.loss = loss;
    assert!(standbys_share(&mut federation, 20) < 0.05);
}

#[test]
fn a_slow_links_queue_drains_and_holds_up_no_other_lab() {
    let (mut federation, rate) = (Federation::new(FORTY_EIGHT, seed()), 150.0);
    let undisturbed = federation.observe(rate, 1, 5);
    let node = federation.labs[0];
    // It carries a fifteenth of what the lab is wanted for.
    federation.mesh.lab(node).link_per_spectrum = us(1000);
    let (mut batches, mut queues) = (federation.offer(rate, ms(0)), Vec::new());
    for _ in 0..80 {
        batches.end = federation.offer(rate, ms(500)).end;
        let (now, lab) = (federation.mesh.now, federation.mesh.lab(node));
        queues.push(lab.link_free_at.unwrap().saturating_duration_since(now));
    }
    println!("{queues:.1?}");
    // Nothing shows that it is slow until half a second of work has been sent, by both its leaves.
    let at_first = queues[..2].iter().max().unwrap();
    assert!(queues.iter().all(|queue| queue <= at_first));
    assert!(queues[70..].iter().all(|&queue| queue < ms(1000)));
    assert_others_are_unharmed(&federation.record(batches, rate), &undisturbed, |lab| lab == 0);
}

/// As `--require-complete` does, with what an answer lacked.
#[test]
fn a_retry_for_only_the_slow_labs_is_served_before_the_crowd() {
    let (mut federation, rate) = (Federation::new(FORTY_EIGHT, seed()), 150.0);
    let three = federation.labs[..3].to_vec();
    federation.move_to(&three, Machine::new(1, 0.4));
    federation.greedy_rate = 3.0;
    federation.greedy_selection.labs = Some(THREE.map(|lab| format!("lab-{lab:04}")).collect());
    let (retries, crowd) = federation.observe(rate, 10, 30).split();
    let [retries, crowd] = [retries, crowd].map(|it| it.covering(|lab| THREE.contains(&lab)));
    assert!(crowd < 0.4 && retries >= 0.9, "{retries} against {crowd}");
}

#[test]
fn asking_a_few_slow_labs_by_name_gets_nobody_refused() {
    for (labs, slow) in [(48, 1), (12, 1), (12, 2)] {
        let mut federation = Federation::new(Shape { labs, ..LARGE_SPREAD }, seed());
        for lab in 0..slow {
            federation.mesh.lab(federation.labs[lab]).link_per_spectrum = us(1500);
        }
        federation.greedy_rate = 10.0;
        federation.greedy_selection.labs =
            Some((0..slow).map(|lab| format!("lab-{lab:04}")).collect());
        let mut batches = federation.offer(0.0, ms(0));
        for _ in 0..8 {
            federation.offer(0.0, ms(3500));
            batches.end = federation.offer(20.0, ms(500)).end;
        }
        assert_eq!(federation.record(batches, 0.0).refused(), 0.0, "{slow} of {labs} labs");
    }
}

#[test]
fn one_slow_lab_of_a_few_causes_no_refusal() {
    for labs in [4, 8] {
        let (mut federation, rate) =
            (Federation::new(Shape { labs, ..LARGE_SPREAD }, seed()), 150.0);
        let undisturbed = federation.observe(rate, 1, 5);
        federation.move_to(&[federation.labs[0]], Machine::new(1, 0.2));
        let record = federation.observe(rate, 0, 30);
        assert_others_are_unharmed(&record, &undisturbed, |lab| lab == 0);
        assert_eq!(record.refused(), 0.0, "of {labs} labs");
    }
}

#[test]
fn a_long_stop_of_nearly_all_labs_causes_no_refusal() {
    for rate in [10.0, 60.0] {
        let shape = Shape { labs: 128, ..ONE_MACHINE };
        let mut federation = Federation::new(shape, seed());
        federation.offer(rate, ms(3000));
        federation.stop(&federation.labs.clone()[7..], ms(6000));
        let record = federation.observe(rate, 0, 12);
        println!("{record}");
        assert_eq!(record.refused(), 0.0);
    }
}

/// As on a virtual machine whose host takes its cores away for moments.
#[test]
fn brief_stops_of_one_aggregator_after_another_cause_no_refusal() {
    let (mut federation, rate) = (Federation::new(ONE_MACHINE, seed()), 0.8 * ONE_MACHINE.peak);
    let aggregators = [federation.leaves.clone(), federation.regionals.clone()].concat();
    let mut batches = federation.offer(rate, ms(1000));
    for &node in aggregators.iter().cycle().step_by(5).take(300) {
        federation.stop(&[node], ms(150));
        batches.end = federation.offer(rate, ms(60)).end;
    }
    let record = federation.record(batches, rate);
    println!("{record}");
    assert!(record.refused() <= 0.001);
}

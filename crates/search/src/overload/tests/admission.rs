use std::time::Instant;

use super::priority;
use crate::overload::admission::{Admission, AdmissionError};
use crate::overload::backlog::Backlog;
use crate::overload::priority::{Priority, RecentPriorities};
use crate::overload::usage::Usage;
use crate::tuning::ms;

#[test]
fn only_a_heavy_researcher_is_told_that_it_sends_too_much() {
    let (mut admission, start) = (Admission::default(), Instant::now());
    let mut refusals = [Vec::new(), Vec::new()];
    for step in 0..300 {
        let now = start + ms(10) * step;
        admission.steer(Backlog::new(0.4, 100, Priority::default()), now);
        refusals[0].extend(admission.admit(&step.to_string(), now).err());
        refusals[1].extend(admission.admit("heavy", now).err());
        admission.note_work("heavy", 200.0, now);
    }
    let [light, heavy] = refusals;
    assert!(light.contains(&AdmissionError::Busy) && !light.contains(&AdmissionError::Greedy));
    assert!(heavy.contains(&AdmissionError::Greedy));
}

#[test]
fn a_heavy_researcher_does_not_pass_the_light_ones_by_naming_one_lab() {
    let heavy = Priority::of_rank(50.0);
    assert!(heavy.for_lab_share(1.0 / 2000.0) < Priority::of_rank(1.0));
}

/// The lowest usual priority of 400 light batches, and of one whose researcher has just sent so many of this `work`.
fn lowest_after(batches: usize, work: f64) -> Priority {
    let (mut admission, mut recent, now) =
        (Admission::default(), RecentPriorities::default(), Instant::now());
    (1..=400).for_each(|number| recent.add(priority(number), 100.0, now));
    for _ in 0..batches {
        admission.admit("heavy", now).unwrap();
        admission.note_work("heavy", work, now);
    }
    let unluckiest = (0..100).map(|_| admission.admit("heavy", now).unwrap()).min().unwrap();
    recent.add(unluckiest, 100.0, now);
    recent.lowest()
}

/// A cut begins at the usual work, and would otherwise begin far below all of it.
#[test]
fn one_batch_after_an_open_search_hardly_moves_the_usual_priority() {
    assert!(lowest_after(1, 200.0 * 100_000.0).rank() < 3.0);
}

#[test]
fn one_batch_of_the_heaviest_flood_hardly_moves_the_usual_priority() {
    assert!(lowest_after(1000, 5000.0).rank() < 3.0);
}

/// A refused batch is not read, so its size is only a guess.
#[test]
fn one_open_search_does_not_weigh_on_a_researcher_whose_next_batches_are_refused() {
    let [after_open, after_default] = [5000.0, 200.0].map(|work| {
        let (mut usage, start) = (Usage::default(), Instant::now());
        usage.of("ada", start).note_work(work);
        (1..30).for_each(|step| usage.of("ada", start + ms(750) * step).note_offer());
        let weight = usage.of("ada", start + ms(22_000)).weight();
        (weight, (22..100).find(|&second| !usage.of("ada", start + ms(1000) * second).is_heavy()))
    });
    assert_eq!(after_open, after_default);
}

#[test]
fn an_aim_that_a_fault_has_lowered_begins_no_new_cut() {
    // A little over the highest aim passes for a burst, but only if that aim is in force.
    for (later_delay, later_seconds) in [(0.23, 20), (0.255, 10)] {
        let (mut admission, mut now) = (Admission::default(), Instant::now());
        let mut refusals = |delay: f64, seconds: u32| {
            let steps = (0..50 * seconds).filter(|step| {
                now += ms(20);
                admission.steer(Backlog::new(delay, 100, Priority::default()), now);
                admission.admit(&step.to_string(), now).is_err()
            });
            steps.count()
        };
        assert_eq!(refusals(0.23, 15), 0);
        for _ in 0..5 {
            refusals(0.9, 1);
            refusals(0.23, 2);
        }
        refusals(0.23, 3);
        assert_eq!(refusals(later_delay, later_seconds), 0);
    }
}

use std::time::Instant;

use super::priority;
use crate::overload::admission::{Admission, AdmissionError};
use crate::overload::backlog::Backlog;
use crate::overload::priority::{Priority, RecentPriorities, ResearcherRates};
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
        admission.note_work("heavy", 200.0);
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

/// A cut begins at the usual work, and would otherwise begin far below all of it.
#[test]
fn one_batch_after_an_open_search_hardly_moves_the_usual_priority() {
    let (mut weights, mut recent, now) =
        (ResearcherRates::default(), RecentPriorities::default(), Instant::now());
    (1..=400).for_each(|number| recent.add(priority(number), 100.0, now));
    weights.draw("open", now);
    weights.note_work("open", 200.0 * 100_000.0);
    weights.draw("open", now);
    let (draw, weight) = weights.draw("open", now);
    recent.add(Priority::of_rank(draw * weight), 100.0, now);
    assert!(recent.lowest().rank() < 3.0);
}

#[test]
fn one_batch_of_the_heaviest_flood_hardly_moves_the_usual_priority() {
    let (mut weights, mut recent, now) =
        (ResearcherRates::default(), RecentPriorities::default(), Instant::now());
    (1..=400).for_each(|number| recent.add(priority(number), 100.0, now));
    for _ in 0..1000 {
        weights.draw("flood", now);
        weights.note_work("flood", 5000.0);
    }
    let (_, weight) = weights.draw("flood", now);
    recent.add(Priority::of_rank(weight), 100.0, now);
    assert!(recent.lowest().rank() < 3.0);
}

/// A refused batch is not read, so its size is only a guess.
#[test]
fn one_open_search_does_not_weigh_on_a_researcher_whose_next_batches_are_refused() {
    let (mut weights, start) = (ResearcherRates::default(), Instant::now());
    weights.draw("open", start);
    weights.note_work("open", 200.0 * 100_000.0);
    let later: Vec<f64> =
        (1..30).map(|step| weights.draw("open", start + ms(750) * step).1).collect();
    assert!(later[14..].iter().all(|&weight| weight == 1.0), "{later:?}");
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

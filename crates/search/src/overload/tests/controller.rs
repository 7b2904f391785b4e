use std::time::{Duration, Instant};

use super::priority;
use crate::overload::controller::{Controller, Gains};
use crate::overload::priority::Priority;
use crate::overload::trial::Load;
use crate::tuning::ms;

const AIM: f64 = 0.1;
const GAINS: Gains = Gains {
    onset: 0.0,
    needed_at: 0.3,
    burst: 0.15,
    proportional: 1.0,
    integral: 1.0,
    memory: 100.0,
    fastest_fall: 0.5,
};

/// A controller whose delay does not depend on what it lets through.
struct Steered {
    controller: Controller,
    /// The weight of those who send the work.
    weight: f64,
    /// The share of the capacity that is said to be in use.
    used: f64,
    now: Instant,
}

impl Steered {
    fn new() -> Steered {
        Steered { controller: Controller::new(GAINS), weight: 1.0, used: 1.0, now: Instant::now() }
    }

    /// The share of the work that is let through, at 500 batches a second.
    fn run(&mut self, delay: f64, length: Duration) -> f64 {
        let (steps, mut passed) = (length.as_millis() as u32 / 2, 0);
        for step in 1..=steps {
            self.now += ms(2);
            let priority = Priority::of_rank(priority(step).rank() * self.weight);
            passed += u32::from(self.controller.lets_through(priority, self.now));
            let load = Load { delay, used: self.used };
            self.controller.steer(load, AIM, Priority::of_rank(self.weight), self.now);
        }
        f64::from(passed) / f64::from(steps)
    }
}

#[test]
fn a_long_overload_stops_not_quite_everything_and_its_cut_ends_soon_after_it() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(60_000));
    assert!(steered.run(1.0, ms(10_000)) > 0.0);
    steered.run(0.0, ms(20_000));
    assert_eq!(steered.controller.cut(), None);
}

#[test]
fn a_deep_cut_does_not_let_the_whole_flood_in_at_once_but_is_gone_in_five_seconds() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(10_000));
    let shares: Vec<f64> = (0..25).map(|_| steered.run(0.0, ms(200))).collect();
    assert!(shares.windows(2).all(|pair| pair[1] < 2.0 * pair[0] + 0.02), "{shares:?}");
    assert!(shares[..12].iter().all(|&share| share < 0.06), "{shares:?}");
    assert_eq!(shares[24], 1.0);
}

#[test]
fn a_cut_that_was_lowered_too_far_goes_back_at_once() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(10_000));
    steered.run(0.0, ms(2700));
    let [earlier, _, too_much] = [300, 600, 200].map(|length| steered.run(0.0, ms(length)));
    assert!(too_much > 4.0 * earlier && steered.run(0.31, ms(300)) < 2.5 * earlier);
}

#[test]
fn a_cut_among_heavy_researchers_is_relieved_only_while_there_is_room() {
    let [full, idle] = [1.0, 0.1].map(|used| {
        let mut steered = Steered { weight: 200.0, used, ..Steered::new() };
        steered.run(1.0, ms(4000));
        steered.run(0.0, ms(4500));
        steered.run(0.0, ms(200))
    });
    assert!(full < 0.7 && idle == 1.0, "{full} and {idle}");
}

/// The delay is above the aim, but not high enough to need a cut.
#[test]
fn a_cut_that_does_not_help_ends_soon_if_there_is_room_and_in_the_end_anyway() {
    for (used, seconds) in [(0.5, 10), (1.0, 130)] {
        let mut steered = Steered { used, ..Steered::new() };
        steered.run(1.0, ms(3000));
        let ends = (0..seconds).any(|_| steered.run(0.25, ms(1000)) == 1.0);
        assert!(ends, "with {used} in use");
    }
}

#[test]
fn trials_that_fail_become_rare() {
    let mut steered = Steered { used: 0.5, ..Steered::new() };
    steered.run(1.0, ms(2000));
    let (mut share, mut collapses) = (0.0, 0);
    for _ in 0..2000 {
        // A full mesh, which can take a third of the work.
        let is_too_much = share > 0.6;
        collapses += u32::from(is_too_much);
        let delay = if is_too_much { 1.0 } else { 0.3 * share };
        share = steered.run(delay, ms(if is_too_much { 400 } else { 100 }));
    }
    assert!((1..10).contains(&collapses), "{collapses}");
}

#[test]
fn one_late_sample_after_a_gap_starts_no_cut() {
    let mut steered = Steered::new();
    steered.run(0.0, ms(100));
    steered.now += ms(1500);
    steered.run(0.5, ms(2));
    assert_eq!(steered.run(0.1, ms(500)), 1.0);
    assert_eq!(steered.controller.cut(), None);
}

#[test]
fn bursts_with_calm_between_them_do_not_add_up() {
    let mut steered = Steered::new();
    for _ in 0..10 {
        assert_eq!([steered.run(0.5, ms(250)), steered.run(0.0, ms(2000))], [1.0, 1.0]);
    }
}

#[test]
fn a_cut_does_not_outlast_an_idle_spell() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(3000));
    steered.now += ms(10_000);
    assert!(steered.controller.lets_through(Priority::default(), steered.now));
}

#[test]
fn a_cut_begins_gently_on_heavy_work_and_finds_the_light_work_that_follows() {
    let mut steered = Steered { weight: 100.0, ..Steered::new() };
    steered.run(0.3, ms(800));
    assert!((0.4..0.9).contains(&steered.run(0.3, ms(1000))));
    steered.weight = 1.0;
    steered.run(0.3, ms(3000));
    assert!(steered.run(0.3, ms(1000)) < 0.9);
}

/// Gateways that began apart must not refuse different shares for ever.
#[test]
fn equal_delays_lead_to_equal_cuts() {
    let [one, other] = [ms(1000), ms(3000)].map(|late_at_first| {
        let mut steered = Steered::new();
        steered.run(1.0, late_at_first);
        steered.run(0.105, ms(400_000));
        steered.run(0.105, ms(1000))
    });
    assert!((one - other).abs() < 0.05, "{one} against {other}");
}

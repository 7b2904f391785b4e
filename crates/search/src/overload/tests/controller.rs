use std::time::{Duration, Instant};

use super::priority;
use crate::overload::controller::{Controller, Gains};
use crate::overload::priority::Priority;
use crate::tuning::ms;

const AIM: f64 = 0.1;
const GAINS: Gains = Gains {
    onset: 0.0,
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
    now: Instant,
}

impl Steered {
    fn new() -> Steered {
        Steered { controller: Controller::new(GAINS), weight: 1.0, now: Instant::now() }
    }

    /// The share of the work that is let through, at 500 batches a second.
    fn run(&mut self, delay: f64, length: Duration) -> f64 {
        let (steps, mut passed) = (length.as_millis() as u32 / 2, 0);
        for step in 1..=steps {
            self.now += ms(2);
            let priority = Priority::of_rank(priority(step).rank() * self.weight);
            passed += u32::from(self.controller.lets_through(priority, self.now));
            self.controller.steer(delay, AIM, Priority::of_rank(self.weight), self.now);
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
fn a_deep_cut_does_not_let_the_whole_flood_in_at_once() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(10_000));
    let shares: Vec<f64> = (0..15).map(|_| steered.run(0.0, ms(1000))).collect();
    assert!(shares.windows(2).all(|pair| pair[1] < 2.0 * pair[0] + 0.02), "{shares:?}");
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

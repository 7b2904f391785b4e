use std::time::{Duration, Instant};

use super::priority;
use crate::overload::controller::{Controller, Gains};
use crate::overload::priority::Priority;
use crate::tuning::ms;

const AIM: f64 = 0.1;
const GAINS: Gains = Gains {
    onset: 0.0,
    burst: 0.15,
    needed_at: 0.2,
    calm_share: 1.0,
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
fn a_cut_that_stops_nothing_ends_before_any_trial() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(200));
    steered.run(0.0, ms(1500));
    assert!(steered.controller.cut().is_some());
    steered.run(0.0, ms(1000));
    assert!(steered.controller.is_open());
}

#[test]
fn a_deep_cut_falls_slowly_until_it_is_tried() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(2500));
    let shares: Vec<f64> = (0..3).map(|_| steered.run(0.0, ms(1000))).collect();
    assert!(shares.windows(2).all(|pair| pair[1] < 1.7 * pair[0]), "{shares:?}");
    assert!(shares[2] < 0.5);
}

#[test]
fn the_deepest_cut_stops_nothing_four_seconds_after_its_cause() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(60_000));
    steered.run(0.0, ms(4000));
    assert_eq!(steered.run(0.0, ms(10_000)), 1.0);
    assert!(steered.controller.is_open());
}

#[test]
fn a_cut_that_fails_its_trial_is_back_at_once_and_no_deeper() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(4000));
    steered.run(0.0, ms(3000));
    let before = steered.controller.cut().unwrap();
    steered.run(0.0, ms(500));
    assert_eq!(steered.controller.cut(), None);
    steered.run(1.0, ms(100));
    assert!(steered.controller.cut() > Some(before));
    steered.run(1.0, ms(2000));
    steered.run(0.0, ms(100));
    assert!((before.value() - steered.controller.cut().unwrap().value()).abs() < 0.2);
}

#[test]
fn a_calm_whose_delay_has_crept_back_to_the_aim_must_last_longer() {
    let mut steered = Steered::new();
    steered.run(1.0, ms(10_000));
    steered.run(0.0, ms(2000));
    steered.run(0.9 * AIM, ms(4000));
    assert!(steered.controller.cut().is_some());
    steered.run(0.9 * AIM, ms(1000));
    assert_eq!(steered.controller.cut(), None);
}

#[test]
fn under_the_usual_load_only_a_calm_near_the_aim_puts_off_the_trial() {
    for (delay, is_lifted) in [(0.5 * AIM, true), (0.9 * AIM, false)] {
        let mut steered = Steered::new();
        steered.run(0.0, ms(15_000));
        steered.run(1.0, ms(10_000));
        steered.run(delay, ms(4000));
        assert_eq!(steered.controller.cut().is_none(), is_lifted, "{delay}");
    }
}

#[test]
fn under_more_requests_than_were_ever_borne_only_an_idle_spell_is_soon_enough() {
    for (delay, is_lifted) in [(0.2 * AIM, true), (0.5 * AIM, false)] {
        let mut steered = Steered::new();
        steered.run(1.0, ms(10_000));
        steered.run(delay, ms(4000));
        assert_eq!(steered.controller.cut().is_none(), is_lifted);
    }
}

#[test]
fn a_ripple_does_not_put_off_the_trial() {
    let one = [(0.0, 1900), (0.2, 100), (0.0, 1500)].as_slice();
    for spells in [one, &[(0.0, 1900), (0.2, 100), (0.0, 1900), (0.2, 100)]] {
        let mut steered = Steered::new();
        steered.run(1.0, ms(10_000));
        for &(delay, length) in spells {
            steered.run(delay, ms(length));
        }
        assert_eq!(steered.controller.cut(), None);
    }
}

/// A controller whose delay is over its aim without any load, and under what begins a cut.
fn on_a_busy_host() -> Steered {
    Steered { controller: Controller::new(Gains { onset: 0.08, ..GAINS }), ..Steered::new() }
}
const BUSY_HOST: f64 = 0.16;

#[test]
fn a_cut_ends_when_things_are_as_they_were_before_it() {
    for weight in [1.0, 100.0] {
        let mut steered = Steered { weight, ..on_a_busy_host() };
        assert_eq!(steered.run(BUSY_HOST, ms(15_000)), 1.0);
        steered.run(1.0, ms(4000));
        steered.run(BUSY_HOST, ms(4000));
        assert_eq!(steered.run(BUSY_HOST, ms(10_000)), 1.0);
    }
}

#[test]
fn the_gaps_between_requests_do_not_lower_the_usual_delay() {
    let mut steered = on_a_busy_host();
    for delay in [BUSY_HOST, 0.0, 0.0].repeat(30) {
        steered.run(delay, ms(300));
    }
    steered.run(1.0, ms(4000));
    steered.run(BUSY_HOST, ms(4000));
    assert_eq!(steered.controller.cut(), None);
}

#[test]
fn a_load_under_which_the_queue_only_grew_does_not_pass_for_usual() {
    let mut steered = Steered { weight: 100.0, ..on_a_busy_host() };
    for step in 1..=20 {
        steered.run(0.02 * f64::from(step), ms(800));
    }
    steered.run(1.0, ms(2000));
    steered.run(AIM, ms(4000));
    assert!(steered.controller.cut().is_some());
}

#[test]
fn a_cut_that_does_not_help_is_tried_in_the_end_although_nothing_is_known() {
    let mut steered = on_a_busy_host();
    steered.run(1.0, ms(4000));
    assert!(steered.run(BUSY_HOST, ms(60_000)) < 0.1, "a flood looks the same");
    steered.run(BUSY_HOST, ms(65_000));
    assert_eq!(steered.run(BUSY_HOST, ms(10_000)), 1.0);
}

#[test]
fn a_cut_that_is_needed_although_things_look_as_usual_is_tried_ever_more_seldom() {
    let (mut steered, mut trials) = (on_a_busy_host(), 0);
    steered.run(BUSY_HOST, ms(15_000));
    steered.run(1.0, ms(2000));
    for _ in 0..1000 {
        steered.run(BUSY_HOST, ms(100));
        if steered.controller.is_on_trial() {
            trials += 1;
            steered.run(1.0, ms(100));
        }
    }
    assert!((2..=5).contains(&trials), "{trials}");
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

/// A trial that succeeds makes them equal too, so here the delay is too long for one.
#[test]
fn cuts_that_are_never_tried_draw_together() {
    let [one, other] = [ms(1000), ms(3000)].map(|late_at_first| {
        let controller = Controller::new(Gains { needed_at: AIM, ..GAINS });
        let mut steered = Steered { controller, ..Steered::new() };
        steered.run(1.0, late_at_first);
        steered.run(0.105, ms(400_000));
        steered.controller.cut().unwrap().value()
    });
    assert!((one - other).abs() < 0.05, "{one} against {other}");
}

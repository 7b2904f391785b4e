use std::time::{Duration, Instant};

use crate::overload::backlog::Backlog;
use crate::overload::lag::AggregatorLoad;
use crate::overload::priority::Priority;
use crate::tuning::ms;

/// For how long the aggregator gets work, in which time its pongs are so late.
fn time_in_use(
    load: &mut AggregatorLoad,
    lag: Duration,
    end: Instant,
    now: &mut Instant,
) -> Duration {
    let mut in_use = Duration::ZERO;
    while *now < end {
        *now += ms(50);
        if !load.review(Duration::ZERO, *now) {
            load.handle_pong(lag, *now);
            in_use += ms(50);
        }
    }
    in_use
}

#[test]
fn an_aggregator_that_stays_slow_is_seldom_tried_but_is_found_to_have_recovered() {
    let (mut load, mut now) = (AggregatorLoad::default(), Instant::now());
    let in_a_day = time_in_use(&mut load, ms(200), now + ms(86_400_000), &mut now);
    assert!(in_a_day < ms(86_400_000) / 200, "{in_a_day:?}");
    assert!(time_in_use(&mut load, ms(0), now + ms(300_000), &mut now) > ms(150_000));
}

#[test]
fn one_very_late_pong_is_no_reason_to_avoid_an_aggregator() {
    let (mut load, mut now) = (AggregatorLoad::default(), Instant::now());
    time_in_use(&mut load, ms(0), now + ms(1000), &mut now);
    time_in_use(&mut load, ms(10_000), now + ms(50), &mut now);
    assert_eq!(time_in_use(&mut load, ms(0), now + ms(1000), &mut now), ms(1000));
}

#[test]
fn an_aggregator_that_is_still_slow_when_tried_again_is_avoided_sooner() {
    let (mut load, mut now) = (AggregatorLoad::default(), Instant::now());
    let [first, again] =
        [2000, 5000].map(|length| time_in_use(&mut load, ms(200), now + ms(length), &mut now));
    assert!(!again.is_zero() && again < first / 2, "{first:?}, then {again:?}");
}

/// All the pongs behind it come together.
#[test]
fn a_lost_packet_is_no_reason_to_avoid_an_aggregator() {
    let (mut load, mut now) = (AggregatorLoad::default(), Instant::now());
    time_in_use(&mut load, ms(0), now + ms(1000), &mut now);
    now += ms(200);
    for lag in [200, 150, 100, 50] {
        load.handle_pong(ms(lag), now);
    }
    assert_eq!(time_in_use(&mut load, ms(0), now + ms(1000), &mut now), ms(1000));
}

/// When the aggregators themselves are full, their labs have no delay to show for it.
#[test]
fn an_aggregators_own_lag_counts_as_delay_while_it_is_heard_from() {
    let (mut load, mut now) = (AggregatorLoad::default(), Instant::now());
    load.handle_backlog(Backlog::new(0.0, 10, Priority::default()));
    for _ in 0..40 {
        now += ms(50);
        load.handle_pong(ms(200), now);
    }
    assert!(load.backlog(now).unwrap().delay() > 0.25);
    assert_eq!(load.backlog(now + ms(5000)), None);
}

#[test]
fn a_few_lagging_aggregators_count_only_once_their_delay_has_lasted() {
    let (mut load, mut now) = (AggregatorLoad::default(), Instant::now());
    time_in_use(&mut load, ms(30), now + ms(2000), &mut now);
    load.handle_backlog(Backlog::new(0.5, 10, Priority::default()));
    let [at_first, later] = [200, 2000].map(|length| {
        time_in_use(&mut load, ms(30), now + ms(length), &mut now);
        load.lagging_backlog(now).unwrap().delay()
    });
    assert!(at_first < 0.2 && later >= 0.5, "{at_first}, then {later}");
}

use std::time::Duration;

use crate::overload::route_change::RouteWatch;
use crate::tuning::ms;

/// The first new round trip that is found on a link of 20 ms, whose pings take these milliseconds by
/// turns, with this much work before each.
fn found(trips: [u64; 2], work: [usize; 2]) -> Option<Duration> {
    let mut watch = RouteWatch::default();
    (1..50).find_map(|number: u32| {
        let (stamp, turn) = (ms(200) * number, number as usize % 2);
        watch.note_frame(stamp, true, work[turn]);
        watch.note_pong(stamp, ms(trips[turn]), ms(20))
    })
}

#[test]
fn pongs_that_are_equally_late_whatever_is_sent_show_a_new_route() {
    assert_eq!(found([250, 255], [100, 300]), Some(ms(250)));
    assert_eq!(found([250, 255], [0, 0]), Some(ms(250)));
}

/// As when a gateway begins to refuse an even load.
#[test]
fn a_small_change_of_the_load_that_lasts_shows_it_too() {
    let mut watch = RouteWatch::default();
    let found_at = (1..50).find(|&number: &u32| {
        watch.note_frame(ms(200) * number, true, if number <= 15 { 100 } else { 90 });
        watch.note_pong(ms(200) * number, ms(250), ms(20)).is_some()
    });
    assert!(found_at.is_some_and(|number| (16..=20).contains(&number)), "{found_at:?}");
}

#[test]
fn a_queue_is_no_new_route_whether_it_is_fed_evenly_or_not() {
    assert_eq!(found([250, 255], [200, 200]), None);
    assert_eq!(found([200, 300], [100, 300]), None);
}

#[test]
fn a_very_late_pong_calls_for_more_pings_even_if_they_disagree_but_not_for_long() {
    let mut watch = RouteWatch::default();
    let curious = (1..=30).filter(|&number: &u32| {
        watch.note_frame(ms(200) * number, true, 0);
        watch.note_pong(ms(200) * number, ms(250) + ms(50) * (number % 2), ms(20));
        watch.next_sample().is_some()
    });
    assert_eq!(curious.collect::<Vec<_>>(), Vec::from_iter(1..=15));
}

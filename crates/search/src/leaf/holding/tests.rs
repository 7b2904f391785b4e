use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::Query;

use super::Holding;
use crate::overload::shedding::Offer;
use crate::overload::tests::priority;
use crate::tuning::ms;
use crate::{PackedBatch, QuerySubset, Request};

/// A link that takes so long for each batch, and a lab that answers pings at once.
struct Link {
    holding: Holding,
    per_batch: Duration,
    /// How many of a batch's spectra concern the lab.
    spectra: usize,
    round_trip: Duration,
    /// What the leaf takes for the round trip.
    estimate: Duration,
    free_at: Instant,
    /// When each ping left, and when its pong comes.
    pings: VecDeque<(Instant, Instant)>,
    sent: Vec<Request>,
    /// The time that a reply takes on the way back, if the lab sends any, and when each comes.
    per_reply: Option<Duration>,
    replies: VecDeque<(u64, Instant)>,
    now: Instant,
}

impl Link {
    fn new(per_batch: Duration) -> Link {
        let (now, round_trip, (holding, pings, sent)) =
            (Instant::now(), ms(20), Default::default());
        Link {
            holding,
            per_batch,
            spectra: 200,
            round_trip,
            estimate: round_trip,
            free_at: now,
            pings,
            sent,
            per_reply: None,
            replies: VecDeque::new(),
            now,
        }
    }

    fn hold(&mut self, researcher: u64, ids: impl IntoIterator<Item = u32>) {
        let query = Query { key: 1, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
        let packed = Arc::new(PackedBatch::new(&vec![query; self.spectra]));
        for id in ids {
            let offer = Offer {
                id: id.into(),
                researcher,
                priority: priority(id),
                budget: ms(600),
                spectra: 1,
            };
            let request = Request {
                id: offer.id,
                budget_ms: 60_000,
                is_first_wave: false,
                word: Default::default(),
                params: Arc::default(),
                targets: Default::default(),
                entries: QuerySubset::all(packed.clone()),
            };
            self.holding.add(offer, request, self.now);
        }
    }

    /// Returns the longest that another request would have waited on the link.
    fn run(&mut self, length: Duration) -> Duration {
        let mut longest = Duration::ZERO;
        for _ in 0..length.as_millis() / 10 {
            self.now += ms(10);
            let now = self.now;
            while let Some((id, _)) = self.replies.pop_front_if(|(_, comes)| *comes <= now) {
                self.holding.window.handle_word(id, now);
            }
            while let Some((left, _)) = self.pings.pop_front_if(|(_, comes)| *comes <= now) {
                self.holding.window.handle_pong(left, now);
            }
            if self.holding.wants_frame(now) {
                self.send_frame(now);
            }
            longest = longest.max(self.free_at.saturating_duration_since(now));
        }
        longest
    }

    fn send_frame(&mut self, now: Instant) {
        self.free_at = self.free_at.max(now);
        let sent_before = self.sent.len();
        while let Some(request) = self.holding.release(self.estimate, now) {
            self.free_at += self.per_batch;
            self.sent.push(request);
        }
        let last_reply = self.replies.back().map_or(now, |(_, comes)| *comes);
        let back = last_reply.max(self.free_at + self.round_trip);
        if self.holding.wants_ping(now) {
            self.holding.note_ping(now);
            self.pings.push_back((now, back));
        }
        for (request, place) in self.sent[sent_before..].iter().zip(1..) {
            self.replies.extend(self.per_reply.map(|each| (request.id, back + each * place)));
        }
    }

    fn ids(&self) -> Vec<u32> {
        self.sent.iter().map(|request| request.id as u32).collect()
    }
}

/// If a whole window leaves in one frame, the link then rests for a round trip.
#[test]
fn a_link_of_any_speed_is_kept_busy_and_its_queue_short() {
    for per_batch in [2, 30, 300].map(ms) {
        let mut link = Link::new(per_batch);
        link.hold(0, 0..2000);
        assert!(link.run(ms(3000)) <= ms(150) + per_batch, "{per_batch:?}");
        assert!(per_batch * link.sent.len() as u32 >= ms(2000), "{per_batch:?}");
    }
}

#[test]
fn a_link_that_has_slowed_down_during_a_pause_gets_no_burst() {
    let mut link = Link::new(ms(1));
    link.hold(0, 0..100);
    link.run(ms(3000));
    link.per_batch = ms(300);
    link.hold(0, 100..110);
    assert!(link.run(ms(3000)) <= ms(300));
}

#[test]
fn a_queue_that_passes_for_a_longer_route_does_not_widen_the_window() {
    let mut link = Link::new(ms(30));
    link.hold(0, 0..500);
    link.run(ms(2000));
    link.estimate = ms(300);
    assert!(link.run(ms(10_000)) <= ms(180));
}

#[test]
fn replies_on_a_thin_uplink_do_not_pass_for_a_longer_route() {
    let mut link = Link::new(ms(280));
    link.per_reply = Some(ms(120));
    // A new link is pinged before it gets work.
    link.holding.note_ping(link.now);
    link.pings.push_back((link.now, link.now + link.round_trip));
    link.run(ms(100));
    link.hold(0, 0..500);
    link.run(ms(2000));
    link.estimate = ms(300);
    assert!(link.run(ms(20_000)) <= ms(280));
}

#[test]
fn a_route_that_has_really_grown_longer_is_used_again() {
    let mut link = Link::new(ms(30));
    link.hold(0, 0..500);
    link.run(ms(2000));
    (link.round_trip, link.estimate) = (ms(200), ms(200));
    link.run(ms(6000));
    link.sent.clear();
    link.run(ms(6000));
    assert!(link.sent.len() >= 100, "{} of 200", link.sent.len());
}

#[test]
fn researchers_take_turns_and_each_request_has_lost_the_time_that_it_was_held() {
    let mut link = Link::new(ms(300));
    link.hold(0, 0..100);
    link.hold(1, 100..102);
    link.run(ms(1900));
    assert_eq!(link.ids(), [0, 100, 1, 101, 2, 3]);
    assert!((58_000..58_500).contains(&link.sent[5].budget_ms));
}

#[test]
fn a_queue_that_stands_is_served_by_priority_and_the_rest_is_shed_in_the_end() {
    let mut link = Link::new(ms(300));
    link.hold(0, 0..100);
    link.run(ms(5000));
    assert!(link.holding.take_hopeless(link.now).is_empty());
    link.sent.clear();
    link.run(ms(2500));
    let least_sent = link.ids().into_iter().map(priority).min().unwrap();
    let shed = link.holding.take_hopeless(link.now);
    assert!(shed.len() > 70 && shed.iter().all(|it| priority(it.id as u32) <= least_sent));
}

#[test]
fn a_few_batches_may_wait_without_a_delay_that_gateways_would_refuse_for() {
    let [few, flood] = [8, 30].map(|count| {
        let mut link = Link::new(ms(300));
        link.hold(0, 0..count);
        link.run(ms(1500));
        link.holding.delay.at(link.now)
    });
    assert!(few < 0.2 && flood > 0.5, "{few}, {flood}");
}

/// A lab that may decline, or must vouch, is asked even if no spectrum concerns it.
#[test]
fn the_window_opens_again_for_requests_without_spectra() {
    let mut link = Link { spectra: 0, ..Link::new(ms(300)) };
    link.hold(0, 0..1);
    link.run(ms(1000));
    link.per_batch = Duration::ZERO;
    link.hold(0, 1..200);
    link.run(ms(500));
    assert_eq!(link.sent.len(), 200);
}

#[test]
fn a_lab_that_withholds_its_pongs_is_sent_no_more_however_wide_its_window() {
    let mut link = Link { spectra: 1, round_trip: ms(3_600_000), ..Link::new(Duration::ZERO) };
    for id in 0..100 {
        link.hold(0, [id]);
        link.run(ms(1000));
    }
    assert_eq!(link.sent.len(), 10);
    link.pings.iter_mut().for_each(|(_, comes)| *comes = link.now);
    link.round_trip = ms(20);
    link.run(ms(1000));
    assert_eq!(link.sent.len(), 100, "its pongs have come after all");
}

#[test]
fn the_leafs_own_pause_passes_neither_for_a_thin_link_nor_for_a_queue() {
    let mut link = Link::new(ms(2));
    link.hold(0, 0..20);
    link.run(ms(10));
    link.now += ms(1000);
    link.holding.discount_own_pause(ms(900));
    link.run(ms(10));
    assert!(!link.holding.window.is_thin());
    assert!(link.holding.delay.at(link.now) < 0.25);
    assert!(link.sent[1].budget_ms < 59_000, "the pause has used up its time all the same");
}

#[test]
fn a_pong_counts_a_pause_once_whether_its_ping_left_before_or_after() {
    for pinged_after in [0, 1000].map(ms) {
        let mut link = Link::new(ms(2));
        link.hold(0, [0]);
        link.holding.release(link.estimate, link.now).unwrap();
        link.holding.discount_own_pause(ms(1000));
        let now = link.now + ms(1020);
        let read = link.holding.window.handle_pong(link.now + pinged_after, now);
        assert_eq!(read[0].1, now);
    }
}

#[test]
fn only_a_queue_that_stands_excuses_a_silence() {
    let mut link = Link::new(ms(100));
    link.hold(0, 0..50);
    let is_excused = [ms(300), ms(700), ms(7000)].map(|length| {
        link.run(length);
        link.holding.excused_silence(link.now).is_some()
    });
    assert_eq!(is_excused, [false, true, false]);
}

#[test]
fn a_lab_that_has_once_stopped_over_a_few_spectra_is_not_long_waited_for_the_next_time() {
    let mut link = Link { spectra: 1, ..Link::new(ms(1000)) };
    link.hold(0, [1]);
    link.run(ms(4000));
    link.hold(0, [2]);
    link.run(ms(100));
    assert_eq!(link.sent.len(), 2);
    assert!(link.holding.extra_patience() < ms(100));
}

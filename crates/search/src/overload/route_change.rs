//! Telling a longer route from a queue, since both make pongs late and only a queue is load.
//!
//! A queue keeps its length only while it is fed as fast as it drains. So pongs that stay equally
//! late, while the work that is sent fits no one speed of draining, have come a longer way.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::tuning::ms;

/// A route that is longer by less than this is left to the slow rise of the round trip's estimate.
const NOTICEABLE: Duration = ms(50);
/// Pings are compared when they are this far apart, and so many in a row must agree this closely.
const SAMPLE_EVERY: Duration = ms(200);
const SAMPLES: usize = 5;
const AGREEMENT: Duration = ms(20);
/// A queue that they agree on has changed by less than this.
const LEEWAY: Duration = ms(30);
/// Pings cost a full machine CPU. They are frequent only while late pongs agree, and for this long after
/// one that is this late, which is then followed by a rest.
const CURIOUS_FOR: Duration = ms(3000);
const STRIKING: Duration = ms(150);
const REST: Duration = ms(3000);
const MOST_UNANSWERED: usize = 16;

/// Watches one link downward. Times are those of its frames' stamps.
#[derive(Default)]
pub(crate) struct RouteWatch {
    /// All the work that has been sent.
    work: u64,
    sampled: Duration,
    /// The latest first.
    unanswered: VecDeque<Sample>,
    streak: Option<Streak>,
    curious_until: Option<Duration>,
}

/// When a ping left, and all the work that had been sent by then.
#[derive(Clone, Copy)]
struct Sample {
    stamp: Duration,
    work: u64,
}

/// Late pongs in a row that agree.
struct Streak {
    first: Sample,
    latest: Sample,
    samples: usize,
    trips: RangeInclusive<Duration>,
    /// If they met a queue, the work that it drains in a second lies within this.
    speeds: RangeInclusive<f64>,
}

impl RouteWatch {
    /// When the next sample should leave, if that is urgent.
    pub fn next_sample(&self) -> Option<Duration> {
        let is_curious = |it: &Streak| it.samples > 1 || self.curious_until > Some(self.sampled);
        self.streak.as_ref().is_some_and(is_curious).then(|| self.sampled + SAMPLE_EVERY)
    }

    pub fn note_frame(&mut self, stamp: Duration, is_ping: bool, work: usize) {
        self.work += work as u64;
        if is_ping && stamp >= self.sampled + SAMPLE_EVERY {
            self.unanswered.truncate(MOST_UNANSWERED - 1);
            self.unanswered.push_front(Sample { stamp, work: self.work });
            self.sampled = stamp;
        }
    }

    /// The ping of `stamp` took `trip`, where `known` was expected. Returns the new round trip, if
    /// the route has changed.
    pub fn note_pong(
        &mut self,
        stamp: Duration,
        trip: Duration,
        known: Duration,
    ) -> Option<Duration> {
        let place = self.unanswered.iter().position(|sample| sample.stamp == stamp);
        let sample = place.and_then(|place| self.unanswered.drain(place..).next());
        if trip < known + NOTICEABLE {
            self.streak = None;
            return None;
        }
        let sample = sample?;
        let streak = self.streak.take().and_then(|streak| streak.with(sample, trip));
        let streak = streak.unwrap_or(Streak::new(sample, trip));
        if streak.samples >= SAMPLES && (streak.speeds.is_empty() || *streak.speeds.end() == 0.0) {
            return Some(*streak.trips.start());
        }
        if trip >= known + STRIKING && self.curious_until.is_none_or(|until| stamp > until + REST) {
            self.curious_until = Some(stamp + CURIOUS_FOR);
        }
        self.streak = Some(streak);
        None
    }
}

impl Streak {
    fn new(sample: Sample, trip: Duration) -> Streak {
        let (trips, speeds) = (trip..=trip, 0.0..=f64::INFINITY);
        Streak { first: sample, latest: sample, samples: 1, trips, speeds }
    }

    /// Absent if the pong does not agree with the others.
    fn with(mut self, sample: Sample, trip: Duration) -> Option<Streak> {
        self.trips = trip.min(*self.trips.start())..=trip.max(*self.trips.end());
        for earlier in [self.first, self.latest] {
            let (work, time) = ((sample.work - earlier.work) as f64, sample.stamp - earlier.stamp);
            let [least, most] = [time + LEEWAY, time - LEEWAY].map(|it| work / it.as_secs_f64());
            self.speeds = least.max(*self.speeds.start())..=most.min(*self.speeds.end());
        }
        (self.latest, self.samples) = (sample, self.samples + 1);
        (*self.trips.end() - *self.trips.start() <= AGREEMENT).then_some(self)
    }
}

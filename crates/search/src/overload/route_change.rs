//! Telling a longer route from a queue, since both make pongs late and only a queue is load.
//!
//! A queue keeps its length only while it is fed as fast as it drains. So pongs that stay equally
//! late, while the work that is sent varies, have come a longer way.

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
/// Between two of them, work must have been sent at no more than this share of the highest rate.
/// A queue would then have changed by several times [`AGREEMENT`].
const SLACK: f64 = 0.7;
/// Two late pongs that agree, or one that is this late, are worth frequent pings for so long. They
/// cost a full machine CPU, so there is then a rest.
const STRIKING: Duration = ms(150);
const CURIOUS_FOR: Duration = ms(3000);
const REST: Duration = ms(3000);
const MOST_UNANSWERED: usize = 16;

/// Watches one link downward. Times are those of its frames' stamps.
#[derive(Default)]
pub(crate) struct RouteWatch {
    /// When the latest sample left, and the work that has been sent since.
    sampled: Duration,
    work: usize,
    /// When each sample left, and the rate at which work had been sent since the one before.
    unanswered: VecDeque<(Duration, f64)>,
    streak: Option<Streak>,
    curious_until: Option<Duration>,
}

/// Late pongs in a row that agree.
struct Streak {
    samples: usize,
    trips: RangeInclusive<Duration>,
    /// The lowest and highest rate of work between them.
    rates: (f64, f64),
}

impl RouteWatch {
    /// Whether the next sample should leave as soon as it may.
    pub fn is_curious(&self) -> bool {
        self.streak.is_some() && self.curious_until > Some(self.sampled)
    }

    pub fn next_sample(&self) -> Duration {
        self.sampled + SAMPLE_EVERY
    }

    pub fn note_frame(&mut self, stamp: Duration, is_ping: bool, work: usize) {
        self.work += work;
        let gap = stamp.saturating_sub(self.sampled);
        if is_ping && gap >= SAMPLE_EVERY {
            let rate = std::mem::take(&mut self.work) as f64 / gap.as_secs_f64();
            self.unanswered.truncate(MOST_UNANSWERED - 1);
            self.unanswered.push_front((stamp, rate));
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
        let sample = self.unanswered.iter().position(|(left, _)| *left == stamp);
        let rate = sample.and_then(|place| Some(self.unanswered.drain(place..).next()?.1));
        if trip < known + NOTICEABLE {
            self.streak = None;
            return None;
        }
        let rate = rate?;
        let first = Streak { samples: 1, trips: trip..=trip, rates: (f64::INFINITY, 0.0) };
        let streak = self.streak.take().and_then(|streak| streak.with(trip, rate)).unwrap_or(first);
        let (lowest, highest) = streak.rates;
        if streak.samples >= SAMPLES && lowest <= SLACK * highest {
            return Some(*streak.trips.start());
        }
        let has_rested = self.curious_until.is_none_or(|until| stamp > until + REST);
        if has_rested && (streak.samples > 1 || trip >= known + STRIKING) {
            self.curious_until = Some(stamp + CURIOUS_FOR);
        }
        self.streak = Some(streak);
        None
    }
}

impl Streak {
    /// Absent if the pong does not agree with the others.
    fn with(self, trip: Duration, rate: f64) -> Option<Streak> {
        let (shortest, longest) = (trip.min(*self.trips.start()), trip.max(*self.trips.end()));
        (longest - shortest <= AGREEMENT).then(|| Streak {
            samples: self.samples + 1,
            trips: shortest..=longest,
            rates: (self.rates.0.min(rate), self.rates.1.max(rate)),
        })
    }
}

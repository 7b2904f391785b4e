//! For how long an aggregator's work goes to its twin.

use std::time::{Duration, Instant};

use crate::tuning::ms;

/// Only real work shows whether it has recovered, and that may spoil batches. So it is avoided for
/// this long at first, and then this many times as long each time.
const FIRST_AVOIDANCE: Duration = ms(5000);
const BACKOFF: u32 = 4;
const LONGEST_AVOIDANCE: Duration = ms(120_000);

/// Until when an aggregator was last avoided, and for how long.
#[derive(Default)]
pub(crate) struct Avoidance(Option<(Instant, Duration)>);

impl Avoidance {
    pub fn lasts(&self, now: Instant) -> bool {
        self.0.is_some_and(|(until, _)| now < until)
    }

    /// Whether it ended so lately that the aggregator is still being tried.
    pub fn is_recent(&self, now: Instant) -> bool {
        self.0.is_some_and(|(until, length)| now < until + length)
    }

    /// Later in a long trial, one lost packet is likelier than a relapse.
    pub fn has_just_ended(&self, now: Instant) -> bool {
        self.0.is_some_and(|(until, _)| now < until + FIRST_AVOIDANCE)
    }

    pub fn begin(&mut self, now: Instant) {
        let recent = self.0.filter(|_| self.is_recent(now));
        let length = recent.map_or(FIRST_AVOIDANCE, |(_, length)| BACKOFF * length);
        let length = length.min(LONGEST_AVOIDANCE);
        self.0 = Some((now + length, length));
    }

    pub fn shorten(&mut self, now: Instant) {
        if let Some((until, length)) = &mut self.0 {
            (*until, *length) = ((*until).min(now + FIRST_AVOIDANCE), FIRST_AVOIDANCE);
        }
    }
}

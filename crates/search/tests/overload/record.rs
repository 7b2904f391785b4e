//! What researchers saw, and the figures that `bench mesh` would make of it.

use std::fmt;
use std::time::{Duration, Instant};

use crate::ms;

/// The deadline, less the researcher's own round trip.
const IN_TIME: Duration = ms(960);

#[derive(Clone)]
pub struct Sample {
    pub sent: Instant,
    pub is_greedy: bool,
    /// The wait, and the ordinals of the missing labs. Absent if the batch was refused.
    pub answer: Option<(Duration, Vec<u16>)>,
}

pub struct Record(pub Vec<Sample>);

impl Record {
    /// The share of the batches that came in time, and covered every lab for which `counts` holds.
    pub fn covering(&self, counts: impl Fn(u16) -> bool) -> f64 {
        self.share(|sample| {
            let is_good = |(wait, missing): &(Duration, Vec<u16>)| {
                *wait <= IN_TIME && !missing.iter().any(|&lab| counts(lab))
            };
            sample.answer.as_ref().is_some_and(is_good)
        })
    }

    pub fn good(&self) -> f64 {
        self.covering(|_| true)
    }

    /// The share of the batches that covered every lab, however long they took.
    pub fn complete(&self) -> f64 {
        self.share(|sample| sample.answer.as_ref().is_some_and(|(_, missing)| missing.is_empty()))
    }

    pub fn refused(&self) -> f64 {
        self.share(|sample| sample.answer.is_none())
    }

    pub fn median_wait(&self) -> Duration {
        let answers = self.0.iter().filter_map(|sample| sample.answer.as_ref());
        let mut waits: Vec<Duration> = answers.map(|(wait, _)| *wait).collect();
        waits.sort_unstable();
        waits.get(waits.len() / 2).copied().unwrap_or_default()
    }

    /// The greedy researcher's batches, and the others'.
    pub fn split(self) -> (Record, Record) {
        let (greedy, others) = self.0.into_iter().partition(|sample| sample.is_greedy);
        (Record(greedy), Record(others))
    }

    fn share(&self, holds: impl Fn(&Sample) -> bool) -> f64 {
        self.0.iter().filter(|sample| holds(sample)).count() as f64 / self.0.len() as f64
    }
}

impl fmt::Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (good, refused, wait) = (self.good(), self.refused(), self.median_wait().as_millis());
        write!(formatter, "good {good:.3}, refused {refused:.3}, wait {wait} ms; by the second:")?;
        let second = |sample: &Sample| (sample.sent - self.0[0].sent).as_secs();
        for batches in self.0.chunk_by(|one, next| second(one) == second(next)) {
            let record = Record(batches.to_vec());
            write!(formatter, " {:.0}/{:.0}", 100.0 * record.good(), 100.0 * record.refused())?;
        }
        Ok(())
    }
}

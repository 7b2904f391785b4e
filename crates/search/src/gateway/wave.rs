//! The first wave: a few near labs are asked first, and their k-th score goes to all the others,
//! which then return only the hits that can matter.

use std::time::{Duration, Instant};

use spectra::LabId;

use crate::tuning::ms;
use crate::{Batch, Tuning};

/// A lab is near if the link toward it has no longer a round trip.
pub(super) const NEAR: Duration = ms(50);
/// With less time than this, a second round trip is not worth the risk.
const LEAST_BUDGET: Duration = ms(800);
/// After this, half of the wave is enough. Nobody waits for a slow lab.
const TIMEOUT: Duration = ms(100);
/// After this, a quarter is, and so is nothing at all of a wave too small to have quarters.
const LIMIT: Duration = ms(250);
/// If most of a large wave is late, the labs are busy. A batch without thresholds would cost them
/// twice as much and make the next waves late too, so it is held back this long.
const BUSY_LIMIT: Duration = ms(500);
const LARGE_WAVE: usize = 8;

pub(crate) struct FirstWave {
    /// In order.
    ordinals: Vec<u16>,
    /// The labs that are too far away to wait for it, in order.
    far: Vec<u16>,
    started: Instant,
}

impl FirstWave {
    /// The ordinals of a batch's first wave, in order. `turn` moves on, to spread the extra work.
    pub fn choose(
        batch: &Batch,
        budget: Duration,
        is_near: impl Fn(LabId) -> bool,
        tuning: &Tuning,
        turn: &mut usize,
    ) -> Vec<u16> {
        let labs = batch.targets.len();
        if labs < 2 || budget < LEAST_BUDGET || batch.params.work.is_lookup() {
            return Vec::new();
        }
        let size = labs.div_ceil(tuning.labs_per_first_wave_lab.max(2)).min(tuning.first_wave);
        let (done, due) = batch
            .targets
            .split_at(batch.targets.partition_point(|target| usize::from(target.ordinal) < *turn));
        let near = due.iter().chain(done).filter(|target| is_near(target.lab));
        let mut ordinals: Vec<u16> = near.map(|target| target.ordinal).take(size).collect();
        *turn = ordinals.last().map_or(*turn, |&last| usize::from(last) + 1);
        ordinals.sort_unstable();
        ordinals
    }

    pub fn new(ordinals: Vec<u16>, now: Instant) -> FirstWave {
        FirstWave { ordinals, far: Vec::new(), started: now }
    }

    /// Lets about `share` of the labs go at once, and so all that are as far as the nearest of them.
    pub fn beside_farthest(
        self,
        batch: &Batch,
        share: f32,
        round_trip: impl Fn(LabId) -> Option<Duration>,
    ) -> FirstWave {
        let trips = batch.targets.iter().map(|target| round_trip(target.lab).unwrap_or_default());
        let trips = Vec::from_iter(trips);
        let Some(last) = ((trips.len() as f32 * share) as usize).checked_sub(1) else {
            return self;
        };
        let edge = *trips.clone().select_nth_unstable_by(last, |one, other| other.cmp(one)).1;
        let all = batch.targets.iter().zip(trips);
        let far = all.filter(|&(_, trip)| trip >= edge && trip > NEAR).map(|(it, _)| it.ordinal);
        FirstWave { far: far.collect(), ..self }
    }

    pub fn holds_back(&self, lab: u16) -> bool {
        !self.has(lab) && self.far.binary_search(&lab).is_err()
    }

    pub fn has(&self, lab: u16) -> bool {
        self.ordinals.binary_search(&lab).is_ok()
    }

    /// While the directory `is_being_read`, waiting for the whole wave costs less than its hits save.
    pub fn is_over(
        &self,
        is_awaited: impl Fn(u16) -> bool,
        is_being_read: bool,
        now: Instant,
    ) -> bool {
        let awaited = self.ordinals.iter().filter(|&&ordinal| is_awaited(ordinal)).count();
        let size = self.ordinals.len();
        let needed = match now - self.started {
            waited if waited < TIMEOUT || waited < LIMIT && is_being_read => size,
            waited if waited < LIMIT => size.div_ceil(2),
            waited if waited < BUSY_LIMIT && size >= LARGE_WAVE => size / 4,
            _ => 0,
        };
        size - awaited >= needed
    }

    /// When `is_over` may change by time alone.
    pub fn alarm(&self, now: Instant) -> Instant {
        let next = [TIMEOUT, LIMIT].into_iter().find(|&stage| now < self.started + stage);
        self.started + next.unwrap_or(BUSY_LIMIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a wave of `size` labs is over, if only `answered` of them ever answer.
    fn over_after(size: u16, answered: u16) -> Duration {
        let start = Instant::now();
        let (wave, mut now) = (FirstWave::new((0..size).collect(), start), start);
        while !wave.is_over(|ordinal| ordinal >= answered, false, now) {
            now = wave.alarm(now);
        }
        now - start
    }

    #[test]
    fn the_fewer_of_a_large_wave_answer_the_longer_it_is_waited_for() {
        let waits = [24, 12, 6, 5].map(|answered| over_after(24, answered));
        assert_eq!(waits, [Duration::ZERO, TIMEOUT, LIMIT, BUSY_LIMIT]);
    }

    #[test]
    fn a_stalled_lab_that_is_the_whole_wave_does_not_pass_for_a_busy_mesh() {
        assert_eq!(over_after(1, 0), LIMIT);
    }
}

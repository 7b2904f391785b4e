//! The first wave: a few near labs are asked first, and their k-th score goes to all the others,
//! which then return only the hits that can matter.
//!
//! While labs have [CPU to spare](super::spare_cpu), a batch is *hurried*. Each lab then waits for
//! the wave only as long as it is nearer than the farthest lab, and starts from a guess or from nothing.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use spectra::LabId;

use crate::overload::company::{LONG_BUDGET, LONGEST_BUDGET};
use crate::tuning::ms;
use crate::{Backlog, Batch, Tuning};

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
/// A wave saves some dozens of hits for each spectrum. With more labs than this for each, that is
/// less than it costs to sort the labs.
const MOST_LABS_PER_SPECTRUM: usize = 64;
/// Each lab of a wave costs a frame. Beyond so many, it takes one more spectrum to be worth that.
const LABS_FOR_ANY_BATCH: usize = 32;
/// Slower waves mean busy labs, which need their thresholds most.
const LONGEST_USUAL: Duration = ms(200);
/// The other labs stand in the same queues, and need the rest of the time.
const MOST_QUEUED_SHARE: f64 = 0.4;

/// For how long a wave with a long `budget` may stand in the labs' queues before its time begins to count.
/// Otherwise it would be given up just when thresholds are needed most.
pub(super) fn long_queue(budget: Duration, backlog: Backlog) -> Duration {
    let spare = budget.min(LONGEST_BUDGET).saturating_sub(LONG_BUDGET);
    spare.mul_f64((2.0 * backlog.delay()).min(MOST_QUEUED_SHARE))
}

pub(crate) struct FirstWave {
    /// In order.
    ordinals: Vec<u16>,
    /// By ordinal: for how long each lab is held back at most. Unless the batch is hurried it is empty, and all wait.
    waits: Vec<Duration>,
    /// Those of the waits that have not ended.
    ends: BTreeSet<Duration>,
    /// Some lab waits for all of it.
    is_awaited: bool,
    started: Instant,
}

impl FirstWave {
    /// The ordinals of a batch's first wave, in order. `turn` moves on, to spread the extra work.
    pub fn choose(
        batch: &Batch,
        (budget, is_hurried): (Duration, bool),
        is_near: impl Fn(LabId) -> bool,
        tuning: &Tuning,
        turn: &mut usize,
    ) -> Vec<u16> {
        let labs = batch.targets.len();
        if labs < 2 || budget < LEAST_BUDGET || batch.params.work.is_lookup() {
            return Vec::new();
        }
        let size = labs.div_ceil(tuning.labs_per_first_wave_lab.max(2));
        let is_needless = is_hurried && labs > batch.packed.len() * MOST_LABS_PER_SPECTRUM;
        let most = tuning.first_wave.min(batch.packed.len().max(LABS_FOR_ANY_BATCH));
        let size = if is_needless { 0 } else { size.min(most) };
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
        let (waits, ends) = Default::default();
        FirstWave { ordinals, waits, ends, is_awaited: true, started: now }
    }

    /// Holds a lab back only for the time that it has to spare, and not at all if a `usual` wave takes longer.
    /// A slow lab waits for the whole wave.
    pub fn within_spare_time(
        self,
        batch: &Batch,
        usual: Duration,
        round_trip: impl Fn(LabId) -> Option<Duration>,
        is_slow: impl Fn(LabId) -> bool,
    ) -> FirstWave {
        let trips = batch.targets.iter().map(|target| round_trip(target.lab).unwrap_or_default());
        let trips = Vec::from_iter(trips);
        let longest = trips.iter().copied().max().unwrap_or_default();
        let (mut waits, mut ends) = (vec![Duration::ZERO; batch.roster.len()], BTreeSet::new());
        for (target, trip) in batch.targets.iter().zip(trips) {
            if self.has(target.ordinal) {
                continue;
            }
            if is_slow(target.lab) {
                waits[usize::from(target.ordinal)] = Duration::MAX;
            } else if longest - trip > usual.min(LONGEST_USUAL) {
                waits[usize::from(target.ordinal)] = longest - trip;
                ends.insert(longest - trip);
            }
        }
        FirstWave { is_awaited: waits.contains(&Duration::MAX), waits, ends, ..self }
    }

    pub fn holds_back(&self, lab: u16, waited: Duration) -> bool {
        self.waits.get(usize::from(lab)).map_or_else(|| !self.has(lab), |&wait| waited < wait)
    }

    /// Whether no tier may hold `lab` up. That costs a frame, which a large wave is worth only if
    /// some lab waits for it. A slow lab that has waited must catch up with the hurried ones.
    pub fn is_urgent(&self, lab: u16) -> bool {
        (self.is_awaited || self.ordinals.len() <= LARGE_WAVE) && self.has(lab)
            || self.waits.get(usize::from(lab)) == Some(&Duration::MAX)
    }

    /// By how much it may put off the time by which the batch's guesses must have come true.
    pub fn delay(&self, batch: &Batch) -> Duration {
        if self.is_awaited && !batch.guesses.is_empty() { LIMIT } else { Duration::ZERO }
    }

    /// Whether the wait of some lab has ended since the last call.
    pub fn lets_more_go(&mut self, now: Instant) -> bool {
        let waited = self.waited(now);
        self.ends.extract_if(..=waited, |_| true).count() > 0
    }

    pub fn waited(&self, now: Instant) -> Duration {
        now - self.started
    }

    fn has(&self, lab: u16) -> bool {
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
        self.started + next.iter().chain(self.ends.first()).copied().fold(BUSY_LIMIT, Duration::min)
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
    fn a_wave_is_urgent_if_it_is_small_or_is_waited_for() {
        let is_urgent = |(size, is_hurried): (u16, bool)| {
            let wave = FirstWave::new((0..size).collect(), Instant::now());
            FirstWave { is_awaited: !is_hurried, ..wave }.is_urgent(0)
        };
        assert_eq!([(4, true), (25, true), (25, false)].map(is_urgent), [true, false, true]);
    }

    #[test]
    fn a_stalled_lab_that_is_the_whole_wave_does_not_pass_for_a_busy_mesh() {
        assert_eq!(over_after(1, 0), LIMIT);
    }
}

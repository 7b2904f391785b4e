//! The first wave: a few near labs are asked first, and their k-th score goes to all the others,
//! which then return only the hits that can matter.

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use spectra::LabId;

use crate::tuning::ms;
use crate::{Answer, Batch, Reason, Relay, Target, Tuning};

/// A lab is near if the link toward it has no longer a round trip.
const NEAR: Duration = ms(50);
/// With less time than this, a second round trip is not worth the risk.
const LEAST_BUDGET: Duration = ms(800);
/// After this, half of the wave is enough. Nobody waits for a slow lab.
const PATIENCE: Duration = ms(100);
/// After this, a quarter is, and so is nothing at all of a wave too small to have quarters.
const LIMIT: Duration = ms(250);
/// If most of a large wave is late, the labs are busy. A batch without thresholds would cost them
/// twice as much and make the next waves late too, so it is held back this long.
const BUSY_LIMIT: Duration = ms(500);
const LARGE_WAVE: usize = 8;
/// Without a threshold a search costs up to twice as much, so a lab that has shed a batch is kept
/// out of first waves for this long.
const SPARED_FOR: Duration = ms(3000);

/// Whose turn it is to be in a first wave.
#[derive(Default)]
pub(crate) struct FirstWaves {
    /// The rank at which the next one starts.
    turn: usize,
    spared_until: FxHashMap<LabId, Instant>,
}

pub(crate) struct FirstWave {
    /// In order.
    ranks: Vec<u16>,
    started: Instant,
}

impl FirstWaves {
    /// The ranks of a batch's first wave, in order.
    pub fn choose(
        &mut self,
        batch: &Batch,
        budget: Duration,
        relay: &Relay,
        tuning: &Tuning,
        now: Instant,
    ) -> Vec<u16> {
        let labs = batch.targets.len();
        if labs < 2 || budget < LEAST_BUDGET {
            return Vec::new();
        }
        let size = labs.div_ceil(tuning.labs_per_first_wave_lab.max(2)).min(tuning.first_wave);
        let (done, due) = batch
            .targets
            .split_at(batch.targets.partition_point(|target| usize::from(target.rank) < self.turn));
        let near = due.iter().chain(done).filter(|target| relay.is_within(target.lab, NEAR));
        let is_spared = |target: &&Target| self.spared_until.get(&target.lab) > Some(&now);
        let quick = near.clone().filter(|target| !is_spared(target));
        let mut ranks: Vec<u16> = quick.map(|target| target.rank).take(size).collect();
        // Weak thresholds would cost every lab more than the slow ones save.
        let lacking = (size / 2).saturating_sub(ranks.len());
        ranks.extend(near.filter(is_spared).map(|target| target.rank).take(lacking));
        self.turn = ranks.last().map_or(self.turn, |&last| usize::from(last) + 1);
        ranks.sort_unstable();
        ranks
    }

    pub fn note_slow_labs(&mut self, answer: &Answer, now: Instant) {
        for (&rank, _) in answer.missing.iter().filter(|(_, why)| **why == Reason::Overloaded) {
            self.spared_until.insert(answer.roster[usize::from(rank)].id, now + SPARED_FOR);
        }
    }
}

impl FirstWave {
    pub fn new(ranks: Vec<u16>, now: Instant) -> FirstWave {
        FirstWave { ranks, started: now }
    }

    pub fn holds(&self, rank: u16) -> bool {
        self.ranks.binary_search(&rank).is_ok()
    }

    pub fn is_over(&self, is_awaited: impl Fn(u16) -> bool, now: Instant) -> bool {
        let awaited = self.ranks.iter().filter(|&&rank| is_awaited(rank)).count();
        let size = self.ranks.len();
        let needed = match now - self.started {
            waited if waited < PATIENCE => size,
            waited if waited < LIMIT => size.div_ceil(2),
            waited if waited < BUSY_LIMIT && size >= LARGE_WAVE => size / 4,
            _ => 0,
        };
        size - awaited >= needed
    }

    /// When `is_over` may change by time alone.
    pub fn alarm(&self, now: Instant) -> Instant {
        let next = [PATIENCE, LIMIT].into_iter().find(|&stage| now < self.started + stage);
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
        while !wave.is_over(|rank| rank >= answered, now) {
            now = wave.alarm(now);
        }
        now - start
    }

    #[test]
    fn the_fewer_of_a_large_wave_answer_the_longer_it_is_waited_for() {
        let waits = [24, 12, 6, 5].map(|answered| over_after(24, answered));
        assert_eq!(waits, [Duration::ZERO, PATIENCE, LIMIT, BUSY_LIMIT]);
    }

    #[test]
    fn a_stalled_lab_that_is_the_whole_wave_does_not_pass_for_a_busy_mesh() {
        assert_eq!(over_after(1, 0), LIMIT);
    }
}

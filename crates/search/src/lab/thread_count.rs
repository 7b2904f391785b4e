//! How many threads search a lab's ordinary jobs.
//!
//! One is cheapest, so a job gets more only as it waits. But while cores are short, a further thread
//! only takes one from a neighbour, and with as many threads for each lab, the largest would carry
//! its whole machine's backlog. So a lab then has threads in proportion to the work that it has queued,
//! and labs that share a machine catch up together. See `journal/starved-machines.md`.

use std::time::Duration;

use crate::tuning::ms;

/// A job has twice as many threads each time that it has waited this long.
const DOUBLE_AFTER: Duration = ms(30);
/// While cores are short, it has one for so much queued processor time.
const WORK_PER_THREAD: Duration = ms(40);
/// Cores are short if parts take this multiple of their processor time.
const SHORT_AT: f64 = 1.25;
/// What is usual is a mean over about so many parts.
const PARTS_REMEMBERED: u32 = 16;

#[derive(Default)]
pub struct ThreadCount {
    /// What a part usually takes, by its thread's clock and by the wall's.
    used: Duration,
    took: Duration,
}

impl ThreadCount {
    pub fn note_part(&mut self, used: Duration, took: Duration) {
        let mean = |old, new| (old * (PARTS_REMEMBERED - 1) + new) / PARTS_REMEMBERED;
        (self.used, self.took) = (mean(self.used, used), mean(self.took, took));
    }

    /// The threads to wake for a job of this `age`, with so many `parts` queued in all.
    pub fn wanted(&self, age: Duration, parts: usize) -> usize {
        let by_age = age.div_duration_f64(DOUBLE_AFTER).floor().exp2();
        self.most(parts).min(by_age as usize)
    }

    /// Threads beyond these go back to sleep.
    pub fn most(&self, parts: usize) -> usize {
        if self.took <= self.used.mul_f64(SHORT_AT) {
            return usize::MAX;
        }
        let work = self.used.div_duration_f64(WORK_PER_THREAD) * parts as f64;
        (work.ceil() as usize).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(count: &mut ThreadCount, used: u64, took: u64) -> &ThreadCount {
        (0..60).for_each(|_| count.note_part(ms(used), ms(took)));
        count
    }

    #[test]
    fn with_cores_to_spare_threads_double_as_a_job_waits() {
        for count in [&ThreadCount::default(), after(&mut ThreadCount::default(), 5, 6)] {
            assert_eq!([0, 29, 30, 95].map(|age| count.wanted(ms(age), 2)), [1, 1, 2, 8]);
            assert_eq!(count.wanted(ms(60_000), 2), usize::MAX);
        }
    }

    #[test]
    fn while_cores_are_short_threads_follow_the_queued_work() {
        let [mut small, mut large] = Default::default();
        let labs = [after(&mut small, 2, 8), after(&mut large, 6, 24)];
        assert_eq!(labs.map(|lab| lab.wanted(ms(300), 40)), [2, 6]);
        assert_eq!(labs.map(|lab| lab.wanted(ms(10), 30)), [1, 1]);
        assert_eq!(labs.map(|lab| lab.most(0)), [1, 1]);
        assert_eq!(after(&mut large, 6, 6).wanted(ms(120), 30), 16);
    }
}

//! Chooses the prefetch [`Hint`] by timing both as the lab searches.
//!
//! No rule by the processor's model will do. The second-level hint saves a Xeon a twentieth and a
//! busy Zen 4 a fifth, and a Zen 3 nothing. A Zen 5 ignores it for minutes at a time.
//!
//! Now and then a *trial* gives each hint one block of lines, and the quicker wins a point. Only
//! the winner counts, and not by how much, so a thread that loses its core spoils one trial at most.

use std::time::{Duration, Instant};

use crate::prefetch::Hint;

/// About 40 queries of a full lab.
const BLOCK_LINES: usize = 16_384;
/// Neither hint gets further ahead than this, so a change of the machine shows soon.
const MOST_LEAD: i32 = 12;
/// The blocks between two trials, for each point of the lead and for one more.
const PAUSE_PER_POINT: usize = 4;

/// Its counts of lines are those of one search.
#[derive(Default)]
pub(super) struct HintChoice {
    /// The points that [`Hint::SecondLevel`] is ahead.
    lead: i32,
    /// The two take turns at that, since the first block may be at a disadvantage.
    opens_trial: Hint,
    trial: Option<Trial>,
    /// When the block or the pause ends.
    due_at: usize,
}

struct Trial {
    hint: Hint,
    /// The time and the count of lines at which its block began.
    began: (Instant, usize),
    /// How long the other hint took for a whole block, if it has had its turn.
    to_beat: Option<Duration>,
}

impl HintChoice {
    #[inline(always)]
    pub fn is_due(&self, lines: usize) -> bool {
        lines >= self.due_at
    }

    /// The hint to use from now on.
    pub fn hint(&self) -> Hint {
        let leader = if self.lead > 0 { Hint::SecondLevel } else { Hint::FirstLevel };
        self.trial.as_ref().map_or(leader, |trial| trial.hint)
    }

    /// To be called when it [is due](Self::is_due).
    #[cold]
    pub fn advance(&mut self, lines: usize, now: Instant) {
        let (began, mut next) = ((now, lines), None);
        match self.trial.take() {
            None => {
                self.opens_trial = self.opens_trial.other();
                next = Some(Trial { hint: self.opens_trial, began, to_beat: None });
            }
            Some(Trial { hint, began: (time, first_line), to_beat }) => {
                let took = (now - time).mul_f64(BLOCK_LINES as f64 / (lines - first_line) as f64);
                match to_beat {
                    None => next = Some(Trial { hint: hint.other(), began, to_beat: Some(took) }),
                    Some(other) => self.award(if took < other { hint } else { hint.other() }),
                }
            }
        }
        self.due_at = lines + if next.is_some() { BLOCK_LINES } else { self.pause() };
        self.trial = next;
    }

    /// A trial does not outlast its search, since other work comes between.
    pub fn end_search(&mut self, lines: usize) {
        self.due_at = match self.trial.take() {
            Some(_) => self.pause(),
            None => self.due_at.saturating_sub(lines),
        };
    }

    fn award(&mut self, winner: Hint) {
        let point = if winner == Hint::SecondLevel { 1 } else { -1 };
        self.lead = (self.lead + point).clamp(-MOST_LEAD, MOST_LEAD);
    }

    fn pause(&self) -> usize {
        BLOCK_LINES * PAUSE_PER_POINT * (1 + self.lead.unsigned_abs() as usize)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// The share of so many searches' queries that get the second-level hint, on a machine where
    /// that takes `ratio` times as long. Queries differ widely, and the thread often loses its core.
    fn second_level_share(choice: &mut HintChoice, ratio: f64, searches: usize) -> f64 {
        const QUERIES: usize = 512;
        let (mut random, mut now, mut count) = (StdRng::seed_from_u64(1), Instant::now(), 0);
        for _ in 0..searches {
            let mut lines = 0;
            for _ in 0..QUERIES {
                if choice.is_due(lines) {
                    choice.advance(lines, now);
                }
                let own = if random.random_ratio(1, 25) { 3000 } else { 330 };
                let is_second = choice.hint() == Hint::SecondLevel;
                let each = random.random_range(10e-9..30e-9) * if is_second { ratio } else { 1.0 };
                let lost = if random.random_ratio(1, 400) { 0.01 } else { 0.0 };
                now += Duration::from_secs_f64(own as f64 * each + lost);
                (lines, count) = (lines + own, count + usize::from(is_second));
            }
            choice.end_search(lines);
        }
        count as f64 / (searches * QUERIES) as f64
    }

    #[test]
    fn the_quicker_hint_is_found_and_is_dropped_when_the_machine_changes() {
        let choice = &mut HintChoice::default();
        let shares = [0.95, 2.0, 0.8, 1.05].map(|ratio| {
            // That is a second of a busy lab.
            second_level_share(choice, ratio, 160);
            second_level_share(choice, ratio, 2000)
        });
        let [slightly_better, ignored, better, slightly_worse] = shares;
        assert!(slightly_better.min(better) > 0.95, "{shares:?}");
        assert!(ignored < 0.025 && slightly_worse < 0.05, "{shares:?}");
    }
}

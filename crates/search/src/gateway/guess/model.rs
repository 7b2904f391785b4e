//! A regression of the k-th score on a query's features, and how far below it a guess must stay.

use std::collections::VecDeque;

use super::features::{CLASSES, Features, TERMS};

const SHORTEST_LESSON: usize = 1000;
const LONGEST_LESSON: usize = 8000;
const LEAST_SAMPLES: usize = 2 * SHORTEST_LESSON;
const MOST_SAMPLES: usize = 4 * LONGEST_LESSON;
/// A class with fewer samples gets no guess.
const LEAST_OF_A_CLASS: usize = 100;
/// Scores go in and come out in steps of so many millionths, so that no guess shows a single one.
const STEP: u32 = 2000;
/// A lower guess rules nothing out, and would still be too high for a query with few hits.
const LEAST_GUESS: u32 = 20_000;
/// The regression follows the score that about this share of the queries stays below.
const QUANTILE: f32 = 0.03;
/// No sample weighs more in a fit than one with this error.
const LEAST_ERROR: f32 = 0.005;

/// The lowest tenth of a class's scores, as shares of what was expected. It thins out exponentially.
#[derive(Clone, Copy, Default)]
struct Tail {
    start: f32,
    /// Each step of this size further down leaves about a third of the queries.
    width: f32,
}

impl Tail {
    fn of(mut ratios: Vec<f32>) -> Tail {
        if ratios.len() < LEAST_OF_A_CLASS {
            return Tail::default();
        }
        let count = ratios.len() / 10;
        let (lowest, &mut start, _) = ratios.select_nth_unstable_by(count, f32::total_cmp);
        // Squares let a few very low scores widen it, where a mean would hide them.
        let squares: f32 = lowest.iter().map(|ratio| (start - ratio).powi(2)).sum();
        Tail { start, width: (squares / (2 * count) as f32).sqrt() }
    }
}

/// It changes only by whole lessons.
pub(super) struct Model {
    samples: VecDeque<(Features, f32)>,
    unfitted: usize,
    lesson_length: usize,
    weights: [f32; TERMS],
    tails: [Tail; CLASSES],
}

impl Default for Model {
    fn default() -> Model {
        let (samples, unfitted, tails) = Default::default();
        Model { samples, unfitted, lesson_length: SHORTEST_LESSON, weights: [0.0; _], tails }
    }
}

impl Model {
    pub fn byte_count(&self) -> usize {
        size_of::<Model>() + self.samples.capacity() * size_of::<(Features, f32)>()
    }

    pub fn is_ready(&self) -> bool {
        self.samples.len() >= LEAST_SAMPLES
    }

    /// A score in millionths, which stays so many `widths` of its tail below the usual ones.
    pub fn guess(&self, features: &Features, widths: f32) -> u32 {
        let Tail { start, width } = self.tails[features.class];
        let guess = (self.expect(features) * (start - widths * width).min(1.0) * 1e6) as u32;
        if guess < LEAST_GUESS { 0 } else { guess / STEP * STEP }
    }

    pub fn learn(&mut self, features: Features, kth_score: u32) {
        self.samples.truncate(MOST_SAMPLES - 1);
        self.samples.push_front((features, (kth_score / STEP * STEP) as f32 / 1e6));
        self.unfitted += 1;
        if self.unfitted == self.lesson_length {
            (0..(LONGEST_LESSON / self.samples.len()).max(1)).for_each(|_| self.fit());
            self.measure_tails();
            self.unfitted = 0;
            self.lesson_length = (self.samples.len() / 2).clamp(SHORTEST_LESSON, LONGEST_LESSON);
        }
    }

    fn expect(&self, features: &Features) -> f32 {
        let terms = features.terms.iter().zip(self.weights).map(|(term, weight)| term * weight);
        terms.sum::<f32>().clamp(1e-3, 1.0)
    }

    /// One step of a quantile regression: least squares, weighted by the errors so far.
    fn fit(&mut self) {
        let mut rows = [[0f64; TERMS + 1]; TERMS];
        for (features, score) in self.samples.iter().take(LONGEST_LESSON) {
            let error = score - self.expect(features);
            let side = if error > 0.0 { QUANTILE } else { 1.0 };
            let weight = f64::from(side * LEAST_ERROR / error.abs().max(LEAST_ERROR));
            let all: [f64; TERMS + 1] =
                std::array::from_fn(|n| (*features.terms.get(n).unwrap_or(score)).into());
            for (row, own) in rows.iter_mut().zip(all) {
                row.iter_mut().zip(&all).for_each(|(sum, other)| *sum += weight * own * other);
            }
        }
        for pivot in 0..TERMS {
            rows[pivot][pivot] += 1e-4;
            let unit = rows[pivot].map(|value| value / rows[pivot][pivot]);
            rows = rows.map(|row| std::array::from_fn(|n| row[n] - row[pivot] * unit[n]));
            rows[pivot] = unit;
        }
        self.weights = rows.map(|row| row[TERMS] as f32);
    }

    fn measure_tails(&mut self) {
        let mut ratios: [Vec<f32>; CLASSES] = Default::default();
        for (features, score) in &self.samples {
            ratios[features.class].push(score / self.expect(features));
        }
        self.tails = ratios.map(Tail::of);
    }
}

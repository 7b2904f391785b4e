//! A regression of the k-th score on a query's features, and how far below it a guess must stay.

use std::collections::VecDeque;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use super::features::{CLASSES, Features, TERMS};

const SHORTEST_LESSON: usize = 1000;
const LONGEST_LESSON: usize = 8000;
const LEAST_SAMPLES: usize = 2 * SHORTEST_LESSON;
const MOST_SAMPLES: usize = 4 * LONGEST_LESSON;
/// A class with fewer samples gets no guess.
const LEAST_OF_A_CLASS: usize = 50;
/// Scores go in and come out in steps of so many millionths, so that no guess shows a single one.
const STEP: u32 = 2000;

/// It changes only by whole lessons, of which no researcher has more than half. So whoever compares
/// guesses learns only sums over hundreds of other people's spectra.
pub(super) struct Model {
    samples: VecDeque<(Features, f32)>,
    /// How many of the samples each researcher has given since the last fit.
    lesson: FxHashMap<CompactString, usize>,
    unfitted: usize,
    lesson_length: usize,
    weights: [f32; TERMS],
    /// For each class, in ascending order: its samples' scores, as shares of what was expected.
    ratios: [Vec<f32>; CLASSES],
}

impl Default for Model {
    fn default() -> Model {
        let (samples, lesson, unfitted, ratios) = Default::default();
        Model {
            samples,
            lesson,
            unfitted,
            lesson_length: SHORTEST_LESSON,
            weights: [0.0; _],
            ratios,
        }
    }
}

impl Model {
    pub fn is_ready(&self) -> bool {
        self.samples.len() >= LEAST_SAMPLES
    }

    /// A score in millionths that is too high with about this `risk`.
    pub fn guess(&self, features: &Features, risk: f32) -> u32 {
        let ratios = &self.ratios[features.class];
        if ratios.len() < LEAST_OF_A_CLASS {
            return 0;
        }
        // Beyond the lowest that was seen, each tenth of the risk takes a sixth off.
        let rank = ratios.len() as f32 * risk;
        let margin = ratios[(rank - 0.5) as usize] * rank.min(1.0).powf(0.08);
        (self.expect(features) * margin.min(1.0) * 1e6) as u32 / STEP * STEP
    }

    pub fn learn(&mut self, researcher: &CompactString, features: Features, kth_score: u32) {
        let given = self.lesson.entry(researcher.clone()).or_default();
        if *given >= self.lesson_length.div_ceil(2) {
            return;
        }
        *given += 1;
        self.samples.truncate(MOST_SAMPLES - 1);
        self.samples.push_front((features, (kth_score / STEP * STEP) as f32 / 1e6));
        self.unfitted += 1;
        if self.unfitted == self.lesson_length {
            self.fit();
            (self.lesson, self.unfitted) = Default::default();
            self.lesson_length = (self.samples.len() / 2).clamp(SHORTEST_LESSON, LONGEST_LESSON);
        }
    }

    fn expect(&self, features: &Features) -> f32 {
        let terms = features.terms.iter().zip(self.weights).map(|(term, weight)| term * weight);
        terms.sum::<f32>().clamp(1e-3, 1.0)
    }

    /// Least squares, in which a score that is higher than expected counts for little.
    fn fit(&mut self) {
        let mut rows = [[0f64; TERMS + 1]; TERMS];
        for (features, score) in self.samples.iter().take(LONGEST_LESSON) {
            let weight = if *score > self.expect(features) { 0.1 } else { 1.0 };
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
        let mut ratios: [Vec<f32>; CLASSES] = Default::default();
        for (features, score) in &self.samples {
            ratios[features.class].push(score / self.expect(features));
        }
        ratios.iter_mut().for_each(|ratios| ratios.sort_unstable_by(f32::total_cmp));
        self.ratios = ratios;
    }
}

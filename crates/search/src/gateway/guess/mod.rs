//! Thresholds that cost no wait: each query's k-th score is guessed from earlier answers.
//!
//! No guess can change an answer, since the gateway [verifies](super::findings) every threshold. But a
//! guess is mostly lower than a first wave's threshold, which costs the labs work. So only as many
//! labs start from guesses as is paid for by what the wave's own labs save, and those are the farthest.

mod features;
mod model;

use std::ops::RangeInclusive;
use std::time::Duration;

use compact_str::CompactString;
use spectra::SearchOptions;

use self::features::{Features, Traffic};
use self::model::Model;
use crate::tuning::ms;
use crate::{Batch, Hits, Work};

/// The share of batches that may need a repair. About half as many do.
const RISK: f32 = 0.02;
/// With less time a repair would not fit, and with more nobody minds the wave.
const BUDGETS: RangeInclusive<Duration> = ms(800)..=ms(3000);
/// Each guessed batch earns 1. A repair costs this, so guessing stops if more than one in so many needs one.
const PRICE_OF_A_REPAIR: f32 = 16.0;
/// The same for a repair that some lab has missed.
const PRICE_OF_A_LOSS: f32 = 400.0;
const MOST_CREDIT: f32 = 1000.0;
/// One batch in so many has a wave in any case, to show what that gives.
const WAVE_EVERY: u32 = 50;
/// The mean threshold may be this much lower than with a wave alone, which has frames of its own.
const ALLOWANCE: f32 = 10_000.0;
/// Lower guesses rule nothing out.
const LEAST_MEAN_GUESS: f32 = 20_000.0;
/// The means are over about so many spectra.
const SPECTRA_COMPARED: f32 = 2000.0;

#[derive(Default)]
pub(super) struct Guesser {
    /// It takes some megabytes, so it is made when it is needed.
    traffic: Option<Box<Traffic>>,
    model: Model,
    /// What repairs have cost, or would have, beyond what has been earned.
    debt: f32,
    /// Over batches with a wave, the sums of: 1, the guess, and the threshold after the wave.
    compared: [f32; 3],
    batches: u32,
    pub counts: GuessCounts,
}

/// Batches since the gateway started.
#[derive(Clone, Copy, Debug, Default)]
pub struct GuessCounts {
    pub guessed: u64,
    /// Those of them in which a guess was too high.
    pub repaired: u64,
}

/// What is kept of a batch until it has been answered.
pub(super) struct Forecast {
    researcher: CompactString,
    features: Vec<Features>,
    /// Empty until enough has been learnt. They are judged even if they are not used.
    guesses: Vec<u32>,
    is_used: bool,
}

/// How a batch's thresholds have fared.
pub(super) struct Hindsight {
    /// Those that the first wave gave, if there was one.
    pub of_wave: Vec<u32>,
    /// A lab has answered the search, and missed its repair.
    pub has_lost_labs: bool,
    /// So few labs are missing that the scores are those of the whole mesh.
    pub is_nearly_whole: bool,
}

impl Guesser {
    /// One model serves one kind of search. It must be of all labs, so that no lab is told anything
    /// of a query that it could not have seen.
    pub fn forecast(&mut self, batch: &Batch) -> Option<Forecast> {
        let params = &batch.params;
        let is_usual = params.work == Work::Search && params.options == SearchOptions::default();
        if !is_usual || !batch.is_of_all || params.context.is_some() {
            return None;
        }
        let traffic = self.traffic.get_or_insert_default();
        let features = Vec::from_iter(batch.packed.iter().map(|it| traffic.describe(it.query)));
        let known = features.iter().take_while(|_| self.model.is_ready());
        let guesses = known.map(|it| self.model.guess(it, RISK / features.len() as f32)).collect();
        Some(Forecast { researcher: params.researcher.clone(), features, guesses, is_used: false })
    }

    /// The guesses, if they are to be used, and the share of the labs that is asked at once with them.
    /// That includes the `wave_share`, and is 1 if there is to be no wave.
    pub fn plan(
        &mut self,
        forecast: &mut Forecast,
        wave_share: f32,
        budget: Duration,
    ) -> Option<(Vec<u32>, f32)> {
        let mean = forecast.guesses.iter().sum::<u32>() as f32 / forecast.features.len() as f32;
        let [_, guess, after_wave] = self.compared.map(|sum| sum / self.compared[0].max(1.0));
        let is_of_use = mean > 0.0 && mean.max(guess) >= LEAST_MEAN_GUESS;
        if !is_of_use || self.debt > MOST_CREDIT || !BUDGETS.contains(&budget) {
            return None;
        }
        let affordable = (wave_share * after_wave + ALLOWANCE) / (after_wave - guess).max(1.0);
        self.batches = (self.batches + 1) % WAVE_EVERY;
        let needs_wave = self.batches == 0 || self.compared[0] < SPECTRA_COMPARED / 20.0;
        forecast.is_used = true;
        Some((forecast.guesses.clone(), affordable.min(if needs_wave { 0.5 } else { 1.0 })))
    }

    pub fn learn(&mut self, forecast: Forecast, hits: &Hits, hindsight: Hindsight) {
        let Forecast { researcher, features, guesses, is_used } = forecast;
        let scores = hits.thresholds(features.len(), &SearchOptions::default());
        let was_too_high = guesses.iter().zip(&scores).any(|(guess, score)| guess > score);
        self.counts.guessed += u64::from(is_used);
        self.counts.repaired += u64::from(is_used && was_too_high);
        let is_nearly_whole = hindsight.is_nearly_whole;
        if is_used || is_nearly_whole {
            let price = if hindsight.has_lost_labs { PRICE_OF_A_LOSS } else { PRICE_OF_A_REPAIR };
            let price = if was_too_high { price } else { 0.0 };
            self.debt = (self.debt + price - 1.0).clamp(0.0, MOST_CREDIT + PRICE_OF_A_LOSS);
        }
        for (&guess, &of_wave) in guesses.iter().zip(&hindsight.of_wave) {
            let terms = [1, guess, guess.max(of_wave)];
            let kept = self.compared.map(|sum| sum * (1.0 - 1.0 / SPECTRA_COMPARED));
            self.compared = std::array::from_fn(|n| kept[n] + terms[n] as f32);
        }
        for (features, score) in features.into_iter().zip(scores).take_while(|_| is_nearly_whole) {
            self.model.learn(&researcher, features, score);
        }
    }
}

//! Thresholds that cost no wait: each query's k-th score is guessed from earlier answers.
//!
//! No guess can change an answer, since the gateway [verifies](super::findings) every threshold. It is
//! about as good as the threshold that a twentieth of the labs would give, so a
//! [first wave](super::wave) still helps the labs that can wait for it.
//!
//! Labs see the guesses, so each researcher's are learnt from that researcher's answers alone.

mod features;
mod model;

use std::ops::RangeInclusive;
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;
use spectra::SearchOptions;

use self::features::{Features, Traffic};
use self::model::Model;
use crate::tuning::ms;
use crate::{Batch, Hits, Work};

/// The margins of a hurried batch, and of one that waits for its wave and so has no time for a repair.
/// A debt widens the margin too. They are too small for about one spectrum in 20,000, and one in 100,000.
const MARGINS: [f32; 2] = [7.0, 8.5];
/// With less time a repair would not fit, and with more nobody minds the wave.
pub(super) const BUDGETS: RangeInclusive<Duration> = ms(800)..=ms(3000);
/// Each guessed batch earns 1. A repair costs this, so guessing stops if more than one in so many needs one.
const PRICE_OF_A_REPAIR: f32 = 16.0;
/// The same for a repair that some lab has missed.
const PRICE_OF_A_LOSS: f32 = 400.0;
const MOST_CREDIT: f32 = 1000.0;
/// If fewer of the latest spectra have a guess, they are not worth the risk of a repair.
const LEAST_GUESSED_SHARE: f32 = 0.5;
const SPECTRA_REMEMBERED: f32 = 100.0;
/// Few spectra have k hits that reach this.
const GUESS_OF_A_DRILL: u32 = 300_000;
/// For all researchers' models. The largest takes about 6 MB.
const MOST_BYTES: usize = 128 << 20;
/// They are weighed once in so many forecasts.
const WEIGH_EVERY: u64 = 256;

#[derive(Default)]
pub(super) struct Guesser {
    /// It takes some megabytes, so it is made when it is needed.
    traffic: Option<Box<Traffic>>,
    lessons: FxHashMap<CompactString, Lessons>,
    forecasts: u64,
    since_drill: u32,
    pub counts: GuessCounts,
}

/// All that follows from one researcher's scores. It shapes no other researcher's guesses.
#[derive(Default)]
struct Lessons {
    model: Model,
    /// What repairs have cost, or would have, beyond what has been earned.
    debt: f32,
    /// Of the latest spectra, the share that had a guess.
    guessed_share: f32,
    /// The number of their latest forecast.
    used: u64,
}

/// Batches since the gateway started.
#[derive(Clone, Copy, Debug, Default)]
pub struct GuessCounts {
    /// Their far labs did not wait for the first wave.
    pub hurried: u64,
    pub guessed: u64,
    /// The guessed ones that were searched again, because a guess was too high or seemed so.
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
    /// The share of the labs that was asked again while a guess had not come true.
    pub repaired_share: f32,
    /// Nearly all labs have answered the search, but one has missed its repair.
    pub has_lost_labs: bool,
    /// So few labs are missing that the scores are those of the whole mesh.
    pub is_nearly_whole: bool,
}

impl Guesser {
    /// One model serves one kind of search. It must be of all labs, so that no lab is told anything
    /// of a query that it could not have seen.
    pub fn forecast(&mut self, batch: &Batch, is_hurried: bool) -> Option<Forecast> {
        let params = &batch.params;
        let is_usual = params.work == Work::Search && params.options == SearchOptions::default();
        if !is_usual || !batch.is_of_all || params.context.is_some() {
            return None;
        }
        let traffic = self.traffic.get_or_insert_default();
        let features = Vec::from_iter(batch.packed.iter().map(|it| traffic.describe(it.query)));
        let own = self.lessons_for_forecast(&params.researcher);
        let known = features.iter().take_while(|_| own.model.is_ready());
        let [least, most] = MARGINS;
        let caution = if is_hurried { own.debt / MOST_CREDIT } else { 1.0 };
        let margin = least + (most - least) * caution;
        let guesses = known.map(|it| own.model.guess(it, margin)).collect();
        Some(Forecast { researcher: params.researcher.clone(), features, guesses, is_used: false })
    }

    /// Those who have not searched for longest make room.
    fn lessons_for_forecast(&mut self, researcher: &CompactString) -> &Lessons {
        self.forecasts += 1;
        if self.forecasts.is_multiple_of(WEIGH_EVERY) {
            let mut all =
                Vec::from_iter(self.lessons.values().map(|it| (it.used, it.model.byte_count())));
            all.sort_unstable();
            let mut bytes = 0;
            let first_too_many = all.iter().rev().find(|(_, more)| {
                bytes += more;
                bytes > MOST_BYTES
            });
            if let Some(&(used, _)) = first_too_many {
                self.lessons.retain(|_, lessons| lessons.used > used);
            }
        }
        let own = self.lessons.entry(researcher.clone()).or_default();
        own.used = self.forecasts;
        own
    }

    /// The guesses, if they are to be used.
    pub fn plan(&mut self, forecast: &mut Forecast, budget: Duration) -> Option<Vec<u32>> {
        let own = self.lessons.get_mut(&forecast.researcher)?;
        for &guess in &forecast.guesses {
            own.guessed_share += (f32::from(guess > 0) - own.guessed_share) / SPECTRA_REMEMBERED;
        }
        let is_of_use = own.guessed_share > LEAST_GUESSED_SHARE;
        forecast.is_used = is_of_use && own.debt <= MOST_CREDIT && BUDGETS.contains(&budget);
        forecast.is_used.then(|| forecast.guesses.clone())
    }

    /// For one search in `every`, guesses that are meant to need a repair.
    pub fn drill(&mut self, batch: &Batch, budget: Duration, every: u32) -> Option<Vec<u32>> {
        let is_fit = batch.params.work == Work::Search && BUDGETS.contains(&budget);
        self.since_drill = (self.since_drill + u32::from(is_fit)).checked_rem(every)?;
        (is_fit && self.since_drill == 0).then(|| vec![GUESS_OF_A_DRILL; batch.packed.len()])
    }

    /// It learns a k-th score only if each of the k hits is from a lab that `answers_anybody`. Whoever
    /// has seen the query could then get that score by asking, so no guess can give away a secret.
    pub fn learn(
        &mut self,
        forecast: Forecast,
        hits: &Hits,
        hindsight: Hindsight,
        answers_anybody: impl Fn(u16) -> bool,
    ) {
        let Forecast { researcher, features, guesses, is_used } = forecast;
        let Hindsight { repaired_share, has_lost_labs, is_nearly_whole } = hindsight;
        let Some(own) = self.lessons.get_mut(&researcher) else { return };
        let scores = hits.thresholds(features.len(), &SearchOptions::default());
        let was_too_high = guesses.iter().zip(&scores).any(|(guess, score)| guess > score);
        if is_used || is_nearly_whole {
            let price = match was_too_high {
                true if has_lost_labs => PRICE_OF_A_LOSS,
                true if is_nearly_whole => PRICE_OF_A_REPAIR,
                _ => PRICE_OF_A_REPAIR * repaired_share,
            };
            own.debt = (own.debt + price - 1.0).clamp(0.0, MOST_CREDIT + PRICE_OF_A_LOSS);
        }
        let mut may_teach = vec![is_nearly_whole; scores.len()];
        for (number, hit) in hits.iter() {
            may_teach[usize::from(number)] &= answers_anybody(hit.lab);
        }
        for ((features, score), _) in
            features.into_iter().zip(scores).zip(may_teach).filter(|it| it.1)
        {
            own.model.learn(features, score);
        }
    }
}

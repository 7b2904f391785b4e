//! The margin that a match of `spectramesh identify` needs in its own file.
//!
//! Each spectrum has a small chance of a wrong match with a good margin, so a large file has some.
//! Too few decoys get that far to count them by. But many lie just below, and they thin out
//! steadily. `journal/judging-each-file.md` has the measurements.

use std::collections::HashMap;

use super::confidence::{DECOY_MARGIN_FACTOR, WRONG_TARGETS_PER_DECOY};
use super::row::Match;
use super::scores::{CONFIDENT_MARGIN, Scale};

/// The tail is drawn from the decoy that has so many above it.
const DECOYS_IN_TAIL: usize = 20;
/// Over this much margin, chance matches become fewer by a factor of e, or more.
const TAIL_SCALE: f64 = 0.06;
/// The share of a file's confident matches that may be expected by chance.
const MOST_BY_CHANCE: f64 = 0.02;

/// The precursors of true matches lie within about this of their peptides.
const USUAL_ERROR_PPM: f64 = 10.0;
/// A larger error is that of an analyser which is too coarse for it to tell anything.
const MOST_TELLING_PPM: f64 = 100.0;

/// A target's margin as it counts in the q-values. A weak match is often a second peptide that was
/// isolated with the precursor, which no decoy models. Its mass then lies anywhere in the window, so
/// it counts for less the further off that is. `journal/weak-matches.md` has the measurements.
pub fn counted_margin(margin: f64, mass_error_ppm: f64) -> f64 {
    match margin < CONFIDENT_MARGIN && mass_error_ppm.abs() <= MOST_TELLING_PPM {
        true => margin * (-0.5 * (mass_error_ppm / USUAL_ERROR_PPM).powi(2)).exp(),
        false => margin,
    }
}

/// The least margin of a confident match, or infinity if the file has none. `winners` are those of
/// one whole file: each margin as it counts in the q-values, and whether it is a decoy's.
pub fn least_confident_margin(winners: impl IntoIterator<Item = (f64, bool)>) -> f64 {
    let (mut decoys, mut targets) = (Vec::new(), Vec::new());
    for (margin, is_decoy) in winners {
        if is_decoy {
            decoys.push(margin);
        } else if margin >= CONFIDENT_MARGIN {
            targets.push(margin);
        }
    }
    for margins in [&mut decoys, &mut targets] {
        margins.sort_by(|a, b| b.total_cmp(a));
    }
    let start = decoys.get(DECOYS_IN_TAIL).copied().unwrap_or(0.0);
    let at_start = WRONG_TARGETS_PER_DECOY * (decoys.len().min(DECOYS_IN_TAIL) + 1) as f64;
    let stands_out = |&(margin, rank): &(f64, u32)| {
        at_start * ((start - margin) / TAIL_SCALE).exp() <= MOST_BY_CHANCE * f64::from(rank)
    };
    targets.into_iter().zip(1..).filter(stands_out).map(|it| it.0).fold(f64::INFINITY, f64::min)
}

/// Our PIN has no verdicts, so its winners are judged again, each among those of its own run.
pub(super) fn reject_weak_matches(matches: &mut [Match]) {
    let mut runs = HashMap::<_, Vec<_>>::new();
    for Match { run, score, decoy, rejected, .. } in matches {
        if let Some(score) = score.filter(|it| it.kind.scale() == Scale::Margin) {
            let margin = -score.loss * if *decoy { DECOY_MARGIN_FACTOR } else { 1.0 };
            runs.entry(&*run).or_default().push((margin, *decoy, rejected));
        }
    }
    for winners in runs.into_values() {
        let least = least_confident_margin(winners.iter().map(|it| (it.0, it.1)));
        for (margin, is_decoy, rejected) in winners {
            *rejected |= !is_decoy && margin < least;
        }
    }
}

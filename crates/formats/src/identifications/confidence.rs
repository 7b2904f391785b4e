//! Q-values for a search whose output has none.

use std::collections::HashMap;
use std::fmt;

use super::row::{MAX_PRECURSOR_DISAGREEMENT, Match};
use super::scores::{Scale, ScoreKind};
use super::titled_runs::titled_run;

/// Where the q-values come from, the most trusted first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Confidence {
    /// The file has them.
    Stated,
    /// The expected share of wrong matches, by PeptideProphet's or iProphet's probabilities.
    Probabilities,
    /// Target-decoy competition on the search engine's score.
    Decoys,
    /// There are none, and every first-ranked match is taken.
    #[default]
    Unknown,
}

impl fmt::Display for Confidence {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Stated => "as the file states them",
            Self::Probabilities => "estimated from the file's probabilities",
            Self::Decoys => "estimated from the file's decoys",
            Self::Unknown => "none",
        })
    }
}

/// A decoy of `spectramesh identify` is farther from any library peptide than a wrong near-isomer
/// is, so each one that wins by margin stands for about two wrong targets. The value is empirical.
pub const WRONG_TARGETS_PER_DECOY: f64 = 2.0;
/// Such a decoy finds fewer near misses than a wrong target does, so its margin counts this many
/// times over. A PIN has the plain margin, or a rescorer would know decoys by it. It is empirical.
pub const DECOY_MARGIN_FACTOR: f64 = 1.2;

/// Gives q-values to first-ranked matches that have none, over all of the file's runs together.
pub(super) fn estimate(matches: &mut [Match]) -> Result<Confidence, String> {
    let Some(kind) = matches.iter().filter_map(|row| Some(row.score?.kind)).min() else {
        return Ok(Confidence::Unknown);
    };
    let spectrum_at = number_spectra(matches);
    let ranked = winners(matches, &spectrum_at, kind);
    let confidence = match kind.scale() {
        Scale::Probability => Confidence::Probabilities,
        Scale::Margin => Confidence::Decoys,
        _ if ranked.iter().any(|&(_, place)| matches[place].decoy) => {
            check_decoys(&Vec::from_iter(ranked.iter().map(|&(_, place)| &matches[place])))?;
            Confidence::Decoys
        }
        _ => return Ok(Confidence::Unknown),
    };

    // Equal scores pass or fail together.
    let (mut targets, mut decoys, mut expected_wrong) = (0.0, 0.0, 0.0);
    let mut rates = Vec::new();
    for tie in ranked.chunk_by(|a, b| a.0 == b.0) {
        // A spectrum counts once, and as a decoy if one of its best matches is.
        let mut spectra = HashMap::new();
        for &(_, place) in tie {
            *spectra.entry(spectrum_at[place]).or_insert(false) |= matches[place].decoy;
        }
        let tied_decoys = spectra.values().filter(|&&decoy| decoy).count() as f64;
        let tied_targets = spectra.len() as f64 - tied_decoys;
        (targets, decoys) = (targets + tied_targets, decoys + tied_decoys);
        expected_wrong += tied_targets * tie[0].0;
        // Without the added decoy, the rate of a short list would be too low.
        let wrong = match kind.scale() {
            Scale::Probability => expected_wrong,
            Scale::Margin => WRONG_TARGETS_PER_DECOY * decoys + 1.0,
            Scale::LowIsGood | Scale::HighIsGood => decoys + 1.0,
        };
        rates.push((tie, if targets > 0.0 { wrong / targets } else { 1.0 }));
    }
    let mut q_value = 1.0;
    for (tie, rate) in rates.into_iter().rev() {
        q_value = f64::min(q_value, rate);
        tie.iter().for_each(|&(_, place)| matches[place].q_value = Some(q_value));
    }
    Ok(confidence)
}

/// One protein called `HXB2_Rev` does not make a search one with decoys. Where only such names mark
/// them, the scores must bear that out: decoys win about half of a search's worst matches.
fn check_decoys(ranked: &[&Match]) -> Result<(), String> {
    const FEWEST_JUDGED: usize = 20;
    let worst = &ranked[ranked.len().saturating_sub(FEWEST_JUDGED.max(ranked.len() / 10))..];
    let decoys = worst.iter().filter(|row| row.decoy).count();
    if 5 * decoys >= worst.len() || ranked.iter().any(|row| row.decoy && !row.may_be_target) {
        return Ok(());
    }
    let example = ranked.iter().find(|row| row.decoy).map_or("", |row| &row.notation);
    Err(format!(
        "there are no q-values, and perhaps no decoys: the protein of \"{example:.60}\" is named like \
         one, but only {decoys} of the {} worst matches have such a protein. Search again with decoys \
         that begin with DECOY_, or pass --prefiltered if the file holds only accepted matches",
        worst.len()
    ))
}

/// A number for each match's spectrum. A merged file has one scan number several times, and only
/// the run in a title or the precursor tells those spectra apart.
fn number_spectra(matches: &[Match]) -> Vec<usize> {
    let mut rows = Vec::from_iter(matches.iter().enumerate().map(|(place, row)| {
        let name = (&row.run, &row.spectrum, titled_run(row));
        (name, row.precursor_mz.unwrap_or(f64::NAN), place)
    }));
    rows.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    // An unstated precursor is distant from none.
    let are_distant = |lower: f64, higher: f64| higher - lower > MAX_PRECURSOR_DISAGREEMENT;
    let spectra = rows.chunk_by(|a, b| a.0 == b.0 && !are_distant(a.1, b.1));
    let mut numbers = vec![0; matches.len()];
    for (number, spectrum) in spectra.enumerate() {
        spectrum.iter().for_each(|&(_, _, place)| numbers[place] = number);
    }
    numbers
}

/// The losses and places of each spectrum's best matches, the best first. A spectrum has several
/// first-ranked matches when it was searched at several charges, or apart against the decoys.
fn winners(matches: &[Match], spectrum_at: &[usize], kind: ScoreKind) -> Vec<(f64, usize)> {
    let scored = || {
        matches.iter().enumerate().filter_map(|(place, row)| {
            let score = row.score.filter(|score| score.kind == kind)?;
            Some((spectrum_at[place], score.loss, place))
        })
    };
    let mut best = HashMap::new();
    for (spectrum, loss, _) in scored() {
        best.entry(spectrum).and_modify(|best| *best = loss.min(*best)).or_insert(loss);
    }
    let winners = scored().filter(|(spectrum, loss, _)| best[spectrum] == *loss);
    let counts_more = |place: usize| kind.scale() == Scale::Margin && matches[place].decoy;
    let factor = |place| if counts_more(place) { DECOY_MARGIN_FACTOR } else { 1.0 };
    let mut ranked: Vec<_> = winners.map(|(_, loss, at)| (loss * factor(at), at)).collect();
    ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
    ranked
}

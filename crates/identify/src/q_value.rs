//! The false discovery rate at which each match of a run would be accepted.

use std::collections::HashMap;

use api::{QValues, Winner};
use formats::WRONG_TARGETS_PER_DECOY;

use crate::{Copies, peptide_key};

/// The least margin of a confident match among one file's `winners`, or infinity if it has none.
pub fn least_margin(winners: &[Winner]) -> f64 {
    let mut copies = Copies::default();
    let originals = winners.iter().filter(|it| copies.is_first(it));
    formats::least_confident_margin(originals.map(|it| (it.margin, it.decoy)))
}

fn are_confident(file: &[Winner]) -> impl Iterator<Item = bool> {
    let least = least_margin(file);
    file.iter().map(move |winner| !winner.decoy && winner.margin >= least)
}

/// The estimated share of wrong matches among a file's confident ones: the highest q-value that any
/// of them has, and so the lowest rate at which all are identified. `None` if none is confident.
pub fn error_of_confident(winners: &[Winner]) -> Option<f64> {
    let q_values = estimate(&Vec::from_iter(winners)).into_iter().zip(are_confident(winners));
    q_values.filter(|each| each.1).map(|each| each.0).reduce(f64::max)
}

/// One for each winner of a whole file, in their order.
pub fn q_values(winners: &[Winner], fdr: f64) -> Vec<QValues> {
    pooled_q_values(&[winners], fdr)
}

/// One for each winner of each file, in their order. The q-values are counted over all files, but
/// only its own file makes a match confident, so a rich run lends nothing to a blank.
pub fn pooled_q_values(files: &[impl AsRef<[Winner]>], fdr: f64) -> Vec<QValues> {
    let winners = Vec::from_iter(files.iter().flat_map(AsRef::as_ref));
    let confident = Vec::from_iter(files.iter().flat_map(|file| are_confident(file.as_ref())));
    let of_spectra = estimate(&winners);

    // For each peptide, target and decoy apart, the place of its best spectrum.
    let (mut numbers, mut best_spectra) = (HashMap::new(), Vec::new());
    let mut peptide_numbers = Vec::with_capacity(winners.len());
    for (place, winner) in winners.iter().enumerate() {
        let number =
            *numbers.entry((peptide_key(&winner.peptide), winner.decoy)).or_insert_with(|| {
                best_spectra.push(place);
                best_spectra.len() - 1
            });
        if winner.margin > winners[best_spectra[number]].margin {
            best_spectra[number] = place;
        }
        peptide_numbers.push(number);
    }
    let of_peptides = estimate(&Vec::from_iter(best_spectra.iter().map(|&best| winners[best])));

    let is_identified = |place: usize| confident[place] && of_spectra[place] <= fdr;
    let values = peptide_numbers.into_iter().enumerate().map(|(place, peptide)| QValues {
        q_value: of_spectra[place],
        confident: confident[place],
        identified: is_identified(place),
        peptide_q_value: of_peptides[peptide],
        peptide_identified: is_identified(best_spectra[peptide]) && of_peptides[peptide] <= fdr,
    });
    values.collect()
}

/// For each target, the least estimated rate at any threshold on the margin that accepts it.
fn estimate(winners: &[&Winner]) -> Vec<f64> {
    let mut copies = Copies::default();
    estimate_with(winners, &Vec::from_iter(winners.iter().map(|it| copies.is_first(it))), |_| 0.0)
}

/// A winner counts only if it `is_first` of its copies.
/// `unseen` gives the wrong targets that no decoy stands for, among those with at least some margin.
pub(crate) fn estimate_with(
    winners: &[&Winner],
    is_first: &[bool],
    unseen: impl Fn(f64) -> f64,
) -> Vec<f64> {
    let mut order: Vec<usize> = (0..winners.len()).collect();
    order.sort_by(|&a, &b| winners[b].margin.total_cmp(&winners[a].margin));
    let count = |places: &[usize], decoy: bool| {
        places.iter().filter(|&&at| winners[at].decoy == decoy && is_first[at]).count()
    };
    let (mut decoys, mut targets) = (count(&order, true), count(&order, false));

    let (mut q_values, mut least) = (vec![1.0; winners.len()], 1.0_f64);
    for tied in order.chunk_by(|&a, &b| winners[a].margin == winners[b].margin).rev() {
        // The added 1 keeps a short list without decoys from claiming no error at all.
        let wrong = WRONG_TARGETS_PER_DECOY * decoys as f64 + 1.0 + unseen(winners[tied[0]].margin);
        least = least.min(wrong / targets as f64);
        for &target in tied.iter().filter(|&&place| !winners[place].decoy) {
            q_values[target] = least;
        }
        decoys -= count(tied, true);
        targets -= count(tied, false);
    }
    q_values
}

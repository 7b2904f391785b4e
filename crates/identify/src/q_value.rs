//! The false discovery rate at which each match of a run would be accepted.

use std::collections::HashMap;

use api::{QValues, Winner};
use formats::WRONG_TARGETS_PER_DECOY;

use crate::competition::is_confident;
use crate::peptide_key;

/// With fewer matches than this, no q-value is within `fdr`, even if no decoy wins.
pub fn fewest_targets(fdr: f64) -> usize {
    (1.0 / fdr).ceil() as usize
}

/// One for each winner of a whole run, in their order.
pub fn q_values(winners: &[Winner], fdr: f64) -> Vec<QValues> {
    let of_spectra = estimate(&Vec::from_iter(winners));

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
    let of_peptides = estimate(&Vec::from_iter(best_spectra.iter().map(|&best| &winners[best])));

    let is_identified = |place: usize| is_confident(&winners[place]) && of_spectra[place] <= fdr;
    let values = peptide_numbers.into_iter().enumerate().map(|(place, peptide)| QValues {
        q_value: of_spectra[place],
        identified: is_identified(place),
        peptide_q_value: of_peptides[peptide],
        peptide_identified: is_identified(best_spectra[peptide]) && of_peptides[peptide] <= fdr,
    });
    values.collect()
}

/// For each target, the least estimated rate at any threshold on the margin that accepts it.
fn estimate(winners: &[&Winner]) -> Vec<f64> {
    let mut order: Vec<usize> = (0..winners.len()).collect();
    order.sort_by(|&a, &b| winners[b].margin.total_cmp(&winners[a].margin));
    let decoys_among = |places: &[usize]| places.iter().filter(|&&at| winners[at].decoy).count();
    let mut decoys = decoys_among(&order);
    let mut targets = order.len() - decoys;

    let (mut q_values, mut least) = (vec![1.0; winners.len()], 1.0_f64);
    for tied in order.chunk_by(|&a, &b| winners[a].margin == winners[b].margin).rev() {
        // The added 1 keeps a short list without decoys from claiming no error at all.
        least = least.min((WRONG_TARGETS_PER_DECOY * decoys as f64 + 1.0) / targets as f64);
        for &target in tied.iter().filter(|&&place| !winners[place].decoy) {
            q_values[target] = least;
        }
        decoys -= decoys_among(tied);
        targets -= tied.len() - decoys_among(tied);
    }
    q_values
}

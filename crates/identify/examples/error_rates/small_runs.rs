//! Runs such as a swab's: a few true matches among many spectra whose peptide no lab holds.

use api::Winner;
use rand::prelude::*;
use spectramesh_identify::{CONFIDENT_MARGIN, error_of_confident, q_values};

use crate::Outcome;

const TRUE_MATCHES: [usize; 3] = [0, 25, 200];
const OTHER_SPECTRA: [usize; 4] = [100, 1000, 10_000, 30_000];
const DRAWS: usize = 200;

type Spectrum = Option<(Winner, Outcome)>;

/// Prints the sums over many runs of each size, and the mean of their estimates.
pub fn report(held: &[Spectrum], others: &[Spectrum], seed: u64) {
    let is_confident = |winner: &Winner| !winner.decoy && winner.margin >= CONFIDENT_MARGIN;
    let right = Vec::from_iter(
        held.iter().flatten().filter(|(winner, outcome)| is_confident(winner) && !outcome.is_false),
    );
    let mut random = StdRng::seed_from_u64(seed);
    println!("seed,true,others,confident,false,estimate,at_1%,false_at_1%,at_5%,false_at_5%");
    for (matches, size) in TRUE_MATCHES.into_iter().flat_map(|it| OTHER_SPECTRA.map(|of| (it, of)))
    {
        let (mut counts, mut estimates) = ([[0; 2]; 3], 0.0);
        for _ in 0..DRAWS {
            let mut run = Vec::from_iter(right.choose_multiple(&mut random, matches).copied());
            run.extend(others.choose_multiple(&mut random, size).flatten());
            let winners = Vec::from_iter(run.iter().map(|each| each.0.clone()));
            estimates += error_of_confident(&winners).unwrap_or(0.0);
            // At a rate of 1, every confident match is identified.
            for ([accepted, wrong], fdr) in counts.iter_mut().zip([1.0, 0.01, 0.05]) {
                for (values, (_, outcome)) in q_values(&winners, fdr).iter().zip(&run) {
                    *accepted += usize::from(values.identified);
                    *wrong += usize::from(values.identified && outcome.is_false);
                }
            }
        }
        let [confident, strict, loose] = counts.map(|[all, wrong]| format!("{all},{wrong}"));
        let estimate = estimates / DRAWS as f64;
        println!("{seed},{matches},{size},{confident},{estimate:.4},{strict},{loose}");
    }
}

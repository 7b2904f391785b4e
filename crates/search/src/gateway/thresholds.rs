//! The one place that chooses what a request lets its labs leave out.
//!
//! No choice here can change an answer, since the [findings](super::findings) prove every reply.
//! A bad one costs the labs work, or the batch a repair.

use spectra::SearchOptions;

use crate::{BatchParams, Hits};

/// Why labs are asked, and what is known by then.
pub(super) enum Occasion<'a> {
    /// They have not searched all that they owe yet.
    Search {
        /// One for each spectrum, or none.
        guesses: &'a [u32],
        /// The top k so far, if any lab has been asked.
        best: Option<&'a Hits>,
    },
    /// Their replies prove too little. A repair is the last chance, so it rests on no guess and on no single lab.
    Repair {
        /// Of each reply, the hits that are not void.
        sound: &'a [Hits],
    },
}

/// A threshold for each of the batch's spectra.
pub(super) fn choose(occasion: Occasion, params: &BatchParams) -> Vec<u32> {
    let (spectra, options) = (usize::from(params.spectra), &params.options);
    match occasion {
        Occasion::Search { guesses, best } => {
            let mut thresholds =
                best.map_or(vec![0; spectra], |it| it.thresholds(spectra, options));
            thresholds.iter_mut().zip(guesses).for_each(|(it, &guess)| *it = guess.max(*it));
            thresholds
        }
        Occasion::Repair { sound } => {
            // One lab has at most k of the 2k best hits, so these outlast its loss.
            let twice = SearchOptions { k: 2 * options.k, ..options.clone() };
            Hits::top_k(sound.iter(), &twice).thresholds(spectra, &twice)
        }
    }
}

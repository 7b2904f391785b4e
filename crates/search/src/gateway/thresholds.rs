//! The one place that chooses what a request lets its labs leave out: thresholds and bars.
//!
//! No choice here can change an answer, since the [findings](super::findings) prove every reply.
//! A bad one costs the labs work, or the batch a repair.

use spectra::SearchOptions;

use crate::{Batch, BatchParams, Hits, Work};

/// A bar shows every lab a hit of another, so only this many labs of a wave give any.
pub(super) const MOST_LABS_FOR_BARS: usize = 32;
const MOST_BARS: u16 = 2;
/// A bar saves work only if it is over this multiple of its threshold, and over this score.
const BAR_OVER_THRESHOLD: f64 = 1.5;
const LEAST_BAR: u32 = 300_000;

/// Why labs are asked, and what is known by then.
pub(super) enum Occasion<'a> {
    /// They have not searched all that they owe yet.
    Search {
        /// One for each spectrum, or none.
        guesses: &'a [u32],
        /// The top k so far, if any lab has been asked.
        best: Option<&'a Hits>,
        /// The hits that any researcher could get by sending the same queries, and that are not void.
        public: &'a [Hits],
    },
    /// Their replies prove too little. A repair is the last chance, so it rests on no guess and on no single lab.
    Repair {
        /// Of each reply, the hits that are not void.
        sound: &'a [Hits],
    },
}

/// What the labs of a request may leave out.
#[derive(Clone)]
pub(super) struct Limits {
    /// For each spectrum: the hits that score less.
    pub thresholds: Vec<u32>,
    /// In order of spectrum: the hits that score less than one of these, and have its peptide.
    pub bars: Hits,
}

pub(super) fn choose(occasion: Occasion, params: &BatchParams) -> Limits {
    let (spectra, options) = (usize::from(params.spectra), &params.options);
    let keeping = |k| SearchOptions { k, ..options.clone() };
    match occasion {
        Occasion::Search { guesses, best, public } => {
            let mut thresholds =
                best.map_or(vec![0; spectra], |it| it.thresholds(spectra, options));
            thresholds.iter_mut().zip(guesses).for_each(|(it, &guess)| *it = guess.max(*it));
            let bars = Hits::top_k(public.iter(), &keeping(MOST_BARS)).filter_map(|number, hit| {
                let far_above = f64::from(thresholds[usize::from(number)]) * BAR_OVER_THRESHOLD;
                (hit.score > LEAST_BAR.max(far_above as u32)).then_some(number)
            });
            Limits { thresholds, bars }
        }
        Occasion::Repair { sound } => {
            // One lab has at most k of the 2k best hits, so these outlast its loss.
            let twice = keeping(2 * options.k);
            let thresholds = Hits::top_k(sound.iter(), &twice).thresholds(spectra, &twice);
            Limits { thresholds, bars: Hits::default() }
        }
    }
}

/// Whether its hits at a lab that answers every researcher are public. A narrowed search would
/// show which deposits or contexts have them, and only a standard one has distinct peptides for sure.
pub(super) fn may_have_bars(batch: &Batch) -> bool {
    let BatchParams { work, options, context, .. } = &*batch.params;
    *work == Work::Search
        && options.is_standard()
        && batch.is_of_all
        && context.as_ref().is_none_or(|filter| filter.keeps_all())
}

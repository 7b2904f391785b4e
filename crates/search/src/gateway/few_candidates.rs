//! Whether a batch has so few candidates that thresholds would save less than its first wave costs.
//!
//! Among many thin labs a spectrum has about one candidate in each, so a threshold saves a lab one hit
//! at most. The wave costs each of its labs a frame, and the researcher a round trip. The estimate
//! rests on the labs' bins alone. See `journal/needless-waves.md`.

use spectra::{LabId, SearchOptions};

use crate::PackedBatch;
use crate::bin_index::BinIndex;

/// A smaller mesh has a smaller wave.
const LEAST_LABS: usize = 256;
/// A larger batch is not worth the look.
const MOST_SPECTRA: usize = 64;
/// A lab with more bins has hundreds of thousands of spectra.
const BINS_OF_A_LARGE_LAB: u32 = 50_000;
/// What a wave costs the mesh, in hits that travel from a lab to its leaf.
const HITS_FOR_A_WAVE: f64 = 32_000.0;
/// What a large lab spends on a spectrum for want of a threshold, in such hits.
const HITS_FOR_A_LARGE_LAB: f64 = 25.0;

/// What one lab's bins say of a batch.
#[derive(Clone, Copy)]
pub(super) enum Holding {
    Large,
    /// It has no bin for so many of the spectra.
    Lacks(u8),
}

/// Each lab's, by its place in the `bin_indexes`. It is empty if the batch is to have a wave in any case.
pub(super) fn holdings(
    packed: &PackedBatch,
    options: &SearchOptions,
    bin_indexes: &[BinIndex],
) -> Vec<Holding> {
    let labs = bin_indexes.len() * BinIndex::LABS;
    if labs < LEAST_LABS || packed.len() > MOST_SPECTRA || !options.is_standard() {
        return Vec::new();
    }
    let mut all = Vec::with_capacity(labs);
    for bin_index in bin_indexes {
        let mut lacked = [0; BinIndex::LABS];
        for entry in packed.iter() {
            let lacking = !bin_index.holders(entry.query, options);
            lacked.iter_mut().zip(0..).for_each(|(it, bit)| *it += (lacking >> bit & 1) as u8);
        }
        all.extend(lacked.into_iter().zip(bin_index.counts()).map(|(lacked, bins)| {
            if bins > BINS_OF_A_LARGE_LAB { Holding::Large } else { Holding::Lacks(lacked) }
        }));
    }
    all
}

/// The wait shows a researcher whether there was a wave. So a lab that `might_decline` the batch is
/// taken to be like the others, whatever it holds.
pub(super) fn has_few_candidates(
    holdings: &[(LabId, Holding)],
    spectra: usize,
    might_decline: impl Fn(LabId) -> bool,
) -> bool {
    let (mut large, mut thin, mut lacked) = (0.0, 0.0, 0.0);
    for (_, holding) in holdings.iter().filter(|(lab, _)| !might_decline(*lab)) {
        match *holding {
            Holding::Large => large += 1.0,
            Holding::Lacks(some) => (thin, lacked) = (thin + 1.0, lacked + f64::from(some)),
        }
    }
    if lacked == 0.0 || large + thin < LEAST_LABS as f64 {
        return false;
    }
    // So many candidates for a lab, if they fell at random, would leave as many labs without one.
    let candidates = (thin * spectra as f64 / lacked).ln();
    let hits_of_a_lab = (thin * candidates + large * HITS_FOR_A_LARGE_LAB) / (large + thin);
    hits_of_a_lab * ((holdings.len() * spectra) as f64) < crate::knob::get("hits").unwrap_or(HITS_FOR_A_WAVE)
}

//! Hashes by which a spectrum is known in a copy of its file, whatever a search finds in it.
//!
//! Clients send them to labs and `lab watch` stores them, so what they stand for must not change.

use std::collections::BTreeSet;

use spectra::Spectrum;

/// A spectrum with fewer is passed over, since another run could have it by chance.
const STRONGEST_PEAKS: usize = 8;
/// Weaker peaks this near to a chosen one may be its isotopes, which a converter may drop.
const ISOTOPE_WINDOW: f64 = 2.5;
/// The masses of peptides gather at multiples of this.
const MASS_SPACING: f64 = 1.0005;
const HEIGHT_STEPS: f64 = 64.0;

/// The exact mark, and the coarse one if there is one.
pub fn both(spectrum: &Spectrum) -> impl Iterator<Item = u64> + use<> {
    [exact(spectrum)].into_iter().chain(coarse(spectrum))
}

/// Whether so many `shared` coarse marks `among` some show a copy. Coarse rounding leaves a quarter
/// of them, and a replicate has under a hundredth.
pub fn show_a_copy(shared: usize, among: usize) -> bool {
    shared > 0 && 8 * shared >= among
}

/// Of every peak, to the last bit.
pub fn exact(spectrum: &Spectrum) -> u64 {
    let numbers = spectrum.mz.iter().chain(&spectrum.intensity).map(|it| it.to_le_bytes());
    let hash = blake3::hash(Vec::from_iter(numbers).as_flattened());
    u64::from_le_bytes(std::array::from_fn(|place| hash.as_bytes()[place]))
}

/// Of the whole masses and the relative heights of the strongest peaks. That is coarse enough to
/// outlast a conversion, and too fine to recur often in another injection of the same sample.
pub fn coarse(spectrum: &Spectrum) -> Option<u64> {
    let strongest = strongest_peaks(spectrum);
    let (highest, lowest) = (strongest.first()?.1, strongest.get(STRONGEST_PEAKS - 1)?.1);
    // Without heights, all spectra of one peptide are alike.
    if highest == lowest {
        return None;
    }
    let coarse = strongest.iter().map(|&(mz, height)| {
        // The quarter keeps ions of one and of two charges away from the edges.
        let mass = (mz / MASS_SPACING + 0.25) as u32;
        [mass, (HEIGHT_STEPS * (height / highest).sqrt()).round() as u32]
    });
    let mut hasher = blake3::Hasher::new_derive_key("spectramesh lab watch fingerprint 1");
    for number in BTreeSet::from_iter(coarse).into_iter().flatten() {
        hasher.update(&number.to_le_bytes());
    }
    hasher.finalize().as_bytes().first_chunk().copied().map(u64::from_le_bytes)
}

/// The m/z and the height of each, the strongest first.
fn strongest_peaks(spectrum: &Spectrum) -> Vec<(f64, f64)> {
    let peaks = spectrum.mz.iter().copied().zip(spectrum.intensity.iter().copied());
    let mut peaks = Vec::from_iter(peaks.filter(|&(_, height)| height > 0.0));
    peaks.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.total_cmp(&b.0)));
    let mut chosen = Vec::<(f64, f64)>::new();
    for peak in peaks {
        let is_apart = |other: &(f64, f64)| (other.0 - peak.0).abs() > ISOTOPE_WINDOW;
        if chosen.len() < STRONGEST_PEAKS && chosen.iter().all(is_apart) {
            chosen.push(peak);
        }
    }
    chosen
}

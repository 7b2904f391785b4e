//! What a search costs, judged by its options alone, so that every tier judges alike.
//!
//! The widest search costs a lab about 100,000 times as much as the default one. Costly searches
//! therefore have a bounded share of each gateway and threads of their own at each lab, and they
//! are cancelled when nobody waits for them.

use spectra::{PrecursorTolerance, SearchOptions};

/// Half the width of the default window, 20 ppm, at a typical precursor of m/z 600.
const DEFAULT_WINDOW: f64 = 0.012;
/// Windows that are this wide together hold nearly all of a lab.
const WHOLE_LAB: f64 = 150.0;
/// With a fragment tolerance above 0.05, a lab scores its candidates one by one.
const WIDE_FRAGMENTS_FACTOR: f64 = 8.0;
/// Every standard search is within these: three isotope errors with wide fragments cost 24.
const ORDINARY_COST: f64 = 25.0;
const ORDINARY_K: u16 = 20;
/// A full batch, and the most hits that it can ask for.
const FULL_BATCH: f64 = 200.0;
const MOST_HITS: f64 = 100.0;

/// A lab's work for one spectrum, as a multiple of its work with the default options.
pub fn relative_cost(options: &SearchOptions) -> f64 {
    let window = match options.precursor {
        PrecursorTolerance::Ppm(ppm) => DEFAULT_WINDOW * ppm / 20.0,
        PrecursorTolerance::Da(da) => da,
    };
    let windows = (window * options.isotope_errors.len() as f64).clamp(DEFAULT_WINDOW, WHOLE_LAB);
    let has_wide_fragments = options.fragment.reach(600_000) > 50;
    windows / DEFAULT_WINDOW * if has_wide_fragments { WIDE_FRAGMENTS_FACTOR } else { 1.0 }
}

/// Whether a search has far more candidates or hits than a standard one.
pub fn is_costly(options: &SearchOptions) -> bool {
    relative_cost(options) > ORDINARY_COST || options.k > ORDINARY_K
}

/// A look-up's size on the scale of [`batch_cost`]. It is one message to each lab of the mesh.
pub const LOOKUP_COST: f64 = 0.5;

/// A batch's size from 0 to 1, where 1 is a full batch that searches whole labs or asks for the
/// most hits.
pub fn batch_cost(options: &SearchOptions, spectra: usize) -> f64 {
    let candidates = relative_cost(options) * DEFAULT_WINDOW / WHOLE_LAB;
    let hits = f64::from(options.k) / MOST_HITS;
    (candidates.max(hits) * spectra as f64 / FULL_BATCH).min(1.0)
}

#[cfg(test)]
mod tests {
    use spectra::FragmentTolerance;

    use super::*;

    #[test]
    fn no_standard_search_is_costly_and_wide_windows_or_many_hits_are() {
        let default = SearchOptions::default;
        let (isotope_errors, fragment) = ([0, 1, 2][..].into(), FragmentTolerance::Da(0.5));
        assert!(!is_costly(&SearchOptions { isotope_errors, fragment, ..default() }));
        let open = SearchOptions { precursor: PrecursorTolerance::Da(500.0), ..default() };
        for options in [open, SearchOptions { k: 100, ..default() }] {
            assert!(is_costly(&options));
            assert!(batch_cost(&options, 200) > 0.99 && batch_cost(&options, 2) < 0.02);
        }
    }
}

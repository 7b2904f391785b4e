//! A trimmed spectrum is scored as the raw one is.

use proptest::prelude::*;
use spectramesh_spectra::{MAX_PEAKS, Query, Spectrum};

/// Many peaks lie within a rounding of a limit, and many intensities tie or are 1% of another.
fn spectrum() -> impl Strategy<Value = Spectrum> {
    (300.0..1500.0).prop_flat_map(|precursor_mz: f64| {
        let limit =
            prop::sample::select(vec![150.0, 4000.0, precursor_mz - 1.5, precursor_mz + 1.5]);
        let mz = prop_oneof![100.0..4100.0, (limit, -0.001..0.001).prop_map(|(at, off)| at + off)];
        let round = prop::sample::select(vec![-1.0, 0.0, 1e-44, 999.9999, 1000.0, 100_000.0]);
        let peaks = prop::collection::vec((mz, prop_oneof![0.0..100_000.0, round]), 0..200);
        peaks.prop_map(move |peaks| {
            let (mz, intensity) = peaks.into_iter().unzip();
            Spectrum { precursor_mz, charge: Some(2), mz, intensity }
        })
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]
    #[test]
    fn trimming_changes_no_prepared_peak(raw in spectrum()) {
        let trimmed = raw.trimmed();
        prop_assert!(trimmed.mz.len() <= MAX_PEAKS);
        prop_assert_eq!(Query::prepare(&trimmed), Query::prepare(&raw));
    }
}

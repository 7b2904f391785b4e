//! What routing, pruning and merging take for granted.

use proptest::prelude::*;
use spectramesh_spectra::*;

fn peaks(positions: std::ops::RangeInclusive<u32>) -> impl Strategy<Value = Peaks> {
    prop::collection::vec((positions, 26u8..), 0..=MAX_PEAKS).prop_map(|mut peaks| {
        peaks.sort();
        peaks.into_iter().collect()
    })
}

fn fragment_tolerance() -> impl Strategy<Value = FragmentTolerance> {
    prop_oneof![
        (0.0..1.0).prop_map(FragmentTolerance::Da),
        (0.0..2000.0).prop_map(FragmentTolerance::Ppm)
    ]
}

fn hit() -> impl Strategy<Value = Hit> {
    (0u16..3, 1u32..3, 0u32..6).prop_map(|(lab, deposit, index)| Hit {
        score: 1 + (u32::from(lab) * 7 + deposit * 3 + index * index) % 4,
        lab,
        deposit,
        index,
        peptide: format!("PEP{}", (u32::from(lab) + deposit + index) % 7).into(),
        charge: 2,
        precursor_mz: 500.0,
        matched_peaks: 1,
        usi: None,
    })
}

proptest! {
    #[test]
    fn packing_loses_nothing(key: u32, charge: u8, peaks in peaks(150_000..=MAX_POSITION)) {
        let query = Query { key, charge, peaks };
        let mut bytes = Vec::new();
        query.pack(&mut bytes);
        let (packed, rest) = PackedQuery::split(&bytes).unwrap();
        prop_assert!(rest.is_empty() && bytes.len() <= 171);
        prop_assert_eq!(packed.unpack(), query);
    }

    #[test]
    fn damaged_bytes_keep_the_invariants(peaks in peaks(150_000..=MAX_POSITION), at: usize, byte: u8) {
        let mut bytes = Vec::new();
        Query { key: 1, charge: 2, peaks }.pack(&mut bytes);
        let at = at % bytes.len();
        bytes[at] = byte;
        if let Ok((packed, _)) = PackedQuery::split(&bytes) {
            prop_assert!(packed.peaks().positions().iter().all(|&position| position < 1 << 22));
        }
    }

    #[test]
    fn no_score_passes_its_ceiling(
        query in peaks(150_000..=190_000),
        library in prop::collection::vec(peaks(150_000..=190_000), 1..4),
        fragment in fragment_tolerance(),
    ) {
        let options = SearchOptions { fragment, ..SearchOptions::default() };
        let query = Query { key: 50_000_000, charge: 2, peaks: query };
        let mut summary = Summary::default();
        for peaks in &library {
            let mut outline = Outline::new(true);
            outline.add(query.key + 900, 2, || peaks.clone());
            summary.union_with(&outline.summary.unwrap());
        }
        let ceiling = summary.ceiling(&query, &options);
        for peaks in &library {
            prop_assert!(score::cosine(&query.peaks, peaks, fragment).millionths <= ceiling);
        }
    }

    #[test]
    fn a_window_holds_the_bin_of_every_candidate(
        key in prop_oneof![0u32..400_000, 0u32..300_000_000],
        charge in 1u8..9,
        charge_is_known: bool,
        isotope_errors in prop::collection::vec(-3i8..4, 1..4),
        da in 0.0..0.1,
    ) {
        let precursor = PrecursorTolerance::Da(da);
        let options = SearchOptions { precursor, isotope_errors: isotope_errors.into(), ..SearchOptions::default() };
        let mut runs = Vec::new();
        bins::visit_window(&options, key, charge * u8::from(charge_is_known), |run| runs.push(run));
        for window in options.windows(key, charge) {
            for candidate in [*window.start(), *window.end()] {
                prop_assert!(runs.iter().any(|run| run.contains(&bins::bin_of(candidate, charge))));
            }
        }
    }

    #[test]
    fn top_k_ignores_order_and_repeats(hits in prop::collection::vec(hit(), 0..40), k in 1u16..8, by_peptide: bool) {
        let distinct = if by_peptide { Distinct::Peptide } else { Distinct::Spectrum };
        let options = SearchOptions { k, distinct, ..SearchOptions::default() };
        let mut top = TopK::default();
        hits.iter().for_each(|hit| top.offer(hit.clone(), &options));

        let mut expected = hits;
        expected.sort_by_key(Hit::rank);
        expected.dedup();
        let mut seen = std::collections::HashSet::new();
        expected.retain(|hit| !by_peptide || seen.insert(hit.peptide.clone()));
        expected.truncate(usize::from(k));
        prop_assert_eq!(top.into_hits(), expected);
    }
}

#[test]
fn the_fullest_bins_fit_the_directory() {
    let mut bins = Bins::default();
    for charge in 2..=4 {
        (0..300_000_000).step_by(2000).for_each(|key| bins.insert(key, charge));
    }
    assert_eq!(bins.len(), u64::from(bins::COUNT));
    assert!(postcard::to_stdvec(&bins).unwrap().len() < 50_000);
}

#[test]
fn bins_grow_no_larger_by_being_decoded_and_are_plain_once_used() {
    let mut runs = roaring::RoaringBitmap::from_iter(0..bins::COUNT);
    runs.optimize();
    let sent = postcard::to_stdvec(&runs).unwrap();
    let decoded: Bins = postcard::from_bytes(&sent).unwrap();
    assert!(sent.len() < 100 && decoded.serialized_size() <= sent.len());

    let mut union = Bins::default();
    union.union_with(&decoded);
    for used in [union, decoded.without(&Bins::default())] {
        assert_eq!(postcard::to_stdvec(&used), postcard::to_stdvec(&Bins::all()));
    }
}

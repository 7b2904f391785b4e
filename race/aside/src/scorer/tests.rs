use bytemuck::Zeroable;
use proptest::prelude::*;
use spectra::{MAX_PEAKS, MAX_POSITION, Peaks, Query};

use super::*;

/// Peaks crowded into `span` positions. Few weights make ties, and a small span makes contests.
fn peaks(from: u32, span: u32) -> impl Strategy<Value = Peaks> {
    let weight = prop_oneof![26..=255u8, Just(100), Just(255)];
    let count = prop_oneof![0..=MAX_PEAKS, Just(MAX_PEAKS)];
    let peak = (from..=MAX_POSITION.min(from + span), weight);
    count.prop_flat_map(move |count| prop::collection::vec(peak.clone(), count)).prop_map(
        |mut all| {
            all.sort_unstable();
            all.into_iter().collect()
        },
    )
}

fn two_spectra() -> impl Strategy<Value = (Peaks, Peaks)> {
    let from = prop_oneof![
        Just(150_000),
        Just(674_200),
        Just(819_100),
        Just(2_320_000),
        Just(2_336_400),
        150_000..2_000_000u32,
        Just(MAX_POSITION - 300)
    ];
    let span = prop::sample::select(vec![10, 300, 3_000, 70_000, 1_200_000, MAX_POSITION]);
    let unrelated =
        (from, span).prop_flat_map(|(from, span)| (peaks(from, span), peaks(from, span)));
    prop_oneof![2 => unrelated.clone(), 1 => unrelated.prop_flat_map(|(peaks, _)| with_replicate(peaks))]
}

/// The replicate's peaks fall on either side of the usual tolerances, however sparse they are.
fn with_replicate(peaks: Peaks) -> impl Strategy<Value = (Peaks, Peaks)> {
    prop::collection::vec(prop_oneof![-25..=25, -170..=170], MAX_PEAKS).prop_map(move |errors| {
        let moved = peaks.iter().zip(errors).map(|((position, weight), error)| {
            (position.saturating_add_signed(error).min(MAX_POSITION), weight)
        });
        let mut moved: Vec<_> = moved.collect();
        moved.sort_unstable();
        (peaks.clone(), moved.into_iter().collect())
    })
}

fn tolerance() -> impl Strategy<Value = FragmentTolerance> {
    let da = prop::sample::select(vec![
        0.0, 0.001, 0.02, 0.02, 0.048, 0.049, 0.096, 0.1, 0.5, 1.0, 8.0, 5_000.0,
    ]);
    let ppm = prop::sample::select(vec![1.0, 20.0, 1_000.0, 900_000.0]);
    prop_oneof![2 => da.prop_map(FragmentTolerance::Da), 1 => ppm.prop_map(FragmentTolerance::Ppm)]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8_000))]

    #[test]
    fn scores_are_exact_and_ceilings_are_sound(
        (query, library) in two_spectra(),
        (earlier_tolerance, tolerance) in (tolerance(), tolerance()),
    ) {
        let (mut earlier, mut packed) = (Vec::new(), Vec::new());
        Query { key: 1, charge: 2, peaks: library.clone() }.pack(&mut earlier);
        Query { key: 1, charge: 2, peaks: query.clone() }.pack(&mut packed);
        for mut scorer in Simd::ALL.map(Scorer::up_to) {
            scorer.load(PackedQuery::split(&earlier).unwrap().0, earlier_tolerance);
            scorer.load(PackedQuery::split(&packed).unwrap().0, tolerance);
            for library in [&library, &query] {
                let (row, right) = (Row::pack(library), score::cosine(&query, library, tolerance));
                prop_assert_eq!(&row.peaks(), library);
                prop_assert_eq!(scorer.score(&row), right);
                let (empty, mut sieve) = (Row::pack(&Peaks::default()), Sieve::zeroed());
                let mut rows = Rows { count: 3, ..Rows::default() };
                rows.all[..3].copy_from_slice(&[&empty, &row, &row]);
                sieve.begin(&rows);
                scorer.bound(&mut sieve, &rows, 0..3, right.millionths, || ());
                let (passed, ceilings) = (sieve.finish(&rows), [0, 1, 2].map(|nth| sieve.ceiling(nth)));
                prop_assert!(ceilings[0] == 0 && ceilings[1] >= right.millionths);
                prop_assert_eq!(passed >> 1, 0b11);
                prop_assert_eq!(ceilings[1], ceilings[2]);
            }
        }
    }

    /// A sender may lie about the order of the peaks. Its answer is then worthless, but it comes.
    #[test]
    fn scrambled_queries_do_no_harm(
        (query, library) in two_spectra(),
        noise in prop::collection::vec(any::<u8>(), 3 * MAX_PEAKS),
        tolerance in tolerance(),
    ) {
        let mut packed = Vec::new();
        Query { key: 1, charge: 2, peaks: query.clone() }.pack(&mut packed);
        packed[7..][..3 * query.len()].copy_from_slice(&noise[..3 * query.len()]);
        for mut scorer in Simd::ALL.map(Scorer::up_to) {
            scorer.load(PackedQuery::split(&packed).unwrap().0, tolerance);
            prop_assert!(usize::from(scorer.score(&Row::pack(&library)).matched_peaks) <= MAX_PEAKS);
        }
    }
}

/// All that lies below 150 m/z shares the first cell, however far below.
#[test]
fn a_query_peak_below_the_cells_pairs_only_within_its_reach() {
    let (library, tolerance) = (Peaks::from_iter([(150_005, 200)]), FragmentTolerance::Da(0.02));
    for mut scorer in Simd::ALL.map(Scorer::up_to) {
        for position in 149_000..150_100 {
            let (query, mut packed) = (Peaks::from_iter([(position, 100)]), Vec::new());
            let right = score::cosine(&query, &library, tolerance);
            Query { key: 1, charge: 2, peaks: query }.pack(&mut packed);
            scorer.load(PackedQuery::split(&packed).unwrap().0, tolerance);
            assert_eq!(scorer.score(&Row::pack(&library)), right, "at {position}");
        }
    }
}

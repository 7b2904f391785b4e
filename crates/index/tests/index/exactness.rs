//! Every searcher gives the brute-force answer, whatever the options and the segments.

use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;
use spectra::{
    Distinct, FragmentTolerance, HitRef, PackedQuery, PrecursorTolerance, SearchOptions,
};
use spectramesh_index::{Error, Index, IndexQuery, Room, Scope, Searcher, Simd, Stopped, Tuning};

use crate::fixture::{BruteForce, Chemistry, bars_around, install, pack, search, search_with_bars};

pub fn searchers() -> Vec<Searcher> {
    Simd::ALL.map(Searcher::up_to).into_iter().chain([Searcher::plain()]).collect()
}

pub fn random_options(random: &mut StdRng) -> SearchOptions {
    use {FragmentTolerance as Fragment, PrecursorTolerance as Precursor};
    let precursors = [0.0, 2.0, 20.0, 20.0].map(Precursor::Ppm);
    let fragments = [0.0, 0.02, 0.02, 0.02, 0.06, 0.5, 1.0].map(Fragment::Da);
    let isotope_errors: [&[i8]; 4] = [&[0], &[0], &[1, 0], &[-1, 2, 0, 1, 0]];
    SearchOptions {
        k: *[1, 3, 10, 10, 100].choose(random).unwrap(),
        distinct: if random.random_bool(0.7) { Distinct::Peptide } else { Distinct::Spectrum },
        precursor: match random.random_bool(0.8) {
            true => *precursors.choose(random).unwrap(),
            false => Precursor::Da(*[0.3, 500.0].choose(random).unwrap()),
        },
        isotope_errors: isotope_errors.choose(random).unwrap()[..].into(),
        fragment: match random.random_bool(0.8) {
            true => *fragments.choose(random).unwrap(),
            false => Fragment::Ppm(*[20.0, 1000.0, 50_000.0].choose(random).unwrap()),
        },
        floor: *[1, 1, 1, 300_000, 700_000, 1_000_000].choose(random).unwrap(),
    }
}

/// A merge of an index that is all in memory waits for room.
fn unless_full(outcome: Result<(), Error>) {
    assert!(matches!(outcome, Ok(()) | Err(Error::NoRoom(_))), "{outcome:?}");
}

pub fn check_a_lab(seed: u64, room: Room) {
    let mut chemistry = Chemistry::new(seed);
    let fragment_index_rows = *[0, 0, 1000, u64::MAX].choose(&mut chemistry.random).unwrap();
    let segment_spectra = *[128, 32_000].choose(&mut chemistry.random).unwrap();
    let run_bytes = if seed.is_multiple_of(3) { 100_000 } else { Tuning::default().run_bytes };
    let tuning = Tuning { fragment_index_rows, segment_spectra, run_bytes, ..Tuning::default() };
    let dir = tempfile::tempdir().unwrap();
    let mut index = Index::open_tuned(dir.path(), tuning).unwrap();
    index.keep_within(room);
    let mut deposits = Vec::new();
    for _ in 0..4 {
        let entries = *[0, 1, 30, 400, 2500].choose(&mut chemistry.random).unwrap();
        deposits.push(chemistry.deposit(entries));
    }
    for number in [2, 1, 4, 3] {
        install(&index, number, &deposits[number as usize - 1]);
        if chemistry.random.random_bool(0.4) {
            unless_full(index.merge_all());
        }
        // A merge may be left half done.
        for _ in 0..chemistry.random.random_range(0..3) {
            unless_full(index.merge_step().map(drop));
        }
    }

    let (snapshot, brute_force, mut searchers) =
        (index.snapshot(), BruteForce::new(&deposits), searchers());
    // The last frame may hold more queries than can be in flight at once.
    for max_queries in [4, 4, 24] {
        let options = random_options(&mut chemistry.random);
        let scopes =
            [(0, 4, &[][..]), (0, 4, &[]), (0, 3, &[]), (0, 4, &[1, 3]), (1, 3, &[]), (2, 4, &[3])];
        let &(after, through, without) = scopes.choose(&mut chemistry.random).unwrap();
        let only = [seed >> 2 & 0b11110];
        let scope =
            Scope { after, through, without, only: seed.is_multiple_of(4).then_some(&only) };
        // A number is no residue, so all the peptides here are forms of one sequence.
        let (sequence, mut forms) =
            (spectra::SequenceKey::of(b"PEPTK"), std::collections::BTreeMap::new());
        let held = (after + 1..=through).filter(|number| !without.contains(number));
        let held = held.filter(|number| scope.only.is_none() || only[0] >> number & 1 == 1);
        for entry in held.flat_map(|number| &deposits[number as usize - 1]) {
            *forms.entry(entry.peptide.as_bytes().into()).or_default() += 1;
        }
        let absent = spectra::SequenceKey::of(b"PEPTR");
        assert_eq!(snapshot.count_forms(&[sequence, absent, sequence], scope, || true), Ok(forms));
        assert_eq!(snapshot.count_forms(&[absent], scope, || true), Ok(Default::default()));
        let (mut queries, mut bars, mut expected) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..chemistry.random.random_range(1..max_queries) {
            let query = chemistry.query();
            let candidates = brute_force.candidates(&options, &query).count() as u64;
            assert_eq!(snapshot.candidates(&options, query.key, query.charge), candidates);
            let mut hits = brute_force.search(scope, &options, &query);
            let mut own_bars = Vec::new();
            if chemistry.random.random() {
                own_bars = bars_around(&hits, &mut chemistry.random);
                hits = brute_force.search_with_bars(scope, &options, &query, &own_bars);
            }
            bars.push(own_bars);
            // A threshold at a hit's very score keeps it, and one a millionth higher does not.
            let edge = hits.choose(&mut chemistry.random).map_or(0, |hit| hit.score);
            let threshold = *[0, 0, edge, edge + 1].choose(&mut chemistry.random).unwrap();
            hits.retain(|hit| hit.score >= threshold);
            queries.push((query, threshold));
            expected.push(hits);
        }
        for (place, searcher) in searchers.iter_mut().enumerate() {
            let hits = search_with_bars(searcher, &snapshot, scope, &options, (&queries, &bars));
            assert_eq!(hits, expected, "searcher {place}, {options:?}, {scope:?}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn answers_equal_brute_force(seed in any::<u64>()) {
        check_a_lab(seed, Room::default());
    }
}

/// The scan takes rows in portions that ignore where a query ends, and the sheets' kernel passes over
/// a query that has no candidate there.
#[test]
fn a_long_frame_is_exact_where_only_the_rows_have_some_charges() {
    let mut chemistry = Chemistry::new(2);
    let mut deposits = [chemistry.deposit(3000), chemistry.deposit(150), chemistry.deposit(30)];
    deposits[0].iter_mut().for_each(|entry| entry.spectrum.charge = Some(2));
    deposits[1].iter_mut().step_by(2).for_each(|entry| entry.spectrum.charge = Some(3));
    let dir = tempfile::tempdir().unwrap();
    let tuning = Tuning { fragment_index_rows: 1000, ..Tuning::default() };
    let index = Index::open_tuned(dir.path(), tuning).unwrap();
    (1..).zip(&deposits).for_each(|(number, entries)| install(&index, number, entries));
    let query = |nth: u32| (spectra::Query { charge: 2 + (nth % 2) as u8, ..chemistry.query() }, 0);
    let (queries, options) = (Vec::from_iter((0..600).map(query)), SearchOptions::default());
    let (brute_force, scope) = (BruteForce::new(&deposits), Scope::EVERYTHING);
    let expected = queries.iter().map(|(query, _)| brute_force.search(scope, &options, query));
    let expected = Vec::from_iter(expected);
    assert!(expected.iter().skip(1).step_by(2).any(|hits| !hits.is_empty()));
    for mut searcher in searchers() {
        assert!(search(&mut searcher, &index.snapshot(), scope, &options, &queries) == expected);
    }
}

/// A gateway is trusted with the order of a query's peaks, but a lab must not crash on its word.
#[test]
fn a_query_with_peaks_out_of_order_does_no_harm() {
    let mut chemistry = Chemistry::new(1);
    let entries = chemistry.deposit(3000);
    for fragment_index_rows in [0, u64::MAX] {
        let dir = tempfile::tempdir().unwrap();
        let tuning = Tuning { fragment_index_rows, ..Tuning::default() };
        let index = Index::open_tuned(dir.path(), tuning).unwrap();
        install(&index, 1, &entries);
        let mut searchers = searchers();
        for _ in 0..100 {
            let (query, options) = (chemistry.query(), random_options(&mut chemistry.random));
            let mut bytes = pack(&query);
            // The low halves of the positions, and the weights.
            chemistry.random.fill(&mut bytes[7..][..3 * query.peaks.len()]);
            let index_queries = [IndexQuery {
                query: PackedQuery::split(&bytes).unwrap().0,
                threshold: 0,
                bars: &[],
            }];
            for searcher in &mut searchers {
                let (snapshot, mut hits) = (index.snapshot(), 0);
                let count = |_, _: HitRef<'_>| hits += 1;
                let scope = Scope::EVERYTHING;
                searcher
                    .search(&snapshot, scope, &options, &index_queries, &mut || true, count)
                    .unwrap();
                assert!(hits <= options.k);
            }
        }
    }
}

#[test]
fn a_costly_query_stops_when_told_and_leaves_nothing_behind() {
    let mut chemistry = Chemistry::new(1);
    let deposits = [chemistry.deposit(80_000)];
    let snapshots = [0, u64::MAX].map(|fragment_index_rows| {
        let dir = tempfile::tempdir().unwrap();
        let tuning = Tuning { fragment_index_rows, ..Tuning::default() };
        let index = Index::open_tuned(dir.path(), tuning).unwrap();
        install(&index, 1, &deposits[0]);
        index.snapshot()
    });
    let options = SearchOptions { precursor: PrecursorTolerance::Da(500.0), ..Default::default() };
    let mut queries = std::iter::repeat_with(|| chemistry.query())
        .filter(|query| query.charge == 0 && query.peaks.len() > 20);
    let (packed, next_query) = (pack(&queries.next().unwrap()), queries.next().unwrap());
    let index_queries =
        [IndexQuery { query: PackedQuery::split(&packed).unwrap().0, threshold: 0, bars: &[] }];
    let expected = BruteForce::new(&deposits).search(Scope::EVERYTHING, &options, &next_query);

    let pairings = |snapshot| searchers().into_iter().map(move |searcher| (snapshot, searcher));
    for (snapshot, mut searcher) in snapshots.iter().flat_map(pairings) {
        let mut answers = [true, true, false].into_iter();
        let keep_going = &mut || answers.next().expect("no question after a no");
        let emit = |_, hit: HitRef<'_>| panic!("half a search emitted {hit:?}");
        let outcome = searcher.search(
            snapshot,
            Scope::EVERYTHING,
            &options,
            &index_queries,
            keep_going,
            emit,
        );
        assert_eq!(outcome, Err(Stopped));
        let queries = [(next_query.clone(), 0)];
        let hits = search(&mut searcher, snapshot, Scope::EVERYTHING, &options, &queries);
        assert_eq!(hits[0], expected);
    }
}

//! A query and its options come off the wire. Whatever they hold, a search ends without harm.

use rand::prelude::*;
use spectra::{FragmentTolerance, HitRef, PackedQuery, PrecursorTolerance, SearchOptions};
use spectramesh_index::{Index, IndexQuery, Scope, Tuning};

use crate::exactness::searchers;
use crate::fixture::{Chemistry, install, pack};

fn wild_options(random: &mut StdRng) -> SearchOptions {
    let mut number = |usual: f64| {
        let wild = [f64::NAN, f64::INFINITY, -1.0, 0.0, 60.0, 5000.0, 1e7, 1e300];
        if random.random_bool(0.7) { usual } else { *wild.choose(random).unwrap() }
    };
    let precursors = [PrecursorTolerance::Ppm(number(20.0)), PrecursorTolerance::Da(number(1.0))];
    let fragments = [FragmentTolerance::Ppm(number(20.0)), FragmentTolerance::Da(number(0.02))];
    SearchOptions {
        k: *[1, 10, 1000].choose(random).unwrap(),
        precursor: *precursors.choose(random).unwrap(),
        fragment: *fragments.choose(random).unwrap(),
        isotope_errors: [0, 1, i8::MIN, i8::MAX][..random.random_range(0..5)].into(),
        floor: *[0, 1, 1, u32::MAX].choose(random).unwrap(),
        ..SearchOptions::default()
    }
}

#[test]
fn damaged_queries_and_wild_options_do_no_harm() {
    for seed in 0..12 {
        let mut chemistry = Chemistry::new(seed);
        let dir = tempfile::tempdir().unwrap();
        let tuning = Tuning { fragment_index_rows: seed % 2 * u64::MAX, ..Tuning::default() };
        let index = Index::open_tuned(dir.path(), tuning).unwrap();
        install(&index, 1, &chemistry.deposit(300));
        let (snapshot, mut searchers) = (index.snapshot(), searchers());
        for _ in 0..150 {
            let mut bytes = pack(&chemistry.query());
            let random = &mut chemistry.random;
            for _ in 0..random.random_range(0..12) {
                let (start, byte) = (random.random_range(0..bytes.len()), random.random());
                let run = bytes[start..].iter_mut().take(*[1, 1, 1, 4, 60].choose(random).unwrap());
                let byte = *[0, 255, byte].choose(random).unwrap();
                let mut trial = Vec::from_iter(run.map(|old| std::mem::replace(old, byte)));
                if PackedQuery::split(&bytes).is_err() {
                    bytes[start..][..trial.len()].swap_with_slice(&mut trial);
                }
            }
            let threshold = *[0, 0, 300_000, 0xff_ffff].choose(random).unwrap();
            let index_queries =
                [IndexQuery { query: PackedQuery::split(&bytes).unwrap().0, threshold, bars: &[] }];
            let options = wild_options(random);
            for searcher in &mut searchers {
                let mut hits = 0;
                let emit = |_, hit: HitRef<'_>| {
                    assert!(hit.deposit == 1 && hit.index < 300);
                    hits += 1;
                };
                let outcome = searcher.search(
                    &snapshot,
                    Scope::EVERYTHING,
                    &options,
                    &index_queries,
                    &mut || true,
                    emit,
                );
                assert!(outcome.is_ok() && hits <= options.k);
            }
        }
    }
}

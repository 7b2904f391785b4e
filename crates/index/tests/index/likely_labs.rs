//! Libraries as labs really have them: many like replicates, common ions, and measured peaks.

use std::fs;
use std::path::PathBuf;

use formats::LibraryItem;
use generator::{LabProfile, LabSource, MassSlice, QueryMix, World};
use rand::prelude::*;
use spectra::{Distinct, Entry, FragmentTolerance, Hit, PrecursorTolerance, Query, SearchOptions};
use spectramesh_index::{Index, Scope, Searcher, Simd, Tuning};

use crate::fixture::{BruteForce, bars_around, install, search_with_bars};

/// The standard searches, and two that need many exact scores.
pub fn usual_searches(precursor: PrecursorTolerance) -> Vec<SearchOptions> {
    use FragmentTolerance::{Da, Ppm};
    let usual = SearchOptions { precursor, ..SearchOptions::default() };
    let within = |fragment| SearchOptions { fragment, ..usual.clone() };
    let mut searches = Vec::from([Da(0.02), Da(0.05), Ppm(20.0), Da(0.5)].map(within));
    searches.push(SearchOptions { distinct: Distinct::Spectrum, ..usual.clone() });
    searches.push(SearchOptions { k: 100, isotope_errors: [0, 1][..].into(), ..usual });
    searches
}

/// Searches the deposits as one fragment index, with no threshold, and with one at a hit's very score,
/// which also comes with bars.
/// Returns the number of hits.
pub fn assert_exact(deposits: &[Vec<Entry>], queries: &[Query], all: &[SearchOptions]) -> usize {
    let dir = tempfile::tempdir().unwrap();
    let tuning = Tuning { fragment_index_rows: 0, ..Tuning::default() };
    let index = Index::open_tuned(dir.path(), tuning).unwrap();
    deposits.iter().zip(1..).for_each(|(entries, number)| install(&index, number, entries));
    index.merge_all().unwrap();
    let (snapshot, brute_force, mut hits) = (index.snapshot(), BruteForce::new(deposits), 0);
    let later = Scope { after: deposits.len() as u32 - 1, ..Scope::EVERYTHING };
    let everywhere = all.iter().map(|options| (options, Scope::EVERYTHING));
    for (options, scope) in everywhere.chain([(&all[0], later)]) {
        let (mut asked, mut expected) = (Vec::new(), Vec::<Vec<Hit>>::new());
        let (mut bars, mut random) = (Vec::new(), StdRng::seed_from_u64(1));
        for (nth, query) in queries.iter().enumerate() {
            let found = brute_force.search(scope, options, query);
            let edge = found.get(nth % 4).map_or(200_000, |hit| hit.score);
            let own_bars = bars_around(&found, &mut random);
            let left = brute_force.search_with_bars(scope, options, query, &own_bars);
            for (threshold, own_bars, found) in
                [(0, vec![], &found), (edge, vec![], &found), (edge, own_bars, &left)]
            {
                asked.push((query.clone(), threshold));
                bars.push(own_bars);
                expected.push(found.iter().filter(|hit| hit.score >= threshold).cloned().collect());
            }
            hits += found.len();
        }
        for limit in Simd::ALL {
            let found = search_with_bars(
                &mut Searcher::up_to(limit),
                &snapshot,
                scope,
                options,
                (&asked, &bars),
            );
            for ((found, expected), query) in found.iter().zip(&expected).zip(&asked) {
                assert_eq!(found, expected, "{limit:?}, {options:?}, {query:?}");
            }
        }
    }
    hits
}

/// A few windows of a lab of 20 million.
fn check_a_slice(seed: u64, shape: impl Fn(LabSource) -> LabSource) {
    let world = World::new(seed);
    let slice = MassSlice::new(&world, 0.001);
    let lab = shape(world.lab(0, LabProfile::default())).within(&slice);
    let deposits = [(1, 19_000), (2, 1000)]
        .map(|(deposit, count)| (0..count).map(|index| lab.entry(deposit, index)).collect());
    let source = world.queries(QueryMix::default()).within(&slice);
    let queries: Vec<_> = (0..60).map(|nth| Query::prepare(&source.spectrum(nth))).collect();
    let searches = usual_searches(PrecursorTolerance::Ppm(20.0));
    assert!(assert_exact(&deposits, &queries, &searches) > 5000);
}

#[test]
fn a_full_lab() {
    check_a_slice(1, |lab| lab);
}

#[test]
fn a_full_lab_with_a_less_accurate_instrument() {
    check_a_slice(2, |lab| lab.with_fragment_error_ppm(12.0));
}

fn real_federation() -> PathBuf {
    let data = std::env::var_os("SPECTRAMESH_DATA");
    PathBuf::from(data.expect("SPECTRAMESH_DATA must name the real spectra")).join("federation")
}

fn real_lab(path: PathBuf) -> Vec<Entry> {
    let entry = |item| if let Ok(LibraryItem::Entry(entry)) = item { Some(entry) } else { None };
    let items = formats::read_library(fs::File::open(path).unwrap(), "lab.mgf.gz").unwrap();
    items.filter_map(entry).collect()
}

/// These labs have up to 258 spectra of a peptide. Each is deposited six times, to make families of them.
#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn real_replicates() {
    for name in ["milk-e01", "proteometools-malonyl", "proteometools-pool88"] {
        let entries = real_lab(real_federation().join(format!("labs/{name}.mgf.gz")));
        let (asked, held): (Vec<_>, Vec<_>) = entries.into_iter().partition(|it| it.index % 8 == 0);
        let queries = Vec::from_iter(asked.iter().map(|it| Query::prepare(&it.spectrum)));
        let searches = usual_searches(PrecursorTolerance::Ppm(20.0));
        assert!(assert_exact(&vec![held; 6], &queries, &searches) > queries.len(), "{name}");
    }
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn real_spectra() {
    let folder = real_federation();
    let labs = fs::read_dir(folder.join("labs")).unwrap();
    let deposits = Vec::from_iter(labs.map(|file| real_lab(file.unwrap().path())));
    let file = fs::File::open(folder.join("queries.mgf.gz")).unwrap();
    let queries = formats::read_queries(file, "queries.mgf.gz").unwrap();
    let mut queries: Vec<_> = queries.map(|one| Query::prepare(&one.unwrap().spectrum)).collect();
    queries.iter_mut().step_by(5).for_each(|query| query.charge = 0);
    let narrow = usual_searches(PrecursorTolerance::Ppm(20.0));
    assert!(assert_exact(&deposits, &queries, &narrow) > queries.len());
    // These libraries are small, so only a wide window has as many candidates as a full lab gives.
    let some: Vec<_> = queries.into_iter().step_by(7).collect();
    let wide = usual_searches(PrecursorTolerance::Da(150.0));
    assert!(assert_exact(&deposits, &some, &wide) > 50 * some.len());
}

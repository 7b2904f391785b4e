//! Libraries that defeat the kernel's bounds, and segments whose bytes are wrong.

use std::fs;
use std::path::Path;

use rand::prelude::*;
use spectra::{
    Distinct, Entry, FragmentTolerance, Hit, HitRef, PackedQuery, Query, SearchOptions, Spectrum,
};
use spectramesh_index::{Index, IndexQuery, Scope, Tuning};

use crate::exactness::{random_options, searchers};
use crate::fixture::{BruteForce, Chemistry, install, pack, search};

fn index_of_sheets(dir: &Path) -> Index {
    Index::open_tuned(dir, Tuning { fragment_index_rows: 0, ..Tuning::default() }).unwrap()
}

/// Fifty peaks, spread at random over `width` above m/z 500.
fn spectrum(random: &mut StdRng, width: f64) -> Spectrum {
    Spectrum {
        precursor_mz: 2000.0,
        charge: Some(2),
        mz: (0..50).map(|_| 500.0 + random.random_range(0.0..width)).collect(),
        intensity: (0..50).map(|_| *[1.0, 4.0, 99.0].choose(random).unwrap()).collect(),
    }
}

fn library(count: u32, peptides: u32, mut spectrum: impl FnMut() -> Spectrum) -> Vec<Entry> {
    let peptide = |index| format!("PEPT{}K", index % peptides);
    let entry = |index| Entry { index, peptide: peptide(index), usi: None, spectrum: spectrum() };
    (0..count).map(entry).collect()
}

fn assert_exact(entries: Vec<Entry>, other_query: &Spectrum) {
    let queries = [&entries[entries.len() / 2].spectrum, other_query].map(Query::prepare);
    let dir = tempfile::tempdir().unwrap();
    let (index, deposits) = (index_of_sheets(dir.path()), [entries]);
    install(&index, 1, &deposits[0]);
    let (snapshot, brute_force) = (index.snapshot(), BruteForce::new(&deposits));
    for (distinct, fragment) in [(Distinct::Peptide, 0.02), (Distinct::Spectrum, 0.5)] {
        let fragment = FragmentTolerance::Da(fragment);
        let options = SearchOptions { distinct, fragment, ..SearchOptions::default() };
        for query in &queries {
            let expected = brute_force.search(Scope::EVERYTHING, &options, query);
            assert!(!expected.is_empty());
            for searcher in &mut searchers() {
                let index_queries = [(query.clone(), 0)];
                let hits = search(searcher, &snapshot, Scope::EVERYTHING, &options, &index_queries);
                assert_eq!(hits[0], expected, "{options:?}");
            }
        }
    }
}

/// They fill several ranges, and every one ties with every other.
#[test]
fn copies_of_one_spectrum() {
    let random = &mut StdRng::seed_from_u64(1);
    let one = spectrum(random, 10.0);
    assert_exact(library(55_000, 2, || one.clone()), &spectrum(random, 10.0));
}

#[test]
fn no_replicates_at_all() {
    let random = &mut StdRng::seed_from_u64(2);
    let query = spectrum(random, 900.0);
    assert_exact(library(8000, u32::MAX, || spectrum(random, 900.0)), &query);
}

/// The small libraries are searched through their postings. The large one has too many for that.
#[test]
fn fifty_peaks_within_one_tolerance() {
    let random = &mut StdRng::seed_from_u64(3);
    for (count, peptides) in [(40, 3), (40, u32::MAX), (300, 100), (3000, u32::MAX)] {
        // Each peak is heavier than the one before, and so reads the same lines again.
        let mut query = spectrum(random, 0.02);
        query.intensity = query.mz.iter().map(|mz| mz - 500.0).collect();
        assert_exact(library(count, peptides, || spectrum(random, 0.02)), &query);
    }
}

/// Their postings would be the same word, and the query reaches only the second.
#[test]
fn two_equal_peaks_in_one_bin() {
    let mut one = spectrum(&mut StdRng::seed_from_u64(6), 900.0);
    one.mz[..2].copy_from_slice(&[1600.002, 1600.005]);
    one.intensity[..2].fill(4.0);
    let query = Spectrum { mz: vec![1600.024], intensity: vec![1.0], ..one.clone() };
    assert_exact(library(1, 1, || one.clone()), &query);
}

/// A posting has only the low bits of its group. Here most lists have a few postings in thousands of
/// groups, and the queries look for the peaks of spectra that lie 2,048 groups from their windows.
#[test]
fn narrow_windows_in_sheets_of_thousands_of_groups() {
    let (random, mut precursors) = (&mut StdRng::seed_from_u64(4), 0..);
    let deposits = [library(9000, u32::MAX, || {
        let precursor_mz = 500.0 + 0.0001 * f64::from(precursors.next().unwrap());
        let mut one = Spectrum { precursor_mz, ..spectrum(random, 3400.0) };
        (one.mz[0], one.mz[1]) = (175.119, 175.13 + random.random_range(0.0..0.02));
        one.mz.truncate(5);
        one.intensity.truncate(5);
        one
    })];
    let dir = tempfile::tempdir().unwrap();
    let (index, entries) = (index_of_sheets(dir.path()), &deposits[0]);
    install(&index, 1, entries);
    let query = |place: usize| {
        let other = &entries[(place + 2048 * (place % 4)) % entries.len()].spectrum;
        let precursor_mz = entries[place].spectrum.precursor_mz;
        (Query::prepare(&Spectrum { precursor_mz, ..other.clone() }), 0)
    };
    let queries: Vec<_> = (0..entries.len()).step_by(23).map(query).collect();
    let (options, brute_force) = (SearchOptions::default(), BruteForce::new(&deposits));
    let answer = |(query, _): &(Query, u32)| brute_force.search(Scope::EVERYTHING, &options, query);
    let expected: Vec<_> = queries.iter().map(answer).collect();
    for searcher in &mut searchers() {
        let hits = search(searcher, &index.snapshot(), Scope::EVERYTHING, &options, &queries);
        assert!(hits == expected);
    }
}

/// The file's checksum is made to fit, so this stands for damage to a running lab's memory.
#[test]
fn no_bytes_of_a_sheet_crash_a_search_or_forge_a_hit() {
    let mut chemistry = Chemistry::new(5);
    let entries = chemistry.deposit(400);
    search_damaged(&entries, || chemistry.query());
}

#[test]
fn no_bytes_of_a_family_crash_a_search_or_forge_a_hit() {
    let mut random = StdRng::seed_from_u64(6);
    let pattern = spectrum(&mut random, 900.0);
    let mut replicate = || {
        let intensity = pattern.intensity.iter().map(|it| it * random.random_range(0.3..1.0));
        Spectrum { intensity: intensity.collect(), ..pattern.clone() }
    };
    let entries = library(400, 1, &mut replicate);
    search_damaged(&entries, || Query::prepare(&replicate()));
}

fn search_damaged(entries: &[Entry], mut query: impl FnMut() -> Query) {
    let random = &mut StdRng::seed_from_u64(5);
    let dir = tempfile::tempdir().unwrap();
    install(&index_of_sheets(dir.path()), 1, entries);
    let read = |file: std::io::Result<fs::DirEntry>| {
        let path = file.unwrap().path();
        (fs::read(&path).unwrap(), path)
    };
    let mut files: Vec<_> = fs::read_dir(dir.path()).unwrap().map(read).collect();
    files.sort_by_key(|(bytes, _)| bytes.len());
    let (sound, path) = files.pop().unwrap();

    let (mut searchers, mut hits, mut stops) = (searchers(), 0, 0);
    for _ in 0..400 {
        let mut bytes = sound[..sound.len() - 4].to_vec();
        for _ in 0..*[1, 4, 40].choose(random).unwrap() {
            let start = random.random_range(0..bytes.len());
            let (length, byte) = (*[1, 4, 300].choose(random).unwrap(), random.random());
            let byte = *[0, 255, byte].choose(random).unwrap();
            bytes[start..].iter_mut().take(length).for_each(|old| *old = byte);
        }
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        fs::write(&path, bytes).unwrap();
        files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

        let (options, query) = (random_options(random), pack(&query()));
        let index_queries =
            [IndexQuery { query: PackedQuery::split(&query).unwrap().0, threshold: 0, bars: &[] }];
        let snapshot = index_of_sheets(dir.path()).snapshot();
        for searcher in &mut searchers {
            let check = |_, hit: HitRef<'_>| {
                let Entry { peptide, usi, spectrum, .. } = &entries[hit.index as usize];
                assert_eq!((hit.deposit, hit.precursor_mz), (1, spectrum.precursor_mz));
                assert_eq!(hit.peptide, peptide.as_bytes());
                assert_eq!(hit.usi, usi.as_deref().unwrap_or("").as_bytes());
                hits += 1;
            };
            let scope = Scope::EVERYTHING;
            if searcher
                .search(&snapshot, scope, &options, &index_queries, &mut || true, check)
                .is_err()
            {
                assert!(snapshot.is_damaged());
                stops += 1;
            }
        }
    }
    assert!(hits > 100 && stops > 100, "{hits} hits, {stops} searches stopped");
}

#[test]
fn all_matches_come_once_whether_or_not_they_fill_the_list() {
    let mut random = StdRng::seed_from_u64(1);
    let kinds = Vec::from_iter((0..40).map(|_| spectrum(&mut random, 3.0)));
    let query = Query::prepare(&kinds[0]);
    let packed = pack(&query);
    let asked =
        [IndexQuery { query: PackedQuery::split(&packed).unwrap().0, threshold: 0, bars: &[] }];
    let options = SearchOptions {
        k: u16::MAX,
        distinct: Distinct::Spectrum,
        floor: 1,
        ..SearchOptions::default()
    };
    for count in [300, 1999, 2000, 2001, 7000] {
        let deposits = [library(count, 9, || kinds.choose(&mut random).unwrap().clone())];
        let expected = BruteForce::new(&deposits).search(Scope::EVERYTHING, &options, &query);
        assert_eq!(expected.len(), count as usize);
        let dir = tempfile::tempdir().unwrap();
        for index in [index_of_sheets(dir.path()), Index::in_memory()] {
            install(&index, 1, &deposits[0]);
            for searcher in &mut searchers() {
                let mut hits = Vec::<Hit>::new();
                let emit = |_, hit: HitRef<'_>| hits.push(hit.into());
                searcher
                    .all_matches(
                        &index.snapshot(),
                        Scope::EVERYTHING,
                        &options,
                        &asked,
                        &mut || true,
                        emit,
                    )
                    .unwrap();
                hits.sort_by_key(Hit::rank);
                assert!(hits == expected, "{} hits of {count}", hits.len());
            }
        }
    }
}

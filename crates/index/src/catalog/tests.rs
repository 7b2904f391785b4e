//! Segments whose bytes are wrong although their file's checksum is right, which is also what
//! damage in memory looks like to a search.

use std::fs;

use rand::prelude::*;
use spectra::{Distinct, Entry, HitRef, PackedQuery, Query, SearchOptions, Spectrum};

use crate::{Index, IndexQuery, Scope, Searcher, Simd, Tuning, checksum};

fn entry(index: u32, random: &mut StdRng) -> Entry {
    let mz = (0..30).map(|peak| f64::from(200 + 37 * peak + random.random_range(0..2))).collect();
    let intensity = (0..30).map(|_| random.random_range(1.0..100.0)).collect();
    let precursor_mz = 500.0 + f64::from(index) * 1e-4;
    let spectrum = Spectrum { precursor_mz, charge: Some(2), mz, intensity };
    let usi = index.is_multiple_of(4).then(|| format!("mzspec:PXD000001:run:scan:{index}"));
    Entry { index, peptide: format!("PEPT{}K", index % 9), usi, spectrum }
}

#[test]
fn no_bytes_cause_a_panic_or_a_hit_that_was_never_deposited() {
    let random = &mut StdRng::seed_from_u64(1);
    let entries: Vec<Entry> = (0..60).map(|index| entry(index, random)).collect();
    let mut packed = Vec::new();
    Query::prepare(&entries[30].spectrum).pack(&mut packed);
    let index_queries =
        [IndexQuery { query: PackedQuery::split(&packed).unwrap().0, threshold: 0, bars: &[] }];
    let options = SearchOptions { k: 100, distinct: Distinct::Spectrum, ..Default::default() };
    let mut searchers = Vec::from(Simd::ALL.map(Searcher::up_to));
    searchers.push(Searcher::plain());

    for fragment_index_rows in [0, u64::MAX] {
        let tuning = Tuning { fragment_index_rows, ..Tuning::default() };
        let (mut hits, mut refusals) = (0, 0);
        for _ in 0..300 {
            let dir = tempfile::tempdir().unwrap();
            let index = Index::open_tuned(dir.path(), tuning).unwrap();
            for number in [1, 2] {
                let mut builder = index.builder();
                entries.iter().for_each(|entry| builder.push(entry));
                index.install(number, [number as u8; 32], builder.finish().unwrap()).unwrap();
            }
            let path = dir.path().join("00000000-0000000000.segment");
            let mut bytes = checksum::strip(&fs::read(&path).unwrap()).unwrap().to_vec();
            for _ in 0..random.random_range(1..20) {
                *bytes.choose_mut(random).unwrap() = random.random();
            }
            checksum::append(&mut bytes);
            fs::write(&path, bytes).unwrap();

            let index = Index::open_tuned(dir.path(), tuning).unwrap();
            for searcher in &mut searchers {
                let check = |_, hit: HitRef<'_>| {
                    let Entry { peptide, usi, spectrum, .. } = &entries[hit.index as usize];
                    assert_eq!(
                        (hit.peptide, hit.precursor_mz),
                        (peptide.as_bytes(), spectrum.precursor_mz)
                    );
                    assert_eq!(hit.usi, usi.as_deref().unwrap_or("").as_bytes());
                    assert!([1, 2].contains(&hit.deposit));
                    hits += 1;
                };
                let (snapshot, scope) = (index.snapshot(), Scope::EVERYTHING);
                if searcher
                    .search(&snapshot, scope, &options, &index_queries, &mut || true, check)
                    .is_err()
                {
                    assert!(snapshot.is_damaged() && index.merge_step().is_err());
                    refusals += 1;
                }
            }
            let _ = (index.snapshot().outline(0, true), index.snapshot().peaks_of(1, 7));
            let _ = index.merge_all();
        }
        assert!(hits > 0 && refusals > 0);
    }
}

//! Any library in a fragment index. Every kernel must give the hits of the plain scan.
//!
//! An input is three bytes of options, and then steps of four bytes. Each step changes one spectrum,
//! or adds copies of it to the library, so that replicates are alike. Its last state is the query.

use index::{Bar, Index, IndexQuery, Scope, Searcher, Simd, Tuning};
use search::PackedBatch;
use spectra::{Distinct, Entry, FragmentTolerance, Hit, Query, SearchOptions, Spectrum};

use crate::index_files::PRECURSOR_MZ;

const MAX_STEPS: usize = 1000;
const MAX_SPECTRA: usize = 500;

fn library_and_query(steps: &[[u8; 4]]) -> (Vec<Entry>, Spectrum) {
    let mut entries = Vec::new();
    let (mz, intensity) = (vec![0.0; 50], vec![0.0; 50]);
    let mut spectrum = Spectrum { precursor_mz: PRECURSOR_MZ, charge: Some(2), mz, intensity };
    for &[step, first, second, third] in steps.iter().take(MAX_STEPS) {
        let (peak, height) = (usize::from(step % 50), f64::from(third).powi(2));
        let (place, shift) = (u16::from_be_bytes([first, second]), f64::from(first.cast_signed()));
        let (mz, intensity) = (&mut spectrum.mz[peak], &mut spectrum.intensity[peak]);
        match step / 50 {
            0 | 1 => (*mz, *intensity) = (150.0 + f64::from(place) * 0.059, height),
            2 | 3 => (*mz, *intensity) = (*mz + shift / 1000.0, height),
            _ => {
                for _ in 0..usize::from(third % 20).min(MAX_SPECTRA - entries.len()) {
                    let precursor_mz = PRECURSOR_MZ + shift / 1e4;
                    let spectrum = Spectrum { precursor_mz, ..spectrum.clone() };
                    let (index, peptide) = (entries.len() as u32, format!("PEP{second}K"));
                    entries.push(Entry { index, peptide, usi: None, spectrum });
                }
            }
        }
    }
    (entries, spectrum)
}

pub fn check(bytes: &[u8]) {
    let Some((&[reach, flags, floor], steps)) = bytes.split_first_chunk() else { return };
    let options = SearchOptions {
        k: 1 + u16::from(flags >> 4),
        distinct: if flags & 1 == 0 { Distinct::Peptide } else { Distinct::Spectrum },
        fragment: match flags >> 1 & 3 {
            0 | 1 => FragmentTolerance::Da(f64::from(reach) / 1000.0),
            2 => FragmentTolerance::Da(f64::from(reach) / 100.0),
            _ => FragmentTolerance::Ppm(reach.into()),
        },
        floor: 1 + 3900 * u32::from(floor),
        ..SearchOptions::default()
    };
    let (entries, query) = library_and_query(steps.as_chunks().0);
    let folder = tempfile::tempdir().unwrap();
    let tuning = Tuning { fragment_index_rows: 0, ..Tuning::default() };
    let index = Index::open_tuned(folder.path(), tuning).unwrap();
    let mut builder = index.builder();
    entries.iter().for_each(|entry| builder.push(entry));
    index.install(1, [1; 32], builder.finish().unwrap()).unwrap();

    let (snapshot, packed) = (index.snapshot(), PackedBatch::new(&[Query::prepare(&query)]));
    if let Some(last) = entries.last() {
        assert_eq!(snapshot.peaks_of(1, last.index), Some(Query::prepare(&last.spectrum).peaks));
    }
    let bars = [Bar { peptide: b"PEP1K", score: 3922 * u32::from(floor.rotate_left(4)) }];
    let queries: Vec<_> = packed
        .iter()
        .map(|entry| IndexQuery { query: entry.query, threshold: 0, bars: &bars })
        .collect();
    let hits_of = |mut searcher: Searcher| {
        let mut hits = Vec::<Hit>::new();
        let scope = Scope::EVERYTHING;
        let outcome =
            searcher.search(&snapshot, scope, &options, &queries, &mut || true, |_, hit| {
                hits.push(hit.into())
            });
        outcome.map(|()| hits).unwrap()
    };
    let expected = hits_of(Searcher::plain());
    for limit in Simd::ALL {
        assert_eq!(hits_of(Searcher::up_to(limit)), expected, "{limit:?}");
    }
}

/// Replicates of three peptides, each a little changed from the one before. One seed has enough for a family.
pub fn seeds() -> Vec<Vec<u8>> {
    let peaks = (0..30).flat_map(|peak| [peak, peak / 2, peak % 2, 255 - 7 * peak]);
    let replicates = (0..40).flat_map(|nth| {
        [[100 + nth % 30, nth % 9, 0, 60 + nth], [40, nth, 7, 40], [200, nth, nth / 18, 1]].concat()
    });
    let steps: Vec<u8> = peaks.chain(replicates).collect();
    let family = (0..30).flat_map(|nth| [[100 + nth, nth % 3, 0, 250 - 5 * nth], [200, 0, 1, 14]]);
    let with_family = [steps.clone(), family.flatten().collect()].concat();
    let seeds = [([20, 0x90, 0], &steps), ([50, 0x25, 60], &steps), ([20, 0x90, 14], &with_family)];
    seeds.map(|(options, steps)| [&options[..], steps].concat()).into()
}

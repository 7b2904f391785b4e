//! A lab's index folder. An input is files, each a line with its name and then its bytes.

use std::fs;
use std::sync::LazyLock;

use index::{Index, IndexQuery, Scope, Searcher, Simd, Snapshot, Tuning};
use search::PackedBatch;
use spectra::{Entry, FragmentTolerance, PrecursorTolerance, Query, SearchOptions, Spectrum};

pub const PRECURSOR_MZ: f64 = 500.25;
const BETWEEN_FILES: &[u8] = b"\n<next file>\n";

fn spectrum(number: u32) -> Spectrum {
    let mz: Vec<f64> = (0..6).map(|peak| 200.1 + f64::from(peak * (50 + number % 3))).collect();
    let precursor_mz = PRECURSOR_MZ + f64::from(number) * 0.001;
    Spectrum { precursor_mz, charge: Some(2), intensity: mz.clone(), mz }
}

pub fn query() -> Query {
    Query::prepare(&spectrum(0))
}

pub fn entries(count: u32) -> impl Iterator<Item = Entry> {
    (0..count).map(|index| Entry {
        index,
        peptide: format!("PEP{}K", "A".repeat(index as usize % 4)),
        usi: (index == 1).then(|| "mzspec:PXD000001:run:scan:1".to_owned()),
        spectrum: spectrum(index),
    })
}

/// With rows, and with sheets.
fn tunings() -> [Tuning; 2] {
    [u64::MAX, 0].map(|fragment_index_rows| Tuning {
        fragment_index_rows,
        segment_spectra: 12,
        ..Tuning::default()
    })
}

fn install(index: &Index, number: u32, spectra: u32) {
    let mut builder = index.builder();
    entries(spectra).for_each(|entry| builder.push(&entry));
    index.install(number, [number as u8; 32], builder.finish().unwrap()).unwrap();
}

fn search(snapshot: &Snapshot, options: &SearchOptions, packed: &PackedBatch) {
    let entries: Vec<_> = packed
        .iter()
        .map(|entry| IndexQuery { query: entry.query, threshold: entry.threshold, bars: &[] })
        .collect();
    thread_local! {
        static SEARCHERS: std::cell::RefCell<[Searcher; 4]> = [
            Searcher::plain(),
            Searcher::up_to(Simd::None),
            Searcher::up_to(Simd::Avx2),
            Searcher::default(),
        ]
        .into();
    }
    SEARCHERS.with_borrow_mut(|searchers| {
        for searcher in searchers {
            let scope = Scope::EVERYTHING;
            let _ = searcher.search(snapshot, scope, options, &entries, &mut || true, |_, _| {});
        }
    });
}

/// For query entries and options that came off the wire.
pub fn search_sound_index(options: &SearchOptions, packed: &PackedBatch) {
    static INDEXES: LazyLock<[Index; 2]> = LazyLock::new(|| {
        tunings().map(|tuning| {
            let folder = tempfile::tempdir().unwrap();
            let index = Index::open_tuned(folder.path(), tuning).unwrap();
            install(&index, 1, 20);
            index
        })
    });
    INDEXES.iter().for_each(|index| search(&index.snapshot(), options, packed));
}

pub fn check(mut bytes: &[u8]) {
    let (folder, tuning) = (tempfile::tempdir().unwrap(), tunings()[bytes.len() % 2]);
    while !bytes.is_empty() {
        let end = bytes.windows(BETWEEN_FILES.len()).position(|window| window == BETWEEN_FILES);
        let (file, rest) = bytes.split_at(end.unwrap_or(bytes.len()));
        bytes = rest.get(BETWEEN_FILES.len()..).unwrap_or_default();
        let mut parts = file.splitn(2, |&byte| byte == b'\n');
        let (Some(name), Some(content)) = (parts.next(), parts.next()) else { continue };
        let name = String::from_utf8_lossy(name).replace('/', "_");
        let checksum = crc32fast::hash(content).to_le_bytes();
        let _ = fs::write(folder.path().join(name), [content, &checksum].concat());
    }
    let Ok(index) = Index::open_tuned(folder.path(), tuning) else { return };
    let (snapshot, packed) = (index.snapshot(), PackedBatch::new(&[query()]));
    let (precursor, fragment) = (PrecursorTolerance::Da(500.0), FragmentTolerance::Da(0.5));
    let default = SearchOptions::default;
    for options in [
        default(),
        SearchOptions { precursor, ..default() },
        SearchOptions { fragment, ..default() },
    ] {
        search(&snapshot, &options, &packed);
    }
    let _ = (snapshot.outline(0, true), snapshot.peaks_of(1, 1), index.merge_all());
}

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for (tuning, deposits) in tunings().into_iter().flat_map(|tuning| [(tuning, 1), (tuning, 2)]) {
        let folder = tempfile::tempdir().unwrap();
        let index = Index::open_tuned(folder.path(), tuning).unwrap();
        (1..=deposits).for_each(|number| install(&index, number, 10));
        // With two deposits, this leaves a merge half done.
        index.merge_step().unwrap();
        let files = fs::read_dir(folder.path()).unwrap().map(Result::unwrap).map(|file| {
            let content = fs::read(file.path()).unwrap();
            [file.file_name().as_encoded_bytes(), b"\n", &content[..content.len() - 4]].concat()
        });
        seeds.push(files.collect::<Vec<_>>().join(BETWEEN_FILES));
    }
    seeds
}

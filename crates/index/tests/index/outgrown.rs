//! An index that has outgrown the memory gives the same answers from the disk, or none.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use proptest::prelude::{ProptestConfig, any, proptest};
use rand::prelude::*;
use spectra::{Distinct, Entry, Hit, PackedQuery, PrecursorTolerance, SearchOptions};
use spectramesh_index::{Error, Index, IndexQuery, Room, Scope, Searcher, Stopped, Tuning};
use tempfile::{TempDir, tempdir};

use crate::exactness::check_a_lab;
use crate::fixture::{BruteForce, Chemistry, install, pack, search};

const SMALL: Tuning = Tuning {
    run_bytes: 100_000,
    fragment_index_rows: 0,
    segment_spectra: 1024,
    disk_group_spectra: 256,
    disk_file_spectra: 4096,
    disk_search_pairs: 1000,
};

/// One that is full now and then, so that a build can outgrow it at any step.
fn fickle_room(seed: u64) -> Room {
    let turn = Arc::new(AtomicU32::new(0));
    let toss = move || seed.rotate_right(turn.fetch_add(1, Relaxed)) & 1;
    let again = toss.clone();
    let check = move || if toss() == 0 { Ok(()) } else { Err("full".to_owned()) };
    Room::new(check).or_disk(move || Ok(again()))
}

proptest! {
    #![proptest_config(ProptestConfig { max_shrink_iters: 0, ..ProptestConfig::default() })]

    #[test]
    fn answers_equal_brute_force_wherever_the_segments_are(seed in any::<u64>()) {
        check_a_lab(seed, fickle_room(seed));
    }
}

struct Lab {
    dir: TempDir,
    index: Index,
    deposits: Vec<Vec<Entry>>,
    /// The bytes that it may still have in memory.
    spare: Arc<AtomicU64>,
}

fn open(dir: &Path, spare: &Arc<AtomicU64>) -> Index {
    let (mut index, spare) = (Index::open_tuned(dir, SMALL).unwrap(), spare.clone());
    index.keep_within(Room::new(|| Err("full".into())).or_disk(move || Ok(spare.load(Relaxed))));
    index
}

impl Lab {
    /// All on the disk.
    fn new(entries: u32) -> Lab {
        let (dir, spare, mut chemistry) = (tempdir().unwrap(), Arc::default(), Chemistry::new(1));
        let (index, deposits) =
            (open(dir.path(), &spare), Vec::from_iter((0..3).map(|_| chemistry.deposit(entries))));
        let bulk = index.bulk(&[1, 2, 3]);
        let mut sorters = vec![bulk.sorter(), bulk.sorter()];
        for (entries, number) in deposits.iter().zip(1..) {
            entries.iter().for_each(|entry| sorters[number as usize % 2].push(number, entry));
        }
        let held = [1, 2, 3].map(|it| (it, [it as u8; 32], [0; 16], [entries.into(), 0]));
        bulk.install(sorters, &held, 2).unwrap();
        assert!(index.snapshot().is_outgrown() && index.snapshot().bytes() == 0);
        Lab { dir, index, deposits, spare }
    }

    fn assert_exact(&self, without: &[u32]) {
        let (mut chemistry, options) = (Chemistry::new(1), SearchOptions::default());
        let queries = Vec::from_iter((0..30).map(|_| (chemistry.query(), 0)));
        let (brute_force, kept) =
            (BruteForce::new(&self.deposits), Scope { without, ..Scope::EVERYTHING });
        let expected =
            Vec::from_iter(queries.iter().map(|it| brute_force.search(kept, &options, &it.0)));
        assert!(expected.iter().any(|hits| !hits.is_empty()));
        let snapshot = self.index.snapshot();
        assert!(
            search(&mut Searcher::default(), &snapshot, Scope::EVERYTHING, &options, &queries)
                == expected
        );
    }

    fn segment_files(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.dir.path()).unwrap().map(|file| file.unwrap().path());
        files.filter(|file| file.extension().is_some_and(|it| it == "segment")).collect()
    }
}

/// Of any charge and precursor, so that it reads every piece.
fn all_matches(index: &Index) -> Result<(Vec<Hit>, spectra::Query, SearchOptions), Stopped> {
    let mut chemistry = Chemistry::new(1);
    let query =
        std::iter::repeat_with(|| chemistry.query()).find(|it| it.peaks.positions().len() > 20);
    let query = spectra::Query { charge: 0, ..query.unwrap() };
    let (precursor, distinct) = (PrecursorTolerance::Da(500.0), Distinct::Spectrum);
    let options = SearchOptions { k: u16::MAX, precursor, distinct, ..SearchOptions::default() };
    let (packed, mut hits) = (pack(&query), Vec::<Hit>::new());
    let asked =
        [IndexQuery { query: PackedQuery::split(&packed).unwrap().0, threshold: 0, bars: &[] }];
    let (snapshot, scope) = (index.snapshot(), Scope::EVERYTHING);
    Searcher::default().all_matches(
        &snapshot,
        scope,
        &options,
        &asked,
        &mut || true,
        |_, hit| hits.push(hit.into()),
    )?;
    hits.sort_by_key(Hit::rank);
    Ok((hits, query, options))
}

#[test]
fn sightings_outlines_and_peaks_come_from_the_disk_too() {
    let lab = Lab::new(4000);
    let (hits, query, options) = all_matches(&lab.index).unwrap();
    assert!(hits.len() > 2000, "{} matches do not fill a list", hits.len());
    assert!(hits == BruteForce::new(&lab.deposits).search(Scope::EVERYTHING, &options, &query));

    let in_memory = Index::in_memory();
    lab.deposits.iter().zip(1..).for_each(|(entries, number)| install(&in_memory, number, entries));
    let [ours, theirs] = [&lab.index, &in_memory].map(Index::snapshot);
    assert!(ours.outline(1, true).unwrap() == theirs.outline(1, true).unwrap());
    assert_eq!(ours.peaks_of(2, 77).unwrap(), theirs.peaks_of(2, 77).unwrap());
}

#[test]
fn it_restarts_without_memory_forgets_a_deposit_and_returns_to_memory() {
    let mut lab = Lab::new(2000);
    assert!(Index::bytes_to_open(lab.dir.path()) < 100_000);
    lab.index = open(lab.dir.path(), &lab.spare);
    assert_eq!((lab.index.snapshot().bytes(), lab.index.eager_merge_step().unwrap()), (0, false));
    lab.assert_exact(&[]);

    // A search keeps the files that a merge removes under it.
    let (before, options) = (lab.index.snapshot(), SearchOptions::default());
    let queries = [(Chemistry::new(1).query(), 0)];
    let ask = || search(&mut Searcher::default(), &before, Scope::EVERYTHING, &options, &queries);
    let answer = ask();
    while lab.index.purge_step(&[[2; 32]].into()).unwrap() {}
    assert!(ask() == answer && lab.index.snapshot().bytes() == 0);
    lab.assert_exact(&[2]);

    lab.spare.store(1 << 30, Relaxed);
    while lab.index.snapshot().is_outgrown() {
        assert!(lab.index.eager_merge_step().unwrap());
        lab.assert_exact(&[2]);
    }
    assert!(lab.index.snapshot().has_sheets());
}

#[test]
fn a_changed_or_missing_byte_stops_the_search_and_is_reported() {
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..20 {
        let (lab, alarms) = (Lab::new(700), Arc::new(AtomicU32::new(0)));
        let counted = alarms.clone();
        lab.index.on_damage(move || _ = counted.fetch_add(1, Relaxed));
        let path = lab.segment_files().choose(&mut random).unwrap().clone();
        let (bytes, file) =
            (fs::read(&path).unwrap(), fs::File::options().write(true).open(path).unwrap());
        // The last bytes are the table, which was read at the start.
        let place = random.random_range(0..bytes.len() - 1000);
        match round % 5 {
            0 => file.set_len(place as u64).unwrap(),
            _ => file.write_all_at(&[bytes[place] ^ 1], place as u64).unwrap(),
        }
        match round % 2 {
            0 => assert!(all_matches(&lab.index).is_err()),
            _ => assert!(matches!(lab.index.scrub(|| ()), Err(Error::Damaged(_)))),
        }
        assert!(
            alarms.load(Relaxed) > 0 && matches!(lab.index.merge_step(), Err(Error::Damaged(_)))
        );
        assert_eq!(open(lab.dir.path(), &lab.spare).deposits(), []);
    }
}

#[test]
fn removed_files_are_still_searched_and_the_scrub_writes_them_again() {
    let mut lab = Lab::new(700);
    let files = lab.segment_files();
    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    lab.assert_exact(&[]);
    assert_eq!(lab.index.scrub(|| ()).unwrap().repaired_files, files.len() as u64);
    lab.index = open(lab.dir.path(), &lab.spare);
    lab.assert_exact(&[]);
}

#[test]
fn an_index_without_files_or_without_room_to_work_says_that_it_is_full() {
    let (dir, full) = (tempdir().unwrap(), || Room::new(|| Err("full".into())));
    let cases = [
        (Index::in_memory(), full().or_disk(|| Ok(0))),
        (Index::open(dir.path()).unwrap(), full().or_disk(|| Err("far too full".into()))),
    ];
    for (index, room) in cases {
        assert!(matches!(index.builder_within(room).finish(), Err(Error::NoRoom(_))));
    }
}

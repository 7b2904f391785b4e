//! Crashes, damage and failing disks leave each deposit whole or absent.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use spectra::{Distinct, Entry, Outline, Query, SearchOptions};
use spectramesh_index::{Error, Index, Scope, Searcher, Tuning};
use tempfile::{TempDir, tempdir};

use crate::fixture::{BruteForce, Chemistry, install, search};

const SEED: u64 = 1;
/// Several runs to a deposit, several segments to a layer, and both layouts.
const TINY: Tuning = Tuning {
    run_bytes: 20_000,
    fragment_index_rows: 0,
    segment_spectra: 256,
    disk_group_spectra: 256,
    disk_file_spectra: 4096,
    disk_search_pairs: 1000,
};
const TINY_ROWS: Tuning = Tuning { fragment_index_rows: u64::MAX, ..TINY };

fn lab(deposits: u32, entries: u32) -> (TempDir, Index, Vec<Vec<Entry>>) {
    tuned_lab(Tuning::default(), deposits, entries)
}

fn tuned_lab(tuning: Tuning, deposits: u32, entries: u32) -> (TempDir, Index, Vec<Vec<Entry>>) {
    let (dir, mut chemistry) = (tempdir().unwrap(), Chemistry::new(SEED));
    let index = Index::open_tuned(dir.path(), tuning).unwrap();
    let deposits: Vec<_> = (0..deposits).map(|_| chemistry.deposit(entries)).collect();
    deposits.iter().zip(1..).for_each(|(entries, number)| install(&index, number, entries));
    (dir, index, deposits)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
}

type Contents = BTreeMap<PathBuf, Vec<u8>>;

fn contents(dir: &Path) -> Contents {
    let read = |path: PathBuf| (path.file_name().unwrap().into(), fs::read(path).unwrap());
    files(dir).into_iter().map(read).collect()
}

fn folder_with(contents: &Contents) -> TempDir {
    let dir = tempdir().unwrap();
    contents.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    dir
}

fn is_segment(path: &Path) -> bool {
    path.extension().unwrap() == "segment"
}

fn segment_bytes(dir: &Path) -> u64 {
    let segments = files(dir).into_iter().filter(|path| is_segment(path));
    segments.map(|path| path.metadata().unwrap().len()).sum()
}

fn numbers(index: &Index) -> Vec<u32> {
    index.deposits().into_iter().map(|(number, _)| number).collect()
}

fn assert_exact(index: &Index, deposits: &[Vec<Entry>]) {
    assert_eq!(index.snapshot().spectra(), deposits.iter().map(|one| one.len() as u64).sum());
    let (mut chemistry, brute_force) = (Chemistry::new(SEED), BruteForce::new(deposits));
    let options = SearchOptions { k: 100, distinct: Distinct::Spectrum, ..Default::default() };
    let queries: Vec<_> = (0..10).map(|_| (chemistry.query(), 0)).collect();
    let hits =
        search(&mut Searcher::default(), &index.snapshot(), Scope::EVERYTHING, &options, &queries);
    for (query, _) in &queries {
        let candidates = index.snapshot().candidates(&options, query.key, query.charge);
        assert_eq!(candidates, brute_force.candidates(&options, query).count() as u64);
    }
    assert!(hits.iter().any(|hits| !hits.is_empty()));
    for ((query, _), hits) in queries.iter().zip(hits) {
        assert_eq!(hits, brute_force.search(Scope::EVERYTHING, &options, query));
    }
}

#[test]
fn a_restart_keeps_what_was_installed_and_nothing_that_was_only_staged() {
    let (dir, index, deposits) = lab(3, 200);
    let mut builder = index.builder();
    builder.push(&deposits[0][0]);
    // As in a crash, nothing tidies up.
    std::mem::forget(builder.finish().unwrap());
    let index = Index::open(dir.path()).unwrap();
    assert_eq!(index.deposits(), [(1, [1; 32]), (2, [2; 32]), (3, [3; 32])]);
    assert_eq!(files(dir.path()).len(), 2 * 3);
    assert_exact(&index, &deposits);
}

#[test]
fn a_large_deposit_is_sorted_in_runs_and_divided_into_segments() {
    for tuning in [TINY, TINY_ROWS] {
        let (dir, index, deposits) = tuned_lab(tuning, 1, 3000);
        assert!(files(dir.path()).len() > 5);
        assert_exact(&index, &deposits);
        assert_exact(&Index::open(dir.path()).unwrap(), &deposits);
    }
}

#[test]
fn any_changed_byte_and_any_truncation_is_found() {
    let (dir, index, _) = lab(1, 2);
    drop(index);
    let sound = contents(dir.path());
    let restore =
        || sound.iter().for_each(|(name, all)| fs::write(dir.path().join(name), all).unwrap());
    for (name, whole) in &sound {
        for place in 0..whole.len() {
            let mut changed = whole.clone();
            changed[place] ^= 0x10;
            for damaged in [&changed[..], &whole[..place]] {
                restore();
                fs::write(dir.path().join(name), damaged).unwrap();
                assert_eq!(numbers(&Index::open(dir.path()).unwrap()), [], "at byte {place}");
            }
        }
    }
    restore();
    assert_eq!(numbers(&Index::open(dir.path()).unwrap()), [1]);
}

#[test]
fn a_whole_file_of_another_layer_is_not_taken_under_any_name() {
    // The same names and counts, as after a restart or at another node, and other spectra.
    let (dir, _, mut deposits) = lab(2, 200);
    let (other_dir, other, _) = lab(0, 0);
    deposits.reverse();
    deposits.iter().zip(1..).for_each(|(entries, number)| install(&other, number, entries));
    deposits.reverse();
    let (sound, foreign) = (contents(dir.path()), contents(other_dir.path()));
    for name in sound.keys() {
        for bytes in sound.values().chain(foreign.values()).filter(|one| **one != sound[name]) {
            let dir = folder_with(&sound);
            fs::write(dir.path().join(name), bytes).unwrap();
            let index = Index::open(dir.path()).unwrap();
            assert_eq!(numbers(&index).len(), 1, "{name:?}");
            deposits.iter().zip(1..).for_each(|(entries, number)| install(&index, number, entries));
            assert_exact(&index, &deposits);
        }
    }
}

/// What the folder may hold after a crash between two of its states: new files come first, the
/// header before the segment, and then the old ones go.
fn crashes_between(before: &Contents, after: &Contents) -> Vec<Contents> {
    let (mut state, mut crashes) = (before.clone(), Vec::new());
    let mut new: Vec<_> = after.iter().filter(|(name, _)| !before.contains_key(*name)).collect();
    new.sort_by_key(|(name, _)| is_segment(name));
    for (name, bytes) in new {
        for length in [bytes.len() / 2, bytes.len()] {
            state.insert(name.clone(), bytes[..length].to_vec());
            crashes.push(state.clone());
        }
    }
    for name in before.keys().filter(|name| !after.contains_key(*name)) {
        state.remove(name);
        crashes.push(state.clone());
    }
    crashes
}

#[test]
fn a_crash_at_any_step_of_a_merge_leaves_each_deposit_once_and_the_merge_goes_on() {
    for tuning in [TINY, TINY_ROWS] {
        let (dir, index, deposits) = tuned_lab(tuning, 3, 600);
        let (mut before, mut steps) = (contents(dir.path()), 0);
        while index.merge_step().unwrap() {
            assert_exact(&index, &deposits);
            let after = contents(dir.path());
            for crash in crashes_between(&before, &after) {
                let dir = folder_with(&crash);
                let index = Index::open_tuned(dir.path(), tuning).unwrap();
                assert_eq!(numbers(&index), [1, 2, 3]);
                assert_eq!(segment_bytes(dir.path()), index.snapshot().bytes());
                assert_exact(&index, &deposits);
                while index.merge_step().unwrap() {}
                assert_eq!(index.snapshot().layer_sizes(), [1800]);
                assert_exact(&index, &deposits);
            }
            (before, steps) = (after, steps + 1);
        }
        assert!(steps > 3);
    }
}

#[test]
fn whichever_file_a_merge_under_way_loses_no_deposit_is_held_in_part() {
    let (dir, index, deposits) = tuned_lab(TINY_ROWS, 3, 600);
    while index.merge_step().unwrap() {
        let sound = contents(dir.path());
        for lost in sound.keys() {
            let dir = folder_with(&sound);
            fs::remove_file(dir.path().join(lost)).unwrap();
            let index = Index::open(dir.path()).unwrap();
            deposits.iter().zip(1..).for_each(|(entries, number)| install(&index, number, entries));
            assert_exact(&index, &deposits);
        }
    }
}

#[test]
fn a_merge_needs_little_more_room_than_the_index() {
    let (dir, index, _) = tuned_lab(TINY_ROWS, 0, 0);
    let mut entries = Chemistry::new(SEED).deposit(8000);
    // The copies of one precursor cannot be parted, and this chemistry makes thousands.
    entries
        .iter_mut()
        .for_each(|entry| entry.spectrum.precursor_mz += f64::from(entry.index) / 100.0);
    [1, 2].into_iter().for_each(|number| install(&index, number, &entries));
    let before = index.snapshot().bytes();
    while index.merge_step().unwrap() {
        assert_eq!(segment_bytes(dir.path()), index.snapshot().bytes());
        assert!(index.snapshot().bytes() < before + before / 10);
    }
    assert_eq!(index.snapshot().layer_sizes(), [16_000]);
}

#[test]
fn a_merge_that_is_due_may_not_wait_from_before_its_first_step_until_after_its_last() {
    let (_dir, index, _) = tuned_lab(Tuning { segment_spectra: 128, ..Tuning::default() }, 3, 400);
    let mut steps = 0;
    while !index.snapshot().merging_may_wait() {
        assert!(index.merge_step().unwrap());
        steps += 1;
    }
    assert!(steps > 3 && !index.merge_step().unwrap());
}

#[test]
fn a_purged_deposit_leaves_no_trace_and_the_others_stay_searchable() {
    const SECRET: &str = "WITHDRAWNK";
    // From a layer of its own, from the middle of a merge, and from a merged layer.
    for (tuning, merge_steps) in [(TINY, 0), (TINY, 2), (TINY_ROWS, 2), (TINY, 100)] {
        let (dir, index, deposits) = tuned_lab(tuning, 2, 600);
        let rename = |entry: &Entry| Entry { peptide: SECRET.to_owned(), ..entry.clone() };
        install(&index, 3, &deposits[0].iter().map(rename).collect::<Vec<_>>());
        for _ in 0..merge_steps {
            index.merge_step().unwrap();
        }
        let has_trace = || {
            let has =
                |bytes: &Vec<u8>| bytes.windows(SECRET.len()).any(|it| it == SECRET.as_bytes());
            contents(dir.path()).values().any(has)
        };
        assert!(has_trace());

        let (options, query) = (SearchOptions::default(), Query::prepare(&deposits[0][0].spectrum));
        let scope = Scope { without: &[3], ..Scope::EVERYTHING };
        let expected = [BruteForce::new(&deposits).search(scope, &options, &query)];
        let queries = [(query, 0)];
        while index.purge_step(&[[3; 32]].into()).unwrap() {
            let restarted = Index::open(folder_with(&contents(dir.path())).path()).unwrap();
            for snapshot in [index.snapshot(), restarted.snapshot()] {
                let hits = search(&mut Searcher::default(), &snapshot, scope, &options, &queries);
                assert_eq!(hits, expected);
            }
        }
        assert!(!has_trace());
        assert_eq!(numbers(&index), [1, 2]);
        assert_exact(&index, &deposits);

        // A directory that went back may give the number out again.
        let deposits = [&deposits[..], &deposits[..1]].concat();
        install(&index, 3, &deposits[2]);
        index.merge_all().unwrap();
        assert_exact(&index, &deposits);
    }
}

#[test]
fn a_purge_fails_for_as_long_as_a_file_with_the_deposit_cannot_be_removed() {
    // What first meets the fault: the purge itself, or an earlier merge, clearing or restart.
    let firsts: [fn(Index, &Path) -> Index; 4] = [
        |index, _| index,
        |index, _| index.merge_all().map(|()| index).unwrap(),
        |index, _| (index.clear(), index).1,
        |_, dir| Index::open(dir).unwrap(),
    ];
    for first in firsts {
        let (dir, index, _) = lab(2, 200);
        let segment = files(dir.path()).into_iter().find(|path| is_segment(path)).unwrap();
        // Not even root can unlink a folder.
        fs::remove_file(&segment).and_then(|()| fs::create_dir(&segment)).unwrap();
        let index = first(index, dir.path());
        let purge = || -> Result<(), Error> {
            while index.purge_step(&[[1; 32]].into())? {}
            Ok(())
        };
        assert!(purge().is_err() && purge().is_err());

        fs::remove_dir(&segment).and_then(|()| fs::write(&segment, "its spectra")).unwrap();
        purge().unwrap();
        assert!(!segment.exists());
    }
}

#[test]
fn a_failing_disk_refuses_new_files_and_keeps_the_index_searchable() {
    let (dir, index, mut deposits) = lab(2, 200);
    deposits.push(deposits[0].clone());
    let mut builder = index.builder();
    deposits[2].iter().for_each(|entry| builder.push(entry));
    let staged = builder.finish().unwrap();

    // A file in the folder's place makes every write fail.
    fs::remove_dir_all(dir.path()).and_then(|()| fs::write(dir.path(), [])).unwrap();
    assert!(matches!(index.builder().finish(), Err(Error::Io { .. })));
    assert!(matches!(index.merge_step(), Err(Error::Io { .. })));
    index.install(3, [3; 32], staged).unwrap();
    assert_exact(&index, &deposits);
    fs::remove_file(dir.path()).unwrap();
}

#[test]
fn damage_to_files_reaches_no_answer_and_no_merge_and_a_scrub_repairs_it() {
    let (dir, index, deposits) = tuned_lab(TINY, 2, 600);
    let sound = contents(dir.path());
    let spoil = || {
        let files = files(dir.path());
        let open = |nth: usize| fs::File::options().write(true).open(&files[nth]).unwrap();
        open(0).write_all_at(b"bit rot", 3000).unwrap();
        open(1).set_len(100).unwrap();
        fs::remove_file(files.last().unwrap()).unwrap();
    };
    spoil();
    assert_exact(&index, &deposits);
    assert_eq!(index.scrub(|| ()).unwrap().repaired_files, 3);
    assert_eq!(index.scrub(|| ()).unwrap().repaired_files, 0);
    assert!(contents(dir.path()) == sound);

    spoil();
    index.merge_all().unwrap();
    assert_exact(&Index::open(dir.path()).unwrap(), &deposits);
}

#[test]
fn the_files_of_version_0_1_are_cleared_away() {
    let names = ["00000007.segment", "00000008.draft"];
    let dir = folder_with(&names.map(|name| (name.into(), vec![7; 500])).into());
    assert!(numbers(&Index::open(dir.path()).unwrap()).is_empty() && files(dir.path()).is_empty());
}

/// The lab then builds them again from its log.
#[test]
fn the_segments_of_an_earlier_format_are_cleared_away() {
    let (dir, index, _) = lab(1, 200);
    drop(index);
    let mut earlier = contents(dir.path());
    for bytes in earlier.values_mut().filter(|bytes| !bytes.starts_with(b"SpectraMesh layer")) {
        // The version, eight bytes of magic, and the checksum.
        let end = bytes.len() - 4;
        bytes[end - 12] -= 1;
        let checksum = crc32fast::hash(&bytes[..end]);
        bytes[end..].copy_from_slice(&checksum.to_le_bytes());
    }
    let dir = folder_with(&earlier);
    assert!(numbers(&Index::open(dir.path()).unwrap()).is_empty() && files(dir.path()).is_empty());
}

#[test]
fn a_number_keeps_its_content_until_the_index_is_cleared() {
    let (dir, index, deposits) = lab(1, 200);
    install(&index, 1, &deposits[0]);
    let outcome = index.install(1, [9; 32], index.builder().finish().unwrap());
    assert!(matches!(outcome, Err(Error::NumberTaken(1))));
    assert_exact(&index, &deposits);

    let before = index.snapshot();
    index.clear();
    assert!(numbers(&index).is_empty() && files(dir.path()).is_empty());
    let peaks = Query::prepare(&deposits[0][17].spectrum).peaks;
    assert_eq!(before.peaks_of(1, 17), Some(peaks));
}

#[test]
fn deposits_installed_during_merges_are_kept() {
    let (dir, index, _) = lab(0, 0);
    let mut chemistry = Chemistry::new(SEED);
    let deposits: Vec<_> = (0..60).map(|_| chemistry.deposit(50)).collect();
    std::thread::scope(|threads| {
        let installer = threads.spawn(|| {
            deposits.iter().zip(1..).for_each(|(entries, number)| install(&index, number, entries));
        });
        while index.merge_step().unwrap() || !installer.is_finished() {}
    });
    assert_exact(&index, &deposits);
    assert_exact(&Index::open(dir.path()).unwrap(), &deposits);
}

#[test]
fn an_outline_speaks_for_exactly_the_later_deposits() {
    let (_dir, index, deposits) = lab(3, 4);
    for _ in ["apart", "merged"] {
        for (after, with_summary) in [(0, false), (0, true), (2, false), (2, true), (3, true)] {
            let mut expected = Outline::new(with_summary);
            for entry in deposits[after..].iter().flatten() {
                let Query { key, charge, peaks } = Query::prepare(&entry.spectrum);
                expected.add(key, charge, || peaks);
            }
            assert_eq!(index.snapshot().outline(after as u32, with_summary).unwrap(), expected);
        }
        index.merge_all().unwrap();
    }
}

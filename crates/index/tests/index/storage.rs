//! Crashes, damage and failing disks leave each deposit whole or absent.

use std::fs;
use std::path::{Path, PathBuf};

use spectra::{Distinct, Entry, Outline, Query, SearchOptions};
use spectramesh_index::{Error, Index, Scope, Searcher, Tuning};
use tempfile::{TempDir, tempdir};

use crate::fixture::{BruteForce, Chemistry, install, search};

const SEED: u64 = 1;

fn lab(deposits: u32, entries: u32) -> (TempDir, Index, Vec<Vec<Entry>>) {
    let (dir, mut chemistry) = (tempdir().unwrap(), Chemistry::new(SEED));
    let index = Index::open(dir.path()).unwrap();
    let deposits: Vec<_> = (0..deposits).map(|_| chemistry.deposit(entries)).collect();
    deposits.iter().zip(1..).for_each(|(entries, number)| install(&index, number, entries));
    (dir, index, deposits)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let mut files: Vec<_> = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path()).collect();
    files.sort();
    files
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
    assert_eq!(files(dir.path()).len(), 3);
    assert_exact(&index, &deposits);
}

#[test]
fn a_deposit_larger_than_the_builders_memory_is_sorted_on_disk() {
    let dir = tempdir().unwrap();
    let tuning = Tuning { run_bytes: 20_000, ..Tuning::default() };
    let index = Index::open_tuned(dir.path(), tuning).unwrap();
    let deposits = [Chemistry::new(SEED).deposit(3000)];
    let mut builder = index.builder();
    deposits[0].iter().for_each(|entry| builder.push(entry));
    assert!(files(dir.path()).len() > 5);
    index.install(1, [1; 32], builder.finish().unwrap()).unwrap();
    assert_eq!(files(dir.path()).len(), 1);
    assert_exact(&index, &deposits);
}

#[test]
fn any_changed_byte_and_any_truncation_is_found() {
    let (dir, index, _) = lab(1, 2);
    drop(index);
    let path = files(dir.path()).remove(0);
    let whole = fs::read(&path).unwrap();
    for place in 0..whole.len() {
        let mut changed = whole.clone();
        changed[place] ^= 0x10;
        for damaged in [&changed[..], &whole[..place]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(numbers(&Index::open(dir.path()).unwrap()), [], "at byte {place}");
        }
    }
    fs::write(&path, whole).unwrap();
    assert_eq!(numbers(&Index::open(dir.path()).unwrap()), [1]);
}

#[test]
fn a_crash_at_any_step_of_a_merge_leaves_each_deposit_once() {
    let (dir, index, deposits) = lab(3, 200);
    let read_all = || files(dir.path()).into_iter().map(|path| (fs::read(&path).unwrap(), path));
    let inputs: Vec<_> = read_all().collect();
    assert!(index.merge_step().unwrap() && !index.merge_step().unwrap());
    let [(merged, merged_path)] = &read_all().collect::<Vec<_>>()[..] else { panic!("one file") };
    drop(index);

    // The output's name and length, and the inputs that remain.
    let (draft_path, half) = (merged_path.with_extension("draft"), merged.len() / 2);
    let mut crashes = vec![(&draft_path, half, 3), (&draft_path, merged.len(), 3)];
    crashes.push((merged_path, half, 3));
    crashes.extend((0..=3).map(|inputs_left| (merged_path, merged.len(), inputs_left)));
    for (path, length, inputs_left) in crashes {
        files(dir.path()).iter().for_each(|file| fs::remove_file(file).unwrap());
        fs::write(path, &merged[..length]).unwrap();
        inputs[..inputs_left].iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let index = Index::open(dir.path()).unwrap();
        assert_eq!(numbers(&index), [1, 2, 3]);
        assert_eq!(files(dir.path()).len(), index.snapshot().segment_rows().len());
        assert_exact(&index, &deposits);
    }
}

#[test]
fn a_failing_disk_refuses_new_files_and_keeps_the_index_searchable() {
    let (dir, index, mut deposits) = lab(2, 200);
    deposits.push(deposits[0].clone());
    let mut builder = index.builder();
    deposits[2].iter().for_each(|entry| builder.push(entry));
    let staged = builder.finish().unwrap();

    fs::remove_dir_all(dir.path()).unwrap();
    assert!(matches!(index.builder().finish(), Err(Error::Io { .. })));
    assert!(matches!(index.merge_step(), Err(Error::Io { .. })));
    index.install(3, [3; 32], staged).unwrap();
    assert_exact(&index, &deposits);
}

#[test]
fn a_merge_does_not_launder_damage() {
    use std::os::unix::fs::FileExt;
    let (dir, index, _) = lab(2, 200);
    let file = fs::File::options().write(true).open(&files(dir.path())[0]).unwrap();
    file.write_all_at(b"bit rot", 3000).unwrap();
    assert!(matches!(index.merge_step(), Err(Error::Damaged { .. })));
    assert_eq!(numbers(&Index::open(dir.path()).unwrap()), [2]);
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
            assert_eq!(index.snapshot().outline(after as u32, with_summary), expected);
        }
        index.merge_all().unwrap();
    }
}

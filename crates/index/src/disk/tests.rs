use std::fs;
use std::os::unix::fs::FileExt;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use spectra::{FragmentTolerance, PrecursorTolerance, Query, SearchOptions, score};

use super::*;

fn key(number: u32) -> DepositKey {
    ([number as u8; 32], [7; 16])
}

fn tuning(disk_group_spectra: usize) -> Tuning {
    Tuning { disk_group_spectra, disk_file_spectra: 2000, ..Tuning::default() }
}

fn add(index: &DiskIndex, number: u32, spectra: &[Query]) {
    let mut builder = index.builder();
    spectra.iter().zip(0..).for_each(|(spectrum, nth)| builder.push_prepared(nth, spectrum));
    builder.finish(key(number)).unwrap().into_iter().for_each(|it| index.add(it).unwrap());
}

fn search(
    index: &DiskIndex,
    numbers: &[u32],
    options: &SearchOptions,
    query: &Query,
) -> std::result::Result<Vec<DiskMatch>, DiskSearchError> {
    let (scope, mut found) = (index.scope(numbers.iter().map(|&it| (key(it), it)))?, Vec::new());
    scope.all_matches(options, query, &mut || true, |one| found.push(one))?;
    found.sort_by_key(|it| (it.deposit, it.index));
    Ok(found)
}

fn is_candidate(options: &SearchOptions, query: &Query, held: &Query) -> bool {
    let mut options = options.clone();
    let charge = match (query.charge, held.charge) {
        (0, 0) => {
            options.isotope_errors.retain(|error| *error == 0);
            1
        }
        (charge, 0) | (0, charge) => charge,
        (own, its) if own == its => own,
        _ => return false,
    };
    options.windows(query.key, charge).any(|window| window.contains(&held.key))
}

/// Peaks crowd at a few positions, far apart, so that they compete for partners and fill pages.
fn spectrum() -> impl Strategy<Value = Query> {
    let position = (select(&[150_000, 150_400, 151_000, 900_000, 3_999_950][..]), 0..4u32);
    let peak = (position.prop_map(|(at, step)| at + 15 * step), select(&[26, 90, 255][..]));
    let key = (0..5u32, 0..3u32).prop_map(|(step, off)| 60_000_000 + step * 50_167 + off * 900);
    let peaks = prop_oneof![4 => vec(peak.clone(), 0..9), 1 => vec(peak, 50)];
    (key, select(&[0, 2, 2, 3][..]), peaks).prop_map(|(key, charge, mut peaks)| {
        peaks.sort_unstable();
        Query { key, charge, peaks: peaks.into_iter().collect() }
    })
}

fn options() -> impl Strategy<Value = SearchOptions> {
    let precursors = vec![PrecursorTolerance::Ppm(20.0), PrecursorTolerance::Da(0.6)];
    let mut fragments = [0.0, 0.02, 0.5, 1.0].map(FragmentTolerance::Da).to_vec();
    fragments.push(FragmentTolerance::Ppm(20.0));
    let floors = prop_oneof![Just(score::PERFECT), Just(1), 500_000..950_000u32, Just(700_000)];
    let errors = subsequence(vec![-2, -1, 0, 1, 2], 1..=5);
    (select(precursors), select(fragments), errors, floors).prop_map(
        |(precursor, fragment, errors, floor)| {
            let isotope_errors = errors.into();
            SearchOptions { precursor, fragment, isotope_errors, floor, ..Default::default() }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn matches_equal_brute_force_through_merges_purges_and_restarts(
        deposits in vec(vec(spectrum(), 1..700), 1..7),
        (queries, options) in (vec(spectrum(), 8), options()),
        (group, disk_search_pairs) in (select(&[16, 600, 1 << 15][..]), select(&[40, 3000, 1 << 18][..])),
        (merges, purged, left_out) in (0..4, 0..7u32, 0..7u32),
    ) {
        let folder = tempfile::tempdir().unwrap();
        let index = DiskIndex::open(folder.path(), tuning(group)).unwrap();
        deposits.iter().zip(1..).for_each(|(spectra, number)| add(&index, number, spectra));
        (0..merges).for_each(|_| _ = index.merge_step().unwrap());
        index.retain(|it| *it != key(purged)).unwrap();
        let tuning = Tuning { disk_search_pairs, ..tuning(group) };
        let index = DiskIndex::open(folder.path(), tuning).unwrap();

        let held = || deposits.iter().zip(1..).filter(|it| it.1 != purged);
        prop_assert_eq!(index.deposits(), held().map(|it| key(it.1)).collect());
        prop_assert_eq!(index.size().spectra, held().map(|it| it.0.len() as u64).sum::<u64>());
        let searched = || held().filter(|it| it.1 != left_out);
        let numbers = Vec::from_iter(searched().map(|it| it.1));
        for query in queries.iter().chain(deposits[0].first()) {
            let mut expected = Vec::new();
            for (spectra, deposit) in searched() {
                for (held, index) in spectra.iter().zip(0..) {
                    let found = score::cosine(&query.peaks, &held.peaks, options.fragment);
                    if is_candidate(&options, query, held) && found.millionths >= options.floor {
                        expected.push(DiskMatch { deposit, index, found });
                    }
                }
            }
            prop_assert_eq!(search(&index, &numbers, &options, query), Ok(expected));
        }
    }
}

/// With one precursor, and peaks that are spread as those of unrelated peptides are.
fn unrelated(count: u32) -> Vec<Query> {
    let spectrum = |nth: u32| {
        let mixed = |peak: u32| crc32fast::hash(&(u64::from(nth * 50 + peak).pow(3)).to_le_bytes());
        let weight = |peak: u32| (26 + 229 / (1 + peak / 2)) as u8;
        let mut peaks =
            Vec::from_iter((0..50).map(|it| (150_000 + mixed(it) % 1_200_000, weight(it))));
        peaks.sort_unstable();
        Query { key: 60_000_000, charge: 2, peaks: peaks.into_iter().collect() }
    };
    (0..count).map(spectrum).collect()
}

fn sightings() -> SearchOptions {
    SearchOptions { floor: 700_000, ..SearchOptions::default() }
}

fn files_in(folder: &Path) -> Vec<std::path::PathBuf> {
    fs::read_dir(folder).unwrap().map(|file| file.unwrap().path()).collect()
}

#[test]
fn most_pages_stay_unread_and_a_spectrum_takes_under_a_byte_of_memory() {
    let (folder, spectra) = (tempfile::tempdir().unwrap(), unrelated(30_001));
    let index = DiskIndex::open(folder.path(), Tuning::default()).unwrap();
    add(&index, 1, &spectra[1..]);
    let (scope, size) = (index.scope([(key(1), 1)].into_iter()).unwrap(), index.size());
    let pages = scope
        .all_matches(&sightings(), &spectra[0], &mut || true, |_| panic!())
        .unwrap()
        .pages_read;
    assert!(pages as u64 * 4096 < size.disk_bytes / 20, "{pages} pages of {size:?}");
    assert!(size.memory_bytes < size.spectra, "{size:?}");
}

#[test]
fn a_search_among_copies_of_its_spectrum_holds_few_pairs_and_counts_each_copy_once() {
    let (folder, query) = (tempfile::tempdir().unwrap(), unrelated(1).remove(0));
    let tuning = Tuning { disk_search_pairs: 10_000, ..tuning(1000) };
    let index = DiskIndex::open(folder.path(), tuning).unwrap();
    add(&index, 1, &vec![query.clone(); 8000]);
    let (scope, mut found) = (index.scope([(key(1), 1)].into_iter()).unwrap(), Vec::new());
    let effort = scope.all_matches(&sightings(), &query, &mut || true, |it| found.push(it.index));
    found.sort_unstable();
    assert!(found.into_iter().eq(0..8000));
    assert!(effort.unwrap().most_pairs <= 4 * tuning.disk_search_pairs, "{effort:?}");
}

#[test]
fn damage_anywhere_in_a_file_gives_the_right_matches_or_none() {
    let (folder, spectra) = (tempfile::tempdir().unwrap(), unrelated(60));
    let index = DiskIndex::open(folder.path(), tuning(32)).unwrap();
    add(&index, 1, &spectra);
    let all = |index: &DiskIndex| -> std::result::Result<Vec<_>, _> {
        spectra.iter().map(|query| search(index, &[1], &sightings(), query)).collect()
    };
    let (right, path) = (all(&index).unwrap(), files_in(folder.path()).remove(0));
    assert!(right.iter().all(|found| found.len() == 1));
    let sound = fs::read(&path).unwrap();
    let flipped = (0..sound.len()).step_by(89).map(|at| {
        let mut bytes = sound.clone();
        bytes[at] ^= 4;
        bytes
    });
    let swapped = [&sound[4096..8192], &sound[..4096], &sound[8192..]].concat();
    for bytes in flipped.chain([swapped, sound[..sound.len() - 1].to_vec(), Vec::new()]) {
        fs::write(&path, bytes).unwrap();
        let index = DiskIndex::open(folder.path(), tuning(32)).unwrap();
        // Every page has a peak or a row of some query.
        assert_eq!(all(&index), Err(DiskSearchError::Lacking));
        assert_eq!((index.merge_step().unwrap(), index.deposits().len()), (false, 0));
        assert_eq!(files_in(folder.path()).len(), 0);
    }
}

#[test]
fn a_merge_gives_damage_no_fresh_checksum_and_the_deposit_can_be_added_again() {
    let (folder, spectra) = (tempfile::tempdir().unwrap(), unrelated(20));
    let index = DiskIndex::open(folder.path(), Tuning::default()).unwrap();
    add(&index, 1, &spectra);
    let file = fs::File::options().write(true).open(&files_in(folder.path())[0]).unwrap();
    file.write_all_at(b"rot", 5000).unwrap();
    add(&index, 2, &spectra);
    assert!(index.merge_step().is_err());
    assert_eq!(index.deposits(), [key(2)].into());
    add(&index, 1, &spectra);
    while index.merge_step().unwrap() {}
    assert_eq!(search(&index, &[1, 2], &sightings(), &spectra[3]).unwrap().len(), 2);
    assert_eq!(files_in(folder.path()).len(), 1);
}

#[test]
fn the_inputs_and_drafts_that_a_crash_has_left_count_for_nothing() {
    let (folder, spectra) = (tempfile::tempdir().unwrap(), unrelated(20));
    let index = DiskIndex::open(folder.path(), Tuning::default()).unwrap();
    [1, 2, 1].into_iter().for_each(|number| add(&index, number, &spectra));
    let inputs = Vec::from_iter(files_in(folder.path()).into_iter().map(|it| (fs::read(&it), it)));
    assert!(index.merge_step().unwrap());
    inputs.into_iter().for_each(|(bytes, path)| fs::write(path, bytes.unwrap()).unwrap());
    let mut unfinished = index.builder();
    unfinished.push_prepared(0, &spectra[3]);
    std::mem::forget(unfinished.finish(key(3)));

    let index = DiskIndex::open(folder.path(), Tuning::default()).unwrap();
    assert_eq!(search(&index, &[1, 2], &sightings(), &spectra[3]).unwrap().len(), 2);
    assert_eq!((index.size().spectra, files_in(folder.path()).len()), (40, 1));
}

#[test]
fn a_purge_that_cannot_write_drops_the_whole_file() {
    let (folder, spectra) = (tempfile::tempdir().unwrap(), unrelated(20));
    let index = DiskIndex::open(folder.path(), Tuning::default()).unwrap();
    [1, 2].into_iter().for_each(|number| add(&index, number, &spectra));
    assert!(index.merge_step().unwrap());
    std::os::unix::fs::symlink("/dev/full", folder.path().join("00000006.draft")).unwrap();
    let (alarm, alarms) = std::sync::mpsc::channel();
    index.on_damage(move || alarm.send(()).unwrap());
    index.retain(|it| *it != key(1)).unwrap();
    assert_eq!(alarms.try_iter().count(), 1, "the owner must add the other deposit again");
    assert_eq!(search(&index, &[2], &sightings(), &spectra[3]), Err(DiskSearchError::Lacking));
    assert_eq!(files_in(folder.path()).len(), 0);
}

#[test]
fn ten_thousand_runs_keep_few_files_at_a_bounded_cost() {
    let (mut sizes, mut most_files, mut written) = (Vec::new(), 0, 0);
    for _ in 0..10_000 {
        sizes.push(24_000);
        loop {
            sizes.sort_unstable();
            let merged: u64 = sizes.drain(merge::due(&sizes, &Tuning::default())).sum();
            if merged == 0 {
                break;
            }
            sizes.push(merged);
            written += merged;
        }
        most_files = most_files.max(sizes.len());
    }
    let (writes, largest) = (written / 240_000_000, sizes.last().unwrap());
    assert!(most_files <= 28 && writes <= 5 && *largest < 32_000_000, "{most_files}, {writes}");
}

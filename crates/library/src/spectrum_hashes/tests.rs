use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use spectra::{DepositEntry, Entry, Spectrum, Trace, TracedEntry};

use super::kinds::{TELLING_PEAKS, hashes_of, time_hash};
use super::*;
use crate::Digest;

/// From 0 to 1, and always the same for one seed.
fn chance(seed: [u32; 3]) -> f64 {
    let hash = blake3::hash(seed.map(u32::to_le_bytes).as_flattened());
    f64::from(u16::from_le_bytes(*hash.as_bytes().first_chunk().unwrap())) / 65536.0
}

/// Injections have the same peptides, with heights that differ by up to a tenth, and m/z by 5 ppm.
fn injection(number: u32, peptides: Range<u32>) -> Vec<Entry> {
    let entry = |peptide| {
        let noise = |peak| chance([2 + number, peptide, peak]) - 0.5;
        let mz = |peak| 100.0 + 30.0 * f64::from(peak) + 20.0 * chance([0, peptide, peak]);
        let height = |peak| 1e6 * chance([1, peptide, peak]).powi(3) * (1.0 + 0.2 * noise(peak));
        let peaks = (0..30).map(|peak| (mz(peak) * (1.0 + 1e-5 * noise(peak)), height(peak)));
        let (mz, intensity) = peaks.unzip();
        let spectrum = Spectrum { precursor_mz: 500.0, charge: Some(2), mz, intensity };
        Entry { spectrum, ..Entry::default() }
    };
    peptides.map(entry).collect()
}

fn changed(mut entries: Vec<Entry>, change: impl Fn(&mut Spectrum)) -> Vec<Entry> {
    entries.iter_mut().for_each(|entry| change(&mut entry.spectrum));
    entries
}

/// It sorts on the disk from a few hundred spectra on. An entry with an index has that as its scan.
fn sorter(entries: &[Entry]) -> HashSorter {
    let mut sorter = HashSorter::new(std::env::temp_dir());
    sorter.run_hashes = 3000;
    for entry in entries {
        let (scan, time) = (Some(entry.index.into()), Some(1.7 * f64::from(entry.index)));
        let trace = Trace { id: None, scan, retention_time_s: time };
        sorter.push(&TracedEntry { entry: DepositEntry::Identified(entry.clone()), trace });
    }
    sorter
}

fn hashes(entries: &[Entry]) -> SpectrumHashes {
    sorter(entries).finish().unwrap()
}

fn stored(hashes: &SpectrumHashes) -> Vec<u8> {
    let mut bytes = Vec::new();
    hashes.write(&digest(1), &mut bytes).unwrap();
    bytes
}

fn opened(deposit: Digest, bytes: &[u8]) -> Option<SpectrumHashes> {
    let mut file = tempfile::tempfile().unwrap();
    std::io::Write::write_all(&mut file, bytes).unwrap();
    SpectrumHashes::open(&deposit, file).ok()
}

fn digest(place: usize) -> Digest {
    blake3::hash(&place.to_le_bytes()).into()
}

/// Deposits, of which the index knows nothing until it is asked.
struct Lab {
    deposits: Vec<Vec<Entry>>,
    reads: AtomicUsize,
}

impl Lab {
    fn of(deposits: impl IntoIterator<Item = Vec<Entry>>) -> Lab {
        Lab { deposits: deposits.into_iter().collect(), reads: AtomicUsize::default() }
    }

    fn find(&self, index: &HashIndex, file: &[Entry], run: &[Entry]) -> Vec<(usize, Likeness)> {
        let places = BTreeMap::from_iter((0..self.deposits.len()).map(|it| (digest(it), it)));
        let read = |it: &Digest| {
            self.reads.fetch_add(1, Relaxed);
            Ok(hashes(&self.deposits[places[it]]))
        };
        let keys = Vec::from_iter(places.keys().map(|it| (*it, None)));
        let mut own = sorter(file);
        run.iter().flat_map(|it| hashes_of_run(&it.spectrum)).for_each(|it| own.push_of_run(it));
        let found = index.compare(&keys, read, &own.finish().unwrap()).unwrap();
        let found = BTreeMap::from_iter(found.iter().map(|(it, like)| (places[it], *like)));
        found.into_iter().collect()
    }
}

fn index_in(folder: impl AsRef<Path>) -> HashIndex {
    HashIndex::in_folder(folder.as_ref().to_owned())
}

#[test]
fn a_scan_is_known_whatever_its_precursor_peptide_order_or_digits_and_a_replicate_is_not() {
    let (folder, lab) = (tempfile::tempdir().unwrap(), Lab::of([injection(0, 0..5000)]));
    let index = index_in(&folder);
    let likeness = |file: &[Entry], run| lab.find(&index, file, run).first().map(|it| it.1);

    let mut one = changed(injection(0, 2500..2501), |it| {
        (it.precursor_mz, it.charge) = (501.3, None);
        it.mz = it.mz.iter().rev().map(|&mz| f64::from(mz as f32)).chain([77.0]).collect();
        it.intensity = it.intensity.iter().rev().copied().chain([0.0]).collect();
    });
    one[0].peptide = "PEPTIDEK".into();
    one.extend(injection(0, 6000..7000));
    assert_eq!(likeness(&one, &[]), Some(Likeness::Scans));

    let round = |it: &mut Spectrum| it.mz.iter_mut().for_each(|mz| *mz = (*mz * 1e2).round() / 1e2);
    for stretch in [0..5000, 2000..2400, 70..73, 4000..20_000] {
        assert_eq!(likeness(&changed(injection(0, stretch), round), &[]), Some(Likeness::Scans));
    }
    let rooted = changed(injection(0, 0..5000), |it| {
        it.intensity.iter_mut().for_each(|height| *height = height.sqrt());
    });
    assert_eq!(likeness(&rooted, &[]), Some(Likeness::Positions));
    let run = injection(0, 0..6000);
    assert_eq!(likeness(&run[5000..], &run), Some(Likeness::Run));
    for replicate in [0..1, 0..30, 0..5000] {
        assert_eq!(likeness(&injection(1, replicate), &[]), None);
    }
}

#[test]
fn a_few_peaks_are_a_scan_only_with_their_peptide_or_their_precursor_and_no_peaks_are_none() {
    let is_same = |peaks, peptide: &str, precursor_mz| {
        let (folder, mut entry) = (tempfile::tempdir().unwrap(), injection(0, 0..1).remove(0));
        entry.spectrum.mz.truncate(peaks);
        entry.spectrum.intensity.truncate(peaks);
        let lab = Lab::of([vec![Entry { peptide: "PEPK".into(), ..entry.clone() }]]);
        (entry.peptide, entry.spectrum.precursor_mz) = (peptide.into(), precursor_mz);
        !lab.find(&index_in(&folder), &[entry], &[]).is_empty()
    };
    assert!(!is_same(0, "PEPK", 500.0) && is_same(1, "PEPK", 501.0) && is_same(1, "", 500.0));
    assert!(!is_same(TELLING_PEAKS - 1, "EPPK", 501.0) && is_same(TELLING_PEAKS, "", 501.0));
}

#[test]
fn what_a_hash_stands_for_never_changes() {
    let mz = Vec::from_iter((1..=10).map(|it| 100.25 * f64::from(it)));
    let spectrum = Spectrum { precursor_mz: 1.0, charge: None, intensity: mz.clone(), mz };
    let hashes =
        [17064635402073189641, 9228715177178134770, 8595258966560872849, 17615760575112945514];
    assert_eq!(hashes_of(&spectrum, "").map(|it| it.unwrap().1), hashes);
    let trace = Trace { id: None, scan: Some(7), retention_time_s: Some(61.5) };
    assert_eq!(time_hash(&spectrum, &trace), Some(9020576940742482064));
}

#[test]
fn each_deposit_is_read_once_and_the_tables_stay_few_and_small() {
    let (folder, mut lab) = (tempfile::tempdir().unwrap(), Lab::of([]));
    let standard = injection(0, 0..1);
    for count in 1..=100 {
        let own = injection(0, 500 * count..500 * (count + 1));
        lab.deposits.push([&standard[..], &own].concat());
        // A restart keeps them.
        let found = lab.find(&index_in(&folder), &own[7..8], &[]);
        assert_eq!(found, [(count as usize - 1, Likeness::Scans)]);
    }
    assert_eq!(lab.reads.load(Relaxed), 100);
    let sizes = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
    let sizes = Vec::from_iter(sizes);
    assert!(sizes.len() <= 7 && sizes.iter().sum::<u64>() < 32 * 50_100, "{sizes:?}");
    lab.deposits.truncate(90);
    assert_eq!(lab.find(&index_in(&folder), &standard, &[]).len(), 90);
}

#[test]
fn a_scan_is_found_in_more_deposits_than_a_page_has_rows() {
    let deposit = |nth| [injection(0, 0..1), injection(0, nth..nth + 1)].concat();
    let (folder, lab) = (tempfile::tempdir().unwrap(), Lab::of((1..=1500).map(deposit)));
    assert_eq!(lab.find(&index_in(&folder), &injection(0, 0..1), &[]).len(), 1500);
}

#[test]
fn a_damaged_table_is_built_again() {
    let (folder, lab) = (tempfile::tempdir().unwrap(), Lab::of([injection(0, 0..1000)]));
    let damages: [fn(&mut Vec<u8>); 4] =
        [|it| it[5000] ^= 1, |it| it[..4094].fill(0), |it| it.truncate(9000), Vec::clear];
    lab.find(&index_in(&folder), &[], &[]);
    for (before, damage) in (1..).zip(damages) {
        let path = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        damage(&mut bytes);
        fs::write(path, bytes).unwrap();
        assert_eq!(lab.find(&index_in(&folder), &lab.deposits[0], &[]), [(0, Likeness::Scans)]);
        assert_eq!(lab.reads.load(Relaxed), before + 1);
    }
}

#[test]
fn stored_hashes_open_only_whole_and_for_their_own_deposit() {
    let bytes = stored(&hashes(&injection(0, 0..100)));
    assert_eq!(opened(digest(1), &bytes).as_ref().map(stored), Some(bytes.clone()));
    assert!(opened(digest(2), &bytes).is_none());
    assert!(opened(digest(1), &bytes[1..]).is_none() && opened(digest(1), &[]).is_none());
}

#[test]
fn hashes_that_were_sorted_on_the_disk_are_stored_as_three_sorted_lists() {
    let entries = [injection(0, 0..4000), injection(0, 0..500)].concat();
    let mut lists = <[Vec<u64>; 3]>::default();
    for (kind, hash) in entries[..4000].iter().flat_map(|it| hashes_of(&it.spectrum, "")).flatten()
    {
        lists[kind].push(hash);
    }
    lists.iter_mut().for_each(|it| it.sort_unstable());
    lists[2].truncate(4000 / 32);
    let (bytes, hashes) = (postcard::to_stdvec(&lists).unwrap(), hashes(&entries));
    let sum = crc32fast::hash(&[&digest(1)[..], &bytes].concat()).to_le_bytes();
    assert!(stored(&hashes) == [&bytes[..], &sum].concat());
    assert!(hashes.columns.iter().all(|it| matches!(it, column::Column::File { .. })));
}

#[test]
fn a_deposit_with_a_table_of_its_own_is_found_by_any_of_its_hashes() {
    let (folder, deposit) = (tempfile::tempdir().unwrap(), injection(0, 0..2000));
    table::Table::of_one((digest(1), None), &hashes(&deposit), folder.path()).unwrap();
    let found = |file: &[Entry]| index_in(&folder).look_up(&hashes(file)).unwrap().len();
    assert!(deposit.chunks(1).step_by(20).all(|one| found(one) == 1));
    assert_eq!(found(&injection(1, 0..2000)), 0);
}

#[test]
fn rounded_scans_are_known_among_many_others() {
    let (folder, lab) = (tempfile::tempdir().unwrap(), Lab::of([injection(0, 0..2000)]));
    let is_known = |scans, top_height: Option<f64>| {
        let mut file = changed(injection(0, scans), |it| {
            it.mz.iter_mut().for_each(|mz| *mz = (*mz * 1e2).round() / 1e2);
            let highest = it.intensity.iter().copied().fold(0.0, f64::max);
            let scale =
                |height: f64| top_height.map_or(height, |it| (it * height / highest).round());
            it.intensity.iter_mut().for_each(|height| *height = scale(*height));
        });
        file.extend(injection(1, 0..2000));
        lab.find(&index_in(&folder), &file, &[]) == [(0, Likeness::Scans)]
    };
    assert!(is_known(7..8, None) && is_known(7..10, Some(1e4)) && is_known(0..200, Some(100.0)));
    assert!(!is_known(0..0, None));
}

/// An injection whose scans have numbers, times and precursors of their own.
fn run(number: u32, first_scan: u32) -> Vec<Entry> {
    let scans = injection(number, 0..200).into_iter().zip(first_scan..);
    Vec::from_iter(scans.map(|(entry, index)| {
        let spectrum =
            Spectrum { precursor_mz: f64::from(400 + index - first_scan), ..entry.spectrum };
        Entry { index, spectrum, ..entry }
    }))
}

#[test]
fn computed_masses_and_times_together_prove_no_shared_scan() {
    let (folder, lab) = (tempfile::tempdir().unwrap(), Lab::of([run(0, 1)]));
    let other_model = changed(run(0, 1), |it| it.intensity.reverse());
    let [(0, likeness)] = lab.find(&index_in(&folder), &other_model, &[])[..] else { panic!() };
    assert!(Likeness::Positions < likeness && likeness < Likeness::Run, "{likeness:?}");
}

#[test]
fn scans_that_were_picked_anew_are_beyond_a_deposit_that_lacks_them() {
    let (first, anew) = (run(0, 1), run(1, 1));
    let deposit = opened(digest(1), &stored(&hashes(&first))).unwrap();
    let fresh = hashes(&first[..100]);
    for other in [opened(digest(1), &stored(&fresh)).unwrap(), fresh] {
        let is_beyond =
            |scans| has_scans_beyond(&hashes(&anew[..scans]), &deposit, &other).unwrap();
        assert!(is_beyond(105) && !is_beyond(100));
    }
}

#[test]
fn scans_whose_peaks_were_picked_anew_are_known_by_their_times() {
    let (folder, lab) = (tempfile::tempdir().unwrap(), Lab::of([run(0, 1)]));
    let find = |file: &[Entry]| lab.find(&index_in(&folder), file, &[]);
    assert_eq!(find(&run(1, 1)[50..55]), [(0, Likeness::Times)]);
    assert_eq!(find(&run(1, 2)), []);
}

#[test]
fn a_file_is_beyond_another_deposit_only_by_scans_that_this_lacks() {
    let is_beyond = |scans: [Range<u32>; 3]| {
        let [own, deposit, other] = scans.map(|it| hashes(&injection(0, it)));
        has_scans_beyond(&own, &deposit, &other).unwrap()
    };
    assert!(is_beyond([0..51, 0..100, 0..50]) && is_beyond([7..8, 0..100, 0..0]));
    assert!(!is_beyond([0..50, 0..100, 0..50]) && !is_beyond([0..200, 0..100, 0..100]));
}

//! Deposits with unidentified spectra and traces.

use std::fs;

use spectra::{DepositEntry, Provenance, Trace, TracedEntry};
use tempfile::tempdir;

use super::*;
use crate::LogLevel;

/// Two in three are unidentified, and half of those have no charge.
pub(super) fn mixed(seed: u8, count: u32) -> Vec<TracedEntry> {
    let traced = |(entry, place): (Entry, u32)| {
        let trace = Trace {
            id: (place % 2 == 0).then(|| format!("controllerType=0 scan={place} µ")),
            scan: (place % 5 != 0).then_some(u64::from(place) << (place % 40)),
            retention_time_s: (place % 7 != 0).then_some(f64::from(place) / 3.0),
        };
        let (index, charge) = (entry.index, entry.spectrum.charge.filter(|_| place % 3 == 1));
        let entry = match place % 3 {
            0 => DepositEntry::Identified(entry),
            _ => DepositEntry::Unidentified {
                index,
                spectrum: Spectrum { charge, ..entry.spectrum },
            },
        };
        TracedEntry { entry, trace }
    };
    entries(seed, count).into_iter().zip(0..).map(traced).collect()
}

fn stage_at(
    library: &Library,
    level: LogLevel,
    seed: u8,
    all: Vec<TracedEntry>,
) -> Result<Manifest, Error> {
    let (builder, all) = (library.index().builder(), all.into_iter().map(Ok::<_, Infallible>));
    let Ok(manifest) =
        library.stage_with(builder, level, Provenance::default(), "run.mzML", digest(seed), all)?;
    Ok(manifest)
}

fn deposit(library: &Library, seed: u8, count: u32) {
    stage_at(library, LogLevel::Seventeen, seed, mixed(seed, count)).unwrap();
    library.install(&digest(seed), seed.into()).unwrap();
}

fn tend(library: &Library) {
    while library.tend_unidentified(true, |_| ()).unwrap() {}
}

/// In the main index, those that it knows to be unidentified, and those on the disk.
fn counts(library: &Library) -> [u64; 3] {
    let snapshot = library.index().snapshot();
    [snapshot.spectra(), snapshot.unidentified(), library.unidentified().size().spectra]
}

#[test]
fn every_entry_comes_back_with_its_trace_in_order_or_by_its_index() {
    let folder = tempdir().unwrap();
    let (library, all) = (Library::open(folder.path()).unwrap(), mixed(1, 3000));
    deposit(&library, 1, 3000);
    assert_eq!(counts(&library), [1000, 2000, 2000]);
    let mut replayed = Vec::new();
    let manifest = library.replay(&digest(1), |it| replayed.push(it.clone())).unwrap();
    assert_eq!((manifest.spectra, manifest.unidentified, replayed == all), (3000, 2000, true));
    for index in (0..3700).step_by(13) {
        let expected = all.iter().find(|it| it.entry.index() == index);
        assert_eq!(library.entry(&digest(1), index).unwrap().1.as_ref(), expected);
    }
}

#[test]
fn a_file_for_level_16_refuses_unidentified_spectra_and_is_the_same_reading_without_traces() {
    let folders = [(); 2].map(|()| tempdir().unwrap());
    let [old, new] = folders.each_ref().map(|it| Library::open(it.path()).unwrap());
    let mut all = mixed(1, 30);
    assert!(matches!(
        stage_at(&old, LogLevel::Sixteen, 1, all.clone()),
        Err(Error::Inadmissible(1))
    ));
    all.retain(|it| it.entry.identified().is_some());
    let manifest = stage_at(&old, LogLevel::Sixteen, 1, all.clone()).unwrap();
    assert_eq!(stage_at(&new, LogLevel::Seventeen, 1, all).unwrap(), manifest);
    let header = fs::read(old.log.path(&digest(1))).unwrap();
    assert!(header[5..].starts_with(b"SpectraMesh deposit\x03"));
    assert_eq!(old.entry(&digest(1), 3).unwrap().1.unwrap().trace, Trace::default());
}

#[test]
fn either_index_comes_back_without_the_other_being_built_again() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    [1, 2, 3].into_iter().for_each(|seed| deposit(&library, seed, 300));
    library.clear_index();
    tend(&library);
    assert_eq!(counts(&library), [0, 0, 600]);
    library.rebuild_all(&[(1, digest(1)), (2, digest(2))], 2).unwrap();
    library.install(&digest(3), 3).unwrap();
    assert_eq!(counts(&library), [300, 600, 600]);

    drop(library);
    fs::remove_dir_all(folder.path().join("index/unidentified")).unwrap();
    fs::write(folder.path().join("log").join(crate::hex(&digest(2)) + ".deposit"), "rot").unwrap();
    let (library, mut failed) = (Library::open(folder.path()).unwrap(), Vec::new());
    assert_eq!(counts(&library), [300, 600, 0]);
    while library.tend_unidentified(true, |it| failed.push(it)).unwrap_or(true) {}
    assert_eq!((counts(&library), failed), ([300, 600, 400], vec![digest(2)]));
}

#[test]
fn a_deposit_that_could_not_be_added_is_reported_until_a_try_without_merges_adds_it() {
    let folder = tempdir().unwrap();
    deposit(&Library::open(folder.path()).unwrap(), 1, 300);
    let files = folder.path().join("index/unidentified");
    fs::remove_dir_all(&files).unwrap();
    let library = Library::open(folder.path()).unwrap();
    fs::write(&files, "in the way").unwrap();
    assert!(library.tend_unidentified(true, |_| ()).is_err());
    assert!(library.unidentified_failure().is_some());
    fs::remove_file(&files).unwrap();
    assert!(library.tend_unidentified(false, |_| ()).unwrap());
    assert_eq!((counts(&library), library.unidentified_failure()), ([100, 200, 200], None));
}

#[test]
fn what_is_purged_or_has_left_the_log_leaves_the_disk() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    [1, 2, 3].into_iter().for_each(|seed| deposit(&library, seed, 300));
    tend(&library);
    let withdrawn = [digest(1)].into();
    while library.index().purge_step(&withdrawn).unwrap() {}
    library.purge_unidentified(&withdrawn).unwrap();
    tend(&library);
    assert_eq!(counts(&library), [200, 400, 400]);

    library.clear_index();
    [2, 3].into_iter().for_each(|seed| library.erase(&digest(seed)).unwrap());
    stage_at(&library, LogLevel::Seventeen, 4, mixed(4, 30)).unwrap();
    library.unstage(&digest(4));
    tend(&library);
    assert_eq!(fs::read_dir(folder.path().join("index/unidentified")).unwrap().count(), 0);
}

/// Version 0.5 wrote this file. Every later version must read it.
#[test]
fn a_log_of_the_fourth_format_is_still_read() {
    let (sample, folder) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/testdata/format-4/log"), tempdir().unwrap());
    let file = fs::read_dir(sample).unwrap().next().unwrap().unwrap();
    fs::create_dir(folder.path().join("log")).unwrap();
    fs::copy(file.path(), folder.path().join("log").join(file.file_name())).unwrap();

    let (library, mut replayed) = (Library::open(folder.path()).unwrap(), Vec::new());
    let manifest = library.replay(&digest(1), |it| replayed.push(it.clone())).unwrap();
    assert_eq!(replayed, mixed(1, 12));
    assert_eq!(manifest.provenance.entries, Some(library.digest_entries(&digest(1)).unwrap().1));
}

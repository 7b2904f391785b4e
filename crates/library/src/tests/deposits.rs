//! Deposits on a disk that works.

use std::fs;
use std::io::Read;

use spectra::{PrecursorTolerance, Provenance, Revision, SearchOptions};
use tempfile::tempdir;

use super::*;
use crate::{Damage, Prefilled};

#[test]
fn every_peak_comes_back_after_a_restart() {
    let folder = tempdir().unwrap();
    // Enough entries for several blocks.
    stage(&Library::open(folder.path()).unwrap(), 1, 2000).unwrap();
    let library = Library::open(folder.path()).unwrap();
    assert_eq!(library.digests(), [digest(1)]);
    assert_eq!(replayed(&library, 1).unwrap(), entries(1, 2000));
}

#[test]
fn a_deposit_is_searchable_only_once_installed_and_only_once() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    stage(&library, 1, 1).unwrap();
    assert_eq!(searchable(&library), 0);
    library.install(&digest(1), 1).unwrap();
    stage(&library, 1, 1).unwrap();
    library.install(&digest(1), 1).unwrap();
    assert_eq!(searchable(&library), 1);
}

#[test]
fn a_faulty_entry_leaves_nothing_behind() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    let items = entries(1, 2000).into_iter().map(Ok).chain([Err("no charge")]);
    assert_eq!(library.stage("run.mgf", digest(1), items).unwrap(), Err("no charge"));
    assert!(matches!(stage(&library, 2, 0), Err(Error::Empty)));
    assert!(library.digests().is_empty());
    for part in ["log", "drafts"] {
        assert_eq!(fs::read_dir(folder.path().join(part)).unwrap().count(), 0);
    }
}

#[test]
fn a_lost_index_is_rebuilt_from_the_log() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    stage(&library, 1, 300).unwrap();
    library.install(&digest(1), 1).unwrap();
    let before = searchable(&library);
    drop(library);

    fs::remove_dir_all(folder.path().join("index")).unwrap();
    let library = Library::open(folder.path()).unwrap();
    assert_eq!(searchable(&library), 0);
    library.install(&digest(1), 1).unwrap();
    assert!(before > 0 && searchable(&library) == before);
}

#[test]
fn deposits_go_on_when_the_index_or_the_drafts_are_removed_under_an_open_library() {
    for name in ["index", "drafts"] {
        let folder = tempdir().unwrap();
        let library = Library::open(folder.path()).unwrap();
        fs::remove_dir_all(folder.path().join(name)).unwrap();
        stage(&library, 1, 20).unwrap();
        library.install(&digest(1), 1).unwrap();
        let restarted = Library::open(folder.path()).unwrap();
        assert_eq!(restarted.index().deposits(), [(1, digest(1))], "{name}");
    }
}

#[test]
fn an_index_in_memory_is_rebuilt_in_one_layer_without_the_deposit_that_fails() {
    let folder = tempdir().unwrap();
    let library = Library::open_with_index_in_memory(folder.path()).unwrap();
    let deposit =
        |seed: u8| Prefilled { number: seed.into(), name: "run".into(), digest: digest(seed) };
    let entries_of = |number| Ok::<_, Error>(entries(number as u8, 2000).into_iter());
    library.prefill(&[1, 2, 3].map(deposit), 2, entries_of).unwrap();
    assert_eq!(library.index().snapshot().layer_sizes(), [6000]);
    assert!(!folder.path().join("index").exists());
    drop(library);

    // Its first blocks are whole, and reach the sorter before the damage is met.
    let path = folder.path().join("log").join(crate::hex(&digest(2)) + ".deposit");
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 9]).unwrap();
    let library = Library::open_with_index_in_memory(folder.path()).unwrap();
    assert_eq!(searchable(&library), 0);
    library.rebuild_all(&[1, 2, 3].map(|seed| (seed.into(), digest(seed))), 2).unwrap();
    let snapshot = library.index().snapshot();
    assert_eq!(snapshot.deposits(), [(1, digest(1)), (3, digest(3))]);
    let everything =
        SearchOptions { precursor: PrecursorTolerance::Da(2000.0), ..Default::default() };
    assert_eq!(
        (snapshot.layer_sizes(), snapshot.candidates(&everything, 0, 0)),
        (vec![4000], 4000)
    );
    assert!(!library.holds(&digest(2)));
}

#[test]
fn an_index_in_shared_memory_outlasts_its_process_but_not_its_log() {
    let (folder, shared) = (tempdir().unwrap(), tempdir().unwrap());
    let open = || Library::open_with_index_in(folder.path(), shared.path());
    let library = open().unwrap();
    for seed in [1, 2] {
        stage(&library, seed, 300).unwrap();
        library.install(&digest(seed), seed.into()).unwrap();
    }
    library.index().merge_all().unwrap();
    let peaks = library.index().snapshot().peaks_of(2, 7).unwrap();
    assert!(open().is_err(), "a second node must not share it");
    drop(library);

    assert_eq!(open().unwrap().index().snapshot().peaks_of(2, 7), Some(peaks));
    assert!(!folder.path().join("index").exists());
    fs::remove_file(folder.path().join("log").join(crate::hex(&digest(2)) + ".deposit")).unwrap();
    assert_eq!(searchable(&open().unwrap()), 0);
    let own = fs::read_dir(shared.path()).unwrap().next().unwrap().unwrap().path();
    assert_eq!(fs::read_dir(own).unwrap().count(), 0);
}

#[cfg(target_os = "linux")]
#[test]
fn a_deposit_is_purged_from_shared_memory_that_is_full() {
    let (folder, shared) = (tempdir().unwrap(), tempdir().unwrap());
    let open = || Library::open_with_index_in(folder.path(), shared.path()).unwrap();
    let library = open();
    for seed in [1, 2] {
        stage(&library, seed, 300).unwrap();
        library.install(&digest(seed), seed.into()).unwrap();
    }
    library.index().merge_all().unwrap();
    let peaks = Some(library.index().snapshot().peaks_of(2, 7).unwrap());
    let own = fs::read_dir(shared.path()).unwrap().next().unwrap().unwrap().path();
    for next_file in ["00000003.layer", "00000003-0000000000.segment"] {
        std::os::unix::fs::symlink("/dev/full", own.join(next_file)).unwrap();
    }

    library.erase(&digest(1)).unwrap();
    while library.index().purge_step(&[digest(1)].into()).unwrap() {}
    assert_eq!(library.index().deposits(), [(2, digest(2))]);
    assert_eq!(library.index().snapshot().peaks_of(2, 7), peaks);
    assert_eq!(fs::read_dir(own).unwrap().count(), 0);
    drop(library);

    let library = open();
    library.install(&digest(2), 2).unwrap();
    assert_eq!(library.index().snapshot().peaks_of(2, 7), peaks);
}

#[test]
fn a_library_that_moves_leaves_no_index_behind_in_shared_memory() {
    let (disk, shared) = (tempdir().unwrap(), tempdir().unwrap());
    let [old, new] = ["old", "new"].map(|name| disk.path().join(name));
    let library = Library::open_with_index_in(&old, shared.path()).unwrap();
    stage(&library, 1, 300).unwrap();
    library.install(&digest(1), 1).unwrap();
    drop(library);
    fs::rename(old, &new).unwrap();

    let _library = Library::open_with_index_in(&new, shared.path()).unwrap();
    let folders = fs::read_dir(shared.path()).unwrap();
    let files = folders.map(|folder| fs::read_dir(folder.unwrap().path()).unwrap().count());
    assert_eq!(Vec::from_iter(files), [0]);
}

#[test]
fn a_deposit_without_room_is_not_read_to_its_end_and_leaves_nothing() {
    let folder = tempdir().unwrap();
    let mut library = Library::open(folder.path()).unwrap();
    library.keep_within(index::Room::new(|| Err("full".into())));
    let mut unread = entries(1, 300).into_iter().map(Ok::<_, ()>);
    let outcome = library.stage("run.mgf", digest(1), &mut unread);
    assert!(matches!(outcome, Err(Error::Index(index::Error::NoRoom(_)))));
    assert!(unread.len() >= 298 && !library.holds(&digest(1)));
    for name in ["log", "drafts", "index"] {
        assert_eq!(fs::read_dir(folder.path().join(name)).unwrap().count(), 0);
    }
}

#[test]
fn a_number_never_silently_changes_its_content() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    stage(&library, 1, 30).unwrap();
    library.install(&digest(1), 1).unwrap();
    stage(&library, 2, 1).unwrap();
    assert!(matches!(library.install(&digest(2), 1), Err(Error::Renumbered(1))));
    library.clear_index();
    library.install(&digest(2), 1).unwrap();
    assert_eq!(searchable(&library), 1);
}

#[test]
fn a_copy_is_imported_only_under_its_own_digest() {
    let (here, there) = (tempdir().unwrap(), tempdir().unwrap());
    let (source, library) =
        (Library::open(here.path()).unwrap(), Library::open(there.path()).unwrap());
    let manifest = stage(&source, 1, 50).unwrap();
    let copy = || {
        let (mut bytes, mut temp_file) = (Vec::new(), library.temp_file().unwrap());
        source.export(&digest(1)).unwrap().read_to_end(&mut bytes).unwrap();
        temp_file.append(&bytes).unwrap();
        temp_file
    };
    assert!(matches!(library.import(digest(2), copy()), Err(Error::Damaged(_))));
    assert_eq!(library.import(digest(1), copy()).unwrap(), manifest);
    assert_eq!(library.digests(), [digest(1)]);
    assert_eq!(replayed(&library, 1).unwrap(), entries(1, 50));
}

/// A peer's copy and a curator's upload may arrive together.
#[test]
fn a_second_reading_is_not_indexed_in_place_of_the_one_in_the_log() {
    let folder = tempdir().unwrap();
    let library = Library::open(folder.path()).unwrap();
    let old = entries(1, 50).into_iter().map(Ok::<_, ()>);
    library.stage_as(Provenance::of(Revision::FIRST), "old", digest(1), old).unwrap().unwrap();
    assert!(matches!(stage(&library, 1, 40), Err(Error::Damaged(Damage::OtherReading))));
    assert_eq!(replayed(&library, 1).unwrap(), entries(1, 50));
}

/// Version 0.1 wrote this file. Every later version must read it.
#[test]
fn a_log_of_the_first_format_is_still_read() {
    let (sample, folder) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/testdata/format-1/log"), tempdir().unwrap());
    let file = fs::read_dir(sample).unwrap().next().unwrap().unwrap();
    fs::create_dir(folder.path().join("log")).unwrap();
    fs::copy(file.path(), folder.path().join("log").join(file.file_name())).unwrap();

    let library = Library::open(folder.path()).unwrap();
    let (digest, mut entries) = (library.digests()[0], Vec::new());
    let manifest =
        library.replay(&digest, |it| entries.extend(it.entry.identified().cloned())).unwrap();
    let spectrum = Spectrum {
        precursor_mz: 582.3189,
        charge: Some(2),
        mz: vec![147.1128, 218.1499, 951.478234],
        intensity: vec![1200.5, 310.0, 88000.25],
    };
    let usi = Some("mzspec:PXD000001:run:scan:17".to_owned());
    assert_eq!(entries[0], Entry { index: 0, peptide: "LVNELTEFAK".into(), usi, spectrum });
    assert_eq!((&*manifest.name, &*entries[1].peptide), ("s.mgf", "PEPTIDEK"));
    assert_eq!(manifest.provenance, Provenance::of(Revision::FIRST));
    library.install(&digest, 1).unwrap();
    assert_eq!(searchable(&library), 2);
}

#[test]
fn a_trial_write_fails_if_the_log_alone_takes_no_file() {
    let folder = tempdir().unwrap();
    let (library, log) = (Library::open(folder.path()).unwrap(), folder.path().join("log"));
    library.try_write().unwrap();
    fs::remove_dir(&log).unwrap();
    library.try_write().unwrap();
    std::os::unix::fs::symlink(folder.path().join("unmounted/log"), &log).unwrap();
    assert!(stage(&library, 1, 1).is_err());
    assert!(library.try_write().is_err());
}

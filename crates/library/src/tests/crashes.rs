//! A crash, a power cut, a full disk or a failed sync at every step of a deposit.

use std::fs;
use std::sync::Arc;

use tempfile::{TempDir, tempdir};

use super::simulated_disk::{Fault, SimulatedDisk};
use super::*;
use crate::disk::Disk;

/// Enough for several blocks.
const SPECTRA: u32 = 800;

struct Lab {
    machine: TempDir,
    disk: Arc<SimulatedDisk>,
}

impl Lab {
    fn new() -> Lab {
        Lab { machine: tempdir().unwrap(), disk: Arc::default() }
    }

    fn boot(&self) -> Library {
        Library::open_on(self.disk.clone(), &self.machine.path().join("data")).unwrap()
    }

    fn files_in(&self, folder: &str) -> usize {
        fs::read_dir(self.machine.path().join("data").join(folder)).unwrap().count()
    }

    /// Cuts the power, and checks that what was reported durable is whole and the rest whole or absent.
    fn survives_power_loss(&self, durable: &[u8], keep_names: bool) -> Result<(), String> {
        self.disk.lose_power(self.machine.path(), keep_names);
        let library = self.boot();
        for seed in [1, 2] {
            let must_be_whole = durable.contains(&seed) || library.holds(&digest(seed));
            if must_be_whole && replayed(&library, seed).ok() != Some(entries(seed, SPECTRA)) {
                return Err(format!("deposit {seed} is not whole"));
            }
        }
        Ok(())
    }
}

/// Of the first after a boot, which has the most.
fn steps_of_a_deposit() -> usize {
    let lab = Lab::new();
    stage(&lab.boot(), 2, SPECTRA).unwrap();
    assert!(lab.disk.operations() >= 8);
    lab.disk.operations()
}

#[test]
fn a_crash_at_any_step_leaves_a_deposit_whole_or_absent() {
    let steps = steps_of_a_deposit();
    for (step, keep_names) in (0..=steps).flat_map(|step| [(step, false), (step, true)]) {
        let lab = Lab::new();
        stage(&lab.boot(), 1, SPECTRA).unwrap();
        let library = lab.boot();
        lab.disk.inject(Fault::FailFrom(step));
        let is_durable = stage(&library, 2, SPECTRA).is_ok();
        assert_eq!(is_durable, step == steps);
        drop(library);
        let durable: &[u8] = if is_durable { &[1, 2] } else { &[1] };
        assert_eq!(lab.survives_power_loss(durable, keep_names), Ok(()), "step {step}");
    }
}

#[test]
fn a_full_disk_or_failed_sync_refuses_the_deposit_and_a_retry_saves_it() {
    for step in 0..steps_of_a_deposit() {
        let lab = Lab::new();
        stage(&lab.boot(), 1, SPECTRA).unwrap();
        let library = lab.boot();
        library.install(&digest(1), 1).unwrap();
        let before = searchable(&library);

        lab.disk.inject(Fault::FailOnce(step));
        assert!(matches!(stage(&library, 2, SPECTRA), Err(Error::Disk(_))), "step {step}");
        assert_eq!((library.digests(), searchable(&library)), (vec![digest(1)], before));

        stage(&library, 2, SPECTRA).unwrap();
        drop(library);
        assert_eq!(lab.survives_power_loss(&[1, 2], false), Ok(()), "step {step}");
    }
}

#[test]
fn a_log_on_its_own_disk_saves_a_deposit_whole_or_keeps_nothing_of_it() {
    let deposit = |fault| {
        let lab = Lab::new();
        lab.disk.mount_folders_apart();
        let library = lab.boot();
        lab.disk.inject(fault);
        let is_durable = stage(&library, 2, SPECTRA).is_ok();
        assert_eq!(is_durable, fault == Fault::None, "{fault:?}");
        (lab, library)
    };
    let (lab, _) = deposit(Fault::None);
    let steps = lab.disk.operations();
    assert_eq!(["log", "drafts"].map(|name| lab.files_in(name)), [1, 0]);
    assert_eq!(lab.survives_power_loss(&[2], false), Ok(()));

    // The last step only removes the first draft.
    for step in 0..steps - 1 {
        let (crashed, _) = deposit(Fault::FailFrom(step));
        assert_eq!(crashed.survives_power_loss(&[], true), Ok(()), "step {step}");
        assert_eq!(crashed.boot().digests().len(), crashed.files_in("log"), "step {step}");

        let (running, library) = deposit(Fault::FailFrom(step));
        running.disk.inject(Fault::None);
        library.erase(&digest(2)).and_then(|()| library.finish_erasing()).unwrap();
        let log = running.machine.path().join("data/log");
        assert_eq!(running.disk.synced_names(&log), Some(Vec::new()), "step {step}");
    }
}

#[test]
fn a_failed_second_copy_does_not_harm_the_first() {
    for step in 0..steps_of_a_deposit() {
        let lab = Lab::new();
        stage(&lab.boot(), 1, SPECTRA).unwrap();
        let library = lab.boot();
        lab.disk.inject(Fault::FailFrom(step));
        stage(&library, 1, SPECTRA).unwrap_err();
        drop(library);
        assert_eq!(lab.survives_power_loss(&[1], true), Ok(()), "step {step}");
    }
}

#[test]
fn a_file_that_a_killed_process_left_unsynced_is_synced_before_it_counts() {
    for is_synced in [true, false] {
        let lab = Lab::new();
        // Just after the rename.
        lab.disk.inject(Fault::FailFrom(steps_of_a_deposit() - 3));
        stage(&lab.boot(), 2, SPECTRA).unwrap_err();
        lab.disk.inject(Fault::None);
        let library = lab.boot();
        assert!(library.holds(&digest(2)));
        if is_synced {
            library.verify_and_sync(&digest(2)).unwrap();
        }
        drop(library);
        assert_eq!(lab.survives_power_loss(&[2], false).is_ok(), is_synced);
    }
}

#[test]
fn whatever_a_failed_deposit_leaves_is_known_and_is_erased() {
    for step in 0..steps_of_a_deposit() {
        for fault in [Fault::FailOnce(step), Fault::FailFrom(step)] {
            let lab = Lab::new();
            let library = lab.boot();
            lab.disk.inject(fault);
            stage(&library, 2, SPECTRA).unwrap_err();
            // The deposit may have been erased already, while this copy was on its way.
            assert_eq!(lab.files_in("log"), library.unreadable().len(), "{fault:?}");
            assert_eq!(
                library.remove_leftovers().is_ok(),
                lab.files_in("drafts") == 0,
                "{fault:?}"
            );

            lab.disk.inject(Fault::None);
            library.erase(&digest(2)).and_then(|()| library.remove_leftovers()).unwrap();
            assert_eq!(
                ["log", "drafts", "index"].map(|name| lab.files_in(name)),
                [0; 3],
                "{fault:?}"
            );
        }
    }
}

#[test]
fn a_file_that_came_back_behind_the_librarys_back_is_erased_and_the_folder_synced() {
    let lab = Lab::new();
    let library = lab.boot();
    fs::write(library.log.path(&digest(2)), "from a backup").unwrap();
    // The unlink works, and the sync does not.
    lab.disk.inject(Fault::FailOnce(1));
    library.erase(&digest(2)).unwrap_err();
    lab.disk.inject(Fault::None);
    library.erase(&digest(2)).unwrap();
    assert!(lab.files_in("log") == 0 && lab.disk.operations() > 1);
}

#[test]
fn an_erasure_ends_only_when_no_power_cut_can_undo_it() {
    let lab = Lab::new();
    let library = lab.boot();
    stage(&library, 2, SPECTRA).unwrap();
    library.erase(&digest(2)).and_then(|()| library.finish_erasing()).unwrap();
    for name in ["log", "drafts", "index"] {
        let folder = lab.machine.path().join("data").join(name);
        assert_eq!(lab.disk.synced_names(&folder), Some(Vec::new()), "{name}");
    }
}

#[test]
fn a_log_that_is_moved_away_and_back_is_noticed_both_times() {
    let lab = Lab::new();
    let library = lab.boot();
    (1..=20).for_each(|seed| drop(stage(&library, seed, 5).unwrap()));
    let held_after_a_look = || {
        library.moved().iter().for_each(|digest| drop(library.verify(digest)));
        assert!(library.moved().is_empty());
        library.digests().len()
    };
    let [log, away] = ["data/log", "away"].map(|name| lab.machine.path().join(name));
    fs::rename(&log, &away).unwrap();
    assert_eq!(held_after_a_look(), 0);
    fs::rename(&away, &log).unwrap();
    assert_eq!(held_after_a_look(), 20);
}

#[test]
fn a_copy_is_durable_even_if_the_log_or_an_earlier_copy_has_just_been_removed() {
    let lab = Lab::new();
    let library = lab.boot();
    stage(&library, 1, SPECTRA).unwrap();
    let data = lab.machine.path().join("data");
    fs::remove_dir_all(data.join("log")).unwrap();
    lab.disk.sync_folder(&data).unwrap();
    stage(&library, 2, SPECTRA).unwrap();
    stage(&library, 1, SPECTRA).unwrap();
    drop(library);
    assert_eq!(lab.survives_power_loss(&[1, 2], false), Ok(()));
}

/// The check of what survives can fail: take either kind of sync away, and it does.
#[test]
fn an_acknowledgement_before_fsync_is_caught() {
    for (fault, survives) in
        [(Fault::None, true), (Fault::SkipFileSync, false), (Fault::SkipFolderSync, false)]
    {
        let lab = Lab::new();
        lab.disk.inject(fault);
        stage(&lab.boot(), 1, SPECTRA).unwrap();
        assert_eq!(lab.survives_power_loss(&[1], false).is_ok(), survives, "{fault:?}");
    }
}

//! Scenes in which a replacement turns up after its deposit was withdrawn, retired or replaced.

use context::DepositContext;
use directory::{Command, LabChange};
use spectra::{Provenance, ShortDigest, shorten};
use spectramesh_lab::machine::{ContextOf, Request};

use crate::disk::Disk;
use crate::files::{describe_as, digest};
use crate::half_done_lines::of_a_replacement;
use crate::two_histories::worlds;
use crate::world::{World, ms};

impl World {
    /// The directory's backup, and the lab's.
    pub fn back_up_all(&mut self) -> (usize, Option<Vec<Disk>>) {
        self.directory.backups.push(self.directory.state.clone());
        (self.directory.backups.len() - 1, Some(self.copy_disks()))
    }

    pub fn start_lab_on(&mut self, disks: Vec<Disk>) {
        (0..self.nodes.len()).for_each(|node| self.stop_node(node, false));
        self.nodes.iter_mut().zip(disks).for_each(|(node, disk)| node.disk = disk);
        self.start_lab();
    }

    /// As if its request had been on its way.
    pub fn record_replacement(&mut self, file: u8) {
        let record = LabChange::Record(describe_as(digest(file), of_a_replacement()));
        self.change_lab(0, None, record).unwrap();
    }

    fn replace(&mut self, name: ShortDigest, file: u8) {
        let provenance = Provenance { replaces: Some(name), ..Default::default() };
        self.request(0, Request::MeanToReplace(digest(file), name, None), |_, _| ());
        self.store_file(0, (digest(file), provenance), move |world, _| {
            let deposit = Request::Deposit(describe_as(digest(file), provenance));
            world.request(0, deposit, |_, outcome| assert!(outcome.is_ok(), "{outcome:?}"));
        });
        self.run_for(ms(15_000));
    }
}

#[test]
fn a_later_disk_brings_back_no_replacement_of_a_run_that_was_withdrawn_since() {
    withdraw_and_find_a_later_disk(false);
}

/// S15, which is open.
#[test]
#[should_panic(expected = "the run is back")]
fn at_level_15_a_later_disk_still_brings_a_replacement_back() {
    withdraw_and_find_a_later_disk(true);
}

fn withdraw_and_find_a_later_disk(is_at_level_15: bool) {
    for (mut world, restarts_directory) in worlds().zip([false, true].into_iter().cycle()) {
        world.directory.is_at_level_15 = is_at_level_15;
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        world.promises[0].asked_to_withdraw.extend([1, 2, 3].map(digest));
        world.replace(shorten(&digest(1)), 2);
        world.replace(shorten(&digest(2)), 3);
        world.save([4]);
        let later = world.copy_disks();
        world.go_back(backup, earlier);
        world.start_lab();
        world.withdraw_number(1, None);
        if restarts_directory {
            world.directory.begin_era();
        }
        world.start_lab_on(later);
        assert_eq!(world.published(), (4, vec![1, 2, 3]), "the run is back");
    }
}

#[test]
fn only_a_replacement_that_begins_after_a_retirement_brings_the_run_back() {
    for (mut world, is_recorded) in worlds().zip([false, true].into_iter().cycle()) {
        world.save([1]);
        world.mean_to_replace(digest(2));
        world.promises[0].asked_to_retire.insert(digest(1));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 1 };
        world.directory.state.apply(retirement).unwrap();
        if is_recorded {
            world.record_replacement(2);
        }
        world.find_replacement(digest(2), None);
        let (count, mut withdrawn) = if is_recorded { (2, vec![2]) } else { (1, vec![]) };
        assert_eq!(world.published(), (count, withdrawn.clone()));
        world.replace(world.first_machine().revival_of(1).unwrap().1, 3);
        withdrawn.insert(0, 1);
        assert_eq!(world.published(), (count + 1, withdrawn));
    }
}

#[test]
fn an_abandoned_replacement_gives_way_to_one_that_has_its_number() {
    for (mut world, is_recorded) in worlds().zip([false, true].into_iter().cycle()) {
        world.save([1]);
        world.mean_to_replace(digest(3));
        world.promises[0].asked_to_withdraw.insert(digest(1));
        world.replace(shorten(&digest(1)), 2);
        if is_recorded {
            world.record_replacement(3);
        }
        world.find_replacement(digest(3), None);
        assert_eq!(world.published(), if is_recorded { (3, vec![1, 3]) } else { (2, vec![1]) });
        assert!(world.nodes.iter().all(|node| node.disk.files.keys().eq([&digest(2)])));
    }
}

#[test]
fn a_retired_replacement_passes_on_no_context_that_was_corrected_since() {
    for mut world in worlds() {
        let give = |world: &mut World, file, context| {
            let (new, old) = (digest(file), digest(1));
            let subject = ContextOf::Replacement { new, old, name: shorten(&old), emptied: vec![] };
            world.mean_to_replace(new);
            world.request(0, Request::SetContext(subject, context), |_, it| assert!(it.is_ok()));
            world.run_for(ms(3000));
        };
        world.save([1]);
        (0..2).for_each(|_| give(&mut world, 2, DepositContext::decode("mouse").unwrap()));
        world.record_replacement(2);
        world.promises[0].asked_to_retire.insert(digest(2));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 2 };
        world.directory.state.apply(retirement).unwrap();
        let corrected = world.give_first_deposit("human");
        give(&mut world, 3, DepositContext::default());
        assert_eq!(world.first_machine().context_of(&digest(3)).unwrap().context, corrected);
    }
}

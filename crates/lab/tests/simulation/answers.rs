//! Scenes in which a file loses its number, after its curator has answered the lab's question about it.

use api::Answer;
use spectramesh_lab::machine::{Request, Response, Sender, Upload, UploadOutcome};

use crate::files::digest;
use crate::set_aside::converted;
use crate::two_histories::worlds;
use crate::world::{World, ms};

impl World {
    /// All of these have the same scans, and each another source.
    fn save_answering(&mut self, file: u8, beside: &[u32], revive: &[u32]) {
        self.copies.share_scan(digest(file), 0);
        let answer = Answer { beside: beside.into(), revive: revive.into(), ..Answer::default() };
        let (bytes, provenance, sender) = (digest(file), converted(file, file), Sender::Command);
        let upload = Upload { bytes, provenance, answer, sender, ..Upload::default() };
        let reply = self.reply_to(0, Request::Upload(Box::new(upload)));
        self.run_for(ms(3000));
        let Some(Ok(Response::Uploaded(outcome))) = reply.take() else { panic!("it is refused") };
        assert!(matches!(*outcome, UploadOutcome::Saved(_)), "{outcome:?}");
    }

    /// What happens in the `lost` history is undone. File 9 gets the next number in the `later` one.
    /// Then the lost disks turn up. Returns the files that are searched.
    fn searched_after(&mut self, lost: fn(&mut World), later: fn(&mut World)) -> Vec<u8> {
        let (backup, earlier) = self.back_up_all();
        lost(self);
        let abandoned = self.copy_disks();
        self.go_back(backup, earlier);
        self.start_lab();
        self.save([9]);
        later(self);
        self.bring_back(abandoned);
        self.searched_files()
    }

    /// No file that has lost its number gets another unasked.
    fn searched_once_adopted(&mut self, lost: fn(&mut World), before: &[u8]) -> Vec<u8> {
        assert_eq!(self.searched_after(lost, |_| ()), before);
        self.adopt_set_aside_files();
        self.searched_files()
    }

    fn searched_files(&self) -> Vec<u8> {
        let page = self.directory.page(0).unwrap();
        let live =
            Vec::from_iter(page.deposits.iter().filter(|it| !page.retired.contains(&it.number)));
        (1..9).filter(|&file| live.iter().any(|it| it.digest == digest(file))).collect()
    }
}

fn save_two(world: &mut World) {
    world.save_answering(1, &[], &[]);
    world.save_answering(2, &[1], &[]);
}

#[test]
fn files_that_stood_side_by_side_in_a_lost_history_are_both_adopted() {
    for mut world in worlds() {
        assert_eq!(world.searched_once_adopted(save_two, &[]), [1, 2]);
    }
}

#[test]
fn leave_to_stand_beside_a_deposit_is_none_to_revive_it() {
    let withdraw_the_first = |world: &mut World| {
        world.save_answering(1, &[], &[]);
        world.withdraw_file_as(1, 2);
    };
    for mut world in worlds() {
        assert!(world.searched_after(save_two, withdraw_the_first).is_empty());
    }
}

#[test]
fn files_of_two_lost_histories_do_not_double_each_other() {
    for mut world in worlds() {
        let (backup, earlier) = world.back_up_all();
        let abandoned = [1, 2].map(|file| {
            world.save_answering(file, &[], &[]);
            let disks = world.copy_disks();
            world.go_back(backup, earlier.clone());
            world.start_lab();
            disks
        });
        world.save([3]);
        abandoned.into_iter().for_each(|disks| world.bring_back(disks));
        assert_eq!(world.directory.present_history(0), [digest(3)]);
        let set_aside = world.set_aside_at_the_first_node();
        assert!([1, 2].iter().all(|&it| set_aside.contains(&digest(it))));
    }
}

#[test]
fn a_lost_revival_is_adopted_unless_the_later_history_has_made_a_withdrawal_of_its_own() {
    let withdraw: fn(&mut World) = |world| world.withdraw_file_as(1, 1);
    let revive: fn(&mut World) = |world| world.save_answering(2, &[], &[1]);
    let do_both: fn(&mut World) = |world| {
        world.withdraw_file_as(1, 1);
        world.save_answering(2, &[], &[1]);
    };
    for (mut world, case) in worlds().zip((0..3).cycle()) {
        world.save_answering(1, &[], &[]);
        if case < 2 {
            withdraw(&mut world);
        }
        match case {
            0 => assert_eq!(world.searched_once_adopted(revive, &[]), [2]),
            1 => assert!(world.searched_after(revive, withdraw).is_empty()),
            _ => assert!(world.searched_after(do_both, withdraw).is_empty()),
        }
    }
}

#[test]
fn so_is_a_lost_file_with_the_scans_of_a_deposit_that_every_history_has_replaced() {
    for mut world in worlds() {
        world.save_answering(1, &[], &[]);
        world.replace(1, 3);
        let revive = |world: &mut World| world.save_answering(2, &[], &[1]);
        assert_eq!(world.searched_once_adopted(revive, &[3]), [2, 3]);
    }
}

//! Scenes in which a lab's `data_dir` goes back with the directory, and no gateway has seen anything.

use directory::{Losses, Sighting};
use spectra::LabId;
use spectramesh_lab::machine::{Health, Request};

use crate::chains::RUNS;
use crate::disk::Disk;
use crate::files::digest;
use crate::two_histories::{EMPTY, worlds};
use crate::world::{Host, World, ms};

impl World {
    fn open_losses(&self) -> Vec<Sighting> {
        let losses = Losses::from_iter(self.directory.state.losses_of(LabId(0)));
        losses.open().map(|loss| loss.what).collect()
    }

    /// File 1 is saved, and all that is done `afterwards` is lost.
    pub fn lose(&mut self, afterwards: fn(&mut World)) {
        self.save([1]);
        let (backup, earlier) = self.back_up_all();
        afterwards(self);
        self.go_back_with_tips(backup, earlier);
        (0..self.nodes.len()).for_each(|node| self.start_node(node));
        self.run_until(|world| world.directory.page(0).unwrap().is_confirmed);
    }

    /// No node answers by deposit 1's context until it is given again.
    pub fn expect_lost_context(&mut self) {
        for _ in 0..1000 {
            let mut running = self.nodes.iter().flat_map(|node| &node.running);
            assert!(running.all(|it| it.machine.lease().contexts_heard.is_none()));
            self.run_for(ms(10));
        }
        self.give_first_deposit("human");
        assert!(self.first_machine().lease().contexts_heard.is_some());
    }
}

#[test]
fn a_lost_deposit_is_on_record_before_the_lab_is_confirmed_even_if_one_tip_has_it() {
    for mut world in worlds() {
        world.lose(|world| {
            world.deposit(0, digest(2));
            world.run_until(|world| world.promises[0].receipts.len() == 2);
            for node in 1..world.nodes.len() {
                world.stop_node(node, false);
                world.nodes[node].tip = Default::default();
            }
        });
        assert!(matches!(world.open_losses()[..], [Sighting::Deposits(it)] if it.deposits == 2));
        world.run_for(ms(5000));
        assert_eq!(world.first_machine().status().health, Health::Damaged);
        world.await_recovery();
    }
}

#[test]
fn a_lost_withdrawal_is_on_record_before_the_lab_is_confirmed() {
    for mut world in worlds() {
        world.lose(|world| {
            world.promises[0].asked_to_withdraw.insert(digest(1));
            world.withdraw_number(1, None);
        });
        assert_eq!(world.open_losses(), [Sighting::Removal(1)]);
    }
}

#[test]
fn no_node_answers_by_a_context_whose_correction_is_lost() {
    for mut world in worlds() {
        world.lose(|world| drop(world.give_first_deposit("mouse")));
        world.expect_lost_context();
    }
}

#[test]
fn a_lone_node_gives_its_files_the_numbers_that_its_tip_proves() {
    for mut world in worlds().filter(|world| world.nodes.len() == 1) {
        world.save([1, 2]);
        let mut disks = world.copy_disks();
        (disks[0].ledger, disks[0].synced_ledger, disks[0].is_ledger_whole) = Default::default();
        world.go_back_with_tips(EMPTY, Some(disks));
        world.start_lab();
        assert_eq!(world.directory.present_history(0), [1, 2].map(digest));
        assert_eq!(world.first_machine().status().health, Health::Sound);
    }
}

#[test]
fn a_node_that_kept_running_vouches_only_with_all_but_one_of_its_lab() {
    for restarted in 0..=3 {
        for mut world in worlds().filter(|world| world.nodes.len() >= restarted) {
            (0..restarted).for_each(|node| world.stop_node(node, false));
            world.directory.begin_era();
            world.run_for(ms(5000));
            world.start_lab();
            let is_sure = world.directory.state.numbers_in_doubt(LabId(0)).is_none();
            assert_eq!(is_sure, restarted < world.nodes.len().min(2));
        }
    }
}

#[test]
fn disks_of_a_history_that_was_given_up_bring_no_withdrawn_run_back_in_silence() {
    for mut world in worlds() {
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        world.replace(1, 2);
        let abandoned = world.copy_disks();
        world.go_back(backup, earlier);
        world.start_lab();
        world.withdraw_number(1, None);
        world.go_back_with_tips(backup, Some(abandoned));
        (0..world.nodes.len()).for_each(|node| world.start_node(node));
        world.run_until(|world| world.directory.page(0).unwrap().is_confirmed);
        assert_eq!(world.open_losses(), [Sighting::Removal(2)]);
    }
}

#[test]
fn a_whole_machine_of_a_history_that_was_given_up_does_not_either() {
    for (mut world, case) in worlds().zip(0..) {
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        world.replace(1, 2);
        let abandoned = world.copy_disks();
        world.go_back(backup, earlier);
        world.start_lab();
        world.withdraw_number(1, None);
        if case % 2 == 0 {
            world.directory.begin_era();
        }
        world.nodes.iter_mut().zip(&abandoned).for_each(|(node, it)| node.tip = it.tip.clone());
        world.start_lab_on(abandoned);
        assert_eq!(world.open_losses(), [Sighting::Removal(2)]);
        world.promises[0].asked_to_withdraw.insert(digest(2));
        world.withdraw_number(2, None);
        assert_eq!(world.published(), (2, vec![1, 2]));
    }
}

/// Both histories withdraw the run with the same links. Only the first revives it.
#[test]
fn nor_does_a_revival_that_follows_the_withdrawal_of_another_history() {
    type GoBack = fn(&mut World, usize, Vec<Disk>);
    let ways: [GoBack; 4] = [
        |world, backup, disks| world.go_back_with_tips(backup, Some(disks)),
        |world, _, disks| world.start_lab_on(disks),
        |world, _, disks| {
            world.nodes.iter_mut().zip(&disks).for_each(|(node, it)| node.tip = it.tip.clone());
            world.start_lab_on(disks);
        },
        |world, backup, disks| world.go_back_with_tips(backup + 1, Some(disks)),
    ];
    for (mut world, go_back) in worlds().zip(ways.into_iter().cycle()) {
        world.save([1]);
        world.promises[0].asked_to_withdraw.extend([1, 2].map(digest));
        let (backup, earlier) = world.back_up_all();
        world.withdraw_number(1, None);
        world.replace(1, 2);
        let (abandoned, directory) = (world.copy_disks(), world.directory.state.clone());
        world.go_back(backup, earlier);
        world.start_lab();
        world.withdraw_number(1, None);
        world.directory.backups.push(directory);
        go_back(&mut world, backup, abandoned);
        world.start_lab();
        assert_eq!(world.open_losses(), [Sighting::Removal(2)]);
        world.accept_losses(0);
        world.directory.begin_era();
        world.run_for(ms(12_000));
        assert_eq!((world.open_losses(), world.published()), (vec![], (2, vec![1])));
        assert_eq!(world.first_machine().status().health, Health::Sound);
    }
}

#[test]
fn nor_does_one_whose_number_an_earlier_acceptance_has_named() {
    for mut world in worlds() {
        world.save([1]);
        world.promises[0].asked_to_withdraw.extend([1, 2].map(digest));
        let (backup, earlier) = world.back_up_all();
        world.withdraw_number(1, None);
        world.replace(1, 2);
        let abandoned = world.copy_disks();
        world.withdraw_number(2, None);
        world.go_back_with_tips(backup, earlier);
        world.start_lab();
        assert!(world.open_losses().contains(&Sighting::Removal(2)));
        world.ask(Request::WithdrawFile(digest(1)));
        world.accept_losses(0);
        world.start_lab_on(abandoned);
        assert_eq!(world.directory.page(0).unwrap().retired, [1, 2]);
    }
}

#[test]
fn a_confirmed_directory_gets_no_such_revival_before_its_report() {
    for mut world in worlds() {
        world.save([1]);
        world.promises[0].asked_to_withdraw.extend([1, 2].map(digest));
        let (backup, earlier) = world.back_up_all();
        world.withdraw_number(1, None);
        world.replace(1, 2);
        let abandoned = world.copy_disks();
        world.go_back(backup, earlier);
        world.start_lab();
        world.withdraw_number(1, None);
        for (node, disk) in abandoned.into_iter().enumerate() {
            world.stop_node(node, false);
            world.nodes[node].disk = disk;
            world.start_node(node);
        }
        world.run_until(|it| it.directory.present_history(0).len() == 2);
        assert_eq!(world.open_losses(), [Sighting::Removal(2)]);
    }
}

/// No tip says that the replacement was published. The directory is checked after each change.
#[test]
fn later_disks_give_a_confirmed_directory_no_retirement_without_its_replacement() {
    for mut world in worlds() {
        world.send_run(0, RUNS[0], false);
        world.run_for(ms(3000));
        let (backup, earlier) = world.back_up_all();
        while world.published().1.is_empty() {
            world.send_run(0, RUNS[0], false);
            world.run_for(ms(3000));
        }
        let later = world.copy_disks();
        world.go_back(backup, earlier);
        world.start_lab();
        world.start_lab_on(later);
        assert_eq!(world.published(), (2, vec![1]));
    }
}

#[test]
fn a_restore_finds_no_loss_in_a_run_that_was_replaced_and_withdrawn_and_then_revived() {
    for mut world in worlds() {
        world.save([1]);
        world.replace(1, 2);
        world.promises[0].asked_to_withdraw.insert(digest(2));
        world.withdraw_number(2, None);
        world.replace(2, 3);
        world.go_back(EMPTY, None);
        world.start_lab();
        assert_eq!((world.open_losses(), world.published()), (vec![], (3, vec![1, 2])));
    }
}

#[test]
fn two_nodes_confirm_no_history_before_the_third_has_reported_the_receipts_of_its_own() {
    for mut world in worlds().filter(|world| world.nodes.len() == 3) {
        let empty = world.copy_disks();
        world.save([1]);
        let abandoned = world.copy_disks();
        world.go_back(EMPTY, Some(empty));
        world.start_lab();
        world.save([2]);
        let mut disks = world.copy_disks();
        disks[2] = abandoned[2].clone();
        world.go_back(EMPTY, Some(disks));
        world.cuts.insert((Host::Node(2), Host::Directory), world.now + ms(5000));
        (0..3).for_each(|node| world.start_node(node));
        world.run_until(|world| world.directory.page(0).unwrap().is_confirmed);
        assert!(matches!(world.open_losses()[..], [Sighting::Deposits(_)]));
    }
}

/// The peers suspect a loss until they have the deposit again, and cannot reach the directory.
#[test]
fn a_node_that_has_waited_for_its_peers_confirms_with_what_they_have_brought() {
    for mut world in worlds().filter(|world| world.nodes.len() == 3) {
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        let old_tip = world.nodes[2].tip.clone();
        world.save([2]);
        let later = world.copy_disks();
        world.go_back_with_tips(backup, earlier);
        world.nodes[2].tip = old_tip;
        let until = world.now + ms(30_000);
        world.cuts.extend([0, 1].map(|it| ((Host::Node(it), Host::Directory), until)));
        world.start_lab();
        for (node, disk) in later.into_iter().enumerate().take(2) {
            world.stop_node(node, false);
            world.nodes[node].disk = disk;
            world.start_node(node);
        }
        world.run_until(|world| world.directory.page(0).unwrap().is_confirmed);
        assert_eq!(world.published().0, 2);
    }
}

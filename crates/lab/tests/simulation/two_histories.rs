//! Scenes in which one number is given to two files. Random schedules reach them only rarely.

use directory::{Command, LabChange};
use library::Digest;
use search::Reason;
use spectra::LabId;
use spectramesh_lab::machine::{DepositName, Fact, Request};

use crate::disk::Disk;
use crate::files::{self, PRECURSORS, digest};
use crate::world::{Host, World, ms};

/// The backup of a directory that knows the labs, and no deposit.
pub const EMPTY: usize = 1;

/// Each has one lab, of one to three nodes, and no slow messages.
pub fn worlds() -> impl Iterator<Item = World> {
    let is_plain = |world: &World| world.labs.len() == 1 && world.slow_share == 0.0;
    (0..).map(World::new).filter(is_plain).take(24).map(|mut world| {
        world.start_directory();
        world.start_gateways();
        (0..world.nodes.len()).for_each(|node| world.start_node(node));
        world.run_for(ms(3000));
        world
    })
}

impl World {
    pub fn save(&mut self, files: impl IntoIterator<Item = u8>) {
        for file in files {
            self.deposit(0, digest(file));
            self.run_for(ms(3000));
            assert_eq!(self.promises[0].receipts.last().unwrap().1, digest(file));
        }
    }

    pub fn run_until(&mut self, has_happened: impl Fn(&World) -> bool) {
        let end = self.now + ms(20_000);
        while !has_happened(self) {
            assert!(self.now < end, "the scene did not come about");
            self.run_for(ms(1));
        }
    }

    pub fn copy_disks(&self) -> Vec<Disk> {
        self.nodes
            .iter()
            .map(|node| Disk { is_from_backup: true, tip: node.tip.clone(), ..node.disk.clone() })
            .collect()
    }

    /// The lab's whole machines go back to the `disks`. Its nodes stay stopped.
    pub fn go_back(&mut self, backup: usize, disks: Option<Vec<Disk>>) {
        self.promises[0].has_lost_a_tip |= disks.is_some();
        (0..self.nodes.len()).for_each(|node| self.stop_node(node, false));
        self.nodes
            .iter_mut()
            .zip(disks.iter().flatten())
            .for_each(|(it, disk)| it.tip = disk.tip.clone());
        self.go_back_with_tips(backup, disks);
    }

    /// Likewise, but only each `data_dir` goes back.
    pub fn go_back_with_tips(&mut self, backup: usize, disks: Option<Vec<Disk>>) {
        (0..self.nodes.len()).for_each(|node| self.stop_node(node, false));
        self.promises[0].has_lost_a_disk |= disks.is_some();
        self.nodes
            .iter_mut()
            .zip(disks.into_iter().flatten())
            .for_each(|(it, disk)| it.disk = disk);
        self.directory.restore(backup);
        self.drop_lost_promises(0);
        self.directory.begin_era();
        self.run_for(ms(4000));
    }

    pub fn start_lab(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.start_node(node));
        self.run_for(ms(12_000));
    }

    /// Returns why the lab is missing, if it is.
    pub fn search_all(&mut self) -> Option<Reason> {
        self.search_for(0, "bo", &Vec::from_iter(0..PRECURSORS), 100);
        self.run_for(ms(1000));
        self.answers.last().unwrap().1.missing.get(&0).copied()
    }

    /// File 1 is saved as the first deposit, and everything is lost. Then file 2 is, and the directory
    /// is backed up with its record. It goes back there, and the disks to file 1.
    fn revive_abandoned_disks(&mut self, published: u32) {
        let empty = self.copy_disks();
        self.save([1]);
        let abandoned = self.copy_disks();
        self.go_back(EMPTY, Some(empty));
        self.start_lab();
        self.deposit(0, digest(2));
        while self.directory.page(0).is_ok_and(|page| page.count == 0 || page.published < published)
        {
            self.run_for(ms(1));
        }
        assert_eq!(self.directory.page(0).unwrap().published, published);
        self.directory.backups.push(self.directory.state.clone());
        self.run_for(ms(3000));
        self.go_back(EMPTY + 1, Some(abandoned));
        self.start_lab();
    }

    /// Nothing changes by itself, and the operator's word stands.
    fn expect_dispute(&mut self, (in_directory, in_ledger): (Digest, Digest), keep: Digest) {
        let disputes = self.nodes.iter().map(|it| it.running.as_ref().unwrap().status.dispute);
        let dispute = directory::Dispute { number: 1, in_directory, in_ledger };
        assert!(disputes.into_iter().all(|it| it == Some(dispute)));
        assert_eq!(self.search_all(), Some(Reason::Damaged));
        for (number, keep) in [(2, keep), (1, digest(99))] {
            self.request(0, Request::Settle { number, keep }, |_, it| assert!(it.is_err()));
            self.run_for(ms(5000));
        }
        assert_eq!(self.directory.present_history(0), [in_directory]);
        assert!(self.nodes.iter().all(|node| node.disk.remembers(&[in_ledger])));

        self.promises[0].receipts.retain(|receipt| receipt.1 == keep);
        // The directory's file is on no disk.
        self.promises[0].has_lost_a_disk = true;
        self.request(0, Request::Settle { number: 1, keep }, |_, _| ());
        self.run_for(ms(15_000));
        assert!(self.directory.page(0).unwrap().is_confirmed);
        self.await_recovery();
        self.adopt_set_aside_files();
        let history = self.directory.present_history(0);
        assert!(
            history[0] == keep && history.contains(&in_ledger) && history.contains(&in_directory)
        );
    }
}

#[test]
fn an_old_view_gives_exact_answers_after_the_directory_and_a_whole_lab_have_gone_back() {
    for mut world in worlds() {
        let empty = world.copy_disks();
        world.save(1..=4);
        world.promises[0].asked_to_withdraw.insert(digest(2));
        world.request(0, Request::Withdraw(DepositName { number: 2, digest: None }), |_, _| ());
        world.run_for(ms(3000));
        world.go_back(EMPTY, Some(empty));
        let for_long = world.now + ms(100_000);
        world.cuts.insert((Host::Gateway(0), Host::Directory), for_long);
        world.start_lab();
        world.save(5..=8);
        world.run_for(ms(11_000));
        for node in 0..world.nodes.len() {
            world.cuts.insert((Host::Node(node), Host::Directory), for_long);
            world.hint_that_it_is_retired(node, 2);
        }
        assert_eq!(world.search_all(), Some(Reason::Behind));
        world.heal();
        world.await_recovery();
    }
}

/// Each history has one deposit, and the two have other precursors.
#[test]
fn neither_a_pin_nor_an_outline_of_a_lost_history_stands_for_the_present_one() {
    let precursor = |file| digest(file)[0] % PRECURSORS;
    let other = (2..).find(|&it| precursor(it) != precursor(1)).unwrap();
    for (mut world, is_leaf_cut) in worlds().zip([false, true].repeat(12)) {
        let empty = world.copy_disks();
        world.save([1]);
        let ways = match is_leaf_cut {
            true => Vec::from_iter((0..world.nodes.len()).map(|it| (Host::Node(it), Host::Leaf))),
            false => vec![(Host::Gateway(0), Host::Directory)],
        };
        world.cuts.extend(ways.into_iter().map(|way| (way, world.now + ms(40_000))));
        world.go_back(EMPTY, Some(empty));
        world.start_lab();
        world.save([other]);
        world.run_for(ms(11_000));
        world.search_for(0, "bo", &[precursor(other)], 100);
        world.run_for(ms(1000));
        assert!(world.answers.last().unwrap().1.missing.contains_key(&0));
        assert!(world.search_all().is_some());
    }
}

#[test]
fn disks_from_an_abandoned_history_displace_no_record_that_the_directory_still_has() {
    for mut world in worlds() {
        world.revive_abandoned_disks(0);
        world.expect_dispute((digest(2), digest(1)), digest(2));
    }
}

#[test]
fn a_retired_file_that_loses_its_number_stays_retired() {
    for mut world in worlds() {
        let empty = world.copy_disks();
        world.save([1]);
        world.promises[0].asked_to_retire.insert(digest(1));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 1 };
        world.directory.state.apply(retirement).unwrap();
        world.run_for(ms(15_000));
        let abandoned = world.copy_disks();
        world.go_back(EMPTY, Some(empty));
        world.start_lab();
        world.save([2]);
        world.directory.backups.push(world.directory.state.clone());
        world.go_back(EMPTY + 1, Some(abandoned));
        world.nodes.iter_mut().for_each(|it| it.disk.write_file(digest(2), Default::default()));
        (0..world.nodes.len()).for_each(|node| world.start_node(node));
        world.run_for(ms(9000));
        world.accept_losses(0);
        world.reply_to(0, Request::Adopt(None));
        world.run_until(|it| it.directory.page(0).unwrap().published == 2);
        assert_eq!(world.directory.page(0).unwrap().retired, [2]);
    }
}

#[test]
fn the_tail_of_a_later_era_displaces_no_record_of_older_disks() {
    for mut world in worlds() {
        world.save([1]);
        let older = world.copy_disks();
        world.go_back(EMPTY, None);
        let mut tail = world.directory.state.clone();
        let change = LabChange::Record(files::describe(digest(2)));
        tail.apply(Command::ForLab { lab: LabId(0), era: None, change }).unwrap();
        world.directory.backups.push(tail);
        world.start_lab();
        world.go_back(EMPTY + 1, Some(older));
        world.start_lab();
        world.expect_dispute((digest(2), digest(1)), digest(1));
    }
}

#[test]
fn a_published_record_of_a_later_era_stands_against_abandoned_disks() {
    for mut world in worlds() {
        world.revive_abandoned_disks(1);
        assert_eq!(world.directory.present_history(0)[0], digest(2));
        assert!(world.directory.page(0).unwrap().is_confirmed, "it needs no operator");
        world.await_recovery();
        world.adopt_set_aside_files();
        assert!(world.directory.present_history(0)[1..].contains(&digest(1)));
    }
}

#[test]
fn an_operator_chooses_between_histories_of_which_neither_knows_the_other() {
    for keep in [1, 2] {
        for mut world in worlds() {
            world.directory.begin_era();
            world.run_for(ms(5000));
            world.revive_abandoned_disks(1);
            world.expect_dispute((digest(2), digest(1)), digest(keep));
        }
    }
}

/// Both histories gave file 3 the same number, but the abandoned disks were copied before that.
#[test]
fn a_receipt_of_the_side_that_the_operator_gives_up_gets_a_new_number() {
    for mut world in worlds() {
        world.directory.begin_era();
        world.run_for(ms(5000));
        let empty = world.copy_disks();
        world.save([1]);
        let abandoned = world.copy_disks();
        world.save([3]);
        world.go_back(EMPTY, Some(empty));
        world.start_lab();
        world.save([2, 3]);
        // File 2 stands for one that the lab has recorded by itself.
        world.promises[0].receipts.retain(|receipt| receipt.1 == digest(3));
        world.directory.backups.push(world.directory.state.clone());
        world.go_back(EMPTY + 1, Some(abandoned));
        world.start_lab();
        world.await_recovery();
        assert!(world.tally.contains_key("settlements after a lost disk"));
        assert_eq!(world.directory.present_history(0)[..3], [1, 2, 3].map(digest));
    }
}

#[test]
fn a_record_that_a_deposed_leader_published_takes_no_receipts_number() {
    for (keep, is_ledger_old) in [(1, false), (1, true), (2, true)] {
        for mut world in worlds() {
            let mut tail = world.directory.state.clone();
            for change in [LabChange::Record(files::describe(digest(2))), LabChange::Publish(1)] {
                tail.apply(Command::ForLab { lab: LabId(0), era: None, change }).unwrap();
            }
            world.directory.backups.push(tail);
            world.save([1]);
            world.go_back(EMPTY + 1, None);
            for disk in world.nodes.iter_mut().map(|node| &mut node.disk).filter(|_| is_ledger_old)
            {
                disk.ledger.retain(|fact| !matches!(fact, Fact::Agreed(_)));
            }
            world.start_lab();
            world.expect_dispute((digest(2), digest(1)), digest(keep));
        }
    }
}

#[test]
fn a_forged_hint_lets_no_old_retirement_of_an_unpublished_number_through() {
    for mut world in worlds() {
        (0..world.nodes.len()).for_each(|node| world.stop_node(node, false));
        world.change_lab(0, None, LabChange::Record(files::describe(digest(1)))).unwrap();
        world.promises[0].asked_to_retire.insert(digest(1));
        let retirement = Command::RetireDeposit { lab: "lab-0".into(), number: 1 };
        world.directory.state.apply(retirement).unwrap();
        world.run_for(ms(2000));
        let for_long = world.now + ms(100_000);
        world.cuts.insert((Host::Gateway(0), Host::Directory), for_long);
        world.run_for(ms(100));
        world.go_back(EMPTY, None);
        world.start_lab();
        world.save([2]);
        world.run_for(ms(11_000));
        for node in 0..world.nodes.len() {
            world.cuts.insert((Host::Node(node), Host::Directory), for_long);
            world.hint_that_it_is_retired(node, 1);
        }
        assert_eq!(world.search_all(), Some(Reason::Behind));
    }
}

fn labs_of_three() -> impl Iterator<Item = World> {
    worlds().filter(|world| world.nodes.len() == 3)
}

/// The first node is paused at each moment of its start, and so also with a page on its way.
#[test]
fn an_old_page_of_the_directory_disputes_no_newer_record_of_a_peer() {
    for moment in (0..200).step_by(10) {
        for mut world in labs_of_three() {
            // The restored directory must not descend from the era of the old record.
            world.directory.begin_era();
            world.run_for(ms(5000));
            // The other two have a file, which they will record at their next start.
            (1..3).for_each(|node| world.nodes[node].disk.generate(digest(2)));
            (0..3).for_each(|node| world.stop_node(node, false));
            world.change_lab(0, None, LabChange::Record(files::describe(digest(1)))).unwrap();
            world.directory.begin_era();
            world.start_node(0);
            world.run_for(ms(moment));
            world.nodes[0].paused_until = world.now + ms(2700);
            world.directory.restore(EMPTY);
            world.directory.begin_era();
            (1..3).for_each(|node| world.start_node(node));
            for _ in 0..8000 {
                world.run_for(ms(1));
                assert_eq!(world.nodes[0].running.as_ref().and_then(|it| it.status.dispute), None);
            }
            assert!(world.directory.present_history(0).contains(&digest(2)));
        }
    }
}

impl World {
    /// File 1 gets the first number, and only the first node is told. The other two have file 2,
    /// for which the curator will ask again.
    fn record_at_the_first_node_alone(&mut self) {
        let cut = [1, 2].map(|node| ((Host::Node(node), Host::Directory), self.now + ms(2000)));
        self.cuts.extend(cut);
        self.deposit(1, digest(2));
        self.run_for(ms(300));
        let before = self.directory.present_history(0).len();
        self.deposit(0, digest(1));
        self.run_until(|world| world.directory.present_history(0).len() > before);
    }

    /// That node then stops, and the directory goes back. The other two keep running.
    fn lose_the_first_nodes_record(&mut self) {
        self.record_at_the_first_node_alone();
        for (one, other) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
            self.cuts.insert((Host::Node(one), Host::Node(other)), self.now + ms(2000));
        }
        self.run_until(|world| world.nodes[0].disk.records().any(|it| *it.1 == digest(1)));
        self.stop_node(0, false);
        self.directory.restore(EMPTY);
        self.directory.begin_era();
    }
}

#[test]
fn two_nodes_that_have_just_started_give_no_number_without_the_third() {
    for mut world in labs_of_three() {
        world.record_at_the_first_node_alone();
        (1..3).for_each(|node| world.stop_node(node, false));
        world.run_until(|world| world.nodes[0].disk.remembers(&[digest(1)]));
        world.go_back(EMPTY, None);
        (1..3).for_each(|node| world.start_node(node));
        world.run_for(ms(20_000));
        assert!(world.directory.present_history(0).is_empty());
        (1..3).for_each(|node| world.stop_node(node, false));
        world.directory.begin_era();
        world.start_lab();
        world.await_recovery();
    }
}

#[test]
fn two_nodes_that_have_caught_up_confirm_their_lab_without_the_third() {
    for mut world in labs_of_three() {
        world.stop_node(2, false);
        world.save([1]);
        world.stop_node(1, true);
        world.start_node(1);
        world.run_for(ms(5000));
        world.directory.restore(EMPTY);
        world.directory.begin_era();
        world.run_for(ms(10_000));
        world.save([2]);
        assert_eq!(world.directory.present_history(0), [1, 2].map(digest));
    }
}

#[test]
fn a_peer_that_has_just_started_does_not_stand_in_for_the_third_node() {
    for mut world in labs_of_three() {
        let empty = world.copy_disks();
        let paused_until = world.now + ms(20_000);
        world.nodes[2].paused_until = paused_until;
        world.save([1]);
        (0..2).for_each(|node| world.stop_node(node, false));
        (world.nodes[1].disk, world.nodes[1].tip) = (empty[1].clone(), None);
        (world.promises[0].has_lost_a_disk, world.promises[0].has_lost_a_tip) = (true, true);
        world.directory.restore(EMPTY);
        world.directory.begin_era();
        world.run_for(ms(18_000));
        world.start_node(1);
        world.run_for(ms(20_000));
        assert!(!world.directory.page(0).unwrap().is_confirmed, "it lacks a receipt's deposit");
        world.start_lab();
        world.await_recovery();
        assert_eq!(world.directory.present_history(0)[0], digest(1));
    }
}

/// The emptied node meets the stale one first, and takes its record.
#[test]
fn an_emptied_node_and_a_stale_one_do_not_outvote_a_receipt() {
    for restarts_the_holder in [false, true] {
        for mut world in labs_of_three() {
            world.lose_the_first_nodes_record();
            world.run_for(ms(12_000));
            world.deposit(1, digest(2));
            world.run_until(|world| !world.promises[0].receipts.is_empty());
            let receipts = world.promises[0].receipts.clone();
            world.stop_node(2, false);
            (world.nodes[2].disk, world.promises[0].has_lost_a_disk) = (Disk::default(), true);
            match restarts_the_holder {
                true => world.stop_node(1, false),
                false => world.nodes[1].paused_until = world.now + ms(5000),
            }
            world.directory.restore(EMPTY);
            world.directory.begin_era();
            [0, 2].into_iter().for_each(|node| world.start_node(node));
            world.run_for(ms(5000));
            assert!(world.nodes[2].disk.remembers(&[digest(1)]));
            world.start_lab();
            world.await_recovery();
            assert!(world.promises[0].receipts.starts_with(&receipts));
        }
    }
}

#[test]
fn a_node_that_has_never_restarted_gives_up_a_number_that_was_never_published() {
    for mut world in labs_of_three() {
        world.record_at_the_first_node_alone();
        for (one, other) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
            world.cuts.insert((Host::Node(one), Host::Node(other)), world.now + ms(2000));
        }
        world.run_until(|world| world.nodes[0].disk.remembers(&[digest(1)]));
        world.nodes[0].paused_until = world.now + ms(25_000);
        world.directory.restore(EMPTY);
        world.directory.begin_era();
        world.run_for(ms(12_000));
        world.deposit(1, digest(2));
        world.run_until(|world| !world.directory.present_history(0).is_empty());
        (1..3).for_each(|node| world.stop_node(node, false));
        world.directory.begin_era();
        world.start_lab();
        world.await_recovery();
    }
}

#[test]
fn two_numbers_that_were_never_published_need_no_operator() {
    for mut world in labs_of_three() {
        world.lose_the_first_nodes_record();
        world.run_for(ms(12_000));
        world.deposit(1, digest(2));
        world.run_until(|world| !world.directory.present_history(0).is_empty());
        (1..3).for_each(|node| world.stop_node(node, false));
        world.directory.begin_era();
        world.start_lab();
        world.await_recovery();
    }
}

#[test]
fn a_tip_that_was_late_for_an_earlier_number_makes_no_dispute_of_a_later_one() {
    for (mut world, case) in labs_of_three().zip(0..) {
        world.directory.begin_era();
        world.run_for(ms(5000));
        (world.late_tips, world.nodes[0].is_tip_unwritable) = (ms(3000), case % 2 == 1);
        world.deposit(0, digest(9));
        world.run_for(ms(10_000));
        (world.late_tips, world.nodes[0].is_tip_unwritable) = (ms(0), false);
        world.run_for(ms(2000));
        assert!(world.nodes[0].tip.as_ref().is_some_and(|it| it.published.deposits == 1));
        world.lose_the_first_nodes_record();
        world.run_for(ms(12_000));
        world.deposit(1, digest(2));
        world.run_until(|world| world.directory.present_history(0).len() == 2);
        (1..3).for_each(|node| world.stop_node(node, false));
        world.directory.begin_era();
        world.start_lab();
        world.await_recovery();
    }
}

#[test]
fn the_directorys_side_can_be_kept_at_the_only_node_that_has_the_other() {
    for mut world in worlds().filter(|it| it.nodes.len() == 2) {
        let empty = world.copy_disks();
        world.save([1]);
        let abandoned = world.copy_disks();
        world.go_back(EMPTY, Some(empty));
        world.start_lab();
        world.deposit(0, digest(2));
        world.run_until(|it| it.nodes[1].disk.remembers(&[digest(2)]));
        let (backup, disks) = world.back_up_all();
        world.go_back(backup, Some(vec![abandoned[0].clone(), disks.unwrap().remove(1)]));
        world.start_lab();
        assert!(world.first_machine().status().dispute.is_some());
        world.request(0, Request::Settle { number: 1, keep: digest(2) }, |_, _| ());
        world.run_for(ms(30_000));
        world.accept_losses(0);
        world.adopt_set_aside_files();
        assert_eq!(world.directory.present_history(0), [2, 1].map(digest));
    }
}

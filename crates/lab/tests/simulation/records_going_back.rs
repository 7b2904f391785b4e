//! Scenes in which a disk gives a directory the records that it has lost.

use spectramesh_lab::machine::{Fact, Health};

use crate::files::digest;
use crate::two_histories::{EMPTY, worlds};
use crate::world::{Host, World, ms};

#[test]
fn one_old_machine_mends_no_loss_before_it_has_heard_its_peer() {
    for mut world in worlds().filter(|it| it.nodes.len() == 2) {
        let empty = world.copy_disks();
        world.save([1]);
        world.give_first_deposit("human\tblood");
        let old = world.copy_disks();
        let corrected = world.give_first_deposit("mouse\tblood");
        let latest = world.copy_disks();
        world.go_back_with_tips(EMPTY, Some(empty));
        world.start_lab();
        for (node, disk) in [&latest[0], &old[1]].into_iter().enumerate() {
            world.stop_node(node, false);
            (world.nodes[node].disk, world.nodes[node].tip) = (disk.clone(), disk.tip.clone());
        }
        world.start_node(1);
        world.run_for(ms(20_000));
        assert_eq!(world.published().0, 0, "it is searched with an old context");
        world.start_lab();
        assert_eq!((world.published().0, world.context_of_file(1)), (1, corrected));
    }
}

/// The disk's ledger lacks its last record, so it mends only a part of the loss.
#[test]
fn contexts_follow_their_records_to_a_confirmed_directory() {
    for mut world in worlds() {
        let empty = world.copy_disks();
        world.save([1]);
        let given = world.give_first_deposit("human\tblood");
        world.replace(1, 2);
        let mut later = world.copy_disks();
        world.save([3]);
        world.promises[0].asked_to_withdraw.insert(digest(3));
        world.replace(3, 4);
        for (disk, node) in later.iter_mut().zip(&world.nodes) {
            *disk = node.disk.clone();
            disk.ledger.retain(|it| !matches!(it, Fact::Recorded(it) if it.number == 4));
            (disk.synced_ledger, disk.is_ledger_whole) = (disk.ledger.clone(), false);
        }
        world.go_back_with_tips(EMPTY, Some(empty));
        world.start_lab();
        world.start_lab_on(later);
        let record = &world.directory.page(0).unwrap().deposits[1];
        assert_eq!(world.opened(0, record).map(|it| it.context), Some(given));
    }
}

impl World {
    /// Returns when the directory has numbered the file, and the last two nodes know of that.
    fn record_without_publishing(&mut self, file: u8) {
        self.deposit(1, digest(file));
        self.run_until(|it| it.nodes[1].disk.records().any(|it| *it.1 == digest(file)));
        self.cuts.extend((0..3).map(|it| ((Host::Node(it), Host::Directory), self.now + ms(3000))));
        self.run_for(ms(2500));
    }
}

/// Two nodes wait for the first to report a loss. It comes back on a whole machine of another history,
/// and can then report nothing until a peer has its records.
#[test]
fn nodes_of_two_histories_do_not_wait_for_each_other_for_ever() {
    for mut world in worlds().filter(|it| it.nodes.len() == 3) {
        let empty = world.copy_disks();
        world.save([1]);
        world.record_without_publishing(2);
        let mut abandoned = world.copy_disks().remove(0);
        abandoned.tip.iter_mut().for_each(|it| it.withdrawn.push(1));
        world.promises[0].asked_to_withdraw.insert(digest(1));
        world.go_back(EMPTY, Some(empty));
        world.start_lab();
        world.record_without_publishing(3);
        world.go_back(EMPTY, None);
        world.cuts.insert((Host::Node(0), Host::Directory), world.now + ms(12_000));
        world.nodes[0].tip = abandoned.tip.clone();
        world.start_lab();
        assert!(!world.directory.page(0).unwrap().is_confirmed, "the scene did not come about");
        world.stop_node(0, false);
        world.nodes[0].disk = abandoned;
        world.start_node(0);
        world.run_for(ms(40_000));
        assert!(world.directory.page(0).unwrap().is_confirmed, "the lab stays out");
    }
}

#[test]
fn a_withdrawal_whose_replacement_stays_in_doubt_does_not_pass_for_a_curators() {
    for mut world in worlds().filter(|it| it.nodes.len() == 2) {
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        let link = world.link_to_file(1);
        world.begin_replacing(0, link, 2, "");
        world.run_until(|it| it.published().0 == 2);
        let (later, _) = world.back_up_all();
        world.go_back(later, earlier);
        world.start_node(0);
        world.run_for(ms(3000));
        world.go_back(backup, None);
        world.start_lab();
        let is_damaged = world.first_machine().status().health == Health::Damaged;
        assert!(world.published().1.is_empty() || is_damaged, "nobody is told");
    }
}

//! Scenes in which a restore or a delay comes between a replacement and the context of what it replaces.

use std::time::Duration;

use context::DepositContext;
use directory::LabChange;
use spectra::Provenance;
use spectramesh_lab::machine::{DepositName, Event, Fact, Request};

use crate::files::{describe_as, digest};
use crate::two_histories::worlds;
use crate::world::{Host, World, ms};

impl World {
    /// Only the third node has a replacement, and sleeps while the others go on from a backup. They
    /// confirm a correction, and begin a withdrawal that is cut short `so_long` before it wakes.
    /// Returns the correction, and the context with which the replacement is then listed.
    fn miss_a_correction(&mut self, so_long: Duration) -> (DepositContext, Option<DepositContext>) {
        self.save([1]);
        self.give_first_deposit("human");
        let (link, (backup, _)) = (self.link_to_file(1), self.back_up_all());
        self.begin_replacing(2, link, 2, "");
        self.run_until(|it| it.directory.present_history(0).len() == 2);
        let wakes_at = self.now + ms(60_000);
        for peer in [0, 1].map(Host::Node) {
            self.cuts
                .extend([(peer, Host::Node(2)), (Host::Node(2), peer)].map(|it| (it, wakes_at)));
            self.cuts.insert((peer, Host::Directory), self.now + ms(1000));
        }
        self.run_until(|it| it.nodes[2].disk.remembers(&[digest(1), digest(2)]));
        self.nodes[2].paused_until = wakes_at;
        self.directory.restore(backup);
        self.directory.begin_era();
        self.run_for(ms(20_000));
        let correction = self.give_first_deposit("rat");
        // A node that has such a file ends its link by itself.
        for node in 0..2 {
            self.nodes[node].disk.files.remove(&digest(2));
            self.note_file(node, digest(2));
        }
        self.run_for(wakes_at - self.now - so_long);
        self.reply_to(0, Request::Withdraw(DepositName { number: 1, digest: None }));
        self.run_until(|it| it.nodes[0].disk.synced_ledger.contains(&Fact::Retired(1)));
        self.stop_node(0, false);
        self.start_node(0);
        self.run_for(ms(60_000));
        assert_eq!(self.published(), (2, vec![1]), "the scene did not come about");
        (correction, self.first_machine().list().unwrap().remove(1).context)
    }
}

#[test]
fn a_lost_replacement_that_overtakes_a_withdrawal_inherits_what_it_has_missed() {
    for mut world in worlds().filter(|it| it.nodes.len() == 3) {
        let (correction, listed) = world.miss_a_correction(ms(3000));
        assert_eq!(listed, Some(correction));
    }
}

#[test]
fn one_that_comes_after_the_correction_was_erased_has_no_context_to_be_searched_by() {
    for mut world in worlds().filter(|it| it.nodes.len() == 3) {
        assert_eq!(world.miss_a_correction(ms(25_000)).1, None);
    }
}

#[test]
fn a_revival_keeps_its_context_though_the_withdrawal_before_it_is_lost() {
    for mut world in worlds() {
        world.save([1]);
        ["human", "rat", "human"].into_iter().for_each(|it| drop(world.give_first_deposit(it)));
        let (backup, _) = world.back_up_all();
        world.promises[0].asked_to_withdraw.insert(digest(1));
        world.withdraw_number(1, None);
        let link = world.link_to_file(1);
        world.begin_replacing(0, link, 2, "mouse");
        world.run_for(ms(5000));
        let (own, mut disks) = (world.context_of_file(2), world.copy_disks());
        for disk in &mut disks {
            disk.ledger.retain(|it| !matches!(it, Fact::Withdrawn(_) | Fact::Retired(_)));
            disk.is_ledger_whole = false;
        }
        world.go_back(backup, Some(disks));
        world.start_lab();
        assert_eq!(world.context_of_file(2), own);
    }
}

/// The replacement's record was sent before both corrections, and is slow.
#[test]
fn a_replacement_inherits_a_confirmed_correction_behind_one_that_has_failed() {
    for (mut world, restarts) in worlds().zip([false, true].repeat(12)) {
        world.save([1]);
        let provenance = Provenance { replaces: Some(world.link_to_file(1)), ..Default::default() };
        let confirmed = world.give_first_deposit("rat");
        world.begin_correcting("mouse");
        world.run_until(|it| it.context_of_file(1) != confirmed);
        world.nodes.iter_mut().for_each(|it| it.is_disk_full = true);
        world.run_for(ms(20_000));
        world.nodes.iter_mut().for_each(|it| it.is_disk_full = false);
        world.run_for(ms(10_000));
        if restarts {
            world.start_lab_on(world.copy_disks());
        }
        (0..world.nodes.len())
            .for_each(|it| world.store_file(it, (digest(2), provenance), |_, _| ()));
        world.run_for(ms(100));
        world.change_lab(0, None, LabChange::Record(describe_as(digest(2), provenance))).unwrap();
        world.send(0, Event::SyncRequested);
        world.run_for(ms(5000));
        assert_eq!((world.published(), world.context_of_file(2)), ((2, vec![1]), confirmed));
    }
}

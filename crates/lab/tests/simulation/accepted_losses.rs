//! Scenes in which a loss is accepted while gateway 0 cannot read the directory.

use search::Reason;
use spectramesh_lab::machine::{DepositName, Request};

use crate::files::digest;
use crate::two_histories::{EMPTY, worlds};
use crate::world::{Host, World, ms};

impl World {
    fn withdraw_at(&mut self, number: u32) {
        self.promises[0]
            .asked_to_withdraw
            .insert(self.directory.present_history(0)[number as usize - 1]);
        self.request(0, Request::Withdraw(DepositName { number, digest: None }), |_, _| ());
        self.run_for(ms(3000));
    }

    fn cut_off(&mut self, gateway: usize) {
        self.cuts.insert((Host::Gateway(gateway), Host::Directory), self.now + ms(500_000));
    }

    /// The lab has files 1 and 2, of which the first is withdrawn, and loses all that it does `later`.
    fn lose_what_follows(&mut self, later: impl FnOnce(&mut World)) {
        self.start_witnesses();
        self.save([1, 2]);
        self.withdraw_at(1);
        let (backup, earlier) = self.back_up_all();
        later(self);
        self.go_back(backup, earlier);
        self.start_lab();
    }

    fn accept(&mut self) {
        self.accept_losses(0);
        self.run_for(ms(5000));
    }

    /// The lab's count and its retirements, in the last answer.
    fn last_covered(&self) -> (u32, Vec<u32>) {
        let lab = &self.answers.last().unwrap().1.roster[0];
        (lab.deposits, lab.retired.to_vec())
    }
}

#[test]
fn a_gateway_covers_the_lab_again_without_the_directory() {
    for mut world in worlds() {
        world.lose_what_follows(|world| {
            world.save([3, 4]);
            world.cut_off(0);
            world.withdraw_at(2);
            world.save([5]);
        });
        assert!(world.search_all().is_some());
        world.accept();
        world.save([6, 7]);
        assert_eq!(world.search_all(), None);
        assert_eq!(world.last_covered(), (4, vec![1]));
        assert_eq!(world.directory.present_history(0), [1, 2, 6, 7].map(digest));
        world.heal();
        world.await_recovery();
    }
}

#[test]
fn so_it_does_if_only_a_removal_was_lost() {
    for mut world in worlds() {
        world.lose_what_follows(|world| {
            world.withdraw_at(2);
            world.cut_off(0);
        });
        world.accept();
        assert_eq!(world.search_all(), None);
        assert_eq!(world.last_covered(), (2, vec![1]));
    }
}

#[test]
fn what_only_this_gateway_has_seen_is_not_given_up() {
    let unseen: [fn(&mut World); 2] = [|world| world.save([4]), |world| world.withdraw_at(2)];
    for (mut world, more) in worlds().zip(unseen.into_iter().cycle()) {
        world.lose_what_follows(|world| {
            world.save([3]);
            world.cuts.insert((Host::Gateway(1), Host::Directory), world.now + ms(5000));
            more(world);
            world.cut_off(0);
        });
        world.accept();
        assert!(!world.witnesses.acceptances.is_empty());
        assert_eq!(world.search_all(), Some(Reason::Behind));
    }
}

#[test]
fn an_acceptance_gives_up_nothing_that_was_seen_after_it() {
    for mut world in worlds() {
        world.lose_what_follows(|world| world.save([3, 4]));
        world.accept();
        let (backup, earlier) = world.back_up_all();
        world.directory.begin_era();
        world.run_for(ms(5000));
        world.save([5]);
        (0..2).for_each(|gateway| world.cut_off(gateway));
        world.go_back(backup, earlier);
        world.start_lab();
        assert_eq!(world.search_all(), Some(Reason::Behind));
    }
}

#[test]
fn what_the_lab_has_kept_is_still_owed_after_a_second_loss() {
    for mut world in worlds() {
        let empty = world.copy_disks();
        world.lose_what_follows(|world| {
            world.save([3]);
            world.cut_off(0);
        });
        world.accept();
        world.cut_off(1);
        world.go_back(EMPTY, Some(empty));
        world.start_lab();
        assert_eq!(world.search_all(), Some(Reason::Behind));
        world.cuts.remove(&(Host::Gateway(0), Host::Directory));
        world.run_for(ms(15_000));
        assert_eq!(world.search_all(), Some(Reason::Damaged));
    }
}

#[test]
fn a_restore_from_before_the_acceptance_does_not_bring_the_loss_back() {
    for mut world in worlds() {
        world.lose_what_follows(|world| {
            world.save([3, 4]);
            world.cut_off(0);
        });
        world.accept();
        world.save([5]);
        world.go_back(world.directory.backups.len() - 1, None);
        world.cuts.remove(&(Host::Gateway(0), Host::Directory));
        world.start_lab();
        assert_eq!(world.search_all(), None);
        assert_eq!(world.last_covered(), (3, vec![1]));
    }
}

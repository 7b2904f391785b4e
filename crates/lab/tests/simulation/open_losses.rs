//! Scenes in which a run is changed while its replacement is lost, or has been.

use spectra::LabId;
use spectramesh_lab::machine::*;

use crate::disk::Disk;
use crate::files::digest;
use crate::two_histories::worlds;
use crate::world::{World, ms};

impl World {
    /// Returns the disks that have file 2, which had replaced file 1.
    pub fn lose_confirmed_replacement(&mut self) -> Vec<Disk> {
        self.save([1]);
        self.give_first_deposit("human\tblood");
        let (backup, earlier) = self.back_up_all();
        self.replace(1, 2);
        let later = self.copy_disks();
        self.go_back_with_tips(backup, earlier);
        self.start_lab();
        later
    }
}

#[test]
fn a_deposit_whose_replacement_is_lost_is_neither_corrected_nor_retired_until_that_is_accepted() {
    for mut world in worlds() {
        world.lose_confirmed_replacement();
        let reply = world.begin_correcting("mouse\tblood");
        world.run_for(ms(5000));
        assert_eq!(reply.take().unwrap().err(), Some(Refusal::ReplacementMayBeLost(1)));
        assert!(world.directory.state.refuse_retiring(LabId(0), 1).is_err());

        world.accept_losses(0);
        world.run_for(ms(10_000));
        world.give_first_deposit("mouse\tblood");
        assert!(world.directory.state.refuse_retiring(LabId(0), 1).is_ok());
    }
}

#[test]
fn it_can_still_be_withdrawn() {
    for mut world in worlds() {
        let later = world.lose_confirmed_replacement();
        world.promises[0].asked_to_withdraw.insert(digest(2));
        world.ask(Request::Withdraw(DepositName { number: 1, digest: Some(digest(1)) }));
        world.start_lab_on(later);
        assert_eq!(world.published(), (2, vec![1, 2]));
    }
}

#[test]
fn a_deposit_that_the_loss_does_not_concern_can_be_corrected_and_retired() {
    for mut world in worlds() {
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        world.save([2]);
        world.go_back_with_tips(backup, earlier);
        world.start_lab();
        assert_eq!(world.first_machine().status().health, Health::Damaged);
        world.give_first_deposit("mouse\tblood");
        assert!(world.directory.state.refuse_retiring(LabId(0), 1).is_ok());
    }
}

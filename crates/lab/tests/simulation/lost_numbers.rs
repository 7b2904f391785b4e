//! Scenes in which a lab and the directory have both gone back, and the loss has been noticed.

use directory::{Loss, LossMark, Sighting};
use spectra::{LabId, Provenance};
use spectramesh_lab::machine::{Event, Health};

use crate::disk::Disk;
use crate::files::digest;
use crate::two_histories::worlds;
use crate::world::{Host, World, ms};

impl World {
    /// The lab loses file 2, and all that it did `meanwhile`. Returns the disks that have it.
    fn lose_second_file(&mut self, meanwhile: fn(&mut World)) -> Vec<Disk> {
        self.start_witnesses();
        self.save([1]);
        let (backup, earlier) = self.back_up_all();
        meanwhile(self);
        self.save([2]);
        let later = self.copy_disks();
        self.go_back(backup, earlier);
        self.start_lab();
        assert!(!self.directory.state.losses_of(LabId(0)).is_empty());
        later
    }
}

#[test]
fn a_refused_file_neither_gets_a_lost_number_at_a_start_nor_keeps_the_lost_file_out() {
    for (mut world, restarts_directory) in worlds().zip([false, true].into_iter().cycle()) {
        world.lose_second_file(|_| ());
        world.nodes[0].disk.write_file(digest(3), Provenance::default());
        if restarts_directory {
            world.directory.begin_era();
        }
        world.start_lab_on(world.copy_disks());
        assert_eq!(world.directory.present_history(0), [digest(1)]);
        world.save([2]);
        world.run_for(ms(15_000));
        world.save([3]);
        assert_eq!(world.directory.present_history(0), [1, 2, 3].map(digest));
    }
}

#[test]
fn a_later_disk_undoes_no_correction_that_follows_an_accepted_loss() {
    for mut world in worlds() {
        let later = world.lose_second_file(|world| {
            (0..3).for_each(|_| world.start_lab_on(world.copy_disks()));
            world.give_first_deposit("mouse");
        });
        world.accept_losses(0);
        let losses = world.directory.state.losses_of(LabId(0));
        world.send(0, Event::Losses(losses.into_iter().collect()));
        let corrected = world.give_first_deposit("human");
        world.start_lab_on(later);
        assert_eq!(world.first_machine().context_of(&digest(1)).unwrap().context, corrected);
    }
}

#[test]
fn a_node_remembers_that_a_context_is_lost_when_the_directory_forgets_it() {
    for mut world in worlds().filter(|world| world.nodes.len() == 1) {
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        world.give_first_deposit("mouse");
        world.give_new_key(0);
        let lose_keys = |disk| Disk { name_keys: Default::default(), ..disk };
        world.start_lab_on(earlier.unwrap().into_iter().map(lose_keys).collect());
        world.go_back(backup, None);
        world.start_lab();
        assert!(world.first_machine().lease().contexts_heard.is_none());
        world.give_first_deposit("human");
        world.start_lab_on(world.copy_disks());
        assert!(world.first_machine().lease().contexts_heard.is_some());
    }
}

#[test]
fn a_lab_vouches_for_nothing_while_its_loss_is_open() {
    for mut world in worlds() {
        world.lose_second_file(|_| ());
        assert_eq!(world.first_machine().lease().published, None);
        assert_eq!(world.first_machine().status().health, Health::Damaged);
        world.accept_losses(0);
        world.run_for(ms(5000));
        assert_eq!(world.first_machine().lease().published, Some(1));
    }
}

#[test]
fn a_node_without_the_directory_learns_of_a_loss_and_of_its_end_from_a_peer() {
    for mut world in worlds().filter(|world| world.nodes.len() > 1) {
        world.start_witnesses();
        world.save([1]);
        let (backup, earlier) = world.back_up_all();
        world.save([2]);
        for gateway in 0..world.gateways.len() {
            world.cuts.insert((Host::Gateway(gateway), Host::Directory), world.now + ms(17_000));
        }
        world.go_back(backup, earlier);
        world.start_lab();
        assert_eq!(world.first_machine().lease().published, Some(1));
        world.cuts.insert((Host::Node(0), Host::Directory), world.now + ms(100_000));
        world.run_for(ms(15_000));
        assert_eq!(world.first_machine().lease().published, None);
        world.accept_losses(0);
        world.run_for(ms(5000));
        assert_eq!(world.first_machine().lease().published, Some(1));
    }
}

#[test]
fn a_mark_keeps_no_lab_damaged_whose_loss_the_directory_does_not_know() {
    for mut world in worlds() {
        world.save([1]);
        let loss = Loss { lab: LabId(0), era: Default::default(), what: Sighting::Removal(1) };
        world.send(0, Event::Losses([(loss, LossMark::Found)].into_iter().collect()));
        assert_eq!(world.first_machine().lease().published, None);
        world.run_for(ms(8000));
        let mut running = world.nodes.iter().flat_map(|node| &node.running);
        assert!(running.all(|it| it.machine.lease().published == Some(1)));
    }
}

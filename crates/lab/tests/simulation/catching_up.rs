//! Scenes in which a lone node loses a file whose record is not yet published.

use directory::{LabChange, replacement_link};
use spectra::Provenance;
use spectramesh_lab::machine::{Health, Mark};

use crate::files::{describe_as, digest};
use crate::two_histories::worlds;
use crate::world::{World, ms};

impl World {
    fn listed_as_lost(&self) -> Vec<u32> {
        let rows = self.first_machine().list().unwrap();
        rows.iter().filter(|it| it.is_lost).map(|it| it.record.number).collect()
    }
}

#[test]
fn a_node_hears_of_a_record_whose_upload_has_ended_meanwhile() {
    for mut world in worlds().filter(|it| it.nodes.len() == 1) {
        // The read that follows each start is over.
        world.run_for(ms(20_000));
        world.deposit(0, digest(1));
        world.run_until(|it| !it.directory.present_history(0).is_empty());
        world.nodes[0].disk.files.clear();
        world.promises[0].has_lost_a_disk = true;
        world.note_file(0, digest(1));
        world.run_for(ms(5000));
        assert_eq!(world.listed_as_lost(), [1]);
    }
}

#[test]
fn lost_replacements_are_listed_while_a_withdrawal_waits_for_them() {
    for mut world in worlds().filter(|it| it.nodes.len() == 1) {
        world.save([1, 2]);
        let links = [1, 2].map(|old| world.link_to_file(old));
        let files = [3, 4].map(|new| {
            (
                digest(new),
                Provenance { replaces: Some(links[new as usize - 3]), ..Default::default() },
            )
        });
        world.stop_node(0, false);
        for (file, provenance) in files {
            world.change_lab(0, None, LabChange::Record(describe_as(file, provenance))).unwrap();
        }
        let closed = [links[1], replacement_link(&digest(2), u16::MAX)].map(Mark::Closed);
        let bars = closed.map(|it| it.packed()).into_iter().chain([digest(2)]).collect();
        world.change_lab(0, None, LabChange::Bar(bars)).unwrap();
        world.nodes[0].disk.files.remove(&digest(2));
        world.promises[0].has_lost_a_disk = true;
        world.start_lab();
        assert_eq!(world.listed_as_lost(), [3, 4]);
        files.into_iter().for_each(|(file, provenance)| world.deposit_as(0, file, provenance));
        world.run_for(ms(20_000));
        assert_eq!(world.published(), (4, vec![1, 2]));
        assert_eq!(world.first_machine().status().health, Health::Sound);
    }
}

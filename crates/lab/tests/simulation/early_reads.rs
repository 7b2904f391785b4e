//! Scenes in which a node starts on an old disk while a restored directory is being given back what
//! it has lost, and cannot reach the peer that gives it.

use search::{Permission, PolicyEdit};
use spectramesh_lab::machine::{LabMachine, Request};

use crate::curators::ADA;
use crate::files::digest;
use crate::two_histories::worlds;
use crate::world::{Host, World, ms};

/// Only the first node keeps the `change`. It stops at the moment when it has confirmed the lab, or
/// runs on. The second must never be `wrong`, and must get ready all the same.
fn restore_around(change: fn(&mut World), is_wrong: fn(&LabMachine) -> bool) {
    for stops in [false, true] {
        for mut world in worlds().filter(|world| world.nodes.len() == 2) {
            world.save([1]);
            let (backup, disks) = world.back_up_all();
            change(&mut world);
            world.stop_node(1, false);
            world.nodes[1].disk = disks.unwrap().remove(1);
            world.nodes[1].policy_file = Default::default();
            for (from, to) in [(0, 1), (1, 0)] {
                world.cuts.insert((Host::Node(from), Host::Node(to)), world.now + ms(60_000));
            }
            world.directory.restore(backup);
            world.directory.begin_era();
            world.start_node(1);
            world.run_until(|world| world.directory.page(0).unwrap().is_confirmed);
            if stops {
                world.stop_node(0, false);
            }
            for _ in 0..1200 {
                world.run_for(ms(10));
                assert!(!is_wrong(&world.nodes[1].running.as_ref().unwrap().machine));
            }
            assert!(world.nodes[1].running.as_ref().unwrap().status.is_ready);
        }
    }
}

#[test]
fn a_node_that_starts_during_a_restore_learns_that_it_lacks_a_block() {
    let block = |world: &mut World| {
        let researchers = [(ADA.into(), Some(Permission::Blocked))].into();
        world.ask(Request::ChangePolicy(PolicyEdit { researchers, ..Default::default() }));
        world.ask(Request::RecordPolicy);
    };
    restore_around(block, |machine| machine.status().through > 0);
}

#[test]
fn a_node_that_starts_during_a_restore_does_not_vouch_without_a_correction() {
    restore_around(
        |world| drop(world.give_first_deposit("mouse")),
        |it| it.lease().contexts_heard.is_some() && it.context_of(&digest(1)).is_none(),
    );
}

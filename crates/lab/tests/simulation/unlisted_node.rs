//! Scenes in which one node of two is silent.

use crate::files::digest;
use crate::two_histories::worlds;
use crate::world::{Host, World, ms};

fn pairs() -> impl Iterator<Item = World> {
    worlds().filter(|world| world.nodes.len() == 2).map(|mut world| {
        world.save([1]);
        world.give_first_deposit("mouse");
        world
    })
}

#[test]
fn a_node_that_was_taken_out_of_peers_vouches_for_no_corrected_context() {
    for (mut world, hangs) in pairs().zip([false, true].into_iter().cycle()) {
        world.cuts.insert((Host::Node(1), Host::Node(0)), world.now + ms(100_000));
        world.nodes[1].paused_until = world.now + ms(if hangs { 15_000 } else { 0 });
        world.stop_node(0, false);
        world.nodes[0].peers.clear();
        world.start_node(0);
        world.run_for(ms(5000));
        let corrected = world.give_first_deposit("human");
        world.run_for(ms(7000));
        for _ in 0..100 {
            let machine = &world.nodes[1].running.as_ref().unwrap().machine;
            let is_old = machine.context_of(&digest(1)).unwrap().context != corrected;
            assert!(!is_old || machine.lease().contexts_heard.is_none());
            world.run_for(ms(20));
        }
        let machine = &world.nodes[1].running.as_ref().unwrap().machine;
        assert_eq!(machine.context_of(&digest(1)).unwrap().context, corrected);
    }
}

#[test]
fn a_node_that_loses_its_peer_and_then_the_directory_goes_on_vouching() {
    for mut world in pairs() {
        world.stop_node(1, true);
        for step in 0..400 {
            world.directory.is_up = step < 200;
            world.run_for(ms(100));
            assert!(world.first_machine().lease().contexts_heard.is_some());
        }
    }
}

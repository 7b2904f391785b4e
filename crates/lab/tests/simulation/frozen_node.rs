//! A node of three is frozen with both its clocks, while the other two acknowledge something.

use crate::checker::covered_in;
use crate::files::{self, PRECURSORS};
use crate::world::{Act, Host, World, ms};

const FROZEN: Host = Host::Node(0);

/// The gateways have lost the directory, and can reach only the first node. The checker judges
/// each answer.
fn freeze_during(mut world: World, change: Act) {
    let is_covered = |world: &mut World| {
        world.search_for(0, "bo", &Vec::from_iter(0..PRECURSORS), 100);
        world.run_for(ms(1000));
        covered_in(&world.answers.last().unwrap().1).count() == 1
    };
    let part = |world: &mut World, one, other| {
        let until = world.now + ms(60_000);
        world.cuts.extend([((one, other), until), ((other, one), until)]);
    };
    world.start_directory();
    world.start_gateways();
    (0..3).for_each(|node| world.start_node(node));
    world.run_for(ms(3000));
    world.deposit(0, files::digest(0));
    world.run_for(ms(3000));
    for other in [1, 2] {
        part(&mut world, Host::Gateway(other - 1), Host::Directory);
        part(&mut world, Host::Node(other), Host::Leaf);
    }
    world.run_for(ms(12_000));
    assert!(is_covered(&mut world), "the node vouches while it can ask its peers");

    let (frozen_for, node) = (ms(20_000), &mut world.nodes[0]);
    node.paused_until = world.now + frozen_for;
    node.suspended += frozen_for;
    node.wall_offset -= frozen_for;
    for other in [Host::Node(1), Host::Node(2), Host::Directory] {
        part(&mut world, FROZEN, other);
    }
    change(&mut world, 1);
    world.run_for(frozen_for);
    let promises = &world.promises[0];
    assert_eq!(promises.receipts.len() + promises.withdrawals.len(), 2);
    assert!((0..3).all(|_| !is_covered(&mut world)));

    world.cuts.retain(|ends, _| !matches!(ends, (Host::Node(_), Host::Node(_))));
    world.run_for(ms(6000));
    assert!(is_covered(&mut world), "it vouches again when it has heard them");
}

fn labs_of_three() -> impl Iterator<Item = World> {
    let worlds = (0..).map(World::new);
    worlds.filter(|world| world.labs == [[0, 1, 2]] && world.slow_share == 0.0).take(5)
}

#[test]
fn a_frozen_node_of_three_does_not_vouch_for_a_pin_that_lacks_a_deposit() {
    let deposit: Act = |world, node| world.deposit(node, files::digest(1));
    labs_of_three().for_each(|world| freeze_during(world, deposit));
}

#[test]
fn a_frozen_node_of_three_does_not_vouch_for_a_pin_that_lacks_a_withdrawal() {
    labs_of_three().for_each(|world| freeze_during(world, World::withdraw));
}

//! The first node moves to a new machine. The old one keeps running behind a cut, with a gateway and
//! perhaps a peer, and nobody there hears that its key is revoked. The checker judges each answer.

use crate::checker::covered_in;
use crate::files::{PRECURSORS, digest};
use crate::node::Node;
use crate::two_histories::worlds;
use crate::world::{Host, NodeId, World, ms};

const CUT_OFF_GATEWAY: usize = 1;

impl World {
    fn part(&mut self, these: &[Host], those: &[Host]) {
        let until = self.now + ms(1_000_000);
        for (&one, &other) in these.iter().flat_map(|it| those.iter().map(move |to| (it, to))) {
            self.cuts.extend([((one, other), until), ((other, one), until)]);
        }
    }

    /// The new machine has a copy of the old one's disk. The `others` list it in the old one's place.
    fn move_first_node(&mut self, others: &[NodeId]) -> NodeId {
        let (new, old) = (self.nodes.len(), &self.nodes[0]);
        let (disk, name_keys) = (old.disk.clone(), old.name_keys.clone());
        self.nodes.push(Node { disk, name_keys, ..Node::new(0, old.peers.clone(), self.now) });
        self.labs[0][0] = new;
        for &other in others {
            self.stop_node(other, false);
            self.nodes[other].peers.iter_mut().filter(|it| **it == 0).for_each(|it| *it = new);
            self.start_node(other);
        }
        self.start_node(new);
        new
    }
}

/// What the new machine does without, while its handover is open.
#[derive(Clone, Copy, PartialEq)]
enum Held {
    Nothing,
    Curators,
    CuratorsAndPeers,
}

/// Returns how many changes were confirmed, and in how many answers the old side was covered.
fn move_across_a_cut(mut world: World, cut_off_nodes: usize, held: Held) -> [usize; 2] {
    world.save([1]);
    world.run_for(ms(5000));
    let hosts = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().copied().map(Host::Node));
    let all = world.labs[0].clone();
    let (site, others) = all.split_at(cut_off_nodes);
    let new = world.move_first_node(others);
    let present = [others, &[new]].concat();
    world.part(&[&hosts(site)[..], &[Host::Gateway(CUT_OFF_GATEWAY)]].concat(), &[Host::Directory]);
    world.part(&[&hosts(site)[..], &[Host::Leaf]].concat(), &hosts(&present));
    if held == Held::CuratorsAndPeers {
        world.part(&[Host::Node(new)], &hosts(others));
    }
    world.run_for(ms(12_000));
    for &node in if held == Held::Nothing { &present } else { others } {
        world.withdraw(node);
        world.deposit(node, digest(2));
    }
    let is_covered = |_: &u32| {
        world.search_for(CUT_OFF_GATEWAY, "bo", &Vec::from_iter(0..PRECURSORS), 100);
        world.run_for(ms(1000));
        covered_in(&world.answers.last().unwrap().1).count() == 1
    };
    let covered = (0..25).filter(is_covered).count();
    [world.promises[0].receipts.len() - 1 + world.promises[0].withdrawals.len(), covered]
}

fn labs_of(nodes: usize) -> impl Iterator<Item = World> {
    worlds().filter(move |world| world.nodes.len() == nodes)
}

#[test]
fn during_a_handover_a_lab_either_confirms_nothing_or_is_not_covered_through_its_old_machine() {
    for (nodes, cut_off) in [(1, 1), (2, 1), (3, 2), (3, 1)] {
        for world in labs_of(nodes) {
            let [confirmed, covered] = move_across_a_cut(world, cut_off, Held::CuratorsAndPeers);
            let two_are_left = nodes - cut_off == 2;
            assert_eq!((confirmed > 0, covered > 0), (two_are_left, !two_are_left));
        }
    }
}

/// The checker names whichever change falls due first.
fn expect_a_stale_answer(nodes: usize, held: Held) {
    let scene = || move_across_a_cut(labs_of(nodes).next().unwrap(), 1, held);
    let fault = *std::panic::catch_unwind(scene).unwrap_err().downcast::<String>().unwrap();
    let stale = ["an answer lacks a saved deposit", "a withdrawn deposit is back"];
    assert!(stale.contains(&fault.as_str()), "{fault}");
}

#[test]
fn without_a_handover_the_old_machine_gives_stale_answers() {
    expect_a_stale_answer(1, Held::Nothing);
}

#[test]
fn so_it_does_if_a_peer_can_count_on_the_new_machine() {
    expect_a_stale_answer(2, Held::Curators);
}

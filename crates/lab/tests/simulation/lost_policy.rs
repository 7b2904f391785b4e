//! Scenes in which a node lacks a block, and hears no peer that has it.

use search::{Permission, PolicyEdit};
use spectramesh_lab::machine::{Health, Request};

use crate::curators::ADA;
use crate::files::PRECURSORS;
use crate::two_histories::worlds;
use crate::world::{Host, World, ms};

impl World {
    /// Only the first node runs afterwards, on an old disk and without its policy.
    fn lose_a_block(&mut self) {
        self.save([1]);
        let disk = self.nodes[0].disk.clone();
        let researchers = [(ADA.into(), Some(Permission::Blocked))].into();
        self.ask(Request::ChangePolicy(PolicyEdit { researchers, ..Default::default() }));
        self.ask(Request::RecordPolicy);
        assert!(self.gives_hits_to("bo") && !self.gives_hits_to(ADA));

        (0..self.nodes.len()).for_each(|node| self.stop_node(node, false));
        (self.nodes[0].disk, self.nodes[0].policy_file) = (disk, Default::default());
        self.start_node(0);
        self.run_for(ms(12_000));
        assert!(!self.gives_hits_to(ADA));
        assert!(self.nodes[0].running.as_ref().unwrap().status.has_lost_policy);
    }

    pub fn ask(&mut self, request: Request) {
        self.request(0, request, |_, outcome| drop(outcome.unwrap()));
        self.run_for(ms(6000));
    }

    fn gives_hits_to(&mut self, researcher: &'static str) -> bool {
        self.search_for(0, researcher, &Vec::from_iter(0..PRECURSORS), 100);
        self.run_for(ms(1000));
        self.answers.last().unwrap().1.hits.with_contexts().next().is_some()
    }
}

#[test]
fn a_node_that_has_lost_a_block_answers_nobody_until_a_peer_brings_it() {
    for mut world in worlds().filter(|world| world.nodes.len() > 1) {
        world.lose_a_block();
        world.start_node(1);
        world.run_for(ms(8000));
        assert!(world.nodes[0].running.as_ref().unwrap().status.health == Health::Sound);
        assert!(world.gives_hits_to("bo") && !world.gives_hits_to(ADA));
    }
}

#[test]
fn a_curator_can_give_up_a_lost_block_for_good() {
    for mut world in worlds() {
        world.lose_a_block();
        world.ask(Request::AcceptLostPolicy);
        world.stop_node(0, false);
        world.start_node(0);
        world.run_for(ms(12_000));
        assert!(world.gives_hits_to("bo"));
    }
}

#[test]
fn running_nodes_that_missed_a_block_answer_nobody_until_a_peer_brings_it() {
    for mut world in worlds().filter(|world| world.nodes.len() > 1) {
        world.save([1]);
        let (first, until) = (Host::Node(0), world.now + ms(600_000));
        for other in (1..world.nodes.len()).map(Host::Node) {
            world.cuts.extend([((first, other), until), ((other, first), until)]);
        }
        world.run_for(ms(20_000));
        assert!(world.gives_hits_to(ADA));
        let researchers = [(ADA.into(), Some(Permission::Blocked))].into();
        world.ask(Request::ChangePolicy(PolicyEdit { researchers, ..Default::default() }));
        world.ask(Request::RecordPolicy);
        world.stop_node(0, false);
        world.run_for(ms(20_000));
        assert!(!world.gives_hits_to(ADA));
        assert!(world.nodes[1].running.as_ref().unwrap().status.has_lost_policy);

        world.cuts.clear();
        world.start_node(0);
        world.run_for(ms(12_000));
        assert!(world.nodes[1].running.as_ref().unwrap().status.health == Health::Sound);
        assert!(world.gives_hits_to("bo") && !world.gives_hits_to(ADA));
    }
}

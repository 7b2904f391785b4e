//! The usual schedules, in which curators also supersede files while those are being deposited.

use std::time::Duration;

use library::Digest;
use rand::prelude::*;
use spectramesh_lab::machine::Request;

use crate::world::{Host, NodeId, World, ms, trace};
use crate::{Tally, USUAL_SEEDS, files, run_all, run_with, seeds};

/// Some are among those that other curators send too.
const FILES: std::ops::Range<u8> = 20..28;

impl World {
    fn plan_superseding(&mut self, length: Duration) {
        for digest in FILES.map(files::digest) {
            let lab = self.labs.choose(&mut self.random).unwrap().clone();
            let time = length.mul_f64(self.random.random());
            let spread = *[20, 200, 8000].choose(&mut self.random).unwrap();
            for act in [World::deposit, World::supersede, World::supersede] {
                let node = *lab.choose(&mut self.random).unwrap();
                let time = length.min(time + ms(self.random.random_range(0..spread)));
                self.after(time, Host::Outside, move |world| {
                    world.at_node(node, move |world, node| act(world, node, digest));
                });
            }
        }
    }

    fn supersede(&mut self, node: NodeId, digest: Digest) {
        trace!(self, "curator: supersedes {} at node {node}", files::name(&digest));
        self.request(node, Request::Supersede(digest), move |world, outcome| {
            let machine = &world.nodes[node].running.as_ref().unwrap().machine;
            if outcome.is_ok() && machine.is_superseded(&digest) {
                trace!(world, "curator: {} is superseded", files::name(&digest));
                world.promises[world.nodes[node].lab].superseded.insert(digest);
            }
        });
    }
}

fn run(seed: u64) -> Tally {
    let mut world = run_with(seed, World::plan_superseding);
    for lab in 0..world.labs.len() {
        for digest in std::mem::take(&mut world.promises[lab].superseded) {
            let is_recorded = world.directory.histories[lab].iter().any(|it| it.contains(&digest));
            // A disk that is lost takes its marks with it.
            let is_kept = !is_recorded || world.promises[lab].has_lost_a_disk;
            assert!(is_kept, "a superseded file is a deposit");
            if world.labs[lab].iter().any(|&id| world.nodes[id].disk.files.contains_key(&digest)) {
                world.count("superseded files on a disk");
            }
        }
    }
    world.tally
}

#[test]
fn a_superseded_file_gets_no_number_and_every_other_promise_holds() {
    let total = run_all(run);
    assert!(seeds() != USUAL_SEEDS || total.get("superseded files on a disk") > Some(&100));
}

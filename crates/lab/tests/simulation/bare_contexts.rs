//! A plan in which deposits lose their records and files, but not always their contexts. The files then
//! come back: from a backup of the log, or from a curator who gives no context.

use std::time::Duration;

use library::Digest;
use rand::prelude::*;
use spectra::Provenance;
use spectramesh_lab::machine::{Fact, Request, Response, Upload, UploadOutcome};

use crate::files;
use crate::world::{Act, Host, NodeId, World, ms, trace};

impl World {
    pub fn plan_bare_contexts(&mut self, length: Duration) {
        self.plan_corrections(length);
        for _ in 0..self.random.random_range(1..4) {
            let time = length.mul_f64(self.random.random());
            let node = self.random.random_range(0..self.nodes.len());
            let earlier = time.mul_f64(self.random.random());
            self.after(earlier, Host::Outside, World::back_up);
            self.after(time, Host::Outside, move |world| world.lose_a_record(node));
            for _ in 0..6 {
                let accept: Act = |world, node| world.accept_losses(world.nodes[node].lab);
                let acts = [World::send_lost_file, World::find_lost_file, accept];
                let act = *acts.choose(&mut self.random).unwrap();
                let later = length.min(time + ms(self.random.random_range(0..20_000)));
                self.after(later, Host::Outside, move |world| world.at_node(node, act));
            }
        }
    }

    /// One of the last few, on all the lab's disks and as the directory goes back.
    fn lose_a_record(&mut self, node: NodeId) {
        let last = self.nodes[node].disk.records().map(|(_, digest)| *digest);
        let last = Vec::from_iter(last).into_iter().rev().take(3);
        let Some(digest) = last.choose(&mut self.random) else { return };
        trace!(self, "fault: the record of {} is lost", files::name(&digest));
        self.count("records lost beside their contexts");
        for node in self.labs[self.nodes[node].lab].clone() {
            let mut disk = self.nodes[node].disk.clone();
            let loses_context = self.random.random_bool(0.3);
            disk.ledger.retain(|fact| match fact {
                Fact::Recorded(it) => it.digest != digest,
                Fact::Context(it) => it.digest != digest || !loses_context,
                fact => *fact != Fact::Joined,
            });
            (disk.synced_ledger, disk.is_ledger_whole) = (disk.ledger.clone(), false);
            if self.random.random_bool(0.7) {
                disk.files.remove(&digest);
            }
            self.put_disk(node, disk);
        }
        self.restore_directory(node);
    }

    /// One that is no reading of a run.
    fn lost_file(&mut self, node: NodeId) -> Option<Digest> {
        let lab = self.nodes[node].lab;
        let lost = self.promises[lab].lost_receipts.iter().map(|it| it.1);
        lost.filter(|it| self.chains.run_of(lab, it).is_none()).choose(&mut self.random)
    }

    fn find_lost_file(&mut self, node: NodeId) {
        let Some(digest) = self.lost_file(node) else { return };
        trace!(self, "operator: puts {} into the log of node {node}", files::name(&digest));
        self.store_file(node, (digest, Provenance::default()), |_, _| ());
    }

    fn send_lost_file(&mut self, node: NodeId) {
        let Some(digest) = self.lost_file(node) else { return };
        trace!(self, "curator: sends {} to node {node} with no context", files::name(&digest));
        self.count("files sent without a context");
        let upload = Box::new(Upload { bytes: digest, ..Upload::default() });
        self.request(node, Request::Admit, move |world, admitted| {
            if admitted.is_err() {
                return;
            }
            world.request(node, Request::Upload(upload), move |world, outcome| {
                if let Ok(Response::Uploaded(outcome)) = outcome
                    && let UploadOutcome::Saved(receipt) = *outcome
                {
                    world.note_receipt(node, receipt.number, digest);
                }
            });
        });
    }
}

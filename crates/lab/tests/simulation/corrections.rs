//! What [`contexts`](crate::contexts) leaves out: corrections that are based on a list, copies of them
//! that come late, corrections that fail in a row, and new keys.

use std::time::Duration;

use rand::prelude::*;
use spectramesh_lab::machine::*;

use crate::world::{Host, NodeId, World, ms, trace};

impl World {
    pub fn plan_corrections(&mut self, length: Duration) {
        if self.random.random() {
            self.plan_chains(length);
        }
        self.contexts.is_planned = true;
        for _ in 0..self.random.random_range(10..60) {
            let node = self.random.random_range(0..self.nodes.len());
            let time = (length - ms(1000)).mul_f64(self.random.random());
            let act = match self.random.random_range(0..40) {
                0 => World::give_new_key,
                1..4 => World::fail_corrections,
                _ => World::correct_as_listed,
            };
            self.after(time, Host::Outside, move |world| act(world, node));
        }
    }

    /// The folder of its old one is lost.
    pub fn give_new_key(&mut self, node: NodeId) {
        trace!(self, "fault: a new key, node {node}");
        self.count("new keys");
        self.stop_for_a_while(node, false);
        self.nodes[node].name_keys.clear();
        *self.contexts.keys.entry(node).or_default() += 1;
        self.drop_lost_promises(self.nodes[node].lab);
    }

    /// The node is cut off just as it gets several, and the curator goes on at another.
    fn fail_corrections(&mut self, node: NodeId) {
        let Some(&other) = self.nodes[node].peers.choose(&mut self.random) else { return };
        let Some(name) = self.recent_deposit(node) else { return };
        let correct = move |world: &mut World, node| {
            world.set_context(node, name.digest.unwrap(), ContextOf::Deposit(name, None))
        };
        (0..3).for_each(|_| self.at_node(node, correct));
        let soon = ms(self.random.random_range(0..150));
        self.after(soon, Host::Outside, move |world| {
            world.isolate(node);
            world.after(ms(500), Host::Outside, move |world| {
                world.stop_for_a_while(node, false);
                world.at_node(other, correct);
            });
        });
    }

    fn recent_deposit(&mut self, node: NodeId) -> Option<DepositName> {
        let receipts = self.promises[self.nodes[node].lab].receipts.iter();
        let &(number, digest, _) = receipts.rev().take(3).choose(&mut self.random)?;
        Some(DepositName { number, digest: Some(digest) })
    }

    /// As `lab context` does. The list may be that of a node which is cut off.
    fn correct_as_listed(&mut self, node: NodeId) {
        let Some(name) = self.recent_deposit(node) else { return };
        let lister = *self.labs[self.nodes[node].lab].choose(&mut self.random).unwrap();
        let list = self.nodes[lister].running.iter().flat_map(|it| it.machine.list());
        if let Some(row) = list.flatten().find(|it| Some(it.record.digest) == name.digest) {
            let seen = ListedContext { context: row.context, version: row.context_version };
            self.at_node(node, move |world, node| world.correct_from(node, name, seen));
        }
    }

    fn correct_from(&mut self, node: NodeId, name: DepositName, seen: ListedContext) {
        let (lab, digest, began) = (self.nodes[node].lab, name.digest.unwrap(), self.now);
        let begun = self.begin_change(node, digest);
        let subject = ContextOf::Deposit(name, Some(seen.version));
        let request = Request::SetContext(subject, begun.context.clone());
        if self.random.random_bool(0.3) {
            self.contexts.change_mut(&begun).has_stray_copy = true;
            let (copy, other) =
                (request.clone(), *self.labs[lab].choose(&mut self.random).unwrap());
            let delay = ms(*[0, 50, 1000, 6000].choose(&mut self.random).unwrap());
            self.after(delay, Host::Node(other), move |world| {
                world.request(other, copy, |_, _| ())
            });
        }
        self.request(node, request, move |world, outcome| {
            if let (Ok(_), Some(base)) = (&outcome, &seen.context) {
                let is_fresh = world.possible_contexts(lab, &digest, began).contains(&base);
                assert!(
                    is_fresh,
                    "a correction of {} brings back {base:?}",
                    crate::files::name(&digest)
                );
            }
            let own = begun.context.clone();
            world.end_change(begun, outcome.is_ok().then_some(&own));
            if let Err(Refusal::ContextChanged(present)) = outcome {
                world.count("corrections applied again");
                world.correct_from(node, name, present);
            }
        });
    }
}

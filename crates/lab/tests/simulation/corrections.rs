//! What [`contexts`](crate::contexts) leaves out: corrections that are based on a list, copies of them
//! that come late, corrections that fail in a row, replacements that inherit, and new keys.

use std::time::Duration;

use context::DepositContext;
use library::Digest;
use rand::prelude::*;
use spectra::{Provenance, shorten};
use spectramesh_lab::machine::*;

use crate::contexts::Change;
use crate::world::{Host, NodeId, World, ms, trace};

impl World {
    pub fn plan_corrections(&mut self, length: Duration) {
        if self.random.random() {
            self.plan_lines(length);
        }
        (self.contexts.is_planned, self.contexts.may_inherit) = (true, true);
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
            world.set_context(node, name.digest.unwrap(), ContextOf::Deposit(name, None), |_| ())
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
            world.end_change(begun, &outcome);
            if let Err(Refusal::ContextChanged(present)) = outcome {
                world.count("corrections applied again");
                world.correct_from(node, name, present);
            }
        });
    }

    /// Half of the replacements are given no context of their own.
    pub fn give_context_to_run(
        &mut self,
        node: NodeId,
        (new, provenance): (Digest, Provenance),
        then: impl FnOnce(&mut World) + 'static,
    ) {
        let Some(running) = &self.nodes[node].running else { return };
        let old =
            running.machine.records().find(|it| Some(shorten(&it.digest)) == provenance.replaces);
        let old = old.map(|it| it.digest).filter(|_| self.contexts.is_planned);
        let Some(old) = old else { return self.give_context(node, new, then) };
        if !self.contexts.may_inherit {
            // It inherits all the same, if every copy of its own context is lost.
            let (inherits, outranked_at) = (Some((old, Vec::new())), Some(self.began));
            let inherited = Change { inherits, outranked_at, ..Change::default() };
            self.contexts.changes_mut(self.nodes[node].lab, new).push(inherited);
            return self.give_context(node, new, then);
        }
        let (lab, is_given) = (self.nodes[node].lab, self.random.random());
        let overruled = if is_given { self.ended_changes(lab, old) } else { Vec::new() };
        let inherited = Change { inherits: Some((old, overruled)), ..Change::default() };
        self.contexts.changes_mut(lab, new).push(inherited);
        let subject = ContextOf::Replacement { new, old, name: shorten(&old), emptied: Vec::new() };
        if is_given {
            return self.set_context(node, new, subject, then);
        }
        self.request(node, Request::SetContext(subject, DepositContext::default()), |world, it| {
            if it.is_ok() {
                world.count("contexts inherited");
                then(world);
            }
        });
    }
}

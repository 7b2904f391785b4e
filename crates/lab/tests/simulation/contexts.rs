//! Curators give deposits their contexts and correct them, and researchers filter by them.
//!
//! Every change has a value of its own. Once one is confirmed, no later batch may meet the value of a
//! change that had ended before that one began, whether with success or not. That is stricter than
//! the ten seconds which are promised.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use context::{ContextFilter, DepositContext, Field};
use directory::{LabChange, RecordedDeposit, SealedName};
use library::Digest;
use rand::prelude::*;
use search::Answer;
use spectra::LabId;
use spectramesh_lab::machine::*;

use crate::checker::Sent;
use crate::files;
use crate::world::{Host, NodeId, World, trace};

const NAMES_PER_PAGE: usize = 5;

struct Change {
    context: DepositContext,
    /// The run of a node that is still at work on it.
    under_way_at: Option<(NodeId, u64)>,
    outranked_at: Option<Instant>,
}

#[derive(Default)]
pub struct ContextModel {
    /// Otherwise a seed gives the schedule of labs that have no contexts.
    pub is_planned: bool,
    /// By lab and file. The first stands for no context at all.
    changes: BTreeMap<(usize, Digest), Vec<Change>>,
    lost: BTreeSet<(usize, Digest)>,
}

/// Only the node that has encrypted a context can decrypt it.
pub fn sealed(node: NodeId, new: &VersionedContext) -> SealedName {
    let text = format!("{node}{:31}", new.context.encoded());
    SealedName::of_parts(&[], Some((new.version, text.as_bytes())))
}

fn opened(node: NodeId, record: &RecordedDeposit) -> Option<VersionedContext> {
    let (version, text) = record.name.parts().1?;
    let text = str::from_utf8(text).unwrap().strip_prefix(&node.to_string())?;
    let context = DepositContext::decode(text.trim_end()).unwrap();
    Some(VersionedContext { digest: record.digest, version, context })
}

impl World {
    pub fn plan_contexts(&mut self, length: Duration) {
        self.contexts.is_planned = true;
        for _ in 0..self.random.random_range(5..60) {
            let node = self.random.random_range(0..self.nodes.len());
            let time = length.mul_f64(self.random.random());
            self.after(time, Host::Outside, move |world| world.at_node(node, World::correct));
        }
    }

    /// One of the first few deposits, so that corrections often meet.
    fn correct(&mut self, node: NodeId) {
        let receipts = self.promises[self.nodes[node].lab].receipts.iter().take(3);
        if let Some(&(number, digest, _)) = receipts.choose(&mut self.random) {
            let name = DepositName { number, digest: Some(digest) };
            self.set_context(node, digest, ContextOf::Deposit(name), |_| ());
        }
    }

    /// A confirmed context is lost only if the directory lacks it, a disk was lost, and no disk is left
    /// that has it. Nothing is promised of that deposit's context from then on.
    pub fn drop_lost_contexts(&mut self, lab: usize) {
        let records = self.directory.page(lab).unwrap_or_default().deposits;
        let is_held = |digest: &Digest| {
            let possible = self.possible_contexts(lab, digest, self.now + Duration::from_nanos(1));
            self.labs[lab].iter().any(|&node| {
                let recorded =
                    records.iter().find(|it| it.digest == *digest).and_then(|it| opened(node, it));
                let mut held = recorded.iter().chain(self.nodes[node].disk.context_of(digest));
                held.any(|it| possible.contains(&&it.context))
            })
        };
        let files =
            self.contexts.changes.keys().filter(|(of, digest)| *of == lab && !is_held(digest));
        let lost = Vec::from_iter(files.copied().filter(|_| self.directory.restores > 0));
        self.contexts.lost.extend(lost);
    }

    /// As an operator does. Any other lab must recover without that.
    pub fn give_lost_contexts_again(&mut self, lab: usize) {
        for node in self.labs[lab].clone() {
            let listed = self.nodes[node].running.as_ref().unwrap().machine.list();
            for lost in listed.into_iter().flatten().filter(|row| row.context.is_none()) {
                let RecordedDeposit { number, digest, .. } = lost.record;
                if !self.contexts.lost.contains(&(lab, digest)) {
                    continue;
                }
                let subject = ContextOf::Deposit(DepositName { number, digest: Some(digest) });
                self.count("contexts given again");
                self.at_node(node, move |world, node| {
                    world.set_context(node, digest, subject, |_| ())
                });
            }
        }
    }

    /// An upload does this before its file is kept, and again before its receipt.
    pub fn give_context(
        &mut self,
        node: NodeId,
        digest: Digest,
        then: impl FnOnce(&mut World) + 'static,
    ) {
        match self.contexts.is_planned {
            true => self.set_context(node, digest, ContextOf::Upload(digest), then),
            false => then(self),
        }
    }

    fn set_context(
        &mut self,
        node: NodeId,
        digest: Digest,
        subject: ContextOf,
        then: impl FnOnce(&mut World) + 'static,
    ) {
        let (lab, under_way_at) = (self.nodes[node].lab, Some((node, self.nodes[node].run)));
        let none = Change { context: Default::default(), under_way_at: None, outranked_at: None };
        let changes = self.contexts.changes.entry((lab, digest)).or_insert(vec![none]);
        let has_ended = |it: &Change| it.under_way_at.is_none_or(|it| self.nodes[it.0].run != it.1);
        let ended = Vec::from_iter((0..changes.len()).filter(|&it| has_ended(&changes[it])));
        let (place, organism) = (changes.len(), ["human", "mouse"].choose(&mut self.random));
        let context = DepositContext::decode(&format!("{}\t{place}", organism.unwrap())).unwrap();
        changes.push(Change { context: context.clone(), under_way_at, outranked_at: None });
        trace!(self, "curator: gives {} {context:?} at node {node}", files::name(&digest));
        let is_recorded = self.promises[lab].receipts.iter().any(|it| it.1 == digest);
        self.request(node, Request::SetContext(subject, context.clone()), move |world, outcome| {
            let changes = world.contexts.changes.get_mut(&(lab, digest)).unwrap();
            changes[place].under_way_at = None;
            let Ok(Response::Context(kept)) = outcome else { return };
            if is_recorded {
                for earlier in ended.into_iter().filter(|&it| it == 0 || kept == context) {
                    changes[earlier].outranked_at.get_or_insert(world.now);
                }
                world.count(if kept == context { "corrections" } else { "contexts that stay" });
            }
            then(world);
        });
    }

    pub fn read_names(&mut self, node: NodeId, after: u32) {
        let lab = LabId(self.nodes[node].lab as u32);
        let read = move |world: &mut World| {
            let mut page = world.directory.state.ledger(lab, after)?;
            page.deposits.truncate(NAMES_PER_PAGE);
            let contexts = page.deposits.iter().filter_map(|it| opened(node, it)).collect();
            Ok((page, contexts))
        };
        self.call_directory(Host::Node(node), read, move |world, page| {
            world.send(node, Event::NamesRead(page))
        });
    }

    pub fn record_contexts(
        &mut self,
        node: NodeId,
        era: directory::Era,
        all: Vec<(SealedName, VersionedContext)>,
    ) {
        let names = all.iter().map(|(_, it)| (it.digest, sealed(node, it))).collect();
        let write = move |world: &mut World| {
            let outcome =
                world.change_lab(world.nodes[node].lab, Some(era), LabChange::Name(names));
            outcome.map(|_| world.after_change(node))
        };
        self.call_directory(Host::Node(node), write, move |world, outcome| {
            world.send(node, Event::ContextsRecorded(outcome))
        });
    }

    pub fn some_filter(&mut self) -> Option<Arc<ContextFilter>> {
        let conditions = self.contexts.is_planned.then(|| self.random.random_range(0..4))?;
        let humans = vec![(Field::Organism, "NCBITaxon:9606".to_owned()); conditions];
        Some(Arc::new(humans.try_into().unwrap()))
    }

    /// What a batch that was sent `at` that time may take for the deposit's context.
    fn possible_contexts(&self, lab: usize, digest: &Digest, at: Instant) -> Vec<&DepositContext> {
        let has_lost_a_disk = self.promises[lab].has_lost_a_disk;
        let is_lost = self.contexts.lost.contains(&(lab, *digest));
        let changes = self.contexts.changes[&(lab, *digest)].iter();
        let changes = changes.skip(usize::from(!has_lost_a_disk));
        let stands = |it: &&Change| is_lost || it.outranked_at.is_none_or(|time| at <= time);
        changes.filter(stands).map(|it| &it.context).collect()
    }

    /// Whether an exact answer may be over this deposit, if it has a hit, and must be if it has none.
    pub fn is_kept(&self, sent: &Sent, answer: &Answer, lab: u16, deposit: (u32, &Digest)) -> bool {
        let Some(filter) = &sent.filter else { return true };
        let id = answer.roster[usize::from(lab)].id.0 as usize;
        let possible = self.possible_contexts(id, deposit.1, sent.at);
        let hits = answer.hits.with_contexts();
        let mut hits = hits.filter(|(it, _)| (it.lab, it.deposit) == (lab, deposit.0)).peekable();
        if hits.peek().is_none() {
            return possible.into_iter().all(filter.test());
        }
        let kept = Vec::from_iter(possible.into_iter().filter(|it| filter.test()(it)));
        hits.all(|(_, shown)| {
            shown.is_empty() && filter.keeps_all()
                || kept.iter().any(|it| it.for_a_hit().as_bytes() == shown)
        })
    }

    /// Some time after the last fault, in a lab that is a member.
    pub fn fault_in_contexts(&self, lab: usize) -> Option<&'static str> {
        let page = self.directory.page(lab).ok().filter(|_| self.contexts.is_planned)?;
        for node in self.labs[lab].iter().map(|&node| &self.nodes[node]) {
            let running = node.running.as_ref().unwrap();
            if running.machine.lease().contexts_heard.is_none() {
                return Some("a node lacks a context");
            }
            for record in &page.deposits {
                let saved = node.disk.context_of(&record.digest);
                let searched = running.status.contexts.get(record.number);
                if page.withdrawn.contains(&record.number) {
                    if saved.is_some() || !searched.is_empty() || !record.name.0.is_empty() {
                        return Some("a withdrawn deposit's context is not erased");
                    }
                } else if page.retired.contains(&record.number) {
                    continue;
                } else if !self.possible_contexts(lab, &record.digest, self.now).contains(&searched)
                    || saved.map(|it| it.context.clone()).unwrap_or_default() != *searched
                {
                    return Some("a context is lost");
                }
            }
            let first = self.nodes[self.labs[lab][0]].running.as_ref().unwrap();
            let differs = |it: &RecordedDeposit| {
                first.machine.context_of(&it.digest) != running.machine.context_of(&it.digest)
            };
            if let Some(it) = page.deposits.iter().find(|it| differs(it)) {
                trace!(self, "recovery: {} is lost", files::name(&it.digest));
                return Some("two nodes differ in a context");
            }
        }
        let lacks = |record: &RecordedDeposit| {
            let held = self.labs[lab].iter().find_map(|&node| opened(node, record));
            let held = held.map(|it| it.context).unwrap_or_default();
            let is_confirmed =
                self.contexts.changes[&(lab, record.digest)][0].outranked_at.is_some();
            is_confirmed
                && !page.retired.contains(&record.number)
                && !self.possible_contexts(lab, &record.digest, self.now).contains(&&held)
        };
        page.deposits.iter().any(lacks).then_some("the directory lacks a confirmed context")
    }
}

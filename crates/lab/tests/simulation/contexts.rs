//! Curators give deposits their contexts and correct them, and researchers filter by them.
//!
//! Every change has a value of its own. Once one is confirmed, no later batch may meet the value of a
//! change that had ended before that one began, whether with success or not. That is stricter than
//! the ten seconds which are promised.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use context::{ContextFilter, DepositContext, Field};
use directory::{ContextVersion, LabChange, Losses, RecordedDeposit, SealedName};
use library::Digest;
use rand::prelude::*;
use search::Answer;
use spectra::LabId;
use spectramesh_lab::machine::*;

use crate::checker::Sent;
use crate::files;
use crate::node::{Node, Outcome};
use crate::world::{Host, NodeId, World, trace};

const NAMES_PER_PAGE: usize = 5;

#[derive(Default)]
pub struct Change {
    pub context: DepositContext,
    /// In place of that: whatever this deposit may have, but for these of its changes.
    pub inherits: Option<(Digest, Vec<usize>)>,
    /// The run of a node that is still at work on it.
    pub under_way_at: Option<(NodeId, u64)>,
    /// Another node may carry it out at any time, unless it is confirmed.
    pub has_stray_copy: bool,
    pub outranked_at: Option<Instant>,
}

pub struct Begun {
    pub context: DepositContext,
    file: (usize, Digest),
    place: usize,
    /// The changes that it must outrank.
    ended: Vec<usize>,
}

#[derive(Default)]
pub struct ContextModel {
    /// Otherwise a seed gives the schedule of labs that have no contexts.
    pub is_planned: bool,
    /// How many new keys each node has got.
    pub keys: BTreeMap<NodeId, u8>,
    /// By lab and file. The first stands for no context at all.
    changes: BTreeMap<(usize, Digest), Vec<Change>>,
    lost: BTreeSet<(usize, Digest)>,
    /// When a lost one was last corrected.
    lost_until: BTreeMap<(usize, Digest), Instant>,
    /// The files that came for a number with no context, and with none to inherit.
    pub sent_without: BTreeSet<(usize, Digest)>,
    /// The files whose contexts each node has last tried to write. Its disk may have been full.
    last_rewritten: BTreeMap<NodeId, BTreeSet<Digest>>,
    /// By lab: each file with the one that it was sent to replace.
    replacements: Vec<(usize, Digest, Digest)>,
}

impl ContextModel {
    pub fn changes_mut(&mut self, lab: usize, digest: Digest) -> &mut Vec<Change> {
        self.changes.entry((lab, digest)).or_insert(vec![Change::default()])
    }

    pub fn note_upload(&mut self, lab: usize, new: Digest, old: Option<Digest>) {
        self.changes_mut(lab, new);
        self.replacements.extend(old.map(|old| (lab, new, old)));
    }

    /// A file that is adopted has no context of its own, so a replacement inherits.
    pub fn note_adoption(&mut self, lab: usize, file: Digest) {
        let replaced = self.replacements.iter().filter(|it| (it.0, it.1) == (lab, file));
        let inherited = |old| Change { inherits: Some((old, Vec::new())), ..Change::default() };
        let all = Vec::from_iter(replaced.map(|it| inherited(it.2)));
        self.changes_mut(lab, file).extend(all);
    }

    pub fn change_mut(&mut self, begun: &Begun) -> &mut Change {
        &mut self.changes_mut(begun.file.0, begun.file.1)[begun.place]
    }

    fn may_have_inherited_a_loss(&self, lab: usize, digest: Digest) -> bool {
        let old = |new: &Digest| {
            self.changes[&(lab, *new)].iter().find_map(|it| Some(it.inherits.as_ref()?.0))
        };
        std::iter::successors(Some(digest), old)
            .take(self.changes.len())
            .any(|it| self.lost.contains(&(lab, it)))
    }

    pub fn key_of(&self, node: NodeId) -> String {
        format!("{node}{:03}", self.keys.get(&node).unwrap_or(&0))
    }

    pub fn sealed(&self, node: NodeId, new: &VersionedContext) -> SealedName {
        let text = format!("{}{:28}", self.key_of(node), new.context.encoded());
        SealedName::of_parts(&[], Some((new.version, text.as_bytes())))
    }
}

impl World {
    /// The keys that the node has, or would have if it started now.
    pub fn name_keys(&self, node: NodeId) -> BTreeSet<String> {
        let Node { disk, name_keys, .. } = &self.nodes[node];
        disk.name_keys.union(name_keys).cloned().chain([self.contexts.key_of(node)]).collect()
    }

    /// The node saves these with its own, in both places.
    pub fn add_name_keys(&mut self, id: NodeId, mut keys: BTreeSet<String>) {
        keys.extend(self.name_keys(id));
        (self.nodes[id].disk.name_keys, self.nodes[id].name_keys) = (keys.clone(), keys);
    }

    pub fn opened(&self, node: NodeId, record: &RecordedDeposit) -> Option<VersionedContext> {
        let (version, text) = record.name.parts().1?;
        let text = str::from_utf8(text).unwrap();
        let text = self.name_keys(node).iter().find_map(|key| text.strip_prefix(key))?;
        let context = DepositContext::decode(text.trim_end()).unwrap();
        Some(VersionedContext { digest: record.digest, version, context })
    }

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
            self.set_context(node, digest, ContextOf::Deposit(name, None));
        }
    }

    /// A confirmed context is lost only if the directory lacks it, a disk was lost, and no disk is left
    /// that has it. Nothing is promised of that deposit's context until it is corrected again.
    pub fn drop_lost_contexts(&mut self, lab: usize) {
        let records = self.directory.page(lab).unwrap_or_default().deposits;
        let is_held = |digest: &Digest| {
            let possible = self.possible_contexts(lab, digest, self.now + Duration::from_nanos(1));
            let record = records.iter().find(|it| it.digest == *digest);
            let latest = record
                .and_then(|it| it.name.context_version())
                .map(|it| it.counter + it.counter % 2);
            let copies = self.labs[lab].iter().flat_map(|&node| {
                let recorded = record.and_then(|it| self.opened(node, it));
                recorded.into_iter().chain(self.nodes[node].disk.context_of(digest).cloned())
            });
            copies.max_by_key(|it| it.version).is_some_and(|it| {
                possible.contains(&&it.context) && Some(it.version.counter + 1) >= latest
            })
        };
        let files =
            self.contexts.changes.keys().filter(|(of, digest)| *of == lab && !is_held(digest));
        let has_new_key = self.labs[lab].iter().any(|it| self.contexts.keys.contains_key(it));
        let lost =
            Vec::from_iter(files.copied().filter(|_| self.directory.restores > 0 || has_new_key));
        self.contexts.lost.extend(lost);
    }

    /// Once no loss is open, a node may erase the context of a file that it lacks, and that has lost its
    /// record. The file may then come back without one. The node is about to write this `new` ledger.
    pub fn note_swept_contexts(&mut self, node: NodeId, new: &[Fact]) {
        let Node { lab, disk, .. } = &self.nodes[node];
        if !self.promises[*lab].has_lost_a_disk {
            return;
        }
        let losses = Losses::from_iter(self.directory.state.losses_of(LabId(*lab as u32)));
        let files_in = |facts: &[Fact]| {
            let file = |it: &Fact| if let Fact::Context(it) = it { Some(it.digest) } else { None };
            BTreeSet::from_iter(facts.iter().filter_map(file))
        };
        let mut old = self.contexts.last_rewritten.insert(node, files_in(new)).unwrap_or_default();
        old.extend(files_in(&disk.ledger));
        for file in old.difference(&files_in(new)) {
            if losses.open().next().is_none()
                && !disk.files.contains_key(file)
                && !self.directory.present_history(*lab).contains(file)
                && self.promises[*lab].lost_receipts.iter().any(|it| it.1 == *file)
            {
                self.contexts.changes_mut(*lab, *file)[0].outranked_at = None;
            }
        }
    }

    /// A node may crash with a context that only the directory has, and come back with a new key.
    fn has_copy_of_recorded(&self, lab: usize, digest: &Digest) -> bool {
        let records = self.directory.page(lab).unwrap_or_default().deposits;
        let Some(record) = records.iter().find(|it| it.digest == *digest) else { return true };
        let has_copy = |&node: &NodeId| {
            let held = self.nodes[node].disk.context_of(digest).map(|it| it.version);
            self.opened(node, record).is_some() || held >= record.name.context_version()
        };
        let nodes = &self.labs[lab];
        nodes.iter().any(has_copy) || !nodes.iter().any(|it| self.contexts.keys.contains_key(it))
    }

    /// A node may remember a `listed` version that the directory and the disks have all lost since. It
    /// cannot know whether a curator was told of that, if two nodes had it.
    fn is_gone_everywhere(&self, lab: usize, digest: &Digest, listed: &str) -> bool {
        let mut parts = listed.split('-').map(|it| u64::from_str_radix(it, 16).unwrap());
        let (counter, author) = (parts.next().unwrap(), parts.next().unwrap() as u32);
        let listed = ContextVersion { counter, author };
        let records = self.directory.page(lab).unwrap_or_default().deposits;
        let record = records.iter().find(|it| it.digest == *digest);
        let held = self.labs[lab].iter().filter_map(|&it| self.nodes[it].disk.context_of(digest));
        let recorded = self.labs[lab].iter().filter_map(|&it| self.opened(it, record?));
        let mut left = held.cloned().chain(recorded).map(|it| it.version);
        self.promises[lab].has_lost_a_disk
            && self.directory.restores > 0
            && left.all(|it| it < listed && (it.counter + 1, it.author) != (counter, author))
    }

    /// As an operator does. Any other lab must recover without that.
    pub fn give_lost_contexts_again(&mut self, lab: usize) {
        for node in self.labs[lab].clone() {
            let listed = self.nodes[node].running.as_ref().unwrap().machine.list();
            for lost in listed.into_iter().flatten().filter(|row| row.context.is_none()) {
                let RecordedDeposit { number, digest, .. } = lost.record;
                if !self.contexts.may_have_inherited_a_loss(lab, digest)
                    && self.has_copy_of_recorded(lab, &digest)
                    && !self.is_gone_everywhere(lab, &digest, &lost.context_version)
                {
                    continue;
                }
                let subject =
                    ContextOf::Deposit(DepositName { number, digest: Some(digest) }, None);
                let mut tips = self.labs[lab]
                    .iter()
                    .flat_map(|&it| &self.nodes[it].tip)
                    .flat_map(|it| &it.corrections);
                self.count(
                    match tips.any(|it| it.0 == digest)
                        && self.contexts.lost.contains(&(lab, digest))
                    {
                        true => "lost corrections that a tip has shown",
                        false => "contexts given again",
                    },
                );
                self.at_node(node, move |world, node| world.set_context(node, digest, subject));
            }
        }
    }

    /// An upload that `is_given` a context inherits only the corrections that it meets.
    pub fn note_inheritance(&mut self, lab: usize, (new, old): (Digest, Digest), is_given: bool) {
        let overruled = if is_given { self.ended_changes(lab, old) } else { Vec::new() };
        let inherited = Change { inherits: Some((old, overruled)), ..Change::default() };
        self.contexts.changes_mut(lab, new).push(inherited);
    }

    pub fn submit(
        &mut self,
        node: NodeId,
        digest: Digest,
        request: impl FnOnce(GivenContext) -> Request,
        then: impl FnOnce(&mut World, Outcome) + 'static,
    ) {
        let begun = self.contexts.is_planned.then(|| self.begin_change(node, digest));
        let context = begun.as_ref().map(|it| it.context.clone()).unwrap_or_default();
        let request = request(GivenContext { context, ..Default::default() });
        self.request(node, request, move |world, outcome| {
            let is_saved = match &outcome {
                Ok(Response::Uploaded(it)) => {
                    matches!(&**it, UploadOutcome::Saved(it) if it.digest == digest)
                }
                outcome => outcome.is_ok(),
            };
            world.end_upload_change(node, digest, begun, is_saved);
            then(world, outcome);
        });
    }

    pub fn end_upload_change(
        &mut self,
        node: NodeId,
        digest: Digest,
        begun: Option<Begun>,
        is_saved: bool,
    ) {
        let machine = &self.nodes[node].running.as_ref().unwrap().machine;
        let kept = machine.context_of(&digest).map(|it| it.context.clone());
        match (begun, kept.filter(|_| is_saved)) {
            (Some(begun), kept) => self.end_change(begun, kept.as_ref()),
            (None, Some(_)) => self.count("contexts inherited"),
            (None, None) => {}
        }
    }

    pub fn set_context(&mut self, node: NodeId, digest: Digest, subject: ContextOf) {
        let begun = self.begin_change(node, digest);
        let request = Request::SetContext(subject, begun.context.clone());
        self.request(node, request, move |world, outcome| {
            let own = begun.context.clone();
            world.end_change(begun, outcome.is_ok().then_some(&own));
        });
    }

    pub fn ended_changes(&mut self, lab: usize, digest: Digest) -> Vec<usize> {
        let changes = self.contexts.changes_mut(lab, digest);
        let has_ended = |it: &Change| {
            !it.has_stray_copy && it.under_way_at.is_none_or(|it| self.nodes[it.0].run != it.1)
        };
        (0..changes.len()).filter(|&it| has_ended(&changes[it])).collect()
    }

    pub fn begin_change(&mut self, node: NodeId, digest: Digest) -> Begun {
        let place = self.contexts.changes_mut(self.nodes[node].lab, digest).len();
        let organism = ["human", "mouse"].choose(&mut self.random).unwrap();
        let text = format!("{organism}\t{}-{place}", files::name(&digest));
        self.begin_giving(node, digest, DepositContext::decode(&text).unwrap())
    }

    pub fn begin_giving(&mut self, node: NodeId, digest: Digest, context: DepositContext) -> Begun {
        let (lab, under_way_at) = (self.nodes[node].lab, Some((node, self.nodes[node].run)));
        let ended = self.ended_changes(lab, digest);
        let changes = self.contexts.changes_mut(lab, digest);
        let place = changes.len();
        changes.push(Change { context: context.clone(), under_way_at, ..Change::default() });
        trace!(self, "curator: gives {} {context:?} at node {node}", files::name(&digest));
        Begun { context, file: (lab, digest), place, ended }
    }

    /// With the context that the deposit has `kept`, if the curator was told.
    pub fn end_change(&mut self, begun: Begun, kept: Option<&DepositContext>) {
        let own = self.contexts.change_mut(&begun);
        own.under_way_at = None;
        let (Some(kept), ended) = (kept, begun.ended) else { return };
        own.has_stray_copy = false;
        let (changes, is_own) =
            (self.contexts.changes.get_mut(&begun.file).unwrap(), *kept == begun.context);
        for earlier in ended.into_iter().filter(|&it| it == 0 || is_own) {
            changes[earlier].outranked_at.get_or_insert(self.now);
        }
        if is_own && self.contexts.lost.remove(&begun.file) {
            self.contexts.lost_until.insert(begun.file, self.now);
            self.count("lost contexts that are promised again");
            self.drop_lost_contexts(begun.file.0);
        }
        self.count(if is_own { "corrections" } else { "contexts that stay" });
    }

    pub fn read_names(&mut self, node: NodeId, after: u32) {
        let lab = LabId(self.nodes[node].lab as u32);
        let read = move |world: &mut World| {
            let mut page = world.directory.state.ledger(lab, after)?;
            page.deposits.truncate(NAMES_PER_PAGE);
            let contexts = page.deposits.iter().filter_map(|it| world.opened(node, it)).collect();
            Ok(NamesPage { page, contexts })
        };
        self.call_directory(Host::Node(node), read, move |world, page| {
            world.send(node, Event::NamesRead(page))
        });
    }

    pub fn record_contexts(&mut self, node: NodeId, era: directory::Era, all: Vec<ToSeal>) {
        let seal = |ToSeal { record, context, lost }| {
            let lost = lost.map(|version| SealedName::of_parts(&[], Some((version, &[]))));
            let name = context.map(|it| self.contexts.sealed(node, &it)).or(lost)?;
            Some(RecordedDeposit { name, ..record })
        };
        let records = Vec::from_iter(all.into_iter().filter_map(seal));
        let names = records.iter().map(|it| (it.digest, it.name.clone())).collect();
        let write = move |world: &mut World| {
            let outcome =
                world.change_lab(world.nodes[node].lab, Some(era), LabChange::Name(names));
            outcome.map(|_| world.after_change(node))
        };
        self.call_directory(Host::Node(node), write, move |world, outcome| {
            world.send(node, Event::ContextsRecorded(outcome.map(|()| records)))
        });
    }

    pub fn some_filter(&mut self) -> Option<Arc<ContextFilter>> {
        let conditions = self.contexts.is_planned.then(|| self.random.random_range(0..4))?;
        let humans = vec![(Field::Organism, "NCBITaxon:9606".to_owned()); conditions];
        Some(Arc::new(humans.try_into().unwrap()))
    }

    /// What a batch that was sent `at` that time may take for the deposit's context.
    pub fn possible_contexts(
        &self,
        lab: usize,
        digest: &Digest,
        at: Instant,
    ) -> Vec<&DepositContext> {
        let ContextModel { changes, lost, lost_until, sent_without, .. } = &self.contexts;
        let (mut left, mut seen, mut possible) =
            (vec![(*digest, &[][..])], BTreeSet::new(), vec![]);
        while let Some(source @ (file, overruled)) = left.pop() {
            let is_lost = lost.contains(&(lab, file)) || lost_until.get(&(lab, file)) >= Some(&at);
            let stands = |(place, it): &(usize, &Change)| {
                let is_latest = it.outranked_at.is_none_or(|time| at <= time);
                is_lost || is_latest && !overruled.contains(place)
            };
            if !seen.insert(source) {
                continue;
            }
            let may_have_none =
                self.promises[lab].has_lost_a_disk || sent_without.contains(&(lab, file));
            let first = usize::from(!may_have_none);
            for (_, change) in changes[&(lab, file)].iter().enumerate().skip(first).filter(stands) {
                let Some((old, overruled)) = &change.inherits else {
                    possible.push(&change.context);
                    continue;
                };
                left.push((*old, if is_lost { &[] } else { overruled }));
            }
        }
        possible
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
                    trace!(self, "recovery: {} has {searched:?}", files::name(&record.digest));
                    return Some("a context is lost");
                }
                let own = saved.map(|it| (it.version.counter + 1, it.version.author));
                let mut told = node.tip.iter().flat_map(|it| &it.corrections);
                if told
                    .any(|(file, it)| *file == record.digest && own < Some((it.counter, it.author)))
                    && !page.retired.contains(&record.number)
                {
                    return Some("a correction that the tip has is lost in silence");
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
            let held = self.labs[lab].iter().find_map(|&node| self.opened(node, record));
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

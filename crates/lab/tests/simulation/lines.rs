//! Curators replace runs, withdraw them and bring them back. They give up, go to another node and
//! repeat themselves. All is judged by run, and by what they were told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use directory::{DepositPage, RecordedDeposit};
use library::Digest;
use rand::prelude::*;
use search::Member;
use spectra::{Provenance, ShortDigest, shorten};
use spectramesh_lab::machine::{DepositName, Fact, Refusal, Request, Response};

use crate::files;
use crate::world::{Host, NodeId, World, ms, trace};

/// The first of a run's files. A run with an odd one was also written as the file 10 further on.
const RUNS: [u8; 4] = [100, 101, 102, 103];

#[derive(Default)]
struct Run {
    /// All that any upload of it was given.
    digests: BTreeSet<Digest>,
    has_receipt: bool,
    was_asked_to_withdraw: bool,
    /// How many uploads have begun that were to bring it back.
    revivals: u32,
    is_withdrawn: bool,
    /// Its retired deposits, each with the lab's count of records at that time.
    retired: BTreeMap<ShortDigest, u32>,
}

/// By lab and run. It is empty unless replacements are planned.
#[derive(Default)]
pub struct LineModel(BTreeMap<(usize, u8), Run>);

impl Run {
    fn has_rivals_in(&self, page: &DepositPage) -> bool {
        let own = page.deposits.iter().filter(|it| self.digests.contains(&it.digest));
        let mut replaced = BTreeSet::new();
        own.filter_map(|it| it.reading.provenance.replaces).any(|old| !replaced.insert(old))
    }

    fn searched_in<'a>(&self, page: &'a DepositPage) -> Vec<&'a RecordedDeposit> {
        let is_searched = |it: &&RecordedDeposit| {
            self.digests.contains(&it.digest) && !page.retired.contains(&it.number)
        };
        page.deposits.iter().take(page.published as usize).filter(is_searched).collect()
    }
}

impl LineModel {
    fn of(&self, lab: usize) -> impl Iterator<Item = (u8, &Run)> {
        self.0.range((lab, 0)..=(lab, u8::MAX)).map(|((_, run), model)| (*run, model))
    }

    pub fn run_of(&self, lab: usize, digest: &Digest) -> Option<u8> {
        self.of(lab).find(|(_, model)| model.digests.contains(digest)).map(|(run, _)| run)
    }
}

impl World {
    /// Each burst is about one run, so that its requests meet.
    pub fn plan_lines(&mut self, length: Duration) {
        if self.random.random() {
            self.plan_contexts(length);
        }
        let withdrawals = *[0, 1, 2].choose(&mut self.random).unwrap();
        for _ in 0..self.random.random_range(10..30) {
            let mut time = length.mul_f64(self.random.random());
            let run = *RUNS.choose(&mut self.random).unwrap();
            for _ in 0..self.random.random_range(1..4) {
                let node = self.random.random_range(0..self.nodes.len());
                let choice = self.random.random_range(0..6 + withdrawals);
                self.after(time, Host::Outside, move |world| {
                    world.at_node(node, move |world, node| match choice {
                        0..6 => world.send_run(node, run, choice == 0),
                        _ => world.withdraw_run(node, run),
                    });
                });
                time = length.min(time + ms(self.random.random_range(0..500)));
            }
        }
    }

    fn run_at(&mut self, node: NodeId, run: u8) -> &mut Run {
        self.lines.0.entry((self.nodes[node].lab, run)).or_default()
    }

    /// As `deposit --replace` does, with other flags each time.
    fn send_run(&mut self, node: NodeId, run: u8, gives_up: bool) {
        let sources = files::digest(run + 10 * (run % 2) * self.random.random_range(0..2));
        self.request(node, Request::Admit, move |world, admitted| {
            let upload = admitted.ok().and_then(|_| world.choose_upload(node, run, sources));
            let Some((digest, provenance)) = upload else { return };
            trace!(world, "curator: sends run {run} to node {node} as {}", files::name(&digest));
            world.run_at(node, run).digests.insert(digest);
            world.allow_erasing(node, run, provenance.replaces);
            let promises = &mut world.promises[world.nodes[node].lab];
            if provenance.replaces.is_some() && promises.receipts.iter().all(|it| it.1 != digest) {
                promises.contested.insert(digest);
            }
            let keep =
                move |world: &mut World| world.keep_run(node, run, (digest, provenance), gives_up);
            let parsing = ms(world.random.random_range(0..600));
            world.after(parsing, Host::Node(node), move |world| match provenance.replaces {
                Some(name) => world.request(
                    node,
                    Request::MeanToReplace(digest, name, None),
                    move |world, saved| saved.into_iter().for_each(|_| keep(world)),
                ),
                None => keep(world),
            });
        });
    }

    /// Until a curator withdraws the run, only a deposit that an upload `replaces` may be erased.
    fn allow_erasing(&mut self, node: NodeId, run: u8, replaces: Option<ShortDigest>) {
        let lab = self.nodes[node].lab;
        let model = &self.lines.0[&(lab, run)];
        // A revival changes the last two bytes.
        let is_named = |it: &Digest| replaces.is_some_and(|name| it.starts_with(&name[..14]));
        let may_go = |it: &&Digest| model.was_asked_to_withdraw || is_named(it);
        self.promises[lab].asked_to_withdraw.extend(model.digests.iter().filter(may_go));
    }

    /// An upload that `gives_up` leaves its context, and perhaps its file.
    fn keep_run(&mut self, node: NodeId, run: u8, file: (Digest, Provenance), gives_up: bool) {
        self.give_context_to_run(node, file, move |world| {
            if !gives_up || world.random.random() {
                world.store_file(node, file, move |world, is_stored| {
                    if is_stored && !gives_up {
                        world.commit_run(node, run, file.0, file.1);
                    }
                });
            }
        });
    }

    fn choose_upload(
        &mut self,
        node: NodeId,
        run: u8,
        sources: Digest,
    ) -> Option<(Digest, Provenance)> {
        let model = self.lines.0.entry((self.nodes[node].lab, run)).or_default();
        let (disk, running) = (&self.nodes[node].disk, &self.nodes[node].running);
        let machine = &running.as_ref().unwrap().machine;
        let found = machine.recognise(sources, None);
        let replacing =
            |replaces| Some((found.next, Provenance { replaces, ..Default::default() }));
        match (&found.record, &found.removal) {
            (Some(record), Some(Refusal::Withdrawn | Refusal::Retired(_)))
                if run.is_multiple_of(2) && self.random.random() =>
            {
                model.revivals += 1;
                model.is_withdrawn = false;
                *self.tally.entry("revivals").or_default() += 1;
                replacing(Some(machine.revival_of(record.number)?.1))
            }
            (_, Some(_)) => None,
            (Some(record), _) if self.random.random_bool(0.3) => {
                Some((found.digest, record.reading.provenance))
            }
            (Some(record), _) => replacing(Some(shorten(&record.digest))),
            _ if found.is_known => Some((found.digest, disk.files.get(&found.digest)?.provenance)),
            _ if model.digests.iter().all(|it| *it == sources) => replacing(None),
            _ => {
                let is_live = |it: &&RecordedDeposit| {
                    let latest = machine.recognise(it.digest, None);
                    latest.digest == it.digest && latest.removal.is_none()
                };
                let own = machine.records().filter(|it| model.digests.contains(&it.digest));
                replacing(Some(shorten(&own.filter(is_live).last()?.digest)))
            }
        }
    }

    fn commit_run(&mut self, node: NodeId, run: u8, digest: Digest, provenance: Provenance) {
        let deposit = files::describe_as(digest, provenance);
        let is_replacement = provenance.replaces.is_some();
        self.request(node, Request::Deposit(deposit), move |world, outcome| {
            if let Ok(Response::Saved(number)) = outcome {
                world.count(if is_replacement { "replacements" } else { "first readings" });
                world.run_at(node, run).has_receipt = true;
                world.note_receipt(node, number, digest);
            }
        });
    }

    /// By its latest receipt or an earlier one, and by that one's number or its file.
    pub fn withdraw_run(&mut self, node: NodeId, run: u8) {
        let lab = self.nodes[node].lab;
        let model = self.lines.0.entry((lab, run)).or_default();
        let own = self.promises[lab].receipts.iter().filter(|it| model.digests.contains(&it.1));
        let Some(&(number, digest, _)) = own.rev().take(2).choose(&mut self.random) else { return };
        let request = match self.random.random_bool(0.7) {
            true => Request::Withdraw(DepositName { number, digest: Some(digest) }),
            false => Request::WithdrawFile(digest),
        };
        model.was_asked_to_withdraw = true;
        let revivals = model.revivals;
        self.allow_erasing(node, run, None);
        trace!(self, "curator: withdraws run {run} at node {node} as {number}");
        self.request(node, request, move |world, outcome| match outcome {
            Ok(_) => {
                world.count("runs withdrawn");
                world.note_withdrawal(lab, digest, 2);
                let model = world.run_at(node, run);
                model.is_withdrawn |= model.revivals == revivals;
            }
            Err(Refusal::Replaced(..)) => world.count("replaced deposits named"),
            Err(_) => {}
        });
    }

    pub fn note_retirement(&mut self, lab: usize, digest: Digest) {
        let is_news = self.directory.has_retired(lab, &digest).is_none();
        if let Some(run) = self.lines.run_of(lab, &digest).filter(|_| is_news) {
            let count = self.directory.present_history(lab).len() as u32;
            self.run_at(self.labs[lab][0], run).retired.insert(shorten(&digest), count);
        }
    }

    /// Files count as their latest reading. If that is retired, they cannot restore an earlier one.
    pub fn give_up_if_replaced(&mut self, node: NodeId, lost: Digest) {
        let Some(run) = self.lines.run_of(self.nodes[node].lab, &lost) else { return };
        let machine = &self.nodes[node].running.as_ref().unwrap().machine;
        if machine.recognise(lost, None).removal.is_some() {
            self.run_at(node, run).was_asked_to_withdraw = true;
            self.allow_erasing(node, run, None);
            self.at_node(node, move |world, node| {
                world.request(node, Request::WithdrawFile(lost), |_, _| ())
            });
        }
    }

    /// The directory and the ledgers may both have lost what they knew of lines.
    fn may_have_forgotten_lines(&self, lab: usize) -> bool {
        self.promises[lab].has_lost_a_disk && self.directory.restores > 0
    }

    /// A mark is in two ledgers, if the lab has two, before its file is recorded. From level 16 it
    /// is in the directory too.
    fn may_have_lost_marks(&self, lab: usize) -> bool {
        self.directory.is_at_level_15
            && self.promises[lab].lost_ledgers.len() >= self.labs[lab].len().min(2)
    }

    /// After every change of the directory.
    pub fn check_lines(&self, lab: usize, page: &DepositPage) {
        if !page.is_confirmed || self.may_have_forgotten_lines(lab) {
            return;
        }
        for (_, run) in self.lines.of(lab) {
            let is_removed = self.is_removed(lab, run);
            let is_late = |new: &RecordedDeposit| {
                let count = new.reading.provenance.replaces.and_then(|old| run.retired.get(&old));
                self.directory.restores == 0 && count.is_some_and(|count| *count < new.number)
            };
            assert!(!run.searched_in(page).into_iter().any(is_late), "a retired run is back");
            match run.searched_in(page).len() {
                0 => assert!(!run.has_receipt || is_removed, "a run has no deposit"),
                // Only a mark ties two replacements of one deposit to each other.
                _ if self.may_have_lost_marks(lab) && run.has_rivals_in(page) => {}
                _ => assert!(!run.is_withdrawn, "a withdrawn run is searched"),
            }
        }
    }

    /// Whatever state of a lab an answer covers, a replacement leaves no gap in it.
    pub fn check_covered_lines(&self, member: &Member) {
        let lab = member.id.0 as usize;
        let counted = || (1..=member.deposits).zip(self.directory.present_history(lab));
        for (_, run) in self.lines.of(lab).filter(|_| self.directory.restores == 0) {
            let own = Vec::from_iter(counted().filter(|it| run.digests.contains(it.1)));
            let is_gone = !own.is_empty() && own.iter().all(|it| member.retired.contains(&it.0));
            assert!(!is_gone || self.is_removed(lab, run), "an answer has no reading of a run");
        }
    }

    fn is_removed(&self, lab: usize, run: &Run) -> bool {
        run.was_asked_to_withdraw || !run.digests.is_disjoint(&self.promises[lab].asked_to_retire)
    }

    /// Some time after the last fault, in a lab that is a member.
    pub fn fault_in_lines(&self, lab: usize, page: &DepositPage) -> Option<&'static str> {
        self.check_lines(lab, page);
        let disks = || self.labs[lab].iter().map(|&node| &self.nodes[node].disk);
        self.lines.of(lab).find_map(|(number, run)| {
            let has_lost_a_disk = self.promises[lab].has_lost_a_disk;
            let is_gone = |it| run.is_withdrawn && !has_lost_a_disk && run.digests.contains(it);
            let mut facts = disks().flat_map(|disk| &disk.ledger);
            // Only the ledgers know that a curator meant other files to replace a deposit.
            let may_be_double = number % 2 == 1 && self.may_have_lost_marks(lab)
                || self.may_have_forgotten_lines(lab);
            let fault = if run.searched_in(page).len() > 1 && !may_be_double {
                Some("a run is searched twice")
            } else if disks().any(|disk| disk.files.keys().any(is_gone)) {
                Some("a withdrawn run's file is not erased")
            } else if facts.any(|fact| matches!(fact, Fact::Context(it) if is_gone(&it.digest))) {
                Some("a withdrawn run's context is not erased")
            } else {
                None
            };
            fault.inspect(|_| trace!(self, "recovery: run {number} is not at rest"))
        })
    }
}

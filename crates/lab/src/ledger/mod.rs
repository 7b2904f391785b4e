//! What this node knows of its lab's deposits, and which of them it can search. No I/O, no clock.
//!
//! Invariant: every number here was given by the directory, whoever passed it on. What is read from
//! the `file` at boot may be old, so nothing is searched before the directory has been read too.

pub mod file;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::Arc;

use directory::{RecordedDeposit, SealedName, extend_running_hash};
use library::Digest;

/// Two records disagree on a number or a digest. Only a directory that was reset can cause it.
#[derive(Debug, PartialEq)]
pub struct Contradiction(pub u32);

/// What is worth keeping across a restart.
#[derive(Clone, Debug, PartialEq)]
pub enum Fact {
    Joined,
    Recorded(RecordedDeposit),
    Retired(u32),
    Withdrawn(Digest),
    Left,
}

/// How much a ledger knows, to be held against a later read of the directory.
#[derive(PartialEq)]
pub struct Extent {
    highest: u32,
    retired: Arc<[u32]>,
    withdrawn: Vec<u32>,
}

impl Extent {
    pub fn exceeds(&self, page: &directory::DepositPage) -> bool {
        self.highest > page.count
            || !is_subset(&self.retired, &page.retired)
            || !is_subset(&self.withdrawn, &page.withdrawn)
    }
}

fn is_subset(some: &[u32], all: &[u32]) -> bool {
    all.starts_with(some) || {
        let all: BTreeSet<_> = all.iter().collect();
        some.iter().all(|number| all.contains(number))
    }
}

#[derive(Default)]
pub struct Ledger {
    records: BTreeMap<u32, RecordedDeposit>,
    numbers: HashMap<Digest, u32>,
    /// Records 1 to this are all here. Later ones may come in any order.
    listed: u32,
    /// In order of retirement.
    retired: Arc<[u32]>,
    /// Recorded, not retired, and not both in the log and in the index.
    unsearchable: BTreeSet<u32>,
    /// Those of the unsearchable that this disk lacks, and every peer has said that it does.
    lost: BTreeSet<u32>,
    /// A read of the directory that began after this ledger did has been taken in whole.
    reconciled: bool,
    /// By digest, so that it holds even if the deposit should ever get another number.
    withdrawn: BTreeSet<Digest>,
    has_joined: bool,
    has_left: bool,
    unsaved: Vec<Fact>,
    /// Something was forgotten or reordered, which appending to the file cannot say.
    needs_rewrite: bool,
}

impl Ledger {
    pub fn from_facts(facts: Vec<Fact>) -> Ledger {
        let (mut ledger, mut retired) = (Ledger::default(), Vec::new());
        for fact in facts {
            match fact {
                Fact::Joined => ledger.has_joined = true,
                Fact::Recorded(record) => drop(ledger.learn(record)),
                Fact::Retired(number) => retired.push(number),
                Fact::Withdrawn(digest) => drop(ledger.withdrawn.insert(digest)),
                Fact::Left => ledger.has_left = true,
            }
        }
        // A damaged line may have taken the record with it.
        retired.retain(|number| *number <= ledger.highest());
        ledger.learn_retired(&retired);
        ledger.unsaved.clear();
        ledger
    }

    /// The facts that the file lacks, and whether they replace it. They do unless it `is_whole`.
    pub fn take_unsaved(&mut self, is_whole: bool) -> (Vec<Fact>, bool) {
        let unsaved = std::mem::take(&mut self.unsaved);
        if is_whole && !std::mem::take(&mut self.needs_rewrite) {
            return (unsaved, false);
        }
        let all = (self.has_joined.then_some(Fact::Joined).into_iter())
            .chain(self.records.values().cloned().map(Fact::Recorded))
            .chain(self.retired.iter().copied().map(Fact::Retired))
            .chain(self.withdrawn.iter().copied().map(Fact::Withdrawn))
            .chain(self.has_left.then_some(Fact::Left));
        (all.collect(), true)
    }

    /// Forgets every number, and keeps what the lab itself has decided.
    pub fn start_over(&mut self) {
        let Ledger { withdrawn, has_joined, has_left, .. } = std::mem::take(self);
        *self =
            Ledger { withdrawn, has_joined, has_left, needs_rewrite: true, ..Ledger::default() };
    }

    /// Takes in a record, and says whether it was news.
    pub fn learn(&mut self, record: RecordedDeposit) -> Result<bool, Contradiction> {
        let number = record.number;
        match self.numbers.get(&record.digest) {
            Some(&known) if known == number => {
                // The file has no names.
                if !record.name.0.is_empty() && !self.withdrawn.contains(&record.digest) {
                    self.records.insert(number, record);
                }
                return Ok(false);
            }
            None if number > 0 && !self.records.contains_key(&number) => {}
            _ => return Err(Contradiction(number)),
        }
        self.numbers.insert(record.digest, number);
        self.unsaved.push(Fact::Recorded(record.clone()));
        self.records.insert(number, record);
        while self.records.contains_key(&(self.listed + 1)) {
            self.listed += 1;
        }
        self.mark_unsearchable(number);
        Ok(true)
    }

    /// A read of the directory, which counted this many deposits, has been taken in.
    pub fn reconcile(&mut self, count: u32) {
        self.reconciled |= self.listed >= count;
        if !std::mem::replace(&mut self.has_joined, true) {
            self.unsaved.push(Fact::Joined);
        }
    }

    /// The directory's list only grows, so a shorter one is merely older. Its order changes only
    /// when retirements were lost and made again.
    pub fn learn_retired(&mut self, retired: &[u32]) {
        if retired.len() <= self.retired.len() || !is_subset(&self.retired, retired) {
            return;
        }
        match retired.strip_prefix(&self.retired[..]) {
            Some(news) => self.unsaved.extend(news.iter().copied().map(Fact::Retired)),
            None => self.needs_rewrite = true,
        }
        for number in retired {
            self.unsearchable.remove(number);
            self.lost.remove(number);
        }
        self.retired = retired.into();
    }

    /// It holds even for a file that has no record here yet.
    pub fn learn_withdrawn(&mut self, digests: &[Digest]) {
        for digest in digests {
            if self.withdrawn.insert(*digest) {
                self.unsaved.push(Fact::Withdrawn(*digest));
            }
            if let Some(record) = self.numbers.get(digest).and_then(|n| self.records.get_mut(n)) {
                record.name = SealedName::default();
            }
        }
    }

    /// The digests of these deposits, up to the first that has no record here.
    pub fn digests_of(&self, numbers: &[u32]) -> Vec<Digest> {
        numbers.iter().map_while(|number| Some(self.records.get(number)?.digest)).collect()
    }

    /// The numbers of these deposits, up to the first that has no record here.
    pub fn numbers_of(&self, digests: &[Digest]) -> Vec<u32> {
        digests.iter().map_while(|digest| self.numbers.get(digest).copied()).collect()
    }

    pub fn withdrawn(&self) -> &BTreeSet<Digest> {
        &self.withdrawn
    }

    /// Says whether that was news.
    pub fn leave(&mut self) -> bool {
        self.unsaved.extend((!self.has_left).then_some(Fact::Left));
        !std::mem::replace(&mut self.has_left, true)
    }

    /// The retired numbers in order, and the withdrawn ones, rising.
    pub fn retirements(&self) -> (Arc<[u32]>, Vec<u32>) {
        let numbers = self.withdrawn.iter().filter_map(|digest| self.numbers.get(digest));
        let mut withdrawn: Vec<_> = numbers.copied().collect();
        withdrawn.sort_unstable();
        (self.retired.clone(), withdrawn)
    }

    pub fn extent(&self) -> Extent {
        let (retired, withdrawn) = self.retirements();
        Extent { highest: self.highest(), retired, withdrawn }
    }

    /// The withdrawn deposits that no batch needs, if each leaves out the first so many retired.
    pub fn erasable(&self, retired_at_least: usize) -> HashMap<Digest, Option<u32>> {
        let unneeded: BTreeSet<_> = self.retired.iter().take(retired_at_least).collect();
        let all = self.withdrawn.iter().map(|digest| (*digest, self.numbers.get(digest).copied()));
        all.filter(|(_, number)| number.is_none_or(|number| unneeded.contains(&number))).collect()
    }

    /// Whether records 1 to the page's count, which must be here, are the directory's.
    pub fn agrees_with(&self, page: &directory::DepositPage) -> bool {
        let digests = self.records.values().take(page.count as usize).map(|record| &record.digest);
        digests.fold([0; 32], |hash, digest| extend_running_hash(&hash, digest))
            == page.running_hash
    }

    pub fn mark_searchable(&mut self, record: &RecordedDeposit) {
        if self.numbers.get(&record.digest) == Some(&record.number) {
            self.unsearchable.remove(&record.number);
            self.lost.remove(&record.number);
        }
    }

    pub fn mark_unsearchable(&mut self, number: u32) {
        if !self.is_retired(number) {
            self.unsearchable.insert(number);
        }
    }

    pub fn mark_all_unsearchable(&mut self) {
        self.unsearchable = self.records.keys().copied().collect();
        self.unsearchable.retain(|number| !self.retired.contains(number));
    }

    /// Says whether that changed anything.
    pub fn set_lost(&mut self, number: u32, is_lost: bool) -> bool {
        if is_lost {
            self.unsearchable.contains(&number) && self.lost.insert(number)
        } else {
            self.lost.remove(&number)
        }
    }

    pub fn find(&self, digest: &Digest) -> Option<&RecordedDeposit> {
        self.records.get(self.numbers.get(digest)?)
    }

    pub fn record(&self, number: u32) -> Option<&RecordedDeposit> {
        self.records.get(&number)
    }

    pub fn is_withdrawn(&self, digest: &Digest) -> bool {
        self.withdrawn.contains(digest)
    }

    pub fn is_number_withdrawn(&self, number: u32) -> bool {
        self.record(number).is_some_and(|record| self.is_withdrawn(&record.digest))
    }

    pub fn withdrawals(&self) -> usize {
        self.withdrawn.len()
    }

    pub fn has_joined(&self) -> bool {
        self.has_joined
    }

    pub fn has_left(&self) -> bool {
        self.has_left
    }

    pub fn records_after(&self, number: u32) -> impl DoubleEndedIterator<Item = &RecordedDeposit> {
        self.records.range((Bound::Excluded(number), Bound::Unbounded)).map(|(_, record)| record)
    }

    pub fn unsearchable(&self) -> Vec<RecordedDeposit> {
        self.unsearchable.iter().map(|number| self.records[number].clone()).collect()
    }

    pub fn is_searchable(&self, number: u32) -> bool {
        self.records.contains_key(&number) && !self.unsearchable.contains(&number)
    }

    pub fn lost(&self) -> &BTreeSet<u32> {
        &self.lost
    }

    pub fn retired(&self) -> &Arc<[u32]> {
        &self.retired
    }

    pub fn is_retired(&self, number: u32) -> bool {
        self.retired.contains(&number)
    }

    pub fn is_reconciled(&self) -> bool {
        self.reconciled
    }

    pub fn listed(&self) -> u32 {
        self.listed
    }

    pub fn highest(&self) -> u32 {
        self.records.last_key_value().map_or(0, |(number, _)| *number)
    }

    /// Every deposit from 1 to this is searchable or retired.
    pub fn through(&self) -> u32 {
        self.unsearchable.first().map_or(self.listed, |first| self.listed.min(first - 1))
    }

    /// Whether this node can search every deposit that it has heard of, and has asked since it booted.
    pub fn is_current(&self) -> bool {
        self.reconciled && self.through() == self.highest()
    }
}

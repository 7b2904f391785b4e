//! What this node knows of its lab's deposits, and which of them it can search. No I/O, no clock.
//!
//! Invariant: every number here was given by the directory, whoever passed it on. So nothing is kept
//! across a restart, and an old disk cannot bring an old opinion with it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::Arc;

use directory::RecordedDeposit;
use library::Digest;

/// Two records disagree on a number or a digest. Only a directory that was reset can cause it.
#[derive(Debug, PartialEq)]
pub struct Contradiction(pub u32);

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
}

impl Ledger {
    /// Takes in a record, and says whether it was news.
    pub fn learn(&mut self, record: RecordedDeposit) -> Result<bool, Contradiction> {
        let number = record.number;
        match self.numbers.get(&record.digest) {
            Some(&known) if known == number => return Ok(false),
            None if number > 0 && !self.records.contains_key(&number) => {}
            _ => return Err(Contradiction(number)),
        }
        self.numbers.insert(record.digest, number);
        self.records.insert(number, record);
        while self.records.contains_key(&(self.listed + 1)) {
            self.listed += 1;
        }
        self.mark_unsearchable(number);
        Ok(true)
    }

    /// Takes in the rest of a directory page, after its records.
    pub fn reconcile(&mut self, count: u32, retired: Vec<u32>) {
        self.learn_retired(&retired);
        self.reconciled |= self.listed >= count;
    }

    /// The directory's list only grows, so a shorter one is merely older.
    pub fn learn_retired(&mut self, retired: &[u32]) {
        if let Some(news @ [_, ..]) = retired.strip_prefix(&self.retired[..]) {
            for number in news {
                self.unsearchable.remove(number);
                self.lost.remove(number);
            }
            self.retired = retired.into();
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    fn record(number: u32) -> RecordedDeposit {
        RecordedDeposit { number, digest: [number as u8; 32], name: "run.mgf".into(), spectra: 1 }
    }

    fn holding(numbers: &[u32]) -> Ledger {
        let mut ledger = Ledger::default();
        for &number in numbers {
            assert_eq!(ledger.learn(record(number)), Ok(true));
            ledger.mark_searchable(&record(number));
        }
        ledger
    }

    #[test]
    fn a_gap_holds_back_the_deposits_after_it() {
        let mut ledger = holding(&[3, 1]);
        ledger.reconcile(1, vec![]);
        assert_eq!((ledger.through(), ledger.is_current()), (1, false));
        ledger.learn(record(2)).unwrap();
        assert_eq!((ledger.through(), ledger.is_current()), (1, false));
        ledger.mark_searchable(&record(2));
        assert_eq!((ledger.through(), ledger.is_current()), (3, true));
    }

    #[test]
    fn nothing_is_current_before_the_directorys_last_page() {
        let mut ledger = holding(&[1]);
        assert!(!ledger.is_current());
        ledger.reconcile(2, vec![]);
        assert!(!ledger.is_current());
    }

    #[test]
    fn retiring_a_lost_deposit_mends_the_lab() {
        let mut ledger = holding(&[1, 2, 3]);
        ledger.mark_unsearchable(2);
        assert!(ledger.set_lost(2, true) && !ledger.set_lost(3, true));
        assert_eq!(ledger.through(), 1);
        ledger.reconcile(3, vec![2]);
        ledger.learn_retired(&[]);
        ledger.mark_unsearchable(2);
        assert!(ledger.is_current() && ledger.lost().is_empty());
    }

    #[test]
    fn a_number_keeps_its_digest_and_a_digest_its_number() {
        let mut ledger = holding(&[1]);
        assert_eq!(ledger.learn(record(1)), Ok(false));
        let other_bytes = RecordedDeposit { digest: [9; 32], ..record(1) };
        let other_number = RecordedDeposit { number: 2, ..record(1) };
        assert_eq!(ledger.learn(other_bytes), Err(Contradiction(1)));
        assert_eq!(ledger.learn(other_number), Err(Contradiction(2)));
        assert_eq!(ledger.learn(record(0)), Err(Contradiction(0)));
    }
}

//! The contexts of one lab's deposits, as its searches use them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use crate::keys::KeyIndex;
use crate::{ContextFilter, DepositContext};

/// The deposits of so many filters are remembered.
const REMEMBERED_FILTERS: usize = 32;

/// By deposit number.
#[derive(Debug, Default)]
pub struct ContextTable {
    contexts: Vec<DepositContext>,
    index: KeyIndex,
    none: DepositContext,
    /// The latest first.
    kept: Mutex<VecDeque<(ContextFilter, Arc<[u64]>)>>,
}

impl ContextTable {
    pub fn get(&self, deposit: u32) -> &DepositContext {
        self.contexts.get(deposit as usize).unwrap_or(&self.none)
    }

    pub fn set(&mut self, deposit: u32, context: DepositContext) {
        self.resize(self.contexts.len().max(deposit as usize + 1));
        self.index.set(deposit, &self.contexts[deposit as usize], false);
        self.index.set(deposit, &context, true);
        self.contexts[deposit as usize] = context;
    }

    /// Forgets the deposits beyond `count`.
    pub fn truncate(&mut self, count: u32) {
        self.resize(self.contexts.len().min(count as usize + 1));
    }

    fn resize(&mut self, length: usize) {
        for (deposit, context) in self.contexts.iter().enumerate().skip(length) {
            self.index.set(deposit as u32, context, false);
        }
        self.contexts.resize(length, DepositContext::default());
        self.kept = Mutex::default();
    }

    /// A bitmap of the deposits that `filter` keeps, or nothing if it keeps all. Its last word is
    /// not zero, so it is empty if no deposit is kept.
    pub fn kept_by(&self, filter: &ContextFilter) -> Option<Arc<[u64]>> {
        if filter.keeps_all() {
            return None;
        }
        if let Some((_, kept)) = self.kept.lock().unwrap().iter().find(|(it, _)| it == filter) {
            return Some(kept.clone());
        }
        let mut words = vec![u64::MAX; self.contexts.len().div_ceil(64)];
        for (field, keys) in filter.wanted() {
            let mut found = vec![0; words.len()];
            keys.iter().for_each(|key| self.index.find(field, key, &mut found));
            words.iter_mut().zip(found).for_each(|(word, found)| *word &= found);
        }
        while words.pop_if(|word| *word == 0).is_some() {}
        let (words, mut kept) = (Arc::<[u64]>::from(words), self.kept.lock().unwrap());
        kept.truncate(REMEMBERED_FILTERS - 1);
        kept.push_front((filter.clone(), words.clone()));
        Some(words)
    }
}

impl Clone for ContextTable {
    fn clone(&self) -> ContextTable {
        ContextTable {
            contexts: self.contexts.clone(),
            index: self.index.clone(),
            ..ContextTable::default()
        }
    }
}

impl PartialEq for ContextTable {
    fn eq(&self, other: &ContextTable) -> bool {
        self.contexts == other.contexts
    }
}

impl Eq for ContextTable {}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Field::{Collected, Dataset, Organism};

    #[test]
    fn a_filter_is_answered_without_a_look_at_any_context() {
        let mut table = ContextTable::default();
        for deposit in 1..500 {
            let (run, month) = (format!("run-{deposit}"), format!("202{}-01", deposit % 3));
            let organism = ["human", "mouse | human", "mouse", ""][deposit as usize % 4];
            let values = [(Dataset, &*run), (Collected, &month), (Organism, organism)];
            table.set(deposit, DepositContext::default().with(values).unwrap());
        }
        let contexts = table.contexts.clone();
        table.contexts.fill(DepositContext::default());
        for (values, count) in [
            (&[(Dataset, "RUN-7|run-499"), (Dataset, "run-")][..], 2),
            (&[(Collected, "2021"), (Organism, "NCBITaxon:9606")], 84),
            (&[(Collected, "2022-01")], 166),
        ] {
            let values = Vec::from_iter(values.iter().map(|&(field, it)| (field, it.to_owned())));
            let filter = ContextFilter::try_from(values).unwrap();
            let words = table.kept_by(&filter).unwrap();
            let is_kept = |at: usize| words.get(at / 64).is_some_and(|it| it >> (at % 64) & 1 == 1);
            assert!((0..500).map(is_kept).eq(contexts.iter().map(filter.test())));
            assert_eq!((0..500).filter(|&at| is_kept(at)).count(), count);
        }
    }

    #[test]
    fn a_correction_changes_what_a_remembered_filter_keeps() {
        let of = |name| DepositContext::decode(name).unwrap();
        let humans = ContextFilter::try_from(vec![(Organism, "human".to_owned())]).unwrap();
        let mut table = ContextTable::default();
        table.set(1, of("NCBITaxon:9606"));
        table.set(65, of("Homo sapiens"));
        table.set(200, of("mouse"));
        assert_eq!(table.kept_by(&humans).unwrap()[..], [2, 2]);
        table.set(1, of("mouse"));
        assert_eq!(table.kept_by(&humans).unwrap()[..], [0, 2]);
        table.truncate(64);
        assert!(table.kept_by(&humans).unwrap().is_empty());
        assert_eq!(table.kept_by(&ContextFilter::default()), None);
    }
}

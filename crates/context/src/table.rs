//! The contexts of one lab's deposits, as its searches use them.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use crate::{ContextFilter, DepositContext};

/// The deposits of so many filters are remembered.
const REMEMBERED_FILTERS: usize = 32;

/// By deposit number.
#[derive(Debug, Default)]
pub struct ContextTable {
    contexts: Vec<DepositContext>,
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
        self.contexts[deposit as usize] = context;
    }

    /// Forgets the deposits beyond `count`.
    pub fn truncate(&mut self, count: u32) {
        self.resize(self.contexts.len().min(count as usize + 1));
    }

    fn resize(&mut self, length: usize) {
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
        let (mut words, mut keeps) = (Vec::new(), filter.test());
        for (deposit, _) in self.contexts.iter().enumerate().filter(|(_, it)| keeps(it)) {
            words.resize(deposit / 64 + 1, 0);
            words[deposit / 64] |= 1 << (deposit % 64);
        }
        let (words, mut kept) = (Arc::<[u64]>::from(words), self.kept.lock().unwrap());
        kept.truncate(REMEMBERED_FILTERS - 1);
        kept.push_front((filter.clone(), words.clone()));
        Some(words)
    }
}

impl Clone for ContextTable {
    fn clone(&self) -> ContextTable {
        ContextTable { contexts: self.contexts.clone(), ..ContextTable::default() }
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
    use crate::Field::Organism;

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

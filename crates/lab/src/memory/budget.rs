//! How much of a node's memory its index may take. No I/O.
//!
//! A new deposit must pass two tests. The index, as large as it may ever get, must fit the node's
//! *capacity*, which follows from the limits alone. So whatever was accepted fits again after a merge,
//! a restart or a rebuild. And some memory must be free at this moment, whoever has taken the rest.

use std::ops::Range;

use index::MemoryUse;

use super::limits::Limit;

/// For searches, uploads, merges and the allocator's leftovers. A small node keeps half its limit.
const WORKING_BYTES: u64 = 512 << 20;
/// Of the rest, one part in this many is for what grows with the index: its tables, and the ledger.
const TABLES_SHARE: u64 = 8;
/// A new deposit must leave this much free, in a small node and in a large one,
const FREE_AFTER_NEW: Range<u64> = 80 << 20..256 << 20;
/// and other work less. So a node can still index what its peer has just accepted. The least is
/// what a build can take between two looks at the memory.
const FREE_AFTER_RECORDED: Range<u64> = 72 << 20..176 << 20;
/// An index that has outgrown the memory still needs this much to sort a run, or to write a segment.
const LEAST_FREE: u64 = 40 << 20;
/// What one more thread of a rebuild takes.
const THREAD_BYTES: u64 = 128 << 20;
/// In a library without replicates.
const MOST_BYTES_PER_SPECTRUM: u64 = 400;

pub struct Budget {
    pub limits: Vec<Limit>,
    pub index: MemoryUse,
}

impl Limit {
    fn working(&self) -> u64 {
        WORKING_BYTES.min(self.bytes / 2)
    }

    fn capacity(&self) -> u64 {
        (self.bytes - self.working()) / TABLES_SHARE * (TABLES_SHARE - 1)
    }

    /// A margin grows with the limit.
    fn margin(&self, range: Range<u64>) -> u64 {
        let working = self.working();
        (range.end * working / WORKING_BYTES).max(range.start).min(working)
    }

    /// What is free beyond a `margin`.
    fn spare(&self, margin: Range<u64>) -> u64 {
        self.bytes.saturating_sub(self.used + self.margin(margin))
    }

    pub fn describe(&self) -> String {
        let [used, bytes] = [self.used, self.bytes].map(|bytes| bytes / 1_000_000);
        format!("{used} of the {bytes} MB of {} are in use", self.source)
    }
}

impl Budget {
    pub fn capacity(&self) -> u64 {
        self.limits.iter().map(Limit::capacity).min().unwrap_or(u64::MAX)
    }

    /// Searches that wait may take half of what the last deposit has to leave free.
    pub fn for_searches(&self) -> u64 {
        let margins = self.limits.iter().map(|limit| limit.margin(FREE_AFTER_NEW));
        margins.min().unwrap_or(FREE_AFTER_NEW.end) / 2
    }

    /// The limit that is nearest to refusing deposits, and how near. From 1 on, it does.
    pub fn fullest(&self) -> Option<(f64, Limit)> {
        let MemoryUse { mapped, expected, .. } = self.index;
        let share = |limit: &Limit| {
            let of_what_is_free = match limit.spare(FREE_AFTER_NEW) {
                0 => 1.0,
                spare => mapped as f64 / (mapped as f64 + spare as f64),
            };
            (of_what_is_free.max(expected as f64 / limit.capacity().max(1) as f64), *limit)
        };
        self.limits.iter().map(share).max_by(|a, b| a.0.total_cmp(&b.0))
    }

    /// The limit that leaves no room for so many `bytes` of deposits that the lab has already.
    pub fn lacking(&self, bytes: u64) -> Option<&Limit> {
        self.limits.iter().find(|limit| limit.spare(FREE_AFTER_RECORDED) <= bytes)
    }

    /// How many more bytes of an index that has outgrown the memory may be in it, or else the limit
    /// that leaves too little for any work on it.
    pub fn spare_when_outgrown(&self) -> Result<u64, &Limit> {
        if let Some(limit) = self.limits.iter().find(|it| it.bytes < it.used + LEAST_FREE) {
            return Err(limit);
        }
        let free = self.limits.iter().map(|limit| limit.spare(FREE_AFTER_NEW));
        // If it cannot all fit, merges and uploads must find room at once, and its files a cache.
        let capacity = self.capacity();
        let share = if self.index.expected > capacity { capacity / 2 } else { capacity };
        Ok(free.fold(share.saturating_sub(self.index.mapped), u64::min))
    }

    /// How many large uploads may be read at once. One can take a small node's working memory.
    pub fn large_parsers(&self) -> usize {
        if self.limits.iter().all(|limit| limit.working() == WORKING_BYTES) { 2 } else { 1 }
    }

    /// The most threads that may index so many `spectra` together.
    pub fn rebuild_threads(&self, spectra: u64) -> usize {
        let threads = |limit: &Limit| {
            let most = spectra.saturating_mul(MOST_BYTES_PER_SPECTRUM);
            let beside = limit.spare(FREE_AFTER_NEW).saturating_sub(most);
            beside.max(limit.working() + limit.capacity().min(most) / 16) / THREAD_BYTES
        };
        self.limits.iter().map(threads).min().map_or(usize::MAX, |threads| threads.max(1) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    fn budget(limit: u64, used: u64, mapped: u64, expected: u64) -> Budget {
        let limits = vec![Limit { source: "its machine", bytes: limit * MB, used: used * MB }];
        Budget {
            limits,
            index: MemoryUse { mapped: mapped * MB, expected: expected * MB, on_disk: 0 },
        }
    }

    fn is_full(budget: &Budget) -> bool {
        budget.fullest().unwrap().0 >= 1.0
    }

    #[test]
    fn an_index_that_could_outgrow_the_limit_is_full_though_memory_is_free() {
        assert!(!is_full(&budget(1024, 250, 220, 440)));
        assert!(is_full(&budget(1024, 250, 230, 460)));
    }

    #[test]
    fn a_machine_that_others_have_filled_refuses_new_deposits_before_recorded_ones() {
        let crowded = |free: u64| budget(64_000, 64_000 - free, 10, 20);
        assert!(!is_full(&crowded(300)));
        assert!(is_full(&crowded(200)) && crowded(200).lacking(0).is_none());
        assert!(crowded(150).lacking(0).is_some() && crowded(300).lacking(150 * MB).is_some());
    }

    #[test]
    fn an_outgrown_index_stays_well_within_the_capacity_and_within_what_is_free() {
        let spare = |used, mapped| budget(1024, used, mapped, 900).spare_when_outgrown().ok();
        assert_eq!(budget(1024, 450, 400, 440).spare_when_outgrown(), Ok(48 * MB));
        assert_eq!(spare(450, 200), Some(24 * MB));
        assert_eq!(spare(500, 224), Some(0));
        assert_eq!(spare(760, 100), Some(8 * MB));
        assert_eq!((spare(900, 100), spare(1000, 100)), (Some(0), None));
    }

    #[test]
    fn a_small_node_reads_one_large_file_at_a_time() {
        assert_eq!([300, 1000, 1024].map(|it| budget(it, 10, 0, 0).large_parsers()), [1, 1, 2]);
    }

    #[test]
    fn a_rebuild_has_fewer_threads_where_memory_is_short() {
        assert_eq!(budget(250, 10, 0, 0).rebuild_threads(200_000), 1);
        assert_eq!(budget(5000, 10, 0, 0).rebuild_threads(20_000_000), 5);
        assert!(budget(16_000, 10, 0, 0).rebuild_threads(20_000_000) > 16);
    }
}

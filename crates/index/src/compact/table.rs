//! Which blocks a precursor window covers.

use std::ops::{Range, RangeInclusive};

use super::{Block, BlockEntry, Damaged};
use crate::prefetch;
use crate::stored::place_of;

/// A segment's blocks. A peptide's replicates stay together, so the keys of neighbours overlap.
pub(crate) struct Table {
    entries: Vec<BlockEntry>,
    /// The highest charge and key in each block and those before it.
    highest_so_far: Vec<u64>,
    /// The lowest in each block and those after it.
    lowest_to_come: Vec<u64>,
}

impl Table {
    pub fn new(entries: Vec<BlockEntry>, body_bytes: usize) -> Result<Table, Damaged> {
        if !entries.iter().all(|entry| entry.is_sound(body_bytes)) {
            return Err(Damaged);
        }
        let places = |key: fn(&BlockEntry) -> u32| -> Vec<u64> {
            entries.iter().map(|entry| place_of(entry.charge, key(entry))).collect()
        };
        let mut highest_so_far = places(|entry| entry.last_key);
        let mut lowest_to_come = places(|entry| entry.first_key);
        for next in 1..entries.len() {
            highest_so_far[next] = highest_so_far[next].max(highest_so_far[next - 1]);
        }
        for next in (1..entries.len()).rev() {
            lowest_to_come[next - 1] = lowest_to_come[next - 1].min(lowest_to_come[next]);
        }
        Ok(Table { entries, highest_so_far, lowest_to_come })
    }

    #[inline]
    pub fn entries(&self) -> &[BlockEntry] {
        &self.entries
    }

    /// The places of all blocks that hold such keys, and seldom of one that holds none.
    #[inline]
    pub fn blocks_in(&self, charge: u8, keys: &RangeInclusive<u32>) -> Range<usize> {
        let first = self
            .highest_so_far
            .partition_point(|&highest| highest < place_of(charge, *keys.start()));
        first..self.end_from(first, charge, *keys.end())
    }

    /// One step of a binary search for the first block that reaches `key`. The search is over when
    /// the range is empty, and that block is then its start.
    #[inline]
    pub fn half_with_first(&self, blocks: Range<usize>, charge: u8, key: u32) -> Range<usize> {
        let middle = blocks.start.midpoint(blocks.end);
        let is_below =
            self.highest_so_far.get(middle).is_some_and(|&highest| highest < place_of(charge, key));
        std::hint::select_unpredictable(is_below, middle + 1..blocks.end, blocks.start..middle)
    }

    /// Asks memory for what a usual window that starts at this block will read.
    #[inline]
    pub fn prefetch_all(&self, first: usize) {
        let usual = first..self.entries.len().min(first + 6);
        prefetch::whole(&self.lowest_to_come[usual.clone()]);
        prefetch::whole(&self.entries[usual]);
    }

    #[inline]
    pub fn end_from(&self, first: usize, charge: u8, key: u32) -> usize {
        let rest = self.lowest_to_come[first..].iter();
        first + rest.take_while(|&&lowest| lowest <= place_of(charge, key)).count()
    }

    /// `body` starts on a cache line, and has the length that [`Self::new`] was told.
    #[inline]
    pub fn block<'a>(&'a self, place: usize, body: &'a [u8]) -> Block<'a> {
        let entry = &self.entries[place];
        Block { entry, bytes: &body[entry.offset as usize..][..entry.bytes as usize] }
    }
}

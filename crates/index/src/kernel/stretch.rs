//! The part of one block that lies in a query's window, found in two trips to memory.

use std::ops::{Range, RangeInclusive};

use super::Search;
use crate::fragments::FragmentIndex;
use crate::prefetch::Backlog;
use crate::segment::{Block, KEYS_PER_FENCE, Segment};

/// Up to this many rows are quicker to sweep than to look up in the block's fragment index.
pub(super) const MAX_SWEPT_ROWS: usize = 64;

#[derive(Clone)]
pub(super) struct Stretch {
    segment: usize,
    block: usize,
    low_key: u32,
    high_key: u32,
    /// The whole block at first, then narrowed by the fences, and then by the keys.
    pub rows: Range<usize>,
    /// Whether the window's edges cut the block.
    cuts: [bool; 2],
}

impl Stretch {
    /// Asks for the fences.
    #[inline]
    pub fn new(
        search: &Search<'_>,
        segment: usize,
        block: usize,
        keys: &RangeInclusive<u32>,
        backlog: &mut Backlog,
    ) -> Stretch {
        let (low_key, high_key) = (*keys.start(), *keys.end());
        let held = search.snapshot.segments()[segment].block(block);
        let cuts = [low_key > held.entry.first_key, high_key < held.entry.last_key];
        if cuts != [false; 2] {
            backlog.push_scattered(held.fences());
        }
        Stretch { segment, block, low_key, high_key, rows: 0..held.len(), cuts }
    }

    #[inline]
    pub fn segment<'a>(&self, search: &Search<'a>) -> &'a Segment {
        &search.snapshot.segments()[self.segment]
    }

    #[inline]
    pub fn block<'a>(&self, search: &Search<'a>) -> Block<'a> {
        self.segment(search).block(self.block)
    }

    /// Reads the fences, and asks for the keys at each edge.
    #[inline]
    pub fn narrow(&mut self, search: &Search<'_>, backlog: &mut Backlog) {
        let block = self.block(search);
        // The first fence is below the edge, or the block would not be cut or not be in the window.
        if self.cuts[0] {
            let fence = count_below(block.fences(), self.low_key) - 1;
            self.rows.start = fence * KEYS_PER_FENCE;
            backlog.push_scattered(keys_at(block, fence));
        }
        if self.cuts[1] {
            let fence = count_below(block.fences(), self.high_key + 1) - 1;
            self.rows.end = fence * KEYS_PER_FENCE;
            backlog.push_scattered(keys_at(block, fence));
        }
    }

    /// Reads the keys, after which `rows` is exact.
    #[inline]
    pub fn settle(&mut self, search: &Search<'_>) {
        let (block, rows) = (self.block(search), &mut self.rows);
        if self.cuts[0] {
            rows.start += count_below(keys_at(block, rows.start / KEYS_PER_FENCE), self.low_key);
        }
        if self.cuts[1] {
            rows.end += count_below(keys_at(block, rows.end / KEYS_PER_FENCE), self.high_key + 1);
        }
    }

    /// The block's fragment index, if it has one and it pays.
    #[inline]
    pub fn index<'a>(&self, search: &Search<'a>) -> Option<FragmentIndex<'a>> {
        self.block(search).fragment_index().filter(|_| self.rows.len() > MAX_SWEPT_ROWS)
    }
}

#[inline]
fn keys_at(block: Block<'_>, fence: usize) -> &[u32] {
    let keys = &block.keys()[fence * KEYS_PER_FENCE..];
    &keys[..keys.len().min(KEYS_PER_FENCE)]
}

#[inline]
fn count_below(keys: &[u32], limit: u32) -> usize {
    keys.iter().map(|&key| u32::from(key < limit)).sum::<u32>() as usize
}

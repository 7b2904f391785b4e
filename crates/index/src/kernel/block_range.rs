//! The part of one block that lies in a query's window.

use std::ops::{Range, RangeInclusive};

use super::Vectors;
use super::lookups::Lookups;
use super::prefetch_queue::PrefetchQueue;
use crate::Stopped;
use crate::compact::{Block, Damaged, GROUPS, GroupSet};

use crate::segment::Segment;

pub(super) struct BlockRange<'a> {
    pub segment: &'a Segment,
    pub block: Block<'a>,
    pub lowest_key: u32,
    pub highest_key: u32,
    /// The groups that may have a spectrum in the window, and that no round has taken yet.
    pub groups: GroupSet,
    /// Its part of the plan.
    pub visits: Range<usize>,
    /// Its part of the block group's pairs.
    pub pairs: Range<usize>,
    /// The query reaches so many postings that decoding the block takes less memory.
    pub must_be_scanned: bool,
    /// For each group, in units of [`BOUND_UNIT`](super::bounds::BOUND_UNIT).
    pub bounds: [u16; GROUPS],
}

impl<'a> BlockRange<'a> {
    #[inline]
    pub fn new(
        segment: &'a Segment,
        block: Block<'a>,
        keys: &RangeInclusive<u32>,
    ) -> BlockRange<'a> {
        let below = |part: usize| usize::from(block.entry.groups).saturating_sub(64 * part).min(64);
        BlockRange {
            segment,
            block,
            lowest_key: *keys.start(),
            highest_key: *keys.end(),
            groups: std::array::from_fn(|part| ((1u128 << below(part)) - 1) as u64),
            visits: 0..0,
            pairs: 0..0,
            must_be_scanned: false,
            bounds: [0; GROUPS],
        }
    }

    /// Asks for what [`Self::narrow`] and the plan will read.
    #[inline]
    pub fn prefetch_directory(&self, lookups: &Lookups, prefetch_queue: &mut PrefetchQueue) {
        let (block, head) = (self.block, self.block.head());
        prefetch_queue.push_page_tables(block.bytes);
        if self.highest_key < block.entry.last_key {
            prefetch_queue.push(&head.lowest_keys);
        }
        if self.lowest_key > block.entry.first_key {
            prefetch_queue.push(&head.highest_keys);
        }
        prefetch_queue
            .push_lines(block.directory(), lookups.directory_lines(), |&line| line.into());
    }

    /// Drops the groups that lie wholly outside the window.
    #[inline(always)]
    pub fn narrow(&mut self, vectors: impl Vectors) {
        let (entry, head) = (self.block.entry, self.block.head());
        if self.highest_key < entry.last_key {
            let limit = entry.coarse(self.highest_key);
            self.keep(vectors.bytes_between(&head.lowest_keys, 0, limit));
        }
        if self.lowest_key > entry.first_key {
            let limit = entry.coarse(self.lowest_key);
            self.keep(vectors.bytes_between(&head.highest_keys, limit, u8::MAX));
        }
    }

    #[inline(always)]
    pub fn keep(&mut self, kept: GroupSet) {
        self.groups = both(self.groups, kept);
    }

    /// The first and the last of its groups.
    #[inline(always)]
    pub fn span(&self) -> Option<(u8, u8)> {
        let [low, high]: [u128; 2] = bytemuck::cast(self.groups);
        let first = if low != 0 { low.trailing_zeros() } else { 128 + high.trailing_zeros() };
        let last = if high != 0 { 128 + high.ilog2() } else { low.checked_ilog2()? };
        Some((first as u8, last as u8))
    }

    #[inline(always)]
    pub fn holds(&self, key: u32) -> bool {
        key.wrapping_sub(self.lowest_key) <= self.highest_key - self.lowest_key
    }

    /// No exact answer can come from this segment any more.
    #[cold]
    pub fn report(&self, _: Damaged) -> Stopped {
        self.segment.mark_damaged();
        Stopped
    }
}

#[inline(always)]
pub(super) fn both(one: GroupSet, other: GroupSet) -> GroupSet {
    [one[0] & other[0], one[1] & other[1], one[2] & other[2], one[3] & other[3]]
}

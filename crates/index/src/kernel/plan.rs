//! The lines of postings that a query must visit.
//!
//! They are listed first, so that they can be asked for ahead of time. It also makes the walk one
//! long loop: a loop for each lookup would end on a branch that cannot be foreseen.

use bytemuck::{Pod, Zeroable};

use super::block_range::BlockRange;
use super::lookups::{Lookups, MAX_LOOKUPS};
use super::prefetch_queue::PrefetchQueue;
use super::vectors::{VECTOR, Vectors};
use crate::compact::posting::Line;

/// A block has half as many lines at most. Only peaks that crowd into one tolerance, in the query
/// and in the library alike, need more visits than this.
const MAX_BLOCK_VISITS: usize = 8192;
/// With this many visits in a block group, its remaining blocks are scanned. That bounds its
/// memory.
const MAX_LEG_VISITS: usize = 4 * MAX_BLOCK_VISITS;

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Visit {
    pub line: u16,
    /// A bit for each posting of the line that lies in the lookup's cells.
    pub postings: u16,
}

/// Both lists only grow. Each block range knows its part.
#[derive(Default)]
pub(super) struct Plan {
    pub visits: Vec<Visit>,
    /// The lookup of each visit.
    pub lookups: Vec<u8>,
}

/// For each lookup, the slots of its postings in one block, and how many lines they lie in.
#[derive(Zeroable)]
pub(super) struct Slots {
    starts: [u32; MAX_LOOKUPS],
    ends: [u32; MAX_LOOKUPS],
    lines: [u32; MAX_LOOKUPS],
}

impl Plan {
    #[inline(always)]
    pub fn make(
        &mut self,
        vectors: impl Vectors,
        block_group: &mut [BlockRange<'_>],
        lookups: &Lookups,
        slots: &mut Slots,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let mut start = 0;
        for block_range in block_group {
            block_range.narrow(vectors);
            if block_range.span().is_none() {
                continue;
            }
            prefetch_queue.ask::<18>();
            let count = slots.read(block_range, lookups);
            if lookups.are_too_many || count > MAX_BLOCK_VISITS.min(MAX_LEG_VISITS - start) {
                (block_range.must_be_scanned, block_range.groups) = (true, [0; _]);
                continue;
            }
            prefetch_queue.ask::<18>();
            (block_range.visits, start) = (start..start + count, start + count);
            self.list(slots, lookups.count, block_range);
            let (head, visits) =
                (block_range.block.head(), &self.visits[block_range.visits.clone()]);
            prefetch_queue.push_lines(block_range.block.lines(), visits, |visit| visit.line.into());
            prefetch_queue.push(&head.scales);
            prefetch_queue.push(&head.first_groups);
        }
    }

    /// Writes a whole vector of visits for each lookup, and the next overwrites the surplus.
    #[inline(always)]
    fn list(&mut self, slots: &Slots, lookups: usize, block_range: &BlockRange<'_>) {
        let room = block_range.visits.end + VECTOR;
        if self.visits.len() < room {
            self.visits.resize(2 * room, Visit::default());
            self.lookups.resize(2 * room, 0);
        }
        let (visits, owners) = (&mut self.visits[..room], &mut self.lookups[..room]);
        let mut next = block_range.visits.start;
        for lookup in 0..lookups.min(MAX_LOOKUPS) {
            let (mut start, end) = (slots.starts[lookup], slots.ends[lookup]);
            let last = next + slots.lines[lookup] as usize;
            loop {
                let some = visits_from(start, end);
                visits[next..next + VECTOR].copy_from_slice(bytemuck::cast_slice(&some));
                owners[next..next + VECTOR].fill(lookup as u8);
                if next + VECTOR >= last {
                    break;
                }
                (next, start) = (next + VECTOR, (start / SLOTS + VECTOR as u32) * SLOTS);
            }
            next = last;
        }
    }
}

const SLOTS: u32 = Line::SLOTS as u32;

/// The first visits that cover the slots from `start` to `end`.
#[inline(always)]
fn visits_from(start: u32, end: u32) -> [u32; VECTOR] {
    let mut visits = [0; VECTOR];
    for (visit, nth) in visits.iter_mut().zip(0..VECTOR as u32) {
        let line = start / SLOTS + nth;
        let from = |slot: u32| {
            u32::MAX << 16 << (slot.max(line * SLOTS) - line * SLOTS).min(Line::POSTINGS as u32)
        };
        *visit = from(start) ^ from(end) | line;
    }
    visits
}

impl Slots {
    /// Returns the number of lines in all.
    #[inline(always)]
    fn read(&mut self, block_range: &BlockRange<'_>, lookups: &Lookups) -> usize {
        let (directory, count) = (block_range.block.directory(), lookups.count.min(MAX_LOOKUPS));
        let last_cell = directory.len() - 1;
        for lookup in 0..count {
            self.starts[lookup] =
                directory[(lookups.first_cells[lookup] as usize).min(last_cell)].into();
            self.ends[lookup] =
                directory[(lookups.end_cells[lookup] as usize).min(last_cell)].into();
        }
        let (all_slots, mut total) = (block_range.block.lines().len() as u32 * SLOTS, 0);
        for lookup in 0..lookups.padded_count() {
            let (start, end) = (self.starts[lookup], self.ends[lookup].min(all_slots));
            let has_any = (start < end) & ((lookup as u32) < count as u32);
            self.lines[lookup] = if has_any { end.div_ceil(SLOTS) - start / SLOTS } else { 0 };
            total += self.lines[lookup];
        }
        total as usize
    }
}

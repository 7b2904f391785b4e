//! The lines of postings that a query must visit.
//!
//! They are listed first, so that they can be asked for ahead of time. It also makes the walk one
//! long loop: a loop for each lookup would end on a branch that cannot be foreseen.

use super::Vectors;
use super::backlog::Backlog;
use super::lookups::Lookups;
use super::stretch::Stretch;
use crate::compact::posting::Line;

/// A block has half as many lines at most. Only peaks that crowd into one tolerance, in the query
/// and in the library alike, need more visits than this.
const MAX_BLOCK_VISITS: usize = 8192;
/// With this many visits in a leg, its remaining blocks are scanned. That bounds its memory.
const MAX_LEG_VISITS: usize = 4 * MAX_BLOCK_VISITS;
/// Visits are written this many at a time, and the surplus is overwritten.
const STRIDE: usize = 8;
const ALL_POSTINGS: u64 = (1 << Line::POSTINGS) - 1;

/// `postings << 32 | lookup << 16 | line`
#[derive(Clone, Copy, Default)]
pub(super) struct Visit(u64);

impl Visit {
    #[inline(always)]
    pub fn line(&self) -> usize {
        usize::from(self.0 as u16)
    }

    #[inline(always)]
    pub fn lookup(&self) -> u8 {
        (self.0 >> 16) as u8
    }

    /// A bit for each posting of the line that lies in the lookup's cells.
    #[inline(always)]
    pub fn postings(&self) -> u16 {
        (self.0 >> 32) as u16
    }
}

#[derive(Default)]
pub(super) struct Plan {
    /// It only grows. Each stretch knows its part.
    pub visits: Vec<Visit>,
}

impl Plan {
    #[inline(always)]
    pub fn make(
        &mut self,
        vectors: impl Vectors,
        leg: &mut [Stretch<'_>],
        lookups: &Lookups,
        backlog: &mut Backlog,
    ) {
        vectors.enable(
            #[inline(always)]
            || {
                let mut start = 0;
                for stretch in leg {
                    stretch.narrow(vectors);
                    if stretch.span().is_none() {
                        continue;
                    }
                    let Some(end) = self.list(stretch, lookups, start, backlog) else {
                        (stretch.must_be_scanned, stretch.groups) = (true, [0; _]);
                        continue;
                    };
                    (stretch.visits, start) = (start..end, end);
                    let (head, visits) =
                        (stretch.block.head(), &self.visits[stretch.visits.clone()]);
                    backlog.push_lines(stretch.block.lines(), visits, Visit::line);
                    backlog.push(&head.scales);
                    backlog.push(&head.first_groups);
                }
            },
        );
    }

    /// Lists one block's visits from `start` on, and returns their end unless they are too many.
    #[inline(always)]
    fn list(
        &mut self,
        stretch: &Stretch<'_>,
        lookups: &Lookups,
        start: usize,
        backlog: &mut Backlog,
    ) -> Option<usize> {
        if lookups.are_too_many {
            return None;
        }
        let directory = stretch.block.directory();
        let slots = stretch.block.lines().len() * Line::SLOTS;
        let slot_of = |cell: u32| usize::from(directory[(cell as usize).min(directory.len() - 1)]);
        let cells = lookups.first_cells.iter().zip(&lookups.end_cells).take(lookups.count);
        let mut end = start;
        for (lookup, (&first_cell, &end_cell)) in cells.enumerate() {
            if lookup % 8 == 0 {
                backlog.ask(4);
            }
            let (first_slot, end_slot) = (slot_of(first_cell), slot_of(end_cell).min(slots));
            let first_line = first_slot / Line::SLOTS;
            let lines = end_slot.div_ceil(Line::SLOTS).wrapping_sub(first_line);
            let lines = std::hint::select_unpredictable(first_slot < end_slot, lines, 0);
            if end + lines + STRIDE > self.visits.len() {
                self.grow(start, end + lines)?;
            }
            let visits = &mut self.visits[end..];
            let mut next = ALL_POSTINGS << 32 | (lookup << 16 | first_line) as u64;
            for stride in
                visits.as_chunks_mut::<STRIDE>().0.iter_mut().take(lines.div_ceil(STRIDE).max(1))
            {
                for (visit, nth) in stride.iter_mut().zip(0..) {
                    *visit = Visit(next + nth);
                }
                next += STRIDE as u64;
            }
            visits[0].0 &= !(((1 << (first_slot % Line::SLOTS)) - 1) << 32);
            visits[lines.max(1) - 1].0 &= (2 << (32 + end_slot.wrapping_sub(1) % Line::SLOTS)) - 1;
            end += lines;
        }
        (end - start <= MAX_BLOCK_VISITS).then_some(end)
    }

    #[cold]
    fn grow(&mut self, start: usize, end: usize) -> Option<()> {
        let is_allowed = end - start <= MAX_BLOCK_VISITS && end <= MAX_LEG_VISITS;
        is_allowed.then(|| self.visits.resize(end + 32 * STRIDE, Visit::default()))
    }
}

//! The lines of a fragment index that a query needs, as flat lists.
//!
//! Most cells hold a line or two. A loop over each would end on a branch that no processor can
//! foresee, and would wait for the directory and then for the line. One long loop does neither.

use std::ops::Range;

use super::lookups::{LANES, Lookups};
use crate::fragments::{CELLS, FragmentIndex, PostingLine, StripLine};
use crate::prefetch::Backlog;

/// Visits are written this many at a time, as one vector, and the surplus is overwritten.
const BURST: usize = 16;

/// A line in the low half, and in the high half the query peak that visits it.
#[derive(Clone, Copy, Default)]
pub(super) struct Visit(u32);

impl Visit {
    #[inline(always)]
    pub fn line(self) -> usize {
        self.0 as u16 as usize
    }

    #[inline(always)]
    pub fn peak(self) -> usize {
        (self.0 >> 16) as usize % LANES
    }
}

#[derive(Default)]
pub(super) struct Plan {
    strip_visits: Vec<Visit>,
    strip_visit_count: usize,
    posting_visits: Vec<Visit>,
    /// For each posting visit, a bit for each of the line's postings that lies in the peak's cells.
    posting_lanes: Vec<u32>,
    posting_visit_count: usize,
}

impl Plan {
    /// Reads the directory, and queues the lines that it names.
    #[inline(always)]
    pub fn make(&mut self, index: FragmentIndex<'_>, lookups: &Lookups, backlog: &mut Backlog) {
        const PER_LINE: u32 = PostingLine::POSTINGS as u32;
        const EVERY_LANE: u32 = (1 << PER_LINE) - 1;
        let cursors = |cells: &[u32; LANES]| {
            cells.map(|cell| index.head.directory[(cell as usize).min(CELLS)].bits())
        };
        let (from, to) = (cursors(&lookups.first_cells), cursors(&lookups.end_cells));
        let [mut strip_starts, mut strip_counts, mut posting_starts, mut posting_counts] =
            [[0; LANES]; 4];
        let [mut first_lanes, mut last_lanes] = [[0; LANES]; 2];
        for peak in 0..LANES {
            let (strips, postings) =
                (from[peak] & 0xffff..to[peak] & 0xffff, from[peak] >> 16..to[peak] >> 16);
            first_lanes[peak] = EVERY_LANE << (postings.start % PER_LINE) & EVERY_LANE;
            last_lanes[peak] = (2 << ((postings.end + PER_LINE - 1) % PER_LINE)) - 1;
            (strip_starts[peak], strip_counts[peak]) = lines(strips, StripLine::STRIPS as u32);
            (posting_starts[peak], posting_counts[peak]) = lines(postings, PER_LINE);
        }

        self.strip_visit_count = make_room(&mut self.strip_visits, &strip_counts);
        self.posting_visit_count = make_room(&mut self.posting_visits, &posting_counts);
        make_room(&mut self.posting_lanes, &posting_counts);
        let Plan { strip_visits, posting_visits, posting_lanes, .. } = self;
        let (strip_visits, posting_visits) = (&mut strip_visits[..], &mut posting_visits[..]);
        let posting_lanes = &mut posting_lanes[..self.posting_visit_count + 1];
        posting_lanes.fill(EVERY_LANE);
        // Seen as constants, these would be split into odd pieces of a vector.
        let steps = std::hint::black_box(std::array::from_fn(|step| step as u32));
        let (mut strip_place, mut posting_place) = (0, 0);
        for peak in 0..lookups.len.min(LANES) {
            let (strips, postings) = (strip_counts[peak] as usize, posting_counts[peak] as usize);
            let visit = |line: u32| Visit((peak as u32) << 16 | line);
            list(&mut strip_visits[strip_place..], &steps, visit(strip_starts[peak]), strips);
            list(
                &mut posting_visits[posting_place..],
                &steps,
                visit(posting_starts[peak]),
                postings,
            );
            // What a peak with no postings writes here, the next peak overwrites.
            posting_lanes[posting_place] = first_lanes[peak];
            posting_lanes[posting_place + postings.saturating_sub(1)] &= last_lanes[peak];
            strip_place += strips;
            posting_place += postings;
        }
        backlog.push_lines(index.strips, self.strip_visits(), |visit| visit.line());
        backlog.push_lines(index.postings, self.posting_visits().0, |visit| visit.line());
    }

    #[inline(always)]
    pub fn strip_visits(&self) -> &[Visit] {
        &self.strip_visits[..self.strip_visit_count]
    }

    /// The visits, and the lanes of each.
    #[inline(always)]
    pub fn posting_visits(&self) -> (&[Visit], &[u32]) {
        let count = self.posting_visit_count;
        (&self.posting_visits[..count], &self.posting_lanes[..count])
    }
}

/// The first of the lines that hold `items`, and how many they are.
#[inline(always)]
fn lines(items: Range<u32>, per_line: u32) -> (u32, u32) {
    let (first, end) = (items.start / per_line, items.end.div_ceil(per_line));
    (first, if items.start < items.end { end - first } else { 0 })
}

/// Returns the sum of `counts`.
#[inline(always)]
fn make_room<T: Copy + Default>(list: &mut Vec<T>, counts: &[u32; LANES]) -> usize {
    let total = counts.iter().sum::<u32>() as usize;
    if list.len() < total + BURST {
        list.resize(total + BURST, T::default());
    }
    total
}

#[inline(always)]
fn list(visits: &mut [Visit], steps: &[u32; BURST], first: Visit, count: usize) {
    let mut listed = 0;
    loop {
        let burst = steps.map(|step| Visit(first.0 + listed as u32 + step));
        visits[listed..listed + BURST].copy_from_slice(&burst);
        listed += BURST;
        if listed >= count {
            return;
        }
    }
}

//! Which groups each query must search.
//!
//! For one query that is a chain of trips to memory. So it is done for many at once, in short loops
//! whose trips overlap.

use std::hint::select_unpredictable;
use std::ops::RangeInclusive;

use spectra::SearchOptions;

use super::sheet_range::SheetRange;
use crate::segment::Segment;
use crate::sheet::{CHUNK, KeyLimits};
use crate::stored::Place;
use crate::window::Windows;
use crate::{IndexQuery, Snapshot, prefetch};

/// Queries are located together until they have this many windows in segments.
const AT_ONCE: usize = 256;

/// Hands out the queries that have candidates, in order of precursor. Neighbours then share
/// sheets, and above all the processor's entries for their pages.
pub(super) struct Locator<'a, 'call> {
    snapshot: &'a Snapshot,
    options: &'call SearchOptions,
    /// The queries that are not yet located, the next one last. Here and below, a `usize` is a
    /// query's place in the search.
    waiting: Vec<(Place, usize)>,
    windows: Windows,
    in_segments: Vec<(usize, &'a Segment, u8, RangeInclusive<u32>)>,
    ranges: Vec<(usize, SheetRange<'a>)>,
    searches: Vec<BinarySearch<'a>>,
    handed_out: usize,
}

/// For the first chunk that reaches a range's keys, and the first that lies beyond them. Each is
/// one of the `count + 1` from its start on.
struct BinarySearch<'a> {
    limits: &'a [KeyLimits],
    keys: [u32; 2],
    starts: [usize; 2],
    count: usize,
}

impl<'a, 'call> Locator<'a, 'call> {
    pub fn new(
        snapshot: &'a Snapshot,
        options: &'call SearchOptions,
        index_queries: &[IndexQuery<'_>],
    ) -> Self {
        let mut waiting: Vec<_> =
            index_queries.iter().map(IndexQuery::precursor).zip(0..).collect();
        waiting.sort_unstable_by_key(|&(precursor, _)| precursor);
        waiting.reverse();
        let (windows, in_segments, ranges, searches, handed_out) = Default::default();
        Locator { snapshot, options, waiting, windows, in_segments, ranges, searches, handed_out }
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.handed_out == self.ranges.len()
    }

    /// Puts the next query's ranges in `ranges`, the first last, and returns its place. Within a
    /// window the largest layer is first. `None` means only that the next few have no candidates.
    #[inline(always)]
    pub fn next(
        &mut self,
        index_queries: &[IndexQuery<'_>],
        ranges: &mut Vec<SheetRange<'a>>,
    ) -> Option<usize> {
        if self.handed_out == self.ranges.len() {
            self.find_segments();
            self.find_sheets();
            self.find_groups();
        }
        let rest = &self.ranges[self.handed_out..];
        let place = rest.first()?.0;
        let (own, later) = rest.split_at(rest.iter().take_while(|range| range.0 == place).count());
        ranges.extend(own.iter().rev().map(|(_, range)| range.clone()));
        self.handed_out += own.len();
        // Sorted queries lie all over their frame.
        if let [(next, range), after_that @ ..] = later {
            prefetch::start(range.sheet.entry());
            prefetch::whole(index_queries[*next].query.bytes());
            after_that.first().inspect(|(place, _)| prefetch::whole(&index_queries[*place]));
        }
        Some(place)
    }

    fn find_segments(&mut self) {
        self.in_segments.clear();
        while self.in_segments.len() < AT_ONCE
            && let Some((precursor, place)) = self.waiting.pop()
        {
            let (charge, key) = ((precursor >> u32::BITS) as u8, precursor as u32);
            let windows = self.windows.of(self.options, key, charge, self.snapshot.charges());
            for (charge, keys) in windows {
                for (segment, keys) in self.snapshot.sheet_segments(charge, &keys) {
                    self.in_segments.push((place, segment, charge, keys));
                }
            }
        }
    }

    fn find_sheets(&mut self) {
        let segments = || {
            let alike = self.in_segments.chunk_by(|one, other| std::ptr::eq(one.1, other.1));
            alike.map(|alike| alike[0].1)
        };
        segments().for_each(prefetch::whole);
        segments().filter_map(Segment::sheets).for_each(|(table, _)| table.prefetch());
        self.ranges.clear();
        self.searches.clear();
        for &(place, segment, charge, ref keys) in &self.in_segments {
            let Some((table, body)) = segment.sheets() else { continue };
            let (lowest_key, highest_key) = (*keys.start(), *keys.end());
            for (_, sheet) in table.sheets_in(charge, keys, body) {
                let range = SheetRange { segment, sheet, lowest_key, highest_key, groups: 0..0 };
                self.ranges.push((place, range));
                let (limits, keys) = (sheet.key_limits(), [lowest_key, highest_key]);
                prefetch::start(&limits[(limits.len() - 1) / 2]);
                self.searches.push(BinarySearch {
                    limits,
                    keys,
                    starts: [0; 2],
                    count: limits.len(),
                });
            }
        }
    }

    fn find_groups(&mut self) {
        let longest = self.searches.iter().map(|search| search.count).max().unwrap_or(0);
        for _ in 0..usize::BITS - longest.leading_zeros() {
            self.searches.iter_mut().for_each(BinarySearch::halve);
        }
        for (search, (_, range)) in self.searches.iter().zip(&mut self.ranges) {
            let [first, end] = search.starts.map(|chunk| chunk * CHUNK);
            range.groups = first..end.min(range.sheet.entry().groups.into());
        }
        self.ranges.retain(|(_, range)| !range.groups.is_empty());
        self.handed_out = 0;
    }
}

impl BinarySearch<'_> {
    #[inline(always)]
    fn halve(&mut self) {
        let (step, [first, end]) = (self.count.div_ceil(2), self.starts);
        let middle = |start: usize| &self.limits[(start + step).saturating_sub(1)];
        let is_before = middle(first).highest_so_far < self.keys[0];
        let is_not_beyond = middle(end).lowest_to_come <= self.keys[1];
        self.starts = [
            select_unpredictable(is_before, first + step, first),
            select_unpredictable(is_not_beyond, end + step, end),
        ];
        self.count -= step;
        let next = self.limits.as_ptr().wrapping_add(self.count.div_ceil(2)).wrapping_sub(1);
        self.starts.iter().for_each(|&start| prefetch::line(next.wrapping_add(start).addr()));
    }
}

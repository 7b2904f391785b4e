//! Which blocks each query must search.
//!
//! For one query that is a chain of trips to memory. So it is done for many at once, in short loops
//! whose trips overlap.

use std::ops::{Range, RangeInclusive};

use spectra::SearchOptions;

use crate::segment::Segment;
use crate::window::Windows;
use crate::{IndexQuery, Snapshot, prefetch};

const QUERIES_AT_ONCE: usize = 32;

/// The blocks of one segment that one window of a query covers.
#[derive(Clone)]
pub(super) struct Cover<'a> {
    /// Counted from the first of those that were located together.
    index_query: usize,
    pub segment: &'a Segment,
    charge: u8,
    pub keys: RangeInclusive<u32>,
    pub blocks: Range<usize>,
}

#[derive(Default)]
pub(super) struct Locator<'a> {
    windows: Windows,
    covers: Vec<Cover<'a>>,
    handed_out: usize,
}

impl<'a> Locator<'a> {
    /// It must be asked for every place in turn.
    pub fn covers_of(
        &mut self,
        snapshot: &'a Snapshot,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        place: usize,
    ) -> &[Cover<'a>] {
        let index_query = place % QUERIES_AT_ONCE;
        if index_query == 0 {
            let some = &index_queries[place..index_queries.len().min(place + QUERIES_AT_ONCE)];
            locate(snapshot, options, some, &mut self.windows, &mut self.covers);
            self.handed_out = 0;
        }
        let rest = &self.covers[self.handed_out..];
        let count = rest.iter().take_while(|cover| cover.index_query == index_query).count();
        self.handed_out += count;
        &rest[..count]
    }
}

/// Replaces `covers` with those of `index_queries`, in order. Within a window the largest layer is
/// first.
fn locate<'a>(
    snapshot: &'a Snapshot,
    options: &SearchOptions,
    index_queries: &[IndexQuery<'_>],
    windows: &mut Windows,
    covers: &mut Vec<Cover<'a>>,
) {
    covers.clear();
    for (index_query, IndexQuery { query, .. }) in index_queries.iter().enumerate() {
        prefetch::whole(query.bytes());
        for (charge, keys) in windows.of(options, query.key(), query.charge(), snapshot.charges()) {
            for (segment, keys) in snapshot.compact_segments(charge, &keys) {
                prefetch::whole(segment);
                covers.push(Cover { index_query, segment, charge, keys, blocks: 0..0 });
            }
        }
    }
    for cover in &mut *covers {
        cover.blocks = 0..cover.segment.compact().map_or(0, |(table, _)| table.entries().len());
    }
    // A binary search for each, all in step.
    let longest = covers.iter().map(|cover| cover.blocks.len()).max().unwrap_or(0);
    for _ in 0..usize::BITS - longest.leading_zeros() {
        for Cover { segment, charge, keys, blocks, .. } in &mut *covers {
            let Some((table, _)) = segment.compact() else { continue };
            *blocks = table.half_with_first(blocks.clone(), *charge, *keys.start());
        }
    }
    for Cover { segment, blocks, .. } in &*covers {
        segment.compact().inspect(|(table, _)| table.prefetch_all(blocks.start));
    }
    for Cover { segment, charge, keys, blocks, .. } in &mut *covers {
        let Some((table, _)) = segment.compact() else { continue };
        blocks.end = table.end_from(blocks.start, *charge, *keys.end());
    }
}

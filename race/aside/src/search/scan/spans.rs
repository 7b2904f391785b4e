//! Where a frame's candidates lie.

use std::ops::{Range, RangeInclusive};

use spectra::SearchOptions;

use crate::row::Row;
use crate::rows::{BLOCK_ROWS, Block, Keys, Table};
use crate::segment::Segment;
use crate::stored::{Place, keys_in, place_of};
use crate::window::Windows;
use crate::{IndexQuery, Snapshot, prefetch};

/// A sorted frame's queries lie all over it, so each one's precursor is asked for this long before.
const KEYS_AHEAD: usize = 12;

/// The rows of one block that lie in one window of a query. There is at least one.
pub(super) struct Span<'a> {
    pub index_query: u32,
    /// The place of the first of the rows in their block.
    pub first: u32,
    pub rows: &'a [Row],
    pub block: Block<'a>,
    pub segment: &'a Segment,
}

/// The rows of one segment and one charge.
struct Stretch<'a> {
    /// Those that it answers for, to the last.
    first: Place,
    last: Place,
    keys: &'a Keys,
    segment: &'a Segment,
    table: &'a Table,
    body: &'a [u8],
}

/// Where a query's window meets a stretch: from a key to before another, and later the same in rows.
#[derive(Clone, Copy)]
struct Overlap {
    index_query: u32,
    stretch: u32,
    ends: [u32; 2],
}

/// Each of its steps asks for what the next will read, for all the queries.
pub(super) struct Locator<'a> {
    snapshot: &'a Snapshot,
    stretches: Vec<Stretch<'a>>,
    /// Each layer's stretches, which are in order of place.
    layers: Vec<Range<usize>>,
    windows: Windows,
    overlaps: Vec<Overlap>,
}

impl<'a> Locator<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Locator<'a> {
        let (mut stretches, mut layers) = (Vec::with_capacity(16), Vec::new());
        for layer in snapshot.row_layers() {
            let start = stretches.len();
            for (segment, places) in layer {
                stretches.extend(segment.charges().iter().filter_map(|&charge| {
                    let ((table, body), held) = (segment.rows()?, keys_in(places, charge)?);
                    let [first, last] =
                        [*held.start(), *held.end()].map(|key| place_of(charge, key));
                    Some(Stretch {
                        first,
                        last,
                        keys: table.keys_of(charge)?,
                        segment,
                        table,
                        body,
                    })
                }));
            }
            layers.push(start..stretches.len());
        }
        Locator { snapshot, stretches, layers, windows: Windows::default(), overlaps: Vec::new() }
    }

    /// Replaces `spans` with those of the queries at `places`, in order of query.
    pub fn locate(
        &mut self,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        places: Range<usize>,
        spans: &mut Vec<Span<'a>>,
    ) {
        self.find_overlaps(options, index_queries, places);
        let Locator { stretches, overlaps, .. } = self;
        for &Overlap { stretch, ends, .. } in &*overlaps {
            stretches[stretch as usize].keys.prefetch_keys(ends);
        }
        // Whether there are rows is a coin's toss, so it moves a count and takes no branch.
        let mut kept = 0;
        for next in 0..overlaps.len() {
            let overlap = overlaps[next];
            let keys = stretches[overlap.stretch as usize].keys;
            let ends = [keys.rank(overlap.ends[0]) as u32, keys.rank(overlap.ends[1]) as u32];
            overlaps[kept] = Overlap { ends, ..overlap };
            kept += usize::from(ends[0] < ends[1]);
        }
        spans.clear();
        spans.reserve(kept + kept / 8);
        for &Overlap { index_query, stretch, ends } in &overlaps[..kept] {
            let Stretch { keys, segment, table, body, .. } = stretches[stretch as usize];
            let [mut start, end] = ends.map(|end| end as usize);
            while start < end {
                let block = table.block(keys.first_block + start / BLOCK_ROWS, body);
                let first = start % BLOCK_ROWS;
                let rows = &block.rows()[first..BLOCK_ROWS.min(first + end - start)];
                spans.push(Span { index_query, first: first as u32, rows, block, segment });
                start += rows.len();
            }
        }
        // The first request for a page waits for the page tables. Here those waits overlap.
        for span in spans {
            let rows = span.rows.as_ptr_range();
            [rows.start.addr(), rows.end.addr() - 1].into_iter().for_each(prefetch::line);
        }
    }

    fn find_overlaps(
        &mut self,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        places: Range<usize>,
    ) {
        self.overlaps.clear();
        self.overlaps.reserve(places.len() * self.layers.len() + 1);
        let mut windows = std::mem::take(&mut self.windows);
        for place in places {
            index_queries.get(place + KEYS_AHEAD).inspect(|it| prefetch::start(it.query.bytes()));
            let query = index_queries[place].query;
            let (key, charge) = (query.key(), query.charge());
            if charge != 0 && options.isotope_errors.len() == 1 {
                // One window overlaps no other.
                if let Some(keys) = options.windows(key, charge).next() {
                    self.add_window(place as u32, charge, keys);
                }
            } else {
                for (charge, keys) in windows.of(options, key, charge, self.snapshot.charges()) {
                    self.add_window(place as u32, charge, keys);
                }
            }
        }
        self.windows = windows;
    }

    #[inline(always)]
    fn add_window(&mut self, index_query: u32, charge: u8, keys: RangeInclusive<u32>) {
        let (low, high) = (place_of(charge, *keys.start()), place_of(charge, *keys.end()));
        for layer in &self.layers {
            let own = &self.stretches[layer.clone()];
            let mut next = own.partition_point(|stretch| stretch.last < low);
            while let Some(Stretch { first, last, keys, .. }) = own.get(next)
                && *first <= high
            {
                let ends = [low.max(*first) as u32, (high.min(*last) as u32).saturating_add(1)];
                ends.into_iter().for_each(|key| keys.prefetch_bucket(key));
                let stretch = (layer.start + next) as u32;
                self.overlaps.push(Overlap { index_query, stretch, ends });
                next += 1;
            }
        }
    }
}

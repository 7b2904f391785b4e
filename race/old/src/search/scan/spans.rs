//! Where a frame's candidates lie, and a reader that runs ahead of the scan.

use std::ops::{Range, RangeInclusive};

use spectra::SearchOptions;

use crate::prefetch;
use crate::row::Row;
use crate::rows::{BLOCK_ROWS, Block, Keys, Table};
use crate::scorer::BOUND_ROWS;
use crate::segment::Segment;
use crate::window::Windows;
use crate::{IndexQuery, Snapshot};

/// Rows that have been asked for and not yet read: enough to cover one trip to memory, and at
/// most twice this.
const ROWS_AHEAD: usize = 40;
const QUEUE: usize = 256;

/// The rows of one segment and one charge that lie in one window of a query.
pub(super) struct Span<'a> {
    pub index_query: usize,
    pub segment: &'a Segment,
    table: &'a Table,
    body: &'a [u8],
    keys: &'a Keys,
    /// The window's first key, and the first beyond it.
    window: [u32; 2],
    /// Among the segment's rows of this charge.
    pub places: Range<usize>,
}

impl<'a> Span<'a> {
    /// Takes up to `most` rows of one block from the front of `places`.
    #[inline]
    pub fn take(&self, places: &mut Range<usize>, most: usize) -> (Block<'a>, Range<usize>) {
        let (block, first) = (places.start / BLOCK_ROWS, places.start % BLOCK_ROWS);
        let count = places.len().min(BLOCK_ROWS - first).min(most);
        places.start += count;
        (self.table.block(self.keys.first_block + block, self.body), first..first + count)
    }
}

#[derive(Default)]
pub(super) struct Locator {
    windows: Windows,
}

impl Locator {
    /// Replaces `spans` with those of the queries at `places`, in order of query. None is empty.
    pub fn locate<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        places: Range<usize>,
        spans: &mut Vec<Span<'a>>,
    ) {
        spans.clear();
        spans.reserve(places.len() * snapshot.layers().len());
        for index_query in places {
            let query = index_queries[index_query].query;
            let mut add = |charge, keys: RangeInclusive<u32>| {
                for (segment, keys) in snapshot.row_segments(charge, &keys) {
                    let window = [*keys.start(), keys.end().saturating_add(1)];
                    let Some((table, body)) = segment.rows() else { continue };
                    let Some(keys) = table.keys_of(charge) else { continue };
                    window.into_iter().for_each(|key| keys.prefetch_bucket(key));
                    spans.push(Span {
                        index_query,
                        segment,
                        table,
                        body,
                        keys,
                        window,
                        places: 0..0,
                    });
                }
            };
            let (key, charge) = (query.key(), query.charge());
            if charge != 0 && options.isotope_errors.len() == 1 {
                // One window overlaps no other.
                options.windows(key, charge).for_each(|keys| add(charge, keys));
            } else {
                let windows = self.windows.of(options, key, charge, snapshot.charges());
                windows.for_each(|(charge, keys)| add(charge, keys));
            }
        }
        for span in &*spans {
            span.window.into_iter().for_each(|key| span.keys.prefetch_keys(key));
        }
        // Whether a span is empty is a coin's toss, so it moves a count and takes no branch.
        let mut kept = 0;
        for next in 0..spans.len() {
            let span = &spans[next];
            let places = span.keys.rank(span.window[0])..span.keys.rank(span.window[1]);
            let has_rows = !places.is_empty();
            spans[kept] = Span { places, ..*span };
            kept += usize::from(has_rows);
        }
        spans.truncate(kept);
    }
}

/// Asks for a row or two at a time, throughout the scan's work. A core has room for only a few dozen
/// requests, so asking for a whole window at once would leave it idle.
pub(super) struct ReadAhead<'a> {
    /// Those that are not yet wholly queued, and what is left of the first.
    spans: &'a [Span<'a>],
    places: Range<usize>,
    /// The addresses of rows, from `asked` to `queued`. The counts only rise.
    queue: [usize; QUEUE],
    read: usize,
    asked: usize,
    queued: usize,
}

impl<'a> ReadAhead<'a> {
    pub fn new(spans: &'a [Span<'a>]) -> ReadAhead<'a> {
        let places = spans.first().map_or(0..0, |span| span.places.clone());
        let mut ahead =
            ReadAhead { spans, places, queue: [0; QUEUE], read: 0, asked: 0, queued: 0 };
        for _ in 0..ROWS_AHEAD / 2 {
            ahead.top_up();
            ahead.gain();
        }
        ahead
    }

    /// Queues enough for one sift, so that [`Self::advance`] needs no branch.
    #[inline]
    pub fn top_up(&mut self) {
        if self.queued < self.asked + BOUND_ROWS {
            self.refill();
        }
    }

    fn refill(&mut self) {
        while self.queued + BOUND_ROWS < self.asked + QUEUE
            && let Some(span) = self.spans.first()
        {
            let (block, rows) = span.take(&mut self.places, BOUND_ROWS);
            let first = block.rows()[rows.start..].as_ptr().addr();
            for nth in 0..BOUND_ROWS {
                self.queue[(self.queued + nth) % QUEUE] = first + nth * size_of::<Row>();
            }
            // A sift takes rows in twos, and this must keep in step.
            self.queue[(self.queued + rows.len()) % QUEUE] = first;
            self.queued += rows.len().next_multiple_of(2);
            if self.places.is_empty() {
                self.spans = &self.spans[1..];
                self.places = self.spans.first().map_or(0..0, |span| span.places.clone());
            }
        }
    }

    /// The scan reads two rows. This asks for one, and for another if the lead is short.
    #[inline(always)]
    pub fn advance(&mut self) {
        self.read += 2;
        self.ask(true);
        self.ask(self.asked < self.read + ROWS_AHEAD);
    }

    /// The scan does other work, in which the lead can grow.
    #[inline(always)]
    pub fn gain(&mut self) {
        let has_room = self.asked + 2 <= self.queued.min(self.read + 2 * ROWS_AHEAD);
        self.ask(has_room);
        self.ask(has_room);
    }

    /// Asking again for an old row is harmless, and cheaper than a branch.
    #[inline(always)]
    fn ask(&mut self, for_next: bool) {
        self.asked += usize::from(for_next);
        let row = self.queue[self.asked.wrapping_sub(1) % QUEUE];
        (0..size_of::<Row>()).step_by(64).for_each(|offset| prefetch::line(row + offset));
    }
}

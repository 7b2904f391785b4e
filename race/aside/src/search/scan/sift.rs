//! Gives each candidate's row a ceiling, and keeps those that reach the threshold.

use super::Job;
use super::candidates::Candidates;
use super::spans::Span;
use crate::prefetch;
use crate::row::Row;
use crate::scorer::{Rows, SIEVE_ROWS, Sieve, bits};

/// A span is listed so many rows at a time, whatever its length, so that few take a second turn.
const LISTED_AT_ONCE: usize = 16;

/// The next rows of a frame, whichever spans they are of.
pub(super) struct Portion<'a> {
    rows: Rows<'a>,
    /// For each row, the place of its span.
    spans: [u32; SIEVE_ROWS + LISTED_AT_ONCE],
    /// A bit for each row that is the last of its query here.
    lasts: u64,
}

/// How far the spans have been put into portions.
#[derive(Default)]
pub(super) struct Cursor {
    span: usize,
    row: usize,
}

impl Default for Portion<'_> {
    fn default() -> Self {
        Portion { rows: Rows::default(), spans: [0; _], lasts: 0 }
    }
}

impl<'a> Portion<'a> {
    pub fn is_empty(&self) -> bool {
        self.rows.count == 0
    }

    pub fn first_query(&self, spans: &[Span<'_>]) -> Option<u32> {
        (!self.is_empty()).then(|| spans[self.spans[0] as usize].index_query)
    }

    pub fn refill(&mut self, spans: &[Span<'a>], cursor: &mut Cursor) {
        let (mut count, mut firsts, mut last_query) = (0, 0, None);
        while count < SIEVE_ROWS
            && let Some(span) = spans.get(cursor.span)
        {
            let left = &span.rows[cursor.row..];
            let taken = &left[..left.len().min(LISTED_AT_ONCE).min(SIEVE_ROWS - count)];
            for (nth, row) in self.rows.all[count..][..LISTED_AT_ONCE].iter_mut().enumerate() {
                *row = taken.get(nth).unwrap_or(&taken[0]);
            }
            self.spans[count..][..LISTED_AT_ONCE].fill(cursor.span as u32);
            let is_new = last_query.replace(span.index_query) != Some(span.index_query);
            firsts |= u64::from(is_new) << count;
            count += taken.len();
            let is_done = taken.len() == left.len();
            cursor.span += usize::from(is_done);
            cursor.row = if is_done { 0 } else { cursor.row + taken.len() };
        }
        self.rows.count = count;
        self.lasts = firsts >> 1 | count.checked_sub(1).map_or(0, |last| 1 << last);
    }

    #[inline(always)]
    fn prefetch(&self, nth: usize) {
        let row = prefetch::address_of(self.rows.all[nth]);
        (0..size_of::<Row>()).step_by(prefetch::LINE).for_each(|line| prefetch::line(row + line));
    }

    pub fn prefetch_all(&self) {
        (0..self.rows.count).for_each(|nth| self.prefetch(nth));
    }

    /// Meanwhile it asks for the rows of a `later` portion, two at a time: a core has room for only
    /// a few dozen requests.
    pub fn sift(
        &self,
        job: &mut Job<'_, '_>,
        sieve: &mut Sieve,
        spans: &[Span<'a>],
        later: &Portion<'_>,
        candidates: &mut Candidates<'a>,
    ) {
        sieve.begin(&self.rows);
        let (mut first, mut asked) = (0, 0);
        for last in bits(self.lasts) {
            let place = spans[self.spans[last] as usize].index_query;
            let threshold = job.threshold(place);
            job.scorer_for(place).bound(sieve, &self.rows, first..last + 1, threshold, || {
                if asked < later.rows.count {
                    later.prefetch(asked % SIEVE_ROWS);
                    later.prefetch(asked % SIEVE_ROWS + 1);
                    asked += 2;
                }
            });
            first = last + 1;
        }
        for nth in bits(sieve.finish(&self.rows)) {
            candidates.add(
                &spans[self.spans[nth] as usize],
                self.rows.all[nth],
                sieve.ceiling(nth),
            );
        }
    }
}

//! The kernel for thin labs: every candidate's row is read, and read quickly.
//!
//! With a few dozen candidates a query, no index can skip enough to pay for its own cache misses.
//! What matters is never to wait, for memory or for a result. So each stage does many queries in
//! one loop, and asks for what the next will read:
//!
//! 1. [`spans`] finds the candidates of a few hundred queries at once.
//! 2. [`sift`] gives each row a ceiling, and keeps those that reach the threshold.
//! 3. [`candidates`] scores those, reads their peptides, and ranks them.

mod candidates;
mod sift;
mod spans;

use spectra::{HitRef, SearchOptions};

use candidates::Candidates;
use sift::{Cursor, Portion};
use spans::Locator;

use crate::scorer::{Scorer, Sieve};
use crate::search::cancel_check::CancelCheck;
use crate::{IndexQuery, Scope, Snapshot, Stopped, prefetch};

const QUERIES_AT_ONCE: usize = 256;
/// A query's peaks are asked for this many queries before they are loaded.
const QUERIES_AHEAD: usize = 4;
/// Sifting a portion takes about as long as so many scores.
const SIFT_WORK: u32 = 16;

pub(crate) struct Scan(Box<(Scorer, Sieve)>);

/// What the queries of one search share.
struct Job<'a, 'cancel_check> {
    scope: Scope<'a>,
    options: &'a SearchOptions,
    index_queries: &'a [IndexQuery<'a>],
    cancel_check: &'a mut CancelCheck<'cancel_check>,
    scorer: &'a mut Scorer,
    /// The place of the query that the scorer holds.
    loaded: Option<u32>,
    /// The place of a query that was settled in part, and its k-th score so far.
    raised: (u32, u32),
}

impl Scan {
    pub fn new(scorer: Scorer) -> Scan {
        Scan(Box::new((scorer, bytemuck::Zeroable::zeroed())))
    }

    /// Emits the queries in their order.
    pub fn search<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        cancel_check: &mut CancelCheck<'_>,
        mut emit: impl FnMut(usize, HitRef<'a>),
    ) -> Result<(), Stopped> {
        let (scorer, sieve) = &mut *self.0;
        let (loaded, raised) = Default::default();
        let job = &mut Job { scope, options, index_queries, cancel_check, scorer, loaded, raised };
        let (mut locator, mut spans) = (Locator::new(snapshot), Vec::new());
        let (mut portions, mut candidates): ([Portion<'_>; 3], Candidates<'_>) = Default::default();
        // One is sifted, one is arriving from memory, and one is being asked for.
        let [mut now, mut next, mut later] = portions.each_mut();
        for first in (0..index_queries.len()).step_by(QUERIES_AT_ONCE) {
            job.cancel_check.spend(QUERIES_AT_ONCE as u32)?;
            let places = first..index_queries.len().min(first + QUERIES_AT_ONCE);
            locator.locate(options, index_queries, places, &mut spans);
            let mut cursor = Cursor::default();
            for portion in [&mut now, &mut next] {
                portion.refill(&spans, &mut cursor);
                portion.prefetch_all();
            }
            while !now.is_empty() {
                job.cancel_check.spend(SIFT_WORK)?;
                later.refill(&spans, &mut cursor);
                now.sift(job, sieve, &spans, later, &mut candidates);
                (now, next, later) = (next, later, now);
                if candidates.are_many(job) {
                    candidates.settle(job, now.first_query(&spans), &mut emit)?;
                }
            }
            candidates.settle(job, None, &mut emit)?;
        }
        Ok(())
    }
}

impl Job<'_, '_> {
    #[inline]
    fn threshold(&self, place: u32) -> u32 {
        let raised = if self.raised.0 == place { self.raised.1 } else { 0 };
        self.index_queries[place as usize].threshold.max(self.options.floor).max(raised)
    }

    #[inline]
    fn scorer_for(&mut self, place: u32) -> &Scorer {
        if self.loaded.replace(place) != Some(place) {
            let from_here = &self.index_queries[place as usize..];
            from_here.get(QUERIES_AHEAD).inspect(|later| prefetch::whole(later.query.bytes()));
            self.scorer.load(from_here[0].query, self.options.fragment);
        }
        self.scorer
    }
}

//! The kernel for thin labs: every candidate's row is read, and read quickly.
//!
//! With a few dozen candidates a query, no index can skip enough to pay for its own cache misses.
//! What matters is never to wait for memory, so a frame's queries pass through a pipeline, and each
//! stage asks for what the next will read:
//!
//! 1. [`spans`] finds the candidates of a few hundred queries at once.
//! 2. *Sift*: each row gets a ceiling, and those that reach the threshold are kept. The
//!    best of them are scored at once, while the query is still loaded.
//! 3. Their labels say where their peptides are.
//! 4. *Settle*: they are ranked, and further ones scored for as long as they could enter.

mod spans;

use std::cmp::Reverse;

use smallvec::SmallVec;
use spectra::score::Match;
use spectra::{HitRef, SearchOptions};

use spans::{Locator, ReadAhead, Span};

use crate::prefetch;
use crate::rows::Record;
use crate::scorer::{BOUND_ROWS, Scorer, UpperBounds, bits};
use crate::search::cancel_check::CancelCheck;
use crate::search::ranking::Ranking;
use crate::segment::Segment;
use crate::{IndexQuery, Scope, Snapshot, Stopped};

const QUERIES_AT_ONCE: usize = 256;
/// Queries between a request to memory and the stage that needs the reply.
const LAG: usize = 3;
const IN_FLIGHT: usize = (2 * LAG + 1).next_power_of_two();
/// A wide window settles its candidates whenever it has this many, which also raises its threshold.
const MAX_CANDIDATES: usize = 256;
const USUAL_ANNOTATION: usize = 23;

pub(crate) struct Scan {
    locator: Locator,
    scorer: Box<Scorer>,
}

/// What the queries of one search share.
struct Job<'a, 'cancel_check> {
    scope: Scope<'a>,
    options: &'a SearchOptions,
    index_queries: &'a [IndexQuery<'a>],
    cancel_check: &'a mut CancelCheck<'cancel_check>,
    scorer: &'a mut Scorer,
    /// The place of the query that the scorer holds.
    loaded: Option<usize>,
}

/// One query on its way through the pipeline.
#[derive(Default)]
struct ScanState<'a> {
    place: usize,
    threshold: u32,
    best: Ranking<'a>,
    candidates: SmallVec<[Candidate<'a>; 8]>,
}

#[derive(Clone, Copy)]
struct Candidate<'a> {
    /// A ceiling, until the candidate is scored; only then has it matched peaks.
    found: Match,
    segment: &'a Segment,
    record: Record<'a>,
}

impl Scan {
    pub fn new(scorer: Scorer) -> Scan {
        Scan { locator: Locator::default(), scorer: Box::new(scorer) }
    }

    pub fn search<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        cancel_check: &mut CancelCheck<'_>,
        mut emit: impl FnMut(usize, HitRef<'a>),
    ) -> Result<(), Stopped> {
        let job = &mut Job {
            scope,
            options,
            index_queries,
            cancel_check,
            scorer: &mut self.scorer,
            loaded: None,
        };
        let mut scan_states: [ScanState<'_>; IN_FLIGHT] = Default::default();
        // Counts the queries that may have hits; the others never take a state.
        let mut launched = 0;
        let mut spans = Vec::new();
        for first in (0..index_queries.len()).step_by(QUERIES_AT_ONCE) {
            job.cancel_check.spend(QUERIES_AT_ONCE as u32)?;
            let places = first..index_queries.len().min(first + QUERIES_AT_ONCE);
            self.locator.locate(snapshot, options, index_queries, places, &mut spans);
            let mut ahead = ReadAhead::new(&spans);
            for spans in spans.chunk_by(|a, b| a.index_query == b.index_query) {
                let scan_state = &mut scan_states[launched % IN_FLIGHT];
                scan_state.upper_bounds(job, spans, &mut ahead)?;
                ahead.gain();
                if scan_state.candidates.is_empty() && scan_state.best.len() == 0 {
                    continue;
                }
                scan_states[(launched + IN_FLIGHT - LAG) % IN_FLIGHT].prefetch_peptides(options);
                scan_states[(launched + IN_FLIGHT - 2 * LAG) % IN_FLIGHT].finish(job, &mut emit)?;
                launched += 1;
            }
        }
        scan_states.iter().for_each(|scan_state| scan_state.prefetch_peptides(options));
        scan_states.iter_mut().try_for_each(|scan_state| scan_state.finish(job, &mut emit))
    }
}

impl Job<'_, '_> {
    #[inline]
    fn scorer_for(&mut self, place: usize) -> &Scorer {
        if self.loaded.replace(place) != Some(place) {
            self.scorer.load(self.index_queries[place].query, self.options.fragment);
        }
        self.scorer
    }
}

impl<'a> ScanState<'a> {
    fn upper_bounds(
        &mut self,
        job: &mut Job<'_, '_>,
        spans: &[Span<'a>],
        ahead: &mut ReadAhead<'_>,
    ) -> Result<(), Stopped> {
        self.place = spans[0].index_query;
        job.index_queries
            .get(self.place + LAG)
            .inspect(|later| prefetch::whole(later.query.bytes()));
        ahead.gain();
        self.threshold = job.index_queries[self.place].threshold.max(job.options.floor);
        for span in spans {
            let mut left = span.places.clone();
            while !left.is_empty() {
                let (block, rows) = span.take(&mut left, BOUND_ROWS);
                job.cancel_check.spend(1)?;
                ahead.top_up();
                let scorer = job.scorer_for(self.place);
                let UpperBounds { ceilings, passed } =
                    scorer.upper_bounds(&block.rows()[rows.clone()], self.threshold, || {
                        ahead.advance()
                    });
                for nth in bits(passed.into()) {
                    let found = Match { millionths: ceilings[nth], matched_peaks: 0 };
                    let record = block.record(rows.start + nth);
                    self.candidates.push(Candidate { found, segment: span.segment, record });
                }
                if self.candidates.len() >= MAX_CANDIDATES {
                    self.score_the_best(job, ahead)?;
                    self.prefetch_peptides(job.options);
                    self.settle(job)?;
                }
            }
        }
        self.score_the_best(job, ahead)
    }

    /// Scores 2k candidates and asks for the labels of 3k, since replicates share one place.
    fn score_the_best(
        &mut self,
        job: &mut Job<'_, '_>,
        ahead: &mut ReadAhead<'_>,
    ) -> Result<(), Stopped> {
        let scored = 2 * usize::from(job.options.k);
        if self.candidates.len() > scored {
            self.candidates.sort_unstable_by_key(|candidate| Reverse(candidate.found.millionths));
        }
        job.cancel_check.spend(self.candidates.len().min(scored) as u32)?;
        let scorer = job.scorer_for(self.place);
        for candidate in self.candidates.iter_mut().take(scored) {
            ahead.gain();
            candidate.found = scorer.score(candidate.record.row);
        }
        // Many have fallen below the threshold, and their labels are never read.
        let (candidates, mut kept) = (&mut self.candidates[..], 0);
        for next in 0..candidates.len() {
            let is_kept = candidates[next].found.millionths >= self.threshold;
            candidates[kept] = candidates[next];
            kept += usize::from(is_kept);
        }
        self.candidates.truncate(kept);
        for Candidate { record, .. } in self.candidates.iter().take(prefetched(job.options)) {
            prefetch::whole(record.label);
        }
        Ok(())
    }

    fn prefetch_peptides(&self, options: &SearchOptions) {
        for Candidate { record, .. } in self.candidates.iter().take(prefetched(options)) {
            let start = record.annotations.as_ptr().addr() + record.label.annotation as usize;
            [start, start + USUAL_ANNOTATION].into_iter().for_each(prefetch::line);
        }
    }

    fn settle(&mut self, job: &mut Job<'_, '_>) -> Result<(), Stopped> {
        for &Candidate { mut found, segment, record } in &self.candidates {
            if found.matched_peaks == 0 && found.millionths >= self.threshold {
                job.cancel_check.spend(1)?;
                found = job.scorer_for(self.place).score(record.row);
            }
            if found.millionths < self.threshold {
                continue;
            }
            let deposit = segment.deposit_of(record.label.deposit);
            if job.scope.holds(deposit) {
                let Ok(hit) = record.hit(deposit, found) else {
                    segment.mark_damaged();
                    return Err(Stopped);
                };
                let kth_score = self.best.offer(hit, job.options);
                self.threshold = self.threshold.max(kth_score);
            }
        }
        self.candidates.clear();
        Ok(())
    }

    /// Does nothing to a state that holds no query.
    fn finish(
        &mut self,
        job: &mut Job<'_, '_>,
        emit: &mut impl FnMut(usize, HitRef<'a>),
    ) -> Result<(), Stopped> {
        self.settle(job)?;
        self.best.drain().for_each(|hit| emit(self.place, hit));
        Ok(())
    }
}

fn prefetched(options: &SearchOptions) -> usize {
    3 * usize::from(options.k)
}

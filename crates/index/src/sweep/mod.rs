//! The kernel for thin labs: every candidate's row is read, and read quickly.
//!
//! With a few dozen candidates a query, no index can skip enough to pay for its own cache misses.
//! What matters is never to wait for memory, so a frame's queries pass through a pipeline, and each
//! stage asks for what the next will read:
//!
//! 1. [`spans`] finds the candidates of a few hundred queries at once.
//! 2. *Sift*: each row gets a ceiling, and those that reach the threshold become contenders. The
//!    best of them are scored at once, while the query is still loaded.
//! 3. The contenders' labels say where their peptides are.
//! 4. *Settle*: contenders are ranked, and further ones scored for as long as they could enter.

mod spans;

use std::cmp::Reverse;

use spectra::score::Match;
use spectra::{HitRef, SearchOptions};

use spans::{Locator, ReadAhead, Span};

use crate::cancel_check::CancelCheck;
use crate::matcher::{BOUND_ROWS, Matcher, UpperBounds, bits};
use crate::prefetch;
use crate::ranking::Ranking;
use crate::rows::Record;
use crate::segment::Segment;
use crate::{IndexQuery, Scope, Snapshot, Stopped};

const QUERIES_AT_ONCE: usize = 256;
/// Queries between a request to memory and the stage that needs the reply.
const LAG: usize = 3;
const IN_FLIGHT: usize = (2 * LAG + 1).next_power_of_two();
/// A wide window settles its contenders whenever it has this many, which also raises its threshold.
const MAX_CONTENDERS: usize = 256;
const USUAL_ANNOTATION: usize = 23;

pub(crate) struct Sweep {
    locator: Locator,
    matcher: Box<Matcher>,
}

/// What the queries of one search share.
struct Job<'a, 'cancel_check> {
    scope: Scope<'a>,
    options: &'a SearchOptions,
    index_queries: &'a [IndexQuery<'a>],
    cancel_check: &'a mut CancelCheck<'cancel_check>,
    matcher: &'a mut Matcher,
    /// The place of the query that the matcher holds.
    loaded: Option<usize>,
}

/// One query on its way through the pipeline.
#[derive(Default)]
struct SweepState<'a> {
    place: usize,
    threshold: u32,
    best: Ranking<'a>,
    contenders: Vec<Contender<'a>>,
}

#[derive(Clone, Copy)]
struct Contender<'a> {
    /// A ceiling, until the contender is scored; only then has it matched peaks.
    found: Match,
    segment: &'a Segment,
    record: Record<'a>,
}

impl Sweep {
    pub fn new(matcher: Matcher) -> Sweep {
        Sweep { locator: Locator::default(), matcher: Box::new(matcher) }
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
            matcher: &mut self.matcher,
            loaded: None,
        };
        let mut sweep_states: [SweepState<'_>; IN_FLIGHT] = Default::default();
        // Counts the queries that may have hits; the others never take a state.
        let mut launched = 0;
        let mut spans = Vec::new();
        for first in (0..index_queries.len()).step_by(QUERIES_AT_ONCE) {
            job.cancel_check.spend(QUERIES_AT_ONCE as u32)?;
            let places = first..index_queries.len().min(first + QUERIES_AT_ONCE);
            self.locator.locate(snapshot, options, index_queries, places, &mut spans);
            let mut ahead = ReadAhead::new(&spans);
            for spans in spans.chunk_by(|a, b| a.index_query == b.index_query) {
                let sweep_state = &mut sweep_states[launched % IN_FLIGHT];
                sweep_state.upper_bounds(job, spans, &mut ahead)?;
                ahead.gain();
                if sweep_state.contenders.is_empty() && sweep_state.best.len() == 0 {
                    continue;
                }
                sweep_states[(launched + IN_FLIGHT - LAG) % IN_FLIGHT].prefetch_peptides(options);
                sweep_states[(launched + IN_FLIGHT - 2 * LAG) % IN_FLIGHT]
                    .finish(job, &mut emit)?;
                launched += 1;
            }
        }
        sweep_states.iter().for_each(|sweep_state| sweep_state.prefetch_peptides(options));
        sweep_states.iter_mut().try_for_each(|sweep_state| sweep_state.finish(job, &mut emit))
    }
}

impl Job<'_, '_> {
    #[inline]
    fn matcher_for(&mut self, place: usize) -> &Matcher {
        if self.loaded.replace(place) != Some(place) {
            self.matcher.load(self.index_queries[place].query, self.options.fragment);
        }
        self.matcher
    }
}

impl<'a> SweepState<'a> {
    fn upper_bounds(
        &mut self,
        job: &mut Job<'_, '_>,
        spans: &[Span<'a>],
        ahead: &mut ReadAhead<'_>,
    ) -> Result<(), Stopped> {
        self.place = spans[0].index_query;
        ahead.gain();
        self.threshold = job.index_queries[self.place].threshold.max(job.options.floor);
        for span in spans {
            let mut left = span.places.clone();
            while !left.is_empty() {
                let (block, rows) = span.take(&mut left, BOUND_ROWS);
                job.cancel_check.spend(1)?;
                ahead.top_up();
                let matcher = job.matcher_for(self.place);
                let UpperBounds { ceilings, passed } =
                    matcher.upper_bounds(&block.rows()[rows.clone()], self.threshold, || {
                        ahead.advance()
                    });
                for nth in bits(passed.into()) {
                    let found = Match { millionths: ceilings[nth], matched_peaks: 0 };
                    let record = block.record(rows.start + nth);
                    self.contenders.push(Contender { found, segment: span.segment, record });
                }
                if self.contenders.len() >= MAX_CONTENDERS {
                    self.score_the_best(job, ahead)?;
                    self.prefetch_peptides(job.options);
                    self.settle(job)?;
                }
            }
        }
        self.score_the_best(job, ahead)
    }

    /// Scores 2k contenders and asks for the labels of 3k, since replicates share one place.
    fn score_the_best(
        &mut self,
        job: &mut Job<'_, '_>,
        ahead: &mut ReadAhead<'_>,
    ) -> Result<(), Stopped> {
        let scored = 2 * usize::from(job.options.k);
        if self.contenders.len() > scored {
            self.contenders.sort_unstable_by_key(|contender| Reverse(contender.found.millionths));
        }
        job.cancel_check.spend(self.contenders.len().min(scored) as u32)?;
        let (prefetched, matcher) = (prefetched(job.options), job.matcher_for(self.place));
        for (nth, contender) in self.contenders.iter_mut().take(prefetched).enumerate() {
            prefetch::whole(contender.record.label);
            if nth < scored {
                ahead.gain();
                contender.found = matcher.score(contender.record.row);
            }
        }
        Ok(())
    }

    fn prefetch_peptides(&self, options: &SearchOptions) {
        for Contender { record, .. } in self.contenders.iter().take(prefetched(options)) {
            let start = record.annotations.as_ptr().addr() + record.label.annotation as usize;
            [start, start + USUAL_ANNOTATION].into_iter().for_each(prefetch::line);
        }
    }

    fn settle(&mut self, job: &mut Job<'_, '_>) -> Result<(), Stopped> {
        for Contender { mut found, segment, record } in self.contenders.drain(..) {
            if found.matched_peaks == 0 && found.millionths >= self.threshold {
                job.cancel_check.spend(1)?;
                found = job.matcher_for(self.place).score(record.row);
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

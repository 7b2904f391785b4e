//! From the rows whose ceilings passed to each query's hits.

use std::cmp::Reverse;

use spectra::score::Match;
use spectra::{Distinct, HitRef};

use super::Job;
use super::spans::Span;
use crate::index_query::bar_of;
use crate::row::Row;
use crate::rows::Record;
use crate::segment::Segment;
use crate::sheet::Damaged;
use crate::{Stopped, prefetch};

/// With fewer at a time, their labels would be read before they have arrived.
const SETTLED_AT_ONCE: usize = 96;

#[derive(Clone, Copy)]
struct Candidate<'a> {
    index_query: u32,
    /// A ceiling, until the candidate is scored; only then has it matched peaks.
    found: Match,
    segment: &'a Segment,
    record: Record<'a>,
}

#[derive(Default)]
pub(super) struct Candidates<'a> {
    /// In order of query.
    all: Vec<Candidate<'a>>,
    ranker: Ranker<'a>,
}

/// Picks one query's top k. It sorts numbers and moves no hit, and reads no peptide after the k-th.
#[derive(Default)]
struct Ranker<'a> {
    order: Vec<u128>,
    /// Best first: a place among the candidates, and its peptide's first bytes and all of them.
    best: Vec<(u32, u32, &'a [u8])>,
}

impl<'a> Candidates<'a> {
    #[inline]
    pub fn add(&mut self, span: &Span<'a>, row: &Row, ceiling: u32) {
        let nth = span.rows.element_offset(row).expect("the row is the span's");
        let record = span.block.record(span.first as usize + nth);
        let found = Match { millionths: ceiling, matched_peaks: 0 };
        if self.all.capacity() == 0 {
            self.all.reserve(2 * SETTLED_AT_ONCE);
        }
        self.all.push(Candidate {
            index_query: span.index_query,
            found,
            segment: span.segment,
            record,
        });
    }

    pub fn are_many(&self, job: &Job<'_, '_>) -> bool {
        self.all.len() >= SETTLED_AT_ONCE + 3 * usize::from(job.options.k)
    }

    /// Emits the hits of all queries but the `open` one, which has further rows. Its best stay, and
    /// raise its threshold.
    pub fn settle(
        &mut self,
        job: &mut Job<'_, '_>,
        open: Option<u32>,
        emit: &mut impl FnMut(usize, HitRef<'a>),
    ) -> Result<(), Stopped> {
        let Candidates { all, ranker } = self;
        let is_same_query = |a: &Candidate<'_>, b: &Candidate<'_>| a.index_query == b.index_query;
        all.iter().for_each(|candidate| prefetch::whole(candidate.record.label));
        all.chunk_by_mut(is_same_query).try_for_each(|own| score_enough(job, own, ranker))?;
        // Many have fallen below the threshold, and their labels are never read.
        let mut kept = 0;
        for next in 0..all.len() {
            let candidate = all[next];
            all[kept] = candidate;
            kept += usize::from(candidate.found.millionths >= job.threshold(candidate.index_query));
        }
        all.truncate(kept);
        all.iter().for_each(|candidate| candidate.record.prefetch_peptide());
        let mut unfinished = Vec::new();
        for own in all.chunk_by(is_same_query) {
            let (place, kth_score) = (own[0].index_query, ranker.rank(job, own)?);
            let best = ranker.best.iter().map(|&(nth, ..)| &own[nth as usize]);
            if Some(place) == open {
                job.raised = (place, kth_score);
                unfinished.extend(best);
                continue;
            }
            for one in best {
                let hit = one.record.hit(one.deposit(), one.found);
                emit(place as usize, one.unless_damaged(hit)?);
            }
        }
        all.clear();
        all.append(&mut unfinished);
        Ok(())
    }
}

/// Scores one query's candidates. Of many, those with the highest ceilings go first, and those that
/// can then no longer enter get a score of 0.
#[inline]
fn score_enough<'a>(
    job: &mut Job<'_, '_>,
    own: &mut [Candidate<'a>],
    ranker: &mut Ranker<'a>,
) -> Result<(), Stopped> {
    // Replicates share one place.
    let step = 3 * usize::from(job.options.k);
    let (mut scored, mut hopeful, mut kth_score) = (0, own.len(), 0);
    if hopeful > step + step / 2 {
        own.sort_unstable_by_key(|candidate| Reverse(candidate.found.millionths));
    }
    // Ranking costs as much as half a step.
    while hopeful - scored > step + step / 2 {
        score(job, &mut own[scored..scored + step])?;
        scored += step;
        own[..scored].iter().for_each(|candidate| candidate.record.prefetch_peptide());
        kth_score = ranker.rank(job, &own[..scored])?;
        hopeful = scored + own[scored..].partition_point(|it| it.found.millionths >= kth_score);
    }
    score(job, &mut own[scored..hopeful])?;
    if kth_score > 0 {
        let hopeless = own.iter_mut().filter(|it| it.found.millionths < kth_score);
        hopeless.for_each(|candidate| candidate.found = Match::default());
    }
    Ok(())
}

#[inline]
fn score(job: &mut Job<'_, '_>, own: &mut [Candidate<'_>]) -> Result<(), Stopped> {
    job.cancel_check.spend(own.len() as u32)?;
    for one in own.iter_mut().filter(|it| it.found.matched_peaks == 0) {
        one.found = job.scorer_for(one.index_query).score(one.record.row);
    }
    Ok(())
}

impl<'a> Ranker<'a> {
    /// Returns the score below which no hit can enter any more.
    #[inline]
    fn rank(&mut self, job: &Job<'_, '_>, scored: &[Candidate<'a>]) -> Result<u32, Stopped> {
        self.order.clear();
        self.order.extend(scored.iter().zip(0..).map(|(one, nth)| -> u128 {
            bytemuck::cast([nth, one.record.label.index, one.deposit(), !one.found.millionths])
        }));
        self.order.sort_unstable();
        self.best.clear();
        for &key in &self.order {
            let [nth, _, deposit, _]: [u32; 4] = bytemuck::cast(key);
            let one = &scored[nth as usize];
            if !job.scope.holds(deposit) {
                continue;
            }
            let peptide = one.unless_damaged(one.record.unchecked_peptide())?;
            let bars = job.index_queries[one.index_query as usize].bars;
            if one.found.millionths < bar_of(bars, peptide, job.options) {
                continue;
            }
            let prefix = peptide.first_chunk().map_or(0, |&bytes| u32::from_le_bytes(bytes));
            let is_twin = |held: &(u32, u32, &[u8])| held.1 == prefix && held.2 == peptide;
            if job.options.distinct == Distinct::Peptide && self.best.iter().any(is_twin) {
                continue;
            }
            self.best.push((nth, prefix, peptide));
            if self.best.len() == usize::from(job.options.k) {
                return Ok(one.found.millionths);
            }
        }
        Ok(0)
    }
}

impl Candidate<'_> {
    #[inline]
    fn deposit(&self) -> u32 {
        self.segment.deposit_of(self.record.label.deposit)
    }

    #[inline]
    fn unless_damaged<T>(&self, read: Result<T, Damaged>) -> Result<T, Stopped> {
        read.map_err(|_| {
            self.segment.mark_damaged();
            Stopped
        })
    }
}

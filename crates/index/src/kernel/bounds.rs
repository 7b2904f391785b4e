//! A bound for every group of a block group, from the postings that the query reaches.
//!
//! The walk lists those as pairs, and one long loop then adds up their products. A column counts
//! for its whole group, and a single only for its lane: the bound is the sum of the columns, plus
//! the highest of the lanes' own sums.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::block_range::BlockRange;
use super::lookups::{Lookups, MAX_LOOKUPS};
use super::pairs::{PairVectors, Pairs, Tag, WRITER_VECTORS};
use super::plan::{Plan, Visit};
use super::prefetch_queue::PrefetchQueue;
use super::vectors::{VECTOR, Vectors};
use crate::compact::posting::Posting;
use crate::compact::{GROUPS, Head, LANES};
use crate::prefetch::{self, LINE};

/// Bounds count in this many millionths, so that they fit 16 bits.
pub(super) const BOUND_UNIT: u32 = 16;
/// Covers what 32-bit arithmetic can lose.
pub(super) const SAFETY_FACTOR: f32 = 1.0001;
/// The rows before it are the lanes'.
const COLUMNS_ROW: usize = LANES;
/// A line is asked for again this many visits before it is read. That draws it into the first-level
/// cache, and makes up for a request that the processor dropped. The plan has this much to spare.
const LOOKAHEAD: usize = VECTOR;

/// Memory for one block at a time.
#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct Sums {
    /// Rows of a sum for each group, all zero between blocks. Only the first 17 are ever touched,
    /// but with so many any 16 bits are a place.
    sums: [u32; 1 << 16],
    terms: [Term; WRITER_VECTORS * VECTOR],
    /// For each lookup, the bins and groups that it wants: see [`Vectors::within`].
    lowest: [u32; MAX_LOOKUPS],
    widths: [u32; MAX_LOOKUPS],
}

/// A product of two weights, and the place of the sum that it belongs to.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
struct Term {
    product: u16,
    place: u16,
}

impl Sums {
    /// Sets the block range's bounds, and adds its pairs to `pairs`.
    #[inline(always)]
    pub fn bound(
        &mut self,
        vectors: impl Vectors,
        block_range: &mut BlockRange<'_>,
        (lookups, plan): (&Lookups, &Plan),
        pairs: &mut Pairs,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let Some(span) = block_range.span() else { return };
        let first_pair = pairs.len();
        self.set_filters(lookups, span);
        for first in block_range.visits.clone().step_by(WRITER_VECTORS) {
            let visits = first..block_range.visits.end.min(first + WRITER_VECTORS);
            let start = pairs.len();
            vectors.enable(
                #[inline(always)]
                || self.walk(vectors, block_range, (lookups, plan), visits, pairs, prefetch_queue),
            );
            let found = start..pairs.len();
            self.multiply(pairs.vectors(found.clone()));
            self.add_up(found.len(), prefetch_queue);
        }
        block_range.pairs = first_pair..pairs.len();
        prefetch_queue.ask::<18>();
        self.collect(block_range, span, lookups.squared_norm);
    }

    #[inline(always)]
    fn set_filters(&mut self, lookups: &Lookups, (first_group, last_group): (u8, u8)) {
        for lookup in 0..lookups.padded_count() {
            let (first, last) = (lookups.first_bins[lookup], lookups.last_bins[lookup]);
            self.lowest[lookup] = Posting::new(first as u8, first_group, 0, 0).0;
            self.widths[lookup] =
                Posting::new((last - first) as u8, last_group - first_group, 255, 255).0;
        }
    }

    #[inline(always)]
    fn walk(
        &self,
        vectors: impl Vectors,
        block_range: &BlockRange<'_>,
        (lookups, plan): (&Lookups, &Plan),
        visits: Range<usize>,
        pairs: &mut Pairs,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        const AT_ONCE: usize = 24;
        let lines = block_range.block.lines();
        let ask_again =
            |visit: &Visit| prefetch::line(lines.as_ptr().addr() + usize::from(visit.line) * LINE);
        plan.visits[visits.start..][..LOOKAHEAD].iter().for_each(ask_again);
        pairs.write(
            #[inline(always)]
            |writer| {
                for start in visits.clone().step_by(AT_ONCE) {
                    prefetch_queue.ask::<{ AT_ONCE / 2 }>();
                    let some = start..visits.end.min(start + AT_ONCE);
                    let later = &plan.visits[start + LOOKAHEAD..][..some.len()];
                    let now = plan.visits[some.clone()].iter().zip(&plan.lookups[some]);
                    for ((visit, &lookup), later) in now.zip(later) {
                        ask_again(later);
                        let (line, lookup) = (&lines[usize::from(visit.line)], usize::from(lookup));
                        let (lowest, widths) = (self.lowest[lookup], self.widths[lookup]);
                        let kept = vectors.within(&line.0, visit.postings, lowest, widths);
                        let tag = Tag(line.base() | lookups.tags[lookup]);
                        writer.push_tagged(vectors, &line.0, tag, kept);
                    }
                }
            },
        );
    }

    /// One flat loop, which the compiler turns into vectors.
    #[inline(always)]
    fn multiply(&mut self, pairs: PairVectors<'_>) {
        let terms: &mut [u32] = bytemuck::cast_slice_mut(&mut self.terms);
        let pairs = pairs.postings.as_flattened().iter().zip(pairs.tags.as_flattened());
        for (term, (&posting, &tag)) in terms.iter_mut().zip(pairs) {
            let posting = Posting(posting);
            let row = if posting.is_single() { posting.single_lane() } else { COLUMNS_ROW as u32 };
            let place = row * GROUPS as u32 + posting.group();
            *term = place << 16 | (posting.weight() * Tag(tag).weight());
        }
    }

    /// This needs no vectors, so one copy serves every processor.
    #[inline(never)]
    fn add_up(&mut self, count: usize, prefetch_queue: &mut PrefetchQueue) {
        const AT_ONCE: usize = 8;
        let terms = &mut self.terms;
        terms[count..][..AT_ONCE].fill(Term::zeroed());
        for terms in terms.as_chunks::<AT_ONCE>().0[..count.div_ceil(AT_ONCE)].chunks(16) {
            prefetch_queue.ask::<9>();
            for some in terms {
                for term in some {
                    let sum = &mut self.sums[usize::from(term.place)];
                    *sum = sum.wrapping_add(term.product.into());
                }
            }
        }
    }

    /// Turns the sums into bounds, and leaves them zero.
    ///
    /// No sum overflows: a group has 800 postings at most, and each meets 50 query peaks at most.
    #[inline(always)]
    fn collect(
        &mut self,
        block_range: &mut BlockRange<'_>,
        (first, last): (u8, u8),
        squared_norm: u32,
    ) {
        // Adding this leaves a float's nearest whole number in its low bits.
        const ROUNDER: f32 = (1 << 23) as f32;
        let length = (squared_norm.max(1) as f32).sqrt();
        let factor = SAFETY_FACTOR * 1e6 / BOUND_UNIT as f32 / Head::UNIT_SCALE / length;
        let (rows, _) = self.sums.as_chunks_mut::<VECTOR>();
        let (scales, _) = block_range.block.head().scales.as_chunks::<VECTOR>();
        for part in usize::from(first) / VECTOR..usize::from(last) / VECTOR + 1 {
            let mut take = |row: usize| std::mem::take(&mut rows[row * GROUPS / VECTOR + part]);
            let mut highest = [0; VECTOR];
            for lane in 0..LANES {
                for (highest, sum) in highest.iter_mut().zip(take(lane)) {
                    *highest = sum.max(*highest);
                }
            }
            let (columns, mut bounds) = (take(COLUMNS_ROW), [0; VECTOR]);
            for (nth, bound) in bounds.iter_mut().enumerate() {
                let sum =
                    columns[nth].wrapping_add(highest[nth]).min(i32::MAX as u32) as i32 as f32;
                let rounded = (sum * f32::from(scales[part][nth]) * factor + ROUNDER).to_bits();
                *bound = (rounded - ROUNDER.to_bits()).min(u16::MAX.into()) as u16;
            }
            block_range.bounds.as_chunks_mut().0[part] = bounds;
        }
    }
}

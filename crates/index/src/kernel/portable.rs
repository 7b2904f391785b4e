//! The kernel's inner loops in plain Rust, for any processor.

use std::hint::select_unpredictable;
use std::ops::Range;

use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, VECTOR, VECTORS, bound_of, ones};
use super::lookups::Lookups;
use super::plan::Plan;
use super::walk::{Matches, walk};
use crate::fragments::{FragmentIndex, Head, PostingLine, SlotSet, StripLine};
use crate::prefetch::Backlog;

#[inline(always)]
pub(super) fn load(lookups: &mut Lookups, query: &Peaks, tolerance: FragmentTolerance) {
    lookups.load(query, tolerance);
}

#[inline(always)]
pub(super) fn make_plan(
    plan: &mut Plan,
    index: FragmentIndex<'_>,
    lookups: &Lookups,
    backlog: &mut Backlog,
) {
    plan.make(index, lookups, backlog);
}

/// Fills `bounds` with bare sums, and returns two bits for each pair of vectors in which one reaches
/// `least_sum`. The slots of such a pair share a line.
#[inline(always)]
pub(super) fn accumulate(
    index: FragmentIndex<'_>,
    (lookups, plan): (&Lookups, &Plan),
    least_sum: u32,
    bounds: &mut Bounds,
    backlog: &mut Backlog,
) -> u64 {
    let add_strips = |line: &StripLine, peak: usize, sums: &mut Bounds| {
        for (strip, weights) in line.weights.iter().enumerate() {
            let reaches = lookups.reaches(peak, line.extents[strip]);
            let weight = select_unpredictable(reaches, lookups.weights[peak] as u16, 0);
            let products = weights.map(|held| u32::from(u16::from(held) * weight));
            let place = usize::from(line.places[strip]) % VECTORS;
            let sums = &mut sums.0.as_chunks_mut::<VECTOR>().0[place];
            *sums = std::array::from_fn(|lane| sums[lane] + products[lane]);
        }
    };
    let filter = |line: &PostingLine, peak: usize, lanes: u32, matches: &mut Matches<'_>| {
        let postings = lanes.trailing_zeros() as usize..lanes.ilog2() as usize + 1;
        for (&tag, &held) in line.tags[postings.clone()].iter().zip(&line.weights[postings]) {
            let is_near = tag.wrapping_sub(lookups.low_tags[peak]) <= lookups.tag_widths[peak];
            matches.push([tag], [u16::from(held) * lookups.weights[peak] as u16], is_near.into());
        }
    };
    walk(index, plan, bounds, backlog, add_strips, filter);

    let pairs = bounds.0.as_chunks::<{ 2 * VECTOR }>().0.iter().enumerate();
    pairs.fold(0, |vectors, (pair, sums)| {
        let passes = sums.iter().fold(false, |passes, &sum| passes | (sum >= least_sum));
        vectors | (3 * u64::from(passes)) << (2 * pair)
    })
}

/// In the given `vectors`, turns sums into bounds, or into 0 for a row not among `rows`, and raises
/// each of `samples` to the highest bound in its lane among the slots of `sampled`.
#[inline(always)]
pub(super) fn confine(
    bounds: &mut Bounds,
    vectors: u64,
    (head, rows): (&Head, Range<usize>),
    sampled: &SlotSet,
    samples: &mut [u32; VECTOR],
) {
    for vector in ones(vectors) {
        for (lane, sample) in samples.iter_mut().enumerate() {
            let slot = vector * VECTOR + lane;
            let is_inside = rows.contains(&usize::from(head.rows[slot]));
            bounds.0[slot] = bound_of(bounds.0[slot], slot) * u32::from(is_inside);
            *sample =
                (*sample).max(bounds.0[slot] * (sampled[slot / 64] >> (slot % 64) & 1) as u32);
        }
    }
}

/// The slots of the given `vectors` whose bounds are at least `least`.
#[inline(always)]
pub(super) fn passing(bounds: &Bounds, vectors: u64, least: u32) -> SlotSet {
    let mut masks = [0u16; VECTORS];
    for vector in ones(vectors) {
        let lanes = bounds.0.as_chunks::<VECTOR>().0[vector].iter().enumerate();
        masks[vector] =
            lanes.fold(0, |mask, (lane, &bound)| mask | u16::from(bound >= least) << lane);
    }
    bytemuck::cast(masks)
}

#[inline(always)]
pub(super) fn highest(bounds: &Bounds, slots: Range<usize>) -> u32 {
    bounds.0[slots].iter().copied().max().unwrap_or(0)
}

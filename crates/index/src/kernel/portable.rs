//! The kernel's inner loops in safe, plain Rust. [`super::avx512`] is tested against them.

use std::hint::select_unpredictable;
use std::ops::Range;

use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, VECTOR, VECTORS, bound_of, ones, slot_of};
use super::lookups::Lookups;
use super::plan::Plan;
use super::prefetch::Backlog;
use crate::fragments::{FragmentIndex, Head, SlotSet};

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
    bounds.0.fill(0);
    backlog.ask_during(plan.strip_visits(), |_, visit| {
        let line = index.strips[visit.line()];
        for (strip, weights) in line.weights.iter().enumerate() {
            let reaches = lookups.reaches(visit.peak(), line.extents[strip]);
            let weight = select_unpredictable(reaches, lookups.weights[visit.peak()] as u16, 0);
            let products = weights.map(|held| u32::from(u16::from(held) * weight));
            let place = usize::from(line.places[strip]) % VECTORS;
            let sums = &mut bounds.0.as_chunks_mut::<VECTOR>().0[place];
            *sums = std::array::from_fn(|lane| sums[lane] + products[lane]);
        }
    });
    let (visits, lanes) = plan.posting_visits();
    backlog.ask_during(visits, |place, visit| {
        let (line, peak) = (&index.postings[visit.line()], visit.peak());
        let (low_tag, tag_width) = (lookups.low_tags[peak], lookups.tag_widths[peak]);
        let postings = lanes[place].trailing_zeros() as usize..lanes[place].ilog2() as usize + 1;
        for (&tag, &weight) in line.tags[postings.clone()].iter().zip(&line.weights[postings]) {
            let matches = tag.wrapping_sub(low_tag) <= tag_width;
            let product = u32::from(weight) * lookups.weights[peak];
            bounds.0[slot_of(tag.into())] += select_unpredictable(matches, product, 0);
        }
    });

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

/// The slots whose bounds are at least `least`.
#[inline(always)]
pub(super) fn passing(bounds: &Bounds, least: u32) -> SlotSet {
    std::array::from_fn(|word| {
        let bounds = bounds.0[word * 64..][..64].iter().enumerate();
        bounds.fold(0, |bits, (bit, &bound)| bits | u64::from(bound >= least) << bit)
    })
}

#[inline(always)]
pub(super) fn highest(bounds: &Bounds, slots: Range<usize>) -> u32 {
    bounds.0[slots].iter().copied().max().unwrap_or(0)
}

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

/// Fills `bounds`, and returns a bit for each vector of them that has one of at least `least`.
#[inline(always)]
pub(super) fn accumulate(
    index: FragmentIndex<'_>,
    (lookups, plan): (&Lookups, &Plan),
    least: u32,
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

    let mut vectors = 0;
    for (vector, sums) in bounds.0.as_chunks_mut::<VECTOR>().0.iter_mut().enumerate() {
        let mut any_passes = false;
        for (lane, sum) in sums.iter_mut().enumerate() {
            *sum = bound_of(*sum, vector * VECTOR + lane);
            any_passes |= *sum >= least;
        }
        vectors |= u64::from(any_passes) << vector;
    }
    vectors
}

/// In the given `vectors`, clears the bounds of slots whose rows are not among `rows`, and raises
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
            bounds.0[slot] *= u32::from(rows.contains(&usize::from(head.rows[slot])));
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

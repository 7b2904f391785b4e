//! The kernel's inner loops in safe, plain Rust. [`super::avx512`] is tested against them.

use std::ops::Range;

use bytemuck::cast_slice;
use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, VECTOR, bound_of};
use super::lookups::Lookups;
use super::prefetch::Backlog;
use crate::fragments::{FragmentIndex, Head, Posting, SlotSet};

#[inline(always)]
pub(super) fn load(lookups: &mut Lookups, query: &Peaks, tolerance: FragmentTolerance) {
    lookups.load(query, tolerance);
}

/// Reads the directory, and queues what [`accumulate`] will read.
#[inline(always)]
pub(super) fn queue_lists(index: FragmentIndex<'_>, lookups: &Lookups, backlog: &mut Backlog) {
    for peak in 0..lookups.len {
        let (strips, postings) = lookups.lists(peak, index);
        backlog.push(strips);
        backlog.push(postings);
    }
}

/// Fills `bounds`, and returns a bit for each vector of them that has one of at least `least`.
#[inline(always)]
pub(super) fn accumulate(
    index: FragmentIndex<'_>,
    lookups: &Lookups,
    least: u32,
    bounds: &mut Bounds,
    backlog: &mut Backlog,
) -> u64 {
    bounds.0.fill(0);
    for peak in 0..lookups.len {
        backlog.ask::<6>();
        let (strips, postings) = lookups.lists(peak, index);
        for strip in strips {
            let weight = lookups.weight_for(peak, strip) as u16;
            let sums = &mut bounds.0.as_chunks_mut::<VECTOR>().0[usize::from(strip.place) % 64];
            for (sum, &held) in sums.iter_mut().zip(&strip.weights) {
                *sum += u32::from(u16::from(held) * weight);
            }
        }
        let (first_phase, more_phases) = lookups.phases(peak);
        for posting in cast_slice::<u8, Posting>(postings) {
            let (slot, half_weight, phase) = posting.parts();
            let matches = phase.wrapping_sub(first_phase) % 128 <= more_phases;
            bounds.0[slot] += 2 * half_weight * lookups.weights[peak] * u32::from(matches);
        }
    }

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
    for vector in super::bounds::ones(vectors) {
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

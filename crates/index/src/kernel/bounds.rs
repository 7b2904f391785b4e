//! A block's bounds, one for each slot, and the groups that they fall into.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::fragments::SlotSet;
use crate::segment::BLOCK_ROWS;

/// The bounds in one vector, which are also the slots in one strip.
pub(super) const VECTOR: usize = 16;
pub(super) const VECTORS: usize = BLOCK_ROWS / VECTOR;
pub(super) const SLOT_BITS: u32 = BLOCK_ROWS.ilog2();
/// Several times the sum of a perfect match.
pub(super) const MAX_SUM: u32 = u32::MAX >> SLOT_BITS;

/// Each is a sum with its slot in the low bits, so that the highest of several names its slot. A
/// vector that missed the threshold keeps its bare sums, which are below any bound that matters.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Bounds(pub [u32; BLOCK_ROWS]);

impl Default for Bounds {
    fn default() -> Bounds {
        Bounds::zeroed()
    }
}

#[inline(always)]
pub(super) fn bound_of(sum: u32, slot: usize) -> u32 {
    sum.min(MAX_SUM) << SLOT_BITS | slot as u32
}

#[inline(always)]
pub(super) fn slot_of(bound: u32) -> usize {
    bound as usize % BLOCK_ROWS
}

/// The places of a word's set bits.
#[inline(always)]
pub(super) fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(place)
    })
}

/// The first of `slots` at or after `from`, or else the end of the block.
#[inline(always)]
pub(super) fn next_in(slots: &SlotSet, from: usize) -> usize {
    let mut wanted = u64::MAX << (from % 64);
    for (word, bits) in slots.iter().enumerate().skip(from / 64) {
        if bits & wanted != 0 {
            return word * 64 + (bits & wanted).trailing_zeros() as usize;
        }
        wanted = u64::MAX;
    }
    BLOCK_ROWS
}

#[inline(always)]
pub(super) fn group_around(slot: usize, starts: &SlotSet) -> Range<usize> {
    let (mut word, mut bits) = (slot / 64, starts[slot / 64] & u64::MAX >> (63 - slot % 64));
    // Slot 0 always starts a group.
    while bits == 0 {
        word -= 1;
        bits = starts[word];
    }
    word * 64 + bits.ilog2() as usize..next_in(starts, slot + 1)
}

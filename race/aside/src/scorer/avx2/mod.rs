//! The scorer for AVX2. As with AVX-512, 32 library peaks at a time make a binary search of the
//! query, and no branch or address depends on a row.
//!
//! The only quick permutation here chooses among 16 bytes. So cells are split into their two bytes,
//! and the query's 64 slots are taken as 16 *quads*: four steps find a peak's quad, and two its slot.
//!
//! The only unsafe steps are calls into functions that need these instructions, which a [`Tables`]
//! proves by existing.

#![allow(unsafe_code)]

mod load;
mod pair;
mod search;

use std::arch::x86_64::*;
use std::mem::offset_of;
use std::ops::Range;

use bytemuck::{Zeroable, cast};
use spectra::{FragmentTolerance, PackedQuery};

use super::reach::Reach;
use super::{LANES, Rows, Sieve, lanes_at};
use crate::row::Row;
use search::{BySlot, Split};

/// A byte for each slot or peak, in order.
type Bytes = [__m256i; 2];

pub(super) struct Tables {
    /// For the steps of 8, 4, 2 and 1 quads: by quad, the last cell that the step would pass.
    passed: [Split<__m128i>; 4],
    /// By quad, the last cell that its second slot reaches.
    second_highs: Split<__m128i>,
    /// The same for its third slot, and what to flip in that to get its first slot's.
    even_highs: Split<[__m128i; 2]>,
    /// The first cell that a slot reaches.
    lows: Split<BySlot>,
    /// The heaviest of a slot and the later slots that it overlaps.
    heaviest: BySlot,
    /// The low byte of the first position that a slot reaches, and how many more it reaches.
    starts: BySlot,
    widths: BySlot,
}

impl Tables {
    pub fn detect() -> Option<Tables> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        is_supported.then(|| Tables {
            passed: Zeroable::zeroed(),
            second_highs: Zeroable::zeroed(),
            even_highs: Zeroable::zeroed(),
            lows: Zeroable::zeroed(),
            heaviest: Zeroable::zeroed(),
            starts: Zeroable::zeroed(),
            widths: Zeroable::zeroed(),
        })
    }

    #[inline]
    pub fn load(
        &mut self,
        reach: &mut Reach,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        // SAFETY: `detect` found the instructions.
        unsafe { self.unpack_and_build(reach, query, tolerance) }
    }

    #[inline]
    pub fn bound(
        &self,
        sieve: &mut Sieve,
        rows: &Rows<'_>,
        own: Range<usize>,
        meanwhile: impl FnMut(),
    ) {
        // SAFETY: `detect` found the instructions.
        unsafe { self.bound_all(sieve, rows, own, meanwhile) }
    }

    /// The greedy dot product, and its number of pairs.
    #[inline]
    pub fn pair_up(&self, reach: &Reach, row: &Row) -> (u32, u32) {
        // SAFETY: `detect` found the instructions.
        unsafe { self.find_and_pair_up(reach, row) }
    }

    /// Bounds the dot products of two rows' first 48 peaks, which fill three searches exactly.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn bound_first_48(&self, a: &Row, b: &Row) -> [u32; 2] {
        let found = self.find([
            [cells(a, 0), cells(b, 0)],
            [cells(a, 1), cells(b, 1)],
            [cells(a, 2), cells(b, 2)],
        ]);
        let mut sums = [_mm256_setzero_si256(); 2];
        for (third, found) in found.into_iter().enumerate() {
            let [of_a, of_b] = self.products(found, [weights(a, third), weights(b, third)]);
            sums = [_mm256_add_epi32(sums[0], of_a), _mm256_add_epi32(sums[1], of_b)];
        }
        // One reduction serves both rows, each in its half of a 64-bit lane.
        let [a, b] = sums;
        let both = _mm256_add_epi32(_mm256_unpacklo_epi32(a, b), _mm256_unpackhi_epi32(a, b));
        let both = _mm_add_epi32(_mm256_castsi256_si128(both), _mm256_extracti128_si256::<1>(both));
        cast(_mm_cvtsi128_si64(_mm_add_epi32(both, _mm_unpackhi_epi64(both, both))))
    }

    #[target_feature(enable = "avx2,bmi1,bmi2")]
    fn bound_all(
        &self,
        sieve: &mut Sieve,
        rows: &Rows<'_>,
        own: Range<usize>,
        mut meanwhile: impl FnMut(),
    ) {
        // The last two peaks of sixteen rows together fill one search.
        for first in own.clone().step_by(LANES) {
            let cells: [u32; LANES] = *lanes_at(&mut sieve.last_cells, first);
            let weights: [u16; LANES] = *lanes_at(&mut sieve.last_weights, first);
            let [found] = self.find([cast(cells)]);
            let last = self.products(found, cast(weights));
            *lanes_at::<_, LANES>(&mut sieve.last_dots, first) = cast(last);
        }
        for first in own.step_by(2) {
            meanwhile();
            *lanes_at(&mut sieve.dots, first) =
                self.bound_first_48(rows.all[first], rows.all[first + 1]);
        }
    }
}

/// Two vectors that are packed into one take turns, a quarter at a time. This undoes that.
#[inline]
#[target_feature(enable = "avx2")]
fn in_order(packed: __m256i) -> __m256i {
    _mm256_permute4x64_epi64::<0b11_01_10_00>(packed)
}

/// For each slot, the byte of the one after it.
#[inline]
#[target_feature(enable = "avx2")]
fn next([first, second]: Bytes) -> Bytes {
    [
        _mm256_alignr_epi8::<1>(_mm256_permute2x128_si256::<0x21>(first, second), first),
        _mm256_alignr_epi8::<1>(_mm256_permute2x128_si256::<0x21>(second, second), second),
    ]
}

/// A bit for each byte that is set.
#[inline]
#[target_feature(enable = "avx2")]
fn mask([first, second]: Bytes) -> u64 {
    cast([_mm256_movemask_epi8(first), _mm256_movemask_epi8(second)])
}

/// Sixteen of a row's cells. Lanes past its peaks hold rubbish.
#[inline(always)]
fn cells(row: &Row, sixteen: usize) -> __m256i {
    row.read(offset_of!(Row, cells) + 32 * sixteen)
}

#[inline(always)]
fn weights(row: &Row, sixteen: usize) -> __m128i {
    row.read(offset_of!(Row, weights) + 16 * sixteen)
}

//! The scorer for AVX-512. The whole query lives in registers, and 32 library peaks at a time
//! make a binary search of it, with a permutation for each step. Nothing is looked up in memory,
//! and no branch depends on a row.
//!
//! The only unsafe steps are calls into functions that need these instructions, which a [`Tables`]
//! proves by existing, and masked loads that stay within a slice. Closures are kept out of library
//! functions such as `map`, which are compiled without the instructions and would not inline them.

#![allow(unsafe_code)]

mod load;
mod pair;

use std::arch::x86_64::*;
use std::mem::offset_of;
use std::ops::Range;

use bytemuck::{Zeroable, cast};
use spectra::{FragmentTolerance, MAX_PEAKS, PackedQuery};

use super::reach::Reach;
use super::{LANES, Rows, Sieve, lanes, lanes_at};
use crate::row::Row;

const LAST_LINE: usize = size_of::<Row>() - 64;
const PEAK_LANES: u64 = (1 << MAX_PEAKS) - 1;

/// Sixty-four lanes of 16 bits.
type Halves = [__m512i; 2];

/// A permutation of 16-bit lanes chooses among 32. So the query's 64 slots are taken as 32 pairs:
/// five steps find a library peak's pair, and a sixth its slot.
#[derive(Clone, Copy)]
pub(super) struct Tables {
    /// For the steps of 16, 8, 4, 2 and 1 pairs: by pair, the last cell that the step would pass.
    passed: [__m512i; 5],
    /// The steps' lengths. As constants, they would be "simplified" into slower instructions.
    strides: [__m512i; 5],
    /// By pair, the last cell that its even slot reaches.
    even_highs: __m512i,
    /// By pair, the first cell that its even slot reaches, and that its odd slot reaches.
    lows: [__m512i; 2],
    /// By pair, a byte for each slot: the heaviest of it and the later slots that it overlaps.
    heaviest: __m512i,
    /// By slot, the first cell that it reaches.
    low_cells: Halves,
    /// By slot, the low 16 bits of the first position that it reaches, and of the last.
    ends: [Halves; 2],
    /// Whether those bits are enough to tell which side of an end a nearby position is on.
    is_narrow: bool,
}

/// Where 32 library peaks fall in the query.
#[derive(Clone, Copy)]
struct Found {
    pairs: __m512i,
    is_odd: __mmask32,
    is_near: __mmask32,
}

impl Tables {
    pub fn detect() -> Option<Tables> {
        let is_supported = is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        let zero = __m512i::zeroed();
        is_supported.then_some(Tables {
            passed: [zero; 5],
            strides: [16u16, 8, 4, 2, 1].map(|stride| cast([stride; 32])),
            even_highs: zero,
            lows: [zero; 2],
            heaviest: zero,
            low_cells: [zero; 2],
            ends: [[zero; 2]; 2],
            is_narrow: false,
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

    /// Finds for each cell the first slot whose reach does not end before it. A search is one long
    /// chain of dependent steps, so several go side by side.
    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn find<const N: usize>(&self, cells: [__m512i; N]) -> [Found; N] {
        let mut found = [Found { pairs: _mm512_setzero_si512(), is_odd: 0, is_near: 0 }; N];
        for (step, &passed) in self.passed.iter().enumerate() {
            for (Found { pairs, .. }, &cells) in found.iter_mut().zip(&cells) {
                let beyond =
                    _mm512_cmpgt_epu16_mask(cells, _mm512_permutexvar_epi16(*pairs, passed));
                *pairs = _mm512_mask_add_epi16(*pairs, beyond, *pairs, self.strides[step]);
            }
        }
        for (Found { pairs, is_odd, is_near }, &cells) in found.iter_mut().zip(&cells) {
            *is_odd =
                _mm512_cmpgt_epu16_mask(cells, _mm512_permutexvar_epi16(*pairs, self.even_highs));
            let even_lows = _mm512_permutexvar_epi16(*pairs, self.lows[0]);
            let lows = _mm512_mask_permutexvar_epi16(even_lows, *is_odd, *pairs, self.lows[1]);
            *is_near = _mm512_cmpge_epu16_mask(cells, lows);
        }
        found
    }

    /// For each two neighbouring peaks, the most that they can add to a dot product.
    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn products<const N: usize>(
        &self,
        cells: [__m512i; N],
        mut weights: [__m512i; N],
    ) -> [__m512i; N] {
        for (weights, Found { pairs, is_odd, is_near }) in weights.iter_mut().zip(self.find(cells))
        {
            let both = _mm512_maskz_permutexvar_epi16(is_near, pairs, self.heaviest);
            let even = _mm512_and_si512(both, _mm512_set1_epi16(0xff));
            *weights = _mm512_madd_epi16(_mm512_mask_srli_epi16::<8>(even, is_odd, both), *weights);
        }
        weights
    }

    /// Bounds the dot products of two rows' first 48 peaks, which fill three vectors exactly.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    fn bound_first_48(&self, a: &Row, b: &Row) -> [u32; 2] {
        // The third vector takes two peaks from each row in turn.
        const WEIGHT_32: usize = offset_of!(Row, weights) + 32 - LAST_LINE;
        let [cell_turns, _, _, _]: [__m512i; 4] = lanes!(u32, |two| two / 2 + 16 * (two % 2));
        let [weight_turns, _]: Halves =
            lanes!(u16, |n| WEIGHT_32 + n / 4 * 2 + n % 2 + n / 2 % 2 * 64);
        let shared_cells = _mm512_permutex2var_epi32(cells(a, 1), cell_turns, cells(b, 1));
        let (last_a, last_b) = (a.read(LAST_LINE), b.read(LAST_LINE));
        let shared_weights =
            _mm512_maskz_permutex2var_epi8(u64::MAX / 3, last_a, weight_turns, last_b);
        let [a, b, shared] = self.products(
            [cells(a, 0), cells(b, 0), shared_cells],
            [weights(a, 0), weights(b, 0), shared_weights],
        );
        // One reduction serves both rows, each in its half of a 64-bit lane.
        let both = _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        cast(_mm512_reduce_add_epi64(_mm512_add_epi32(both, shared)))
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,bmi1,bmi2")]
    fn bound_all(
        &self,
        sieve: &mut Sieve,
        rows: &Rows<'_>,
        own: Range<usize>,
        mut meanwhile: impl FnMut(),
    ) {
        let tables = *self;
        // The last two peaks of sixteen rows together fill one search.
        for first in own.clone().step_by(LANES) {
            let cells: [u32; LANES] = *lanes_at(&mut sieve.last_cells, first);
            let weights: [u16; LANES] = *lanes_at(&mut sieve.last_weights, first);
            let [last] = tables.products([cast(cells)], [_mm512_cvtepu8_epi16(cast(weights))]);
            *lanes_at::<_, LANES>(&mut sieve.last_dots, first) = cast(last);
        }
        for first in own.step_by(2) {
            meanwhile();
            *lanes_at(&mut sieve.dots, first) =
                tables.bound_first_48(rows.all[first], rows.all[first + 1]);
        }
    }
}

/// Half of a row's cells. Lanes past its peaks hold rubbish.
#[inline(always)]
fn cells(row: &Row, half: usize) -> __m512i {
    row.read(offset_of!(Row, cells) + 64 * half)
}

/// Half of a row's weights, in 16-bit lanes. Lanes past its peaks hold zero.
#[inline]
#[target_feature(enable = "avx512bw")]
fn weights(row: &Row, half: usize) -> __m512i {
    let narrow = row.read(offset_of!(Row, weights) + 32 * half);
    _mm512_maskz_cvtepu8_epi16((PEAK_LANES >> (32 * half)) as u32, narrow)
}

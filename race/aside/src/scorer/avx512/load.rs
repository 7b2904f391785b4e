//! From a query's wire form to its tables, without a loop over its peaks.

use std::arch::x86_64::*;

use bytemuck::cast;
use spectra::{FragmentTolerance, MAX_POSITION, PackedQuery};

use super::{Halves, Tables, lanes};
use crate::row::{NARROW_BITS, NARROW_SKIPPED, WIDE_BITS, WIDE_OFFSET};
use crate::scorer::reach::{Reach, SLOTS};

impl Tables {
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    pub(super) fn unpack_and_build(
        &mut self,
        reach: &mut Reach,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        let widest = tolerance.reach(MAX_POSITION);
        match tolerance {
            FragmentTolerance::Da(_) => unpack(reach, query, widest),
            FragmentTolerance::Ppm(_) => reach.load(query, tolerance),
        }
        self.is_narrow = widest < 1 << 13;
        self.ends = [narrowed(cast(reach.lows)), narrowed(cast(reach.highs))];

        let (lows, highs) = (cells(&reach.lows), cells(&reach.highs));
        let odd_highs = every_other(highs, 1);
        for step in 0..self.passed.len() {
            let [previous, _]: Halves = lanes!(u16, |pair| pair + 31);
            let last_passed = _mm512_add_epi16(previous, self.strides[step]);
            self.passed[step] = _mm512_permutexvar_epi16(last_passed, odd_highs);
        }
        self.even_highs = every_other(highs, 0);
        self.lows = [every_other(lows, 0), every_other(lows, 1)];
        self.low_cells = lows;
        self.heaviest = heaviest_of_overlapping(cast(reach.weights), lows, highs);
    }
}

/// A search stops at the first slot that reaches a cell, which must speak for the rest.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn heaviest_of_overlapping(mut weights: __m512i, lows: Halves, highs: Halves) -> __m512i {
    let mut overlaps_next = 0;
    let next_slots: Halves = lanes!(u16, |slot| slot + 1);
    for (half, highs) in highs.into_iter().enumerate() {
        let next_lows = _mm512_permutex2var_epi16(lows[0], next_slots[half], lows[1]);
        overlaps_next |= u64::from(_mm512_cmple_epu16_mask(next_lows, highs)) << (32 * half);
    }
    overlaps_next &= _mm512_test_epi8_mask(weights, weights) >> 1;
    // Three rounds serve nearly every query, and cost less than one wrong guess of a branch.
    let mut round = 0;
    while round < 3 || overlaps_next != 0 {
        let next = _mm512_permutexvar_epi8(lanes!(u8, |slot| slot + 1), weights);
        weights = _mm512_mask_max_epu8(weights, overlaps_next, weights, next);
        overlaps_next &= overlaps_next >> 1;
        round += 1;
    }
    weights
}

/// The same as [`Reach::load`] with one `distance` for every peak.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
fn unpack(reach: &mut Reach, query: PackedQuery<'_>, distance: u32) {
    let is_peak = (1u64 << query.peak_count()) - 1;
    let (first_lows, last_lows) = query.low_halves().split_at(query.low_halves().len().min(64));
    let low_halves: [__m256i; 4] = cast([load_bytes(first_lows), load_bytes(last_lows)]);

    // Peak i's high half is the place of the i-th set bit, less i.
    let (early_bits, late_bits) = (query.high_parts() as u64, (query.high_parts() >> 64) as u64);
    let early = _mm512_maskz_compress_epi8(early_bits, lanes!(u8, |bit| bit));
    let late = _mm512_maskz_compress_epi8(late_bits, lanes!(u8, |bit| 64 + bit));
    let set_bits = _mm512_mask_expand_epi8(early, u64::MAX << early_bits.count_ones(), late);
    let high_halves: [__m128i; 4] = cast(_mm512_sub_epi8(set_bits, lanes!(u8, |peak| peak)));

    let distance = _mm512_set1_epi32(distance.min(2 * MAX_POSITION) as i32);
    let (mut lows, mut highs) = ([_mm512_set1_epi32(-1); 4], [_mm512_set1_epi32(-1); 4]);
    for quarter in 0..4 {
        let is_peak = (is_peak >> (16 * quarter)) as u16;
        let high_half = _mm512_slli_epi32::<16>(_mm512_cvtepu8_epi32(high_halves[quarter]));
        let position = _mm512_or_si512(high_half, _mm512_cvtepu16_epi32(low_halves[quarter]));
        let at_least_distance = _mm512_max_epu32(position, distance);
        lows[quarter] = _mm512_mask_sub_epi32(lows[quarter], is_peak, at_least_distance, distance);
        highs[quarter] = _mm512_mask_add_epi32(highs[quarter], is_peak, position, distance);
    }

    let weights = load_bytes(query.weights());
    let mut squares = _mm512_setzero_si512();
    for half in cast::<_, [__m256i; 2]>(weights) {
        let wide = _mm512_cvtepu8_epi16(half);
        squares = _mm512_add_epi32(squares, _mm512_madd_epi16(wide, wide));
    }
    (reach.lows, reach.highs, reach.weights) = (cast(lows), cast(highs), cast(weights));
    reach.squared_norm = _mm512_reduce_add_epi32(squares) as u32;
}

/// The first 64 bytes of a slice, and zeros if it is shorter.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn load_bytes(bytes: &[u8]) -> __m512i {
    let present = _bzhi_u64(u64::MAX, bytes.len().min(64) as u32);
    // SAFETY: a masked load touches only the lanes of its mask, and those lie within the slice.
    unsafe { _mm512_maskz_loadu_epi8(present, bytes.as_ptr().cast()) }
}

/// [`cell_of`](crate::row::cell_of) 64 positions.
#[inline]
#[target_feature(enable = "avx512bw")]
fn cells(positions: &[u32; SLOTS]) -> Halves {
    let mut quarters: [__m512i; 4] = cast(*positions);
    for quarter in &mut quarters {
        let skipped = _mm512_set1_epi32(NARROW_SKIPPED as i32);
        let narrow = _mm512_max_epu32(_mm512_srli_epi32::<NARROW_BITS>(*quarter), skipped);
        let wide = _mm512_srli_epi32::<WIDE_BITS>(*quarter);
        let wide = _mm512_add_epi32(wide, _mm512_set1_epi32(WIDE_OFFSET as i32));
        let cells = _mm512_min_epu32(_mm512_sub_epi32(narrow, skipped), wide);
        *quarter = _mm512_min_epu32(cells, _mm512_set1_epi32(u16::MAX.into()));
    }
    narrowed(quarters)
}

/// The low 16 bits of 64 numbers.
#[inline]
#[target_feature(enable = "avx512bw")]
fn narrowed([first, second, third, fourth]: [__m512i; 4]) -> Halves {
    [every_other([first, second], 0), every_other([third, fourth], 0)]
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn every_other([first, second]: Halves, from: usize) -> __m512i {
    let evens_and_odds: Halves = lanes!(u16, |lane| 2 * (lane % 32) + lane / 32);
    _mm512_permutex2var_epi16(first, evens_and_odds[from], second)
}

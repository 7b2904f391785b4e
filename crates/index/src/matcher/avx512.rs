//! The matcher for AVX-512. The whole query lives in registers, and 32 library peaks at a time
//! make a binary search of it, with a permutation for each step. Nothing is looked up in memory,
//! and no branch depends on a row.
//!
//! The only unsafe steps are calls into functions that need these instructions, which a [`Tables`]
//! proves by existing, and masked loads that stay within a slice.

#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{Zeroable, cast, cast_ref};
use spectra::{FragmentTolerance, MAX_PEAKS, MAX_POSITION, PackedQuery};

use super::in_millionths;
use super::reach::{Reach, SLOTS};
use crate::row::{CELL_BITS, Row};

const PEAK_LANES: u64 = (1 << MAX_PEAKS) - 1;

/// A permutation of 16-bit lanes chooses among 32. So the query's 64 slots are taken as 32 pairs:
/// five steps find a library peak's pair, and a sixth its slot.
#[derive(Clone, Copy)]
pub(super) struct Tables {
    /// For the steps of 16, 8, 4, 2 and 1 pairs: by pair, the last cell that the step would pass.
    passed: [__m512i; 5],
    /// By pair, the last cell that its even slot reaches.
    even_highs: __m512i,
    /// By pair, the first cell that its even slot reaches, and that its odd slot reaches.
    lows: [__m512i; 2],
    /// By pair, a byte for each slot: the heaviest of it and the later slots that it overlaps.
    heaviest: __m512i,
}

/// Where 32 library peaks fall in the query.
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
        let empty = Tables { passed: [zero; 5], even_highs: zero, lows: [zero; 2], heaviest: zero };
        is_supported.then_some(empty)
    }

    #[inline]
    pub fn load(
        &mut self,
        reach: &mut Reach,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        match tolerance {
            // SAFETY: `detect` found the instructions.
            FragmentTolerance::Da(_) => unsafe { unpack(reach, query, tolerance.reach(0)) },
            FragmentTolerance::Ppm(_) => reach.load(query, tolerance),
        }
        // SAFETY: `detect` found the instructions.
        unsafe { self.build(reach) }
    }

    #[inline]
    pub fn ceilings(
        &self,
        rows: &[Row],
        scale: f32,
        ceilings: &mut [u32],
        meanwhile: impl FnMut(),
    ) {
        // SAFETY: `detect` found the instructions.
        unsafe { self.write_ceilings(rows, scale, ceilings, meanwhile) }
    }

    #[inline]
    pub fn pair_up(&self, reach: &Reach, row: &Row) -> (u32, u8) {
        // SAFETY: `detect` found the instructions.
        unsafe { self.find_and_pair_up(reach, row) }
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    fn build(&mut self, reach: &Reach) {
        let [lows, highs] = [cells(&reach.lows), cells(&reach.highs)];
        let every_other = |[first, second]: [__m512i; 2], parity: usize| {
            _mm512_permutex2var_epi16(first, words(|pair| 2 * pair + parity), second)
        };
        let odd_highs = every_other(highs, 1);
        self.passed =
            from_fn(|step| _mm512_permutexvar_epi16(words(|p| p + (16 >> step) - 1), odd_highs));
        self.even_highs = every_other(highs, 0);
        self.lows = [every_other(lows, 0), every_other(lows, 1)];

        // The search stops at the first slot that reaches a cell, which must speak for the rest.
        let overlaps_next = |half: usize| {
            let next = words(|slot| 32 * half + slot + 1);
            let next_lows = _mm512_permutex2var_epi16(lows[0], next, lows[1]);
            u64::from(_mm512_cmple_epu16_mask(next_lows, highs[half])) << (32 * half)
        };
        let mut heaviest: __m512i = cast(reach.weights);
        let is_peak = _mm512_test_epi8_mask(heaviest, heaviest);
        let mut overlaps = (overlaps_next(0) | overlaps_next(1)) & (is_peak >> 1);
        let next: __m512i = cast::<[u8; SLOTS], _>(from_fn(|slot| slot as u8 + 1));
        // Three rounds serve nearly every query, and cost less than one wrong guess of a branch.
        for round in 0.. {
            if round >= 3 && overlaps == 0 {
                break;
            }
            let later = _mm512_permutexvar_epi8(next, heaviest);
            heaviest = _mm512_mask_max_epu8(heaviest, overlaps, heaviest, later);
            overlaps &= overlaps >> 1;
        }
        self.heaviest = heaviest;
    }

    /// Finds for each cell the first slot whose reach does not end before it.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    fn find(&self, cells: __m512i) -> Found {
        let mut pairs = _mm512_setzero_si512();
        for (step, passed) in self.passed.into_iter().enumerate() {
            let is_beyond = _mm512_cmpgt_epu16_mask(cells, _mm512_permutexvar_epi16(pairs, passed));
            pairs = _mm512_mask_add_epi16(pairs, is_beyond, pairs, _mm512_set1_epi16(16 >> step));
        }
        let even_highs = _mm512_permutexvar_epi16(pairs, self.even_highs);
        let is_odd = _mm512_cmpgt_epu16_mask(cells, even_highs);
        let even_lows = _mm512_permutexvar_epi16(pairs, self.lows[0]);
        let lows = _mm512_mask_permutexvar_epi16(even_lows, is_odd, pairs, self.lows[1]);
        Found { pairs, is_odd, is_near: _mm512_cmpge_epu16_mask(cells, lows) }
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    fn write_ceilings(
        &self,
        rows: &[Row],
        scale: f32,
        ceilings: &mut [u32],
        mut meanwhile: impl FnMut(),
    ) {
        let tables = *self;
        for (row, ceiling) in rows.iter().zip(ceilings) {
            meanwhile();
            let (cells, weights) = lanes(row);
            let products = |half: usize| {
                let Found { pairs, is_odd, is_near } = tables.find(cells[half]);
                let both = _mm512_maskz_permutexvar_epi16(is_near, pairs, tables.heaviest);
                let even = _mm512_and_si512(both, _mm512_set1_epi16(0xff));
                _mm512_madd_epi16(_mm512_mask_srli_epi16::<8>(even, is_odd, both), weights[half])
            };
            let dot = _mm512_reduce_add_epi32(_mm512_add_epi32(products(0), products(1)));
            *ceiling = in_millionths(dot as u32, scale, row);
        }
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    fn find_and_pair_up(&self, reach: &Reach, row: &Row) -> (u32, u8) {
        let (cells, weights) = lanes(row);
        let mut near = 0;
        let first_slots: [u16; SLOTS] = cast::<[__m512i; 2], _>(from_fn(|half| {
            let Found { pairs, is_odd, is_near } = self.find(cells[half]);
            let is_near = _mm512_mask_test_epi16_mask(is_near, weights[half], weights[half]);
            near |= u64::from(is_near) << (32 * half);
            let even = _mm512_add_epi16(pairs, pairs);
            _mm512_mask_add_epi16(even, is_odd, even, _mm512_set1_epi16(1))
        }));
        reach.pair_up(row, near, |peak| usize::from(first_slots[peak]))
    }
}

/// A row's cells and weights, in two halves of 16-bit lanes. Lanes past its peaks have no weight.
#[inline]
#[target_feature(enable = "avx512bw")]
fn lanes(row: &Row) -> ([__m512i; 2], [__m512i; 2]) {
    const WEIGHTS: usize = std::mem::offset_of!(Row, weights);
    let [first, second, _]: [__m512i; 3] = *cast_ref(row);
    let bytes: &[u8; size_of::<Row>()] = cast_ref(row);
    let weights = from_fn(|half| {
        let narrow = bytemuck::pod_read_unaligned(&bytes[WEIGHTS + 32 * half..][..32]);
        _mm512_maskz_cvtepu8_epi16((PEAK_LANES >> (32 * half)) as u32, narrow)
    });
    ([first, second], weights)
}

/// The same as [`Reach::load`] with one `distance` for every peak.
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
fn unpack(reach: &mut Reach, query: PackedQuery<'_>, distance: u32) {
    let is_peak = (1u64 << query.peak_count()) - 1;
    let weights = load_bytes(query.weights());
    let (first_lows, last_lows) = query.low_halves().split_at(query.low_halves().len().min(64));
    let low_halves: [__m256i; 4] = cast([load_bytes(first_lows), load_bytes(last_lows)]);

    // Peak i's high half is the place of the i-th set bit, less i.
    let places = |from: u8| cast::<[u8; SLOTS], __m512i>(from_fn(|bit| from + bit as u8));
    let (early_bits, late_bits) = (query.high_parts() as u64, (query.high_parts() >> 64) as u64);
    let early = _mm512_maskz_compress_epi8(early_bits, places(0));
    let late = _mm512_maskz_compress_epi8(late_bits, places(64));
    let set_bits = _mm512_mask_expand_epi8(early, u64::MAX << early_bits.count_ones(), late);
    let high_halves: [__m128i; 4] = cast(_mm512_sub_epi8(set_bits, places(0)));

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
    let [first, second] = cast::<_, [__m256i; 2]>(weights).map(|half| _mm512_cvtepu8_epi16(half));
    let squares =
        _mm512_add_epi32(_mm512_madd_epi16(first, first), _mm512_madd_epi16(second, second));
    let squared_norm = _mm512_reduce_add_epi32(squares) as u32;
    *reach = Reach { lows: cast(lows), highs: cast(highs), weights: cast(weights), squared_norm };
}

/// The first 64 bytes of a slice, and zeros if it is shorter.
#[inline]
#[target_feature(enable = "avx512bw,bmi2")]
fn load_bytes(bytes: &[u8]) -> __m512i {
    let present = _bzhi_u64(u64::MAX, bytes.len().min(64) as u32);
    // SAFETY: a masked load touches only the lanes of its mask, and those lie within the slice.
    unsafe { _mm512_maskz_loadu_epi8(present, bytes.as_ptr().cast()) }
}

/// The cells of 64 positions, in two halves. Those past the last cell become `u16::MAX`.
#[inline]
#[target_feature(enable = "avx512bw")]
fn cells(positions: &[u32; SLOTS]) -> [__m512i; 2] {
    let quarters: [__m512i; 4] = cast(*positions);
    cast(quarters.map(|quarter| _mm512_cvtusepi32_epi16(_mm512_srli_epi32::<CELL_BITS>(quarter))))
}

/// A constant vector of 16-bit lanes.
#[inline]
fn words(lane: impl Fn(usize) -> usize) -> __m512i {
    cast::<[u16; 32], _>(from_fn(|index| lane(index) as u16))
}

//! The exact score. Nearly every pair of peaks is uncontested, and those are summed in lanes.

use std::arch::x86_64::*;
use std::mem::offset_of;

use bytemuck::cast;
use spectra::MAX_PEAKS;

use super::{Found, Halves, LAST_LINE, Tables, cells, lanes, weights};
use crate::row::{FIRST_WIDE_CELL, NARROW_BITS, NARROW_SKIPPED, Row, WIDE_BITS, WIDE_OFFSET};
use crate::scorer::reach::{Reach, SLOTS};

/// The query slots that 32 library peaks can pair with: from `first` to `last`, in the `paired` lanes.
#[derive(Clone, Copy)]
struct Partners {
    paired: __mmask32,
    first: __m512i,
    last: __m512i,
}

impl Tables {
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    pub(super) fn find_and_pair_up(&self, reach: &Reach, row: &Row) -> (u32, u32) {
        if !self.is_narrow {
            return reach.pair_up(row, (1 << row.len()) - 1);
        }
        let [low, high] = self.partners(row);
        let paired = u64::from(low.paired) | u64::from(high.paired) << 32;
        let (first, last) = (low_bytes([low.first, high.first]), low_bytes([low.last, high.last]));

        // The peaks that share a partner are neighbours.
        let next_first = _mm512_permutexvar_epi8(lanes!(u8, |peak| peak + 1), first);
        let shares = _mm512_mask_cmpge_epu8_mask(paired & paired >> 1, last, next_first);
        let contested = _mm512_mask_cmpneq_epu8_mask(paired, first, last) | shares | shares << 1;
        let plain = paired & !contested;

        let ours: [__m256i; 2] =
            cast(_mm512_maskz_permutexvar_epi8(plain, first, cast(reach.weights)));
        let dot = _mm512_reduce_add_epi32(_mm512_add_epi32(
            _mm512_madd_epi16(_mm512_cvtepu8_epi16(ours[0]), weights(row, 0)),
            _mm512_madd_epi16(_mm512_cvtepu8_epi16(ours[1]), weights(row, 1)),
        )) as u32;
        if contested == 0 {
            return (dot, plain.count_ones());
        }
        let first: [u8; SLOTS] = cast(first);
        let (more, pairs) = reach.pair_greedily(row, contested, |peak| usize::from(first[peak]));
        (dot + more, plain.count_ones() + pairs)
    }

    /// Walks from each peak's first slot for as long as slots reach its cell.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi1,bmi2,popcnt")]
    fn partners(&self, row: &Row) -> [Partners; 2] {
        let (zero, one) = (_mm512_setzero_si512(), _mm512_set1_epi16(1));
        let (mut slots, mut near, mut positions) = ([zero; 2], [0; 2], [zero; 2]);
        let found = self.find([cells(row, 0), cells(row, 1)]);
        for (half, Found { pairs, is_odd, is_near }) in found.into_iter().enumerate() {
            let even = _mm512_add_epi16(pairs, pairs);
            slots[half] = _mm512_mask_add_epi16(even, is_odd, even, one);
            near[half] = is_near & (((1u64 << row.len()) - 1) >> (32 * half)) as u32;
            positions[half] = low_bits_of_positions(row, half);
        }
        let mut partners = [Partners { paired: 0, first: zero, last: zero }; 2];
        for _ in 0..MAX_PEAKS {
            for half in 0..2 {
                let (slot, position, found) = (slots[half], positions[half], &mut partners[half]);
                let above_low = _mm512_sub_epi16(position, look_up(self.ends[0], slot));
                let below_high = _mm512_sub_epi16(look_up(self.ends[1], slot), position);
                let is_outside = _mm512_movepi16_mask(_mm512_or_si512(above_low, below_high));
                let pairs = near[half] & !is_outside;
                found.first = _mm512_mask_mov_epi16(found.first, pairs & !found.paired, slot);
                found.last = _mm512_mask_mov_epi16(found.last, pairs, slot);
                found.paired |= pairs;
                slots[half] = _mm512_add_epi16(slot, one);
                let next_low = look_up(self.low_cells, slots[half]);
                near[half] = _mm512_mask_cmpge_epu16_mask(near[half], cells(row, half), next_low);
            }
            if near[0] | near[1] == 0 {
                break;
            }
        }
        partners
    }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn low_bits_of_positions(row: &Row, half: usize) -> __m512i {
    const PLACES: usize = offset_of!(Row, places) - LAST_LINE;
    const BITS: usize = WIDE_BITS as usize;
    let two_bytes: Halves = lanes!(u16, |peak| (PLACES + peak * BITS / 8) * 0x101 + 0x100);
    let shifts: Halves = lanes!(u16, |peak| peak * BITS % 8);
    let packed = _mm512_permutexvar_epi8(two_bytes[half], row.read(LAST_LINE));
    let shifted = _mm512_srlv_epi16(packed, shifts[half]);
    let places = _mm512_and_si512(shifted, _mm512_set1_epi16((1 << WIDE_BITS) - 1));

    let cells = cells(row, half);
    let is_wide = _mm512_cmpge_epu16_mask(cells, _mm512_set1_epi16(FIRST_WIDE_CELL as i16));
    let narrow = _mm512_add_epi16(cells, _mm512_set1_epi16(NARROW_SKIPPED as i16));
    let wide = _mm512_sub_epi16(cells, _mm512_set1_epi16(WIDE_OFFSET as i16));
    let starts = _mm512_slli_epi16::<NARROW_BITS>(narrow);
    _mm512_or_si512(_mm512_mask_slli_epi16::<WIDE_BITS>(starts, is_wide, wide), places)
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn look_up([first, second]: Halves, slots: __m512i) -> __m512i {
    _mm512_permutex2var_epi16(first, slots, second)
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn low_bytes([first, second]: Halves) -> __m512i {
    _mm512_permutex2var_epi8(first, lanes!(u8, |lane| 2 * lane), second)
}

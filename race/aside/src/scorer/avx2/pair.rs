//! The exact score. Nearly every pair of peaks is uncontested, and those are summed in lanes.

use std::arch::x86_64::*;
use std::mem::offset_of;

use bytemuck::cast;

use super::search::{Split, twice, weigh};
use super::{Tables, cells, in_order, mask, next, weights};
use crate::row::{FIRST_WIDE_CELL, NARROW_BITS, NARROW_SKIPPED, Row, WIDE_BITS, WIDE_OFFSET};
use crate::scorer::reach::{Reach, SLOTS, bits};

/// A position in a slot's cells is less than a cell outside its reach. Up to this width, low bytes
/// are then enough to tell whether it is inside.
pub(super) const WIDEST_PLAIN: u32 = 256 - (1 << WIDE_BITS);
/// The width of a slot whose peaks must be paired one by one.
pub(super) const CROWDED: u8 = u8::MAX;

impl Tables {
    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    pub(super) fn find_and_pair_up(&self, reach: &Reach, row: &Row) -> (u32, u32) {
        let found = self.find([[cells(row, 0), cells(row, 1)], [cells(row, 2), cells(row, 3)]]);
        let last_weights =
            _mm_cvtsi32_si128(cast::<_, u16>([row.weights[48], row.weights[49]]).into());
        let weights = [[weights(row, 0), weights(row, 1)], [weights(row, 2), last_weights]];

        let mut sums = _mm256_setzero_si256();
        let [mut slots, mut far, mut crowded, mut unpaired] = [[sums; 2]; 4];
        for (half, found) in found.into_iter().enumerate() {
            let positions = Split::of([low_bits(row, 2 * half), low_bits(row, 2 * half + 1)]).low;
            let offsets = _mm256_sub_epi8(positions, self.starts.at(found));
            let widths = self.widths.at(found);
            let is_far = self.is_far(found);
            let is_crowded = _mm256_cmpeq_epi8(widths, _mm256_set1_epi8(CROWDED as i8 ^ i8::MIN));
            let is_outside =
                _mm256_cmpgt_epi8(_mm256_xor_si256(offsets, _mm256_set1_epi8(i8::MIN)), widths);
            let is_unpaired = _mm256_or_si256(_mm256_or_si256(is_far, is_crowded), is_outside);
            let ours = _mm256_andnot_si256(is_unpaired, self.heaviest.at(found));
            let [first, second] = weigh(ours, weights[half]);
            sums = _mm256_add_epi32(sums, _mm256_add_epi32(first, second));
            (slots[half], far[half]) = (in_order(found.slots()), in_order(is_far));
            (crowded[half], unpaired[half]) = (in_order(is_crowded), in_order(is_unpaired));
        }
        let mut dot = cast::<_, [u32; 8]>(sums).into_iter().sum();
        let is_peak = (1 << row.len()) - 1;
        let (paired, crowded) = (!mask(unpaired) & is_peak, mask(crowded) & !mask(far) & is_peak);

        // The peaks that share a partner are neighbours.
        let [first, second] = next(slots);
        let same = mask([_mm256_cmpeq_epi8(slots[0], first), _mm256_cmpeq_epi8(slots[1], second)]);
        let shares = same & paired & paired >> 1;
        if crowded | shares == 0 {
            return (dot, paired.count_ones());
        }
        let (rivals, slots) = (shares | shares << 1, cast::<_, [u8; SLOTS]>(slots));
        for peak in bits(rivals) {
            dot -=
                u32::from(reach.weights[usize::from(slots[peak])]) * u32::from(row.weights[peak]);
        }
        let (more, pairs) = reach.pair_up_from(row, crowded | rivals, &slots);
        (dot + more, (paired & !rivals).count_ones() + pairs)
    }
}

/// The low 16 bits of sixteen of a row's positions.
#[inline]
#[target_feature(enable = "avx2")]
fn low_bits(row: &Row, sixteen: usize) -> __m256i {
    // Sixteen places take 12 bytes, and the last are read from further back to stay in the row.
    let start = offset_of!(Row, places) + 12 * sixteen;
    let from = start.min(size_of::<Row>() - 16);
    let bytes = _mm256_setr_epi16(0, 0, 1, 2, 3, 3, 4, 5, 6, 6, 7, 8, 9, 9, 10, 11);
    let bytes = _mm256_add_epi16(bytes, _mm256_set1_epi16((start - from) as i16));
    let two_bytes = _mm256_add_epi16(
        _mm256_mullo_epi16(bytes, _mm256_set1_epi16(0x101)),
        _mm256_set1_epi16(0x100),
    );
    let packed = _mm256_shuffle_epi8(twice(row.read(from)), two_bytes);
    // A product shifts each place to the top of its lane.
    let shifts: i64 = cast([1i16 << 10, 1 << 4, 1 << 6, 1 << 8]);
    let places = _mm256_srli_epi16::<10>(_mm256_mullo_epi16(packed, _mm256_set1_epi64x(shifts)));

    let cells = cells(row, sixteen);
    let first_wide = _mm256_set1_epi16(FIRST_WIDE_CELL as i16);
    let is_wide = _mm256_cmpeq_epi16(_mm256_max_epu16(cells, first_wide), cells);
    let narrow = _mm256_add_epi16(cells, _mm256_set1_epi16(NARROW_SKIPPED as i16));
    let narrow = _mm256_slli_epi16::<{ NARROW_BITS as i32 }>(narrow);
    let wide = _mm256_sub_epi16(cells, _mm256_set1_epi16(WIDE_OFFSET as i16));
    let wide = _mm256_slli_epi16::<{ WIDE_BITS as i32 }>(wide);
    _mm256_or_si256(_mm256_blendv_epi8(narrow, wide, is_wide), places)
}

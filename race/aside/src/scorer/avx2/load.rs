//! From a query's wire form to its tables.

use std::arch::x86_64::*;

use bytemuck::{Zeroable, cast};
use spectra::{FragmentTolerance, PackedQuery};

use super::pair::{CROWDED, WIDEST_PLAIN};
use super::search::{BySlot, Split, twice};
use super::{Bytes, Tables, mask, next};
use crate::row::{NARROW_BITS, NARROW_SKIPPED, WIDE_BITS, WIDE_OFFSET};
use crate::scorer::lanes;
use crate::scorer::reach::{Reach, SLOTS};

impl Tables {
    #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
    pub(super) fn unpack_and_build(
        &mut self,
        reach: &mut Reach,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        reach.load(query, tolerance);
        let (lows, highs) = (cells(&reach.lows), cells(&reach.highs));
        self.lows =
            Split { low: BySlot::new(by_quad(lows.low)), high: BySlot::new(by_quad(lows.high)) };
        self.lay_out_search(highs);

        let overlaps_next = overlaps_next(lows, highs, query.peak_count());
        self.heaviest =
            BySlot::new(by_quad(heaviest_of_overlapping(cast(reach.weights), overlaps_next)));

        let Split { low: starts, high: mut widths } = starts_and_widths(reach);
        let overlaps_previous = previous(overlaps_next);
        for half in 0..2 {
            let overlaps = _mm256_or_si256(overlaps_next[half], overlaps_previous[half]);
            // The first cell and the last 256 stand for more than a low byte can tell apart.
            let is_first = _mm256_cmpeq_epi8(
                _mm256_max_epi8(lows.low[half], lows.high[half]),
                _mm256_set1_epi8(i8::MIN),
            );
            let is_last = _mm256_cmpeq_epi8(highs.high[half], _mm256_set1_epi8(i8::MAX));
            let is_wide =
                _mm256_cmpgt_epi8(widths[half], _mm256_set1_epi8(WIDEST_PLAIN as i8 ^ i8::MIN));
            let is_crowded = _mm256_or_si256(
                _mm256_or_si256(overlaps, is_wide),
                _mm256_or_si256(is_first, is_last),
            );
            widths[half] = _mm256_blendv_epi8(
                widths[half],
                _mm256_set1_epi8(CROWDED as i8 ^ i8::MIN),
                is_crowded,
            );
        }
        (self.starts, self.widths) = (BySlot::new(by_quad(starts)), BySlot::new(by_quad(widths)));
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn lay_out_search(&mut self, highs: Split<Bytes>) {
        let (low, high) = (by_quad(highs.low), by_quad(highs.high));
        self.second_highs = Split { low: low[1], high: high[1] };
        self.even_highs = Split {
            low: [low[2], _mm_xor_si128(low[2], low[0])],
            high: [high[2], _mm_xor_si128(high[2], high[0])],
        };
        let quads = _mm_setr_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
        for (step, passed) in self.passed.iter_mut().enumerate() {
            let starts = _mm_and_si128(quads, _mm_set1_epi8(-16 >> step));
            let last = _mm_add_epi8(starts, _mm_set1_epi8((8 >> step) - 1));
            *passed = Split {
                low: _mm_shuffle_epi8(low[3], last),
                high: _mm_shuffle_epi8(high[3], last),
            };
        }
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn overlaps_next(lows: Split<Bytes>, highs: Split<Bytes>, peaks: usize) -> Bytes {
    let (next_low, next_high) = (next(lows.low), next(lows.high));
    let mut overlaps = Bytes::zeroed();
    let slots: Bytes = lanes!(u8, |slot| slot);
    for half in 0..2 {
        let next_lows = Split { low: next_low[half], high: next_high[half] };
        let is_apart = next_lows.exceed(Split { low: highs.low[half], high: highs.high[half] });
        let has_next = _mm256_cmpgt_epi8(_mm256_set1_epi8(peaks as i8 - 1), slots[half]);
        overlaps[half] = _mm256_andnot_si256(is_apart, has_next);
    }
    overlaps
}

/// A search stops at the first slot that reaches a cell, which must speak for the rest.
#[inline]
#[target_feature(enable = "avx2")]
fn heaviest_of_overlapping(mut weights: Bytes, overlaps_next: Bytes) -> Bytes {
    // Two rounds serve nearly every query, and cost less than one wrong guess of a branch.
    let (mut round, mut runs) = (0, mask(overlaps_next));
    while round < 2 || runs != 0 {
        for (half, next) in next(weights).into_iter().enumerate() {
            weights[half] =
                _mm256_max_epu8(weights[half], _mm256_and_si256(next, overlaps_next[half]));
        }
        runs &= runs >> 1;
        round += 1;
    }
    weights
}

/// For each slot, the byte of the one before it.
#[inline]
#[target_feature(enable = "avx2")]
fn previous([first, second]: Bytes) -> Bytes {
    [
        _mm256_alignr_epi8::<15>(first, _mm256_permute2x128_si256::<0x08>(first, first)),
        _mm256_alignr_epi8::<15>(second, _mm256_permute2x128_si256::<0x21>(first, second)),
    ]
}

/// The bytes of every quad's first slot, of its second, and so on.
#[inline]
#[target_feature(enable = "avx2")]
fn by_quad(mut bytes: Bytes) -> [__m128i; 4] {
    let transpose = twice(_mm_setr_epi8(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15));
    for half in &mut bytes {
        let fours = _mm256_shuffle_epi8(*half, transpose);
        *half = _mm256_permutevar8x32_epi32(fours, _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7));
    }
    let [first, third] = cast(_mm256_unpacklo_epi64(bytes[0], bytes[1]));
    let [second, last] = cast(_mm256_unpackhi_epi64(bytes[0], bytes[1]));
    [first, second, third, last]
}

/// [`cell_of`](crate::row::cell_of) 64 positions.
#[inline]
#[target_feature(enable = "avx2")]
fn cells(positions: &[u32; SLOTS]) -> Split<Bytes> {
    let mut eights: [__m256i; 8] = cast(*positions);
    for eight in &mut eights {
        let narrow = _mm256_srli_epi32::<{ NARROW_BITS as i32 }>(*eight);
        let narrow = _mm256_sub_epi32(narrow, _mm256_set1_epi32(NARROW_SKIPPED as i32));
        let wide = _mm256_srli_epi32::<{ WIDE_BITS as i32 }>(*eight);
        let wide = _mm256_add_epi32(wide, _mm256_set1_epi32(WIDE_OFFSET as i32));
        *eight = _mm256_min_epi32(narrow, wide);
    }
    split(eights)
}

/// The low byte of each slot's first position, and how many more it reaches, up to 255.
#[inline]
#[target_feature(enable = "avx2")]
fn starts_and_widths(reach: &Reach) -> Split<Bytes> {
    let (mut eights, highs): ([__m256i; 8], [__m256i; 8]) = (cast(reach.lows), cast(reach.highs));
    for (lows, highs) in eights.iter_mut().zip(highs) {
        let byte = _mm256_set1_epi32(0xff);
        let widths = _mm256_min_epu32(_mm256_sub_epi32(highs, *lows), byte);
        *lows = _mm256_or_si256(_mm256_and_si256(*lows, byte), _mm256_slli_epi32::<8>(widths));
    }
    split(eights)
}

/// The two bytes of 64 numbers, which saturate at both ends.
#[inline]
#[target_feature(enable = "avx2")]
fn split(eights: [__m256i; 8]) -> Split<Bytes> {
    let mut bytes = Split::<Bytes>::zeroed();
    // Packed twice, the four vectors take turns four numbers at a time.
    let order = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
    for (half, [a, b, c, d]) in cast::<_, [[__m256i; 4]; 2]>(eights).into_iter().enumerate() {
        let Split { low, high } = Split::of([_mm256_packus_epi32(a, b), _mm256_packus_epi32(c, d)]);
        bytes.low[half] = _mm256_permutevar8x32_epi32(low, order);
        bytes.high[half] = _mm256_permutevar8x32_epi32(high, order);
    }
    bytes
}

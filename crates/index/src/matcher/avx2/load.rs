//! From a query's wire form to its tables.

use std::arch::x86_64::*;

use bytemuck::{Zeroable, cast};
use spectra::{FragmentTolerance, PackedQuery};

use super::search::{BySlot, Split, twice};
use super::{Tables, in_order};
use crate::matcher::reach::{Reach, SLOTS};
use crate::row::{NARROW_BITS, NARROW_SKIPPED, WIDE_BITS, WIDE_OFFSET};

/// A byte for each slot, in order.
type Bytes = [__m256i; 2];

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
        let heaviest = heaviest_of_overlapping(reach.weights, query.peak_count(), lows, highs);
        self.heaviest = BySlot::new(by_quad(cast(heaviest)));
        self.lows =
            Split { low: BySlot::new(by_quad(lows.low)), high: BySlot::new(by_quad(lows.high)) };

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

/// A search stops at the first slot that reaches a cell, which must speak for the rest.
#[inline]
#[target_feature(enable = "avx2")]
fn heaviest_of_overlapping(
    mut weights: [u8; SLOTS],
    peaks: usize,
    lows: Split<Bytes>,
    highs: Split<Bytes>,
) -> [u8; SLOTS] {
    let (next_low, next_high) = (next(lows.low), next(lows.high));
    let mut apart = 0;
    for half in 0..2 {
        let next_lows = Split { low: next_low[half], high: next_high[half] };
        let is_apart = next_lows.exceed(Split { low: highs.low[half], high: highs.high[half] });
        apart |= u64::from(_mm256_movemask_epi8(is_apart) as u32) << (32 * half);
    }
    let mut overlaps_next = !apart & ((1 << peaks) - 1) >> 1;
    while let Some(slot) = overlaps_next.checked_ilog2() {
        overlaps_next ^= 1 << slot;
        let slot = slot as usize;
        weights[slot] = weights[slot].max(weights[(slot + 1) % SLOTS]);
    }
    weights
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
    let mut cells = Split::<Bytes>::zeroed();
    for (half, [a, b, c, d]) in cast::<_, [[__m256i; 4]; 2]>(eights).into_iter().enumerate() {
        // Packing saturates at both ends.
        let sixteens = [in_order(_mm256_packus_epi32(a, b)), in_order(_mm256_packus_epi32(c, d))];
        let Split { low, high } = Split::of(sixteens);
        (cells.low[half], cells.high[half]) = (in_order(low), in_order(high));
    }
    cells
}

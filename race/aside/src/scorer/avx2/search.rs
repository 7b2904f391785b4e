//! Where 32 library peaks fall in the query.

use std::arch::x86_64::*;

use bytemuck::Zeroable;

use super::Tables;

/// The bytes of cells, each less 128, since comparisons are signed.
#[derive(Clone, Copy, Zeroable)]
pub(super) struct Split<T> {
    pub low: T,
    pub high: T,
}

/// A byte for each slot, in four tables by quad: the last slot's, and what to flip in it for an
/// even slot, for an early one, and for one that is both. A look-up gives zero where its index has
/// the top bit, so no blend is needed.
#[derive(Clone, Copy, Zeroable)]
pub(super) struct BySlot(pub [__m128i; 4]);

/// For each cell, the first slot whose reach does not end before it.
#[derive(Clone, Copy)]
pub(super) struct Found {
    cells: Split<__m256i>,
    quads: __m256i,
    /// Whether it is in the second half of its quad.
    is_late: __m256i,
    is_odd: __m256i,
}

impl Tables {
    /// A search is one long chain of dependent steps, so several go side by side.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn find<const N: usize>(&self, cells: [[__m256i; 2]; N]) -> [Found; N] {
        let zero = _mm256_setzero_si256();
        let mut found =
            [Found { cells: Split::zeroed(), quads: zero, is_late: zero, is_odd: zero }; N];
        for (found, &cells) in found.iter_mut().zip(&cells) {
            found.cells = Split::of(cells);
        }
        for (step, passed) in self.passed.iter().enumerate() {
            for Found { cells, quads, .. } in &mut found {
                let passed = match step {
                    // Every search starts alike, and the first table is the same throughout.
                    0 => Split { low: twice(passed.low), high: twice(passed.high) },
                    _ => passed.at(*quads),
                };
                let stride = _mm256_and_si256(cells.exceed(passed), _mm256_set1_epi8(8 >> step));
                *quads = _mm256_or_si256(*quads, stride);
            }
        }
        for Found { cells, quads, is_late, is_odd } in &mut found {
            *is_late = cells.exceed(self.second_highs.at(*quads));
            let early = _mm256_or_si256(*quads, *is_late);
            let Split { low, high } = self.even_highs;
            *is_odd = cells.exceed(Split {
                low: _mm256_xor_si256(look_up(low[0], *quads), look_up(low[1], early)),
                high: _mm256_xor_si256(look_up(high[0], *quads), look_up(high[1], early)),
            });
        }
        found
    }

    /// Whether a cell lies before its slot's reach, so that no query peak reaches it.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn is_far(&self, found: Found) -> __m256i {
        Split { low: self.lows.low.at(found), high: self.lows.high.at(found) }.exceed(found.cells)
    }

    /// For each two neighbouring peaks, the most that they can add to a dot product.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub(super) fn products(&self, found: Found, weights: [__m128i; 2]) -> [__m256i; 2] {
        weigh(_mm256_andnot_si256(self.is_far(found), self.heaviest.at(found)), weights)
    }
}

/// Multiplies packed weights of the query with the library's, and adds neighbours.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn weigh(ours: __m256i, weights: [__m128i; 2]) -> [__m256i; 2] {
    let zero = _mm256_setzero_si256();
    [
        _mm256_madd_epi16(_mm256_unpacklo_epi8(ours, zero), _mm256_cvtepu8_epi16(weights[0])),
        _mm256_madd_epi16(_mm256_unpackhi_epi8(ours, zero), _mm256_cvtepu8_epi16(weights[1])),
    ]
}

impl Found {
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn slots(self) -> __m256i {
        let pairs = _mm256_sub_epi8(_mm256_add_epi8(self.quads, self.quads), self.is_late);
        _mm256_sub_epi8(_mm256_add_epi8(pairs, pairs), self.is_odd)
    }
}

impl Split<__m256i> {
    /// Packs two vectors of cells, which take turns eight cells at a time.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn of([first, second]: [__m256i; 2]) -> Split<__m256i> {
        let lows_first = twice(_mm_setr_epi8(0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15));
        let sign = _mm256_set1_epi8(i8::MIN);
        let first = _mm256_shuffle_epi8(_mm256_xor_si256(first, sign), lows_first);
        let second = _mm256_shuffle_epi8(_mm256_xor_si256(second, sign), lows_first);
        Split {
            low: _mm256_unpacklo_epi64(first, second),
            high: _mm256_unpackhi_epi64(first, second),
        }
    }

    /// The carry saturates, so among the top 256 cells none exceeds another.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn exceed(self, others: Split<__m256i>) -> __m256i {
        let carries = _mm256_cmpgt_epi8(self.low, others.low);
        _mm256_cmpgt_epi8(_mm256_subs_epi8(self.high, carries), others.high)
    }
}

impl Split<__m128i> {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn at(self, quads: __m256i) -> Split<__m256i> {
        Split { low: look_up(self.low, quads), high: look_up(self.high, quads) }
    }
}

impl BySlot {
    /// From a table for each place in a quad.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn new([first, second, third, last]: [__m128i; 4]) -> BySlot {
        let even = _mm_xor_si128(last, third);
        let both = _mm_xor_si128(even, _mm_xor_si128(first, second));
        BySlot([last, even, _mm_xor_si128(last, second), both])
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn at(self, Found { quads, is_late, is_odd, .. }: Found) -> __m256i {
        let [last, if_even, if_early, if_both] = self.0;
        let (even, early) = (_mm256_or_si256(quads, is_odd), _mm256_or_si256(quads, is_late));
        let both = _mm256_or_si256(even, early);
        _mm256_xor_si256(
            _mm256_xor_si256(look_up(last, quads), look_up(if_early, early)),
            _mm256_xor_si256(look_up(if_even, even), look_up(if_both, both)),
        )
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn look_up(table: __m128i, places: __m256i) -> __m256i {
    _mm256_shuffle_epi8(twice(table), places)
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn twice(half: __m128i) -> __m256i {
    _mm256_broadcastsi128_si256(half)
}

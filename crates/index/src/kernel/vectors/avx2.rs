//! The operations of [`super::portable`] for AVX2.
//!
//! SAFETY, for every block here: an [`Avx2`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::{cast, must_cast};

use super::{Filter, Match, Vectors};
use crate::compact::posting::Line;
use crate::compact::{GROUPS, GroupSet, LANES};

/// The words in one register.
const HALF: usize = 8;
/// 16, which raises a product, plus each posting's slot.
const SLOTS: [__m256i; 2] =
    must_cast([16u32, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31]);

/// For each set of eight lanes: its members, and each lane's place among them (or 0x80 for none).
static SHUFFLES: ([[u8; HALF]; 256], [[u8; HALF]; 256]) = {
    let (mut members, mut places, mut set) = ([[0; HALF]; 256], [[0x80; HALF]; 256], 0);
    while set < 256 {
        let (mut left, mut place) = (set, 0);
        while left != 0 {
            let lane = usize::trailing_zeros(left) as usize;
            (members[set][place], places[set][lane]) = (lane as u8, place as u8);
            (left, place) = (left & (left - 1), place + 1);
        }
        set += 1;
    }
    (members, places)
};

#[derive(Clone, Copy)]
pub(in crate::kernel) struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Avx2> {
        let has_all = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("popcnt");
        has_all.then_some(Avx2(()))
    }

    #[inline(always)]
    fn all(self, word: u32) -> __m256i {
        unsafe { _mm256_set1_epi32(word as i32) }
    }

    #[inline(always)]
    fn widen(self, bytes: [u8; HALF]) -> __m256i {
        unsafe { _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(cast(bytes))) }
    }

    /// Writes at `count` the words that have a bit in `allowed` and whose `tests` are negative.
    #[inline(always)]
    fn append(
        self,
        words: __m256i,
        tests: __m256i,
        allowed: u8,
        out: &mut [Match; Line::SLOTS],
        count: usize,
    ) -> usize {
        unsafe {
            let kept = _mm256_movemask_ps(cast(tests)) as u8 & allowed;
            let packed =
                _mm256_permutevar8x32_epi32(words, self.widen(SHUFFLES.0[usize::from(kept)]));
            out[count..][..HALF].copy_from_slice(&cast::<_, [Match; HALF]>(packed));
            count + kept.count_ones() as usize
        }
    }
}

impl Vectors for Avx2 {
    #[inline(always)]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
        fn run<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        unsafe { run(work) }
    }

    #[inline(always)]
    fn bytes_between(self, bytes: &[u8; GROUPS], lowest: u8, highest: u8) -> GroupSet {
        let mut set = [0; GROUPS / 32];
        for (bits, &part) in set.iter_mut().zip(bytes.as_chunks::<32>().0) {
            *bits = unsafe {
                let raised = _mm256_max_epu8(cast(part), _mm256_set1_epi8(lowest as i8));
                let clamped = _mm256_min_epu8(raised, _mm256_set1_epi8(highest as i8));
                _mm256_movemask_epi8(_mm256_cmpeq_epi8(clamped, cast(part)))
            };
        }
        cast(set)
    }

    #[inline(always)]
    fn at_least(self, bounds: &[u16; GROUPS], least: u16) -> GroupSet {
        let mut set = [0; GROUPS / 32];
        for (bits, &part) in set.iter_mut().zip(bounds.as_chunks::<32>().0) {
            *bits = unsafe {
                let ([low, high], least): ([__m256i; 2], _) =
                    (cast(part), _mm256_set1_epi16(least as i16));
                let low = _mm256_cmpeq_epi16(_mm256_max_epu16(low, least), low);
                let high = _mm256_cmpeq_epi16(_mm256_max_epu16(high, least), high);
                // Packing interleaves the halves of its two inputs.
                _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(
                    low, high,
                )))
            };
        }
        cast(set)
    }

    #[inline(always)]
    fn match_line(
        self,
        line: &Line,
        filter: Filter,
        visit: u8,
        out: &mut [Match; Line::SLOTS],
    ) -> usize {
        let (halves, mut count): ([__m256i; 2], _) = (cast(*line), 0);
        for (half, allowed) in filter.postings.to_le_bytes().into_iter().enumerate() {
            unsafe {
                let postings = halves[half];
                let above = _mm256_sub_epi8(postings, self.all(filter.lowest));
                let beyond = _mm256_subs_epu8(above, self.all(filter.widths));
                // The group's half of each word is multiplied by one.
                let products = _mm256_mullo_epi16(
                    _mm256_and_si256(postings, self.all(0xff_00ff)),
                    self.all(1 << 16 | filter.weight),
                );
                let matches = _mm256_add_epi32(
                    _mm256_and_si256(products, self.all(!15)),
                    _mm256_or_si256(SLOTS[half], self.all(u32::from(visit) << 24)),
                );
                count = self.append(
                    matches,
                    _mm256_cmpeq_epi32(beyond, self.all(0)),
                    allowed,
                    out,
                    count,
                );
            }
        }
        count
    }

    #[inline(always)]
    fn keep_chosen(
        self,
        matches: &[Match; Line::SLOTS],
        present: u16,
        chosen: &GroupSet,
        out: &mut [Match; Line::SLOTS],
    ) -> usize {
        let (halves, mut count): ([__m256i; 2], _) = (cast(*matches), 0);
        for (matches, allowed) in halves.into_iter().zip(present.to_le_bytes()) {
            unsafe {
                let words =
                    _mm256_permutevar8x32_epi32(cast(*chosen), _mm256_srli_epi32::<21>(matches));
                let to_the_top =
                    _mm256_andnot_si256(_mm256_srli_epi32::<16>(matches), self.all(31));
                count =
                    self.append(matches, _mm256_sllv_epi32(words, to_the_top), allowed, out, count);
            }
        }
        count
    }

    #[inline(always)]
    fn sum_lanes<'a>(
        self,
        columns: impl Iterator<Item = (u16, &'a [u8; LANES], u32)>,
    ) -> [u32; LANES] {
        let mut sums = [self.all(0); 2];
        for (lanes, weights, factor) in columns {
            let mut taken = 0;
            for (sums, lanes) in sums.iter_mut().zip(lanes.to_le_bytes()) {
                let weights: [u8; HALF] = *weights[taken..].first_chunk().expect("half are left");
                taken = lanes.count_ones() as usize;
                unsafe {
                    let places = _mm_cvtsi64_si128(cast(SHUFFLES.1[usize::from(lanes)]));
                    let spread = _mm_shuffle_epi8(_mm_cvtsi64_si128(cast(weights)), places);
                    let products =
                        _mm256_madd_epi16(_mm256_cvtepu8_epi32(spread), self.all(factor));
                    *sums = _mm256_add_epi32(*sums, products);
                }
            }
        }
        cast(sums)
    }
}

//! The operations of [`super::portable`] for AVX2.
//!
//! SAFETY, for every block here: an [`Avx2`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Vectors, Words};
use crate::compact::{GROUPS, GroupSet, LANES};

/// The words in one register.
const HALF: usize = 8;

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

    /// The words for which `test` sets the sign bit.
    #[inline(always)]
    fn select(self, words: &Words, test: impl Fn(__m256i) -> __m256i) -> u16 {
        let [low, high]: [__m256i; 2] = cast(*words);
        unsafe {
            (_mm256_movemask_ps(cast(test(low))) | _mm256_movemask_ps(cast(test(high))) << HALF)
                as u16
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
    fn within(self, words: &Words, among: u16, lowest: u32, widths: u32) -> u16 {
        among
            & self.select(
                words,
                #[inline(always)]
                |words| unsafe {
                    let above = _mm256_sub_epi8(words, self.all(lowest));
                    _mm256_cmpeq_epi32(_mm256_subs_epu8(above, self.all(widths)), self.all(0))
                },
            )
    }

    #[inline(always)]
    fn of_groups(self, postings: &Words, groups: &GroupSet) -> u16 {
        self.select(
            postings,
            #[inline(always)]
            |postings| unsafe {
                let words =
                    _mm256_permutevar8x32_epi32(cast(*groups), _mm256_srli_epi32::<21>(postings));
                let to_the_top =
                    _mm256_andnot_si256(_mm256_srli_epi32::<16>(postings), self.all(31));
                _mm256_sllv_epi32(words, to_the_top)
            },
        )
    }

    #[inline(always)]
    fn compress(self, words: &Words, kept: u16, out: &mut Words) {
        let (halves, mut start): ([__m256i; 2], _) = (cast(*words), 0);
        for (words, kept) in halves.into_iter().zip(kept.to_le_bytes()) {
            let members = self.widen(SHUFFLES.0[usize::from(kept)]);
            let packed: [u32; HALF] = cast(unsafe { _mm256_permutevar8x32_epi32(words, members) });
            out[start..][..HALF].copy_from_slice(&packed);
            start = kept.count_ones() as usize;
        }
    }

    #[inline(always)]
    fn highest_below(self, words: &Words, limit: u32) -> u32 {
        unsafe {
            let [low, high]: [__m256i; 2] = cast(*words);
            let low_beyond = _mm256_cmpeq_epi32(_mm256_max_epu32(low, self.all(limit)), low);
            let high_beyond = _mm256_cmpeq_epi32(_mm256_max_epu32(high, self.all(limit)), high);
            let eight = _mm256_max_epu32(
                _mm256_andnot_si256(low_beyond, low),
                _mm256_andnot_si256(high_beyond, high),
            );
            let four =
                _mm_max_epu32(_mm256_castsi256_si128(eight), _mm256_extracti128_si256::<1>(eight));
            let two = _mm_max_epu32(four, _mm_srli_si128::<8>(four));
            _mm_cvtsi128_si32(_mm_max_epu32(two, _mm_srli_si128::<4>(two))) as u32
        }
    }

    #[inline(always)]
    fn add_column(self, lanes: u16, weights: &[u8; LANES], factor: u32, sums: &mut Words) {
        let mut start = 0;
        for (sums, lanes) in sums.as_chunks_mut::<HALF>().0.iter_mut().zip(lanes.to_le_bytes()) {
            let weights: [u8; HALF] = *weights[start..].first_chunk().expect("half are left");
            start = lanes.count_ones() as usize;
            *sums = cast(unsafe {
                let places = _mm_cvtsi64_si128(cast(SHUFFLES.1[usize::from(lanes)]));
                let spread = _mm_shuffle_epi8(_mm_cvtsi64_si128(cast(weights)), places);
                let products = _mm256_madd_epi16(_mm256_cvtepu8_epi32(spread), self.all(factor));
                _mm256_add_epi32(cast(*sums), products)
            });
        }
    }
}

//! The operations of [`super::portable`] for AVX-512.
//!
//! SAFETY, for every block here: an [`Avx512`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::{cast, must_cast};

use super::{Filter, Match, Vectors};
use crate::compact::posting::Line;
use crate::compact::{GROUPS, GroupSet, LANES};

/// 16, which raises a product, plus each posting's slot.
const SLOTS: __m512i =
    must_cast([16u32, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31]);

#[derive(Clone, Copy)]
pub(in crate::kernel) struct Avx512(());

impl Avx512 {
    pub fn detect() -> Option<Avx512> {
        let has_all = super::avx2::Avx2::detect().is_some()
            && is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi2");
        has_all.then_some(Avx512(()))
    }
}

impl Vectors for Avx512 {
    #[inline(always)]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi2")]
        #[target_feature(enable = "bmi1,bmi2,lzcnt,popcnt")]
        fn run<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        unsafe { run(work) }
    }

    #[inline(always)]
    fn bytes_between(self, bytes: &[u8; GROUPS], lowest: u8, highest: u8) -> GroupSet {
        let mut set = GroupSet::default();
        for (bits, &part) in set.iter_mut().zip(bytes.as_chunks::<64>().0) {
            *bits = unsafe {
                let above = _mm512_cmpge_epu8_mask(cast(part), _mm512_set1_epi8(lowest as i8));
                _mm512_mask_cmple_epu8_mask(above, cast(part), _mm512_set1_epi8(highest as i8))
            };
        }
        set
    }

    #[inline(always)]
    fn at_least(self, bounds: &[u16; GROUPS], least: u16) -> GroupSet {
        let mut set = [0u32; GROUPS / 32];
        for (bits, &part) in set.iter_mut().zip(bounds.as_chunks::<32>().0) {
            *bits = unsafe { _mm512_cmpge_epu16_mask(cast(part), _mm512_set1_epi16(least as i16)) };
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
        unsafe {
            let postings: __m512i = cast(*line);
            let above = _mm512_sub_epi8(postings, self.all(filter.lowest));
            let beyond = _mm512_subs_epu8(above, self.all(filter.widths));
            let passing = _mm512_mask_testn_epi32_mask(filter.postings, beyond, beyond);
            let weights = _mm512_and_si512(postings, self.all(0xff));
            let products = _mm512_madd_epi16(weights, self.all(filter.weight));
            // The group's byte from the postings, and all but the lowest four bits of the products.
            let mixed = _mm512_ternarylogic_epi32::<0xca>(self.all(0xff_0000), postings, products);
            let matches = _mm512_add_epi32(
                _mm512_and_si512(mixed, self.all(!15)),
                _mm512_or_si512(SLOTS, self.all(u32::from(visit) << 24)),
            );
            *out = cast(_mm512_mask_compress_epi32(matches, passing, matches));
            passing.count_ones() as usize
        }
    }

    #[inline(always)]
    fn keep_chosen(
        self,
        matches: &[Match; Line::SLOTS],
        present: u16,
        chosen: &GroupSet,
        out: &mut [Match; Line::SLOTS],
    ) -> usize {
        unsafe {
            let (matches, chosen) = (cast(*matches), _mm512_broadcast_i64x4(cast(*chosen)));
            let words = _mm512_permutexvar_epi32(_mm512_srli_epi32::<21>(matches), chosen);
            let bits = _mm512_rorv_epi32(words, _mm512_srli_epi32::<16>(matches));
            let kept = _mm512_mask_test_epi32_mask(present, bits, self.all(1));
            *out = cast(_mm512_mask_compress_epi32(matches, kept, matches));
            kept.count_ones() as usize
        }
    }

    #[inline(always)]
    fn sum_lanes<'a>(
        self,
        columns: impl Iterator<Item = (u16, &'a [u8; LANES], u32)>,
    ) -> [u32; LANES] {
        let mut sums = self.all(0);
        for (lanes, &weights, factor) in columns {
            unsafe {
                let weights = _mm512_cvtepu8_epi32(_mm_maskz_expand_epi8(lanes, cast(weights)));
                sums = _mm512_add_epi32(sums, _mm512_madd_epi16(weights, self.all(factor)));
            }
        }
        cast(sums)
    }
}

impl Avx512 {
    #[inline(always)]
    fn all(self, word: u32) -> __m512i {
        unsafe { _mm512_set1_epi32(word as i32) }
    }
}

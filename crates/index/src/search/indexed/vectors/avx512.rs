//! The operations of [`super::portable`] for AVX-512.
//!
//! SAFETY, for every block here: an [`Avx512`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::avx2::Avx2;
use super::{BitSet, PLACES, ShortVectors, Vectors, Words};

#[derive(Clone, Copy)]
pub(in crate::search::indexed) struct Avx512(Avx2);

impl Avx512 {
    pub fn detect() -> Option<Avx512> {
        let has_all = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vbmi2");
        Avx2::detect().filter(|_| has_all).map(Avx512)
    }
}

macro_rules! one_instruction {
    ($($name:ident: $instruction:ident),*) => {$(
        #[inline(always)]
        fn $name(self, one: __m512i, other: __m512i) -> __m512i {
            unsafe { $instruction(one, other) }
        }
    )*};
}

impl Vectors for Avx512 {
    type Raw = __m512i;

    #[inline(always)]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vbmi2")]
        #[target_feature(enable = "bmi1,bmi2,lzcnt,popcnt")]
        fn run<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        unsafe { run(work) }
    }

    one_instruction! {
        add: _mm512_add_epi32, sub: _mm512_sub_epi32, and: _mm512_and_si512, or: _mm512_or_si512,
        shl: _mm512_sllv_epi32, shr: _mm512_srlv_epi32, times: _mm512_madd_epi16,
        min: _mm512_min_epu32, max: _mm512_max_epu32, add_halves: _mm512_adds_epu16,
        scale_halves: _mm512_mulhi_epu16, max_halves: _mm512_max_epu16
    }

    #[inline(always)]
    fn shorts(self) -> impl ShortVectors {
        self.0.shorts()
    }

    #[inline(always)]
    fn raw_splat(self, word: u32) -> __m512i {
        unsafe { _mm512_set1_epi32(word as i32) }
    }

    #[inline(always)]
    fn raise_halves(self, words: __m512i) -> __m512i {
        unsafe { _mm512_slli_epi16::<8>(words) }
    }

    #[inline(always)]
    fn look_up(self, places: __m512i, table: &[u8; 16]) -> __m512i {
        unsafe { _mm512_shuffle_epi8(_mm512_broadcast_i32x4(cast(*table)), places) }
    }

    #[inline(always)]
    fn halves_at_least(self, words: __m512i, least: __m512i) -> u32 {
        unsafe { _mm512_cmpge_epu16_mask(words, least) }
    }

    #[inline(always)]
    fn high_halves(self, one: __m512i, other: __m512i) -> __m512i {
        let odd_places = self.load(&PLACES) << 2 | self.load(&PLACES) << 18 | 0x3_0001;
        unsafe { _mm512_permutex2var_epi16(one, cast(odd_places.words()), other) }
    }

    #[inline(always)]
    fn after(self, words: __m512i, before: __m512i) -> __m512i {
        unsafe { _mm512_alignr_epi32::<15>(words, before) }
    }

    #[inline(always)]
    fn if_at_most(self, [one, other]: [__m512i; 2], then: __m512i, or: __m512i) -> __m512i {
        unsafe { _mm512_mask_blend_epi32(self.at_most(one, other), or, then) }
    }

    #[inline(always)]
    fn if_negative(self, words: __m512i, then: __m512i, or: __m512i) -> __m512i {
        unsafe { _mm512_mask_blend_epi32(_mm512_movepi32_mask(words), or, then) }
    }

    #[inline(always)]
    fn at_most(self, one: __m512i, other: __m512i) -> u16 {
        unsafe { _mm512_cmple_epu32_mask(one, other) }
    }

    #[inline(always)]
    fn equal(self, one: __m512i, other: __m512i) -> u16 {
        unsafe { _mm512_cmpeq_epi32_mask(one, other) }
    }

    #[inline(always)]
    fn signed_below(self, one: __m512i, other: __m512i, among: &[u8; 2]) -> u16 {
        unsafe { _mm512_mask_cmplt_epi32_mask(u16::from_le_bytes(*among), one, other) }
    }

    #[inline(always)]
    fn in_set(self, words: __m512i, set: &BitSet) -> u16 {
        let [low, high]: [__m512i; 2] = cast(*set);
        unsafe {
            let parts = _mm512_permutex2var_epi32(low, _mm512_srli_epi32::<5>(words), high);
            _mm512_test_epi32_mask(_mm512_rorv_epi32(parts, words), self.raw_splat(1))
        }
    }

    #[inline(always)]
    fn compress(self, words: __m512i, kept: u16, out: &mut Words) -> usize {
        *out = cast(unsafe { _mm512_mask_compress_epi32(words, kept, words) });
        kept.count_ones() as usize
    }
}

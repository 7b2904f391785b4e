//! The operations of [`super::portable`] for AVX-512.
//!
//! SAFETY, for every block here: an [`Avx512`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{BitSet, VECTOR, Vectors, Words};

#[derive(Clone, Copy)]
pub(in crate::search::indexed) struct Avx512(());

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
        shl: _mm512_sllv_epi32, shr: _mm512_srlv_epi32, min: _mm512_min_epu32,
        max: _mm512_max_epu32, times: _mm512_madd_epi16
    }

    #[inline(always)]
    fn raw_splat(self, word: u32) -> __m512i {
        unsafe { _mm512_set1_epi32(word as i32) }
    }

    #[inline(always)]
    fn raw_widen(self, bytes: &[u8; VECTOR]) -> __m512i {
        unsafe { _mm512_cvtepu8_epi32(cast(*bytes)) }
    }

    #[inline(always)]
    fn raw_expand(self, places: u16, bytes: &[u8; VECTOR]) -> __m512i {
        // On some EPYCs, an expansion that zeroes the other places waits for the one before it.
        unsafe {
            let spread = _mm_mask_expand_epi8(cast(*bytes), places, cast(*bytes));
            _mm512_maskz_cvtepu8_epi32(places, spread)
        }
    }

    #[inline(always)]
    fn over_root(self, words: __m512i, factor: f32, squares: __m512i) -> __m512i {
        unsafe {
            let inverse = _mm512_rsqrt14_ps(_mm512_cvtepi32_ps(squares));
            let scale = _mm512_mul_ps(_mm512_set1_ps(factor), inverse);
            _mm512_cvttps_epi32(_mm512_mul_ps(_mm512_cvtepi32_ps(words), scale))
        }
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
    fn at_most(self, one: __m512i, other: __m512i) -> u16 {
        unsafe { _mm512_cmple_epu32_mask(one, other) }
    }

    #[inline(always)]
    fn equal(self, one: __m512i, other: __m512i) -> u16 {
        unsafe { _mm512_cmpeq_epi32_mask(one, other) }
    }

    #[inline(always)]
    fn halves_within(self, words: __m512i, among: u16, lowest: u32, widths: u32) -> u16 {
        unsafe {
            let above = _mm512_sub_epi16(words, self.raw_splat(lowest));
            let beyond = _mm512_subs_epu16(above, self.raw_splat(widths));
            _mm512_mask_testn_epi32_mask(among, beyond, beyond)
        }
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
    fn highest(self, words: __m512i) -> u32 {
        unsafe { _mm512_reduce_max_epu32(words) }
    }

    #[inline(always)]
    fn compress(self, words: __m512i, kept: u16, out: &mut Words) {
        *out = cast(unsafe { _mm512_mask_compress_epi32(words, kept, words) });
    }
}

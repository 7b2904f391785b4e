//! The operations of [`super::portable`] for AVX-512.
//!
//! SAFETY, for every block here: an [`Avx512`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{Vectors, Words};
use crate::compact::{GROUPS, GroupSet, LANES};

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
    fn within(self, words: &Words, among: u16, lowest: u32, widths: u32) -> u16 {
        unsafe {
            let above = _mm512_sub_epi8(cast(*words), self.all(lowest));
            let beyond = _mm512_subs_epu8(above, self.all(widths));
            _mm512_mask_testn_epi32_mask(among, beyond, beyond)
        }
    }

    #[inline(always)]
    fn of_groups(self, postings: &Words, groups: &GroupSet) -> u16 {
        unsafe {
            let (postings, groups) = (cast(*postings), _mm512_broadcast_i64x4(cast(*groups)));
            let words = _mm512_permutexvar_epi32(_mm512_srli_epi32::<21>(postings), groups);
            let bits = _mm512_rolv_epi32(self.all(1), _mm512_srli_epi32::<16>(postings));
            _mm512_test_epi32_mask(words, bits)
        }
    }

    #[inline(always)]
    fn compress(self, words: &Words, kept: u16, out: &mut Words) {
        *out = cast(unsafe { _mm512_mask_compress_epi32(cast(*words), kept, cast(*words)) });
    }

    #[inline(always)]
    fn highest_below(self, words: &Words, limit: u32) -> u32 {
        unsafe {
            _mm512_mask_reduce_max_epu32(
                _mm512_cmplt_epu32_mask(cast(*words), self.all(limit)),
                cast(*words),
            )
        }
    }

    #[inline(always)]
    fn add_column(self, lanes: u16, weights: &[u8; LANES], factor: u32, sums: &mut Words) {
        *sums = cast(unsafe {
            // On some EPYCs, an expansion that zeroes the other lanes waits for the one before it.
            let spread = _mm_mask_expand_epi8(cast(*weights), lanes, cast(*weights));
            let weights = _mm512_maskz_cvtepu8_epi32(lanes, spread);
            _mm512_add_epi32(cast(*sums), _mm512_madd_epi16(weights, self.all(factor)))
        });
    }
}

impl Avx512 {
    #[inline(always)]
    fn all(self, word: u32) -> __m512i {
        unsafe { _mm512_set1_epi32(word as i32) }
    }
}

//! The loops of [`super::portable`] for AVX-512, with the same results to the bit.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::offset_of;
use std::ops::Range;

use bytemuck::{cast, cast_mut, cast_ref};
use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, MAX_SUM, SLOT_BITS, VECTOR, VECTORS, ones};
use super::lookups::Lookups;
use super::plan::Plan;
use super::portable;
use super::walk::{Matches, walk};
use crate::fragments::{FragmentIndex, Head, PostingLine, SlotSet, StripLine};
use crate::prefetch::Backlog;

const LANES: [u32; VECTOR] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
/// The 16-bit lanes of a vector.
const WORDS: usize = 32;

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512vnni")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("lzcnt")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn load(lookups: &mut Lookups, query: &Peaks, tolerance: FragmentTolerance) {
    portable::load(lookups, query, tolerance);
}

#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn make_plan(
    plan: &mut Plan,
    index: FragmentIndex<'_>,
    lookups: &Lookups,
    backlog: &mut Backlog,
) {
    portable::make_plan(plan, index, lookups, backlog);
}

#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn accumulate(
    index: FragmentIndex<'_>,
    (lookups, plan): (&Lookups, &Plan),
    least_sum: u32,
    bounds: &mut Bounds,
    backlog: &mut Backlog,
) -> u64 {
    let signs = _mm512_set1_epi32(lookups.signs as i32);
    let add_strips = |line: &StripLine, peak: usize, sums: &mut Bounds| {
        let ours = _mm512_set1_epi32(lookups.swapped_extents[peak] as i32);
        let weight = _mm512_set1_epi32(lookups.weights[peak] as i32);
        for (strip, &weights) in line.weights.iter().enumerate() {
            let gaps = _mm512_add_epi16(ours, _mm512_set1_epi32(line.extents[strip] as i32));
            let (reaches, held) =
                (_mm512_testn_epi32_mask(gaps, signs), _mm512_cvtepu8_epi32(cast(weights)));
            let sums = &mut vectors_of(sums)[usize::from(line.places[strip]) % VECTORS];
            *sums = _mm512_mask_dpwssd_epi32(*sums, reaches, held, weight);
        }
    };
    let weight_bytes: __m512i =
        cast::<[u16; WORDS], _>(from_fn(|lane| (offset_of!(PostingLine, weights) + lane) as u16));
    let filter = |line: &PostingLine, peak: usize, lanes: u32, matches: &mut Matches<'_>| {
        let tags: __m512i = cast(*line);
        let above_low = _mm512_sub_epi16(tags, _mm512_set1_epi16(lookups.low_tags[peak] as i16));
        let tag_width = _mm512_set1_epi16(lookups.tag_widths[peak] as i16);
        let matching = _mm512_mask_cmple_epu16_mask(lanes, above_low, tag_width);
        let held = _mm512_maskz_permutexvar_epi8(0x5555_5555_5555_5555, weight_bytes, tags);
        let products = _mm512_mullo_epi16(held, _mm512_set1_epi16(lookups.weights[peak] as i16));
        let kept = |lanes| cast(_mm512_maskz_compress_epi16(matching, lanes));
        matches.push::<WORDS>(kept(tags), kept(products), matching.count_ones());
    };
    walk(index, plan, bounds, backlog, add_strips, filter);

    let (mut vectors, least) = (0, _mm512_set1_epi32(least_sum as i32));
    for (pair, &[first, second]) in vectors_of(bounds).as_chunks().0.iter().enumerate() {
        let passing = _mm512_cmpge_epu32_mask(_mm512_max_epu32(first, second), least);
        vectors |= (3 * u64::from(passing != 0)) << (2 * pair);
    }
    vectors
}

#[inline(always)]
fn vectors_of(bounds: &mut Bounds) -> &mut [__m512i; VECTORS] {
    cast_mut(bounds)
}

#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn confine(
    bounds: &mut Bounds,
    vectors: u64,
    (head, rows): (&Head, Range<usize>),
    sampled: &SlotSet,
    samples: &mut [u32; VECTOR],
) {
    let (first, count) =
        (_mm256_set1_epi16(rows.start as i16), _mm256_set1_epi16(rows.len() as i16));
    let sampled: &[u16; VECTORS] = cast_ref(sampled);
    let mut highest: __m512i = cast(*samples);
    for vector in ones(vectors) {
        let held: __m256i = cast(head.rows.as_chunks::<VECTOR>().0[vector]);
        let inside = _mm256_cmplt_epu16_mask(_mm256_sub_epi16(held, first), count);
        let bounds = &mut vectors_of(bounds)[vector];
        let slots = _mm512_add_epi32(cast(LANES), _mm512_set1_epi32((vector * VECTOR) as i32));
        let capped = _mm512_min_epu32(*bounds, _mm512_set1_epi32(MAX_SUM as i32));
        *bounds = _mm512_maskz_or_epi32(inside, _mm512_slli_epi32::<SLOT_BITS>(capped), slots);
        highest = _mm512_mask_max_epu32(highest, sampled[vector], highest, *bounds);
    }
    *samples = cast(highest);
}

#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn passing(bounds: &Bounds, vectors: u64, least: u32) -> SlotSet {
    let (mut masks, least) = ([0u16; VECTORS], _mm512_set1_epi32(least as i32));
    for vector in ones(vectors) {
        let bounds = cast_ref::<_, [__m512i; VECTORS]>(bounds)[vector];
        masks[vector] = _mm512_cmpge_epu32_mask(bounds, least);
    }
    cast(masks)
}

#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
#[allow(unsafe_code)]
pub(super) fn highest(bounds: &Bounds, slots: Range<usize>) -> u32 {
    let mut highest = _mm512_setzero_si512();
    for run in bounds.0[slots].chunks(VECTOR) {
        let present = ((1u32 << run.len()) - 1) as u16;
        // SAFETY: the mask lets only the elements of `run` be read.
        let run = unsafe { _mm512_maskz_loadu_epi32(present, run.as_ptr().cast()) };
        highest = _mm512_max_epu32(highest, run);
    }
    _mm512_reduce_max_epu32(highest)
}

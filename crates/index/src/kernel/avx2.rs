//! The loops of [`super::portable`] for AVX2, with the same results to the bit.

use std::arch::x86_64::*;
use std::ops::Range;

use bytemuck::{cast, cast_mut, cast_ref, pod_read_unaligned};
use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, MAX_SUM, SLOT_BITS, VECTOR, VECTORS, ones};
use super::lookups::Lookups;
use super::plan::Plan;
use super::portable;
use super::walk::{Matches, walk};
use crate::fragments::{FragmentIndex, Head, PostingLine, SlotSet, StripLine};
use crate::prefetch::Backlog;
use crate::segment::BLOCK_ROWS;

/// The bounds in one register.
const HALF: usize = VECTOR / 2;
const LANES: [u32; HALF] = [0, 1, 2, 3, 4, 5, 6, 7];

/// For each set of eight 16-bit lanes, the shuffle that moves them to the front.
static COMPRESSIONS: [[u16; 8]; 256] = {
    let (mut shuffles, mut set) = ([[0; 8]; 256], 0);
    while set < 256 {
        let (mut left, mut kept) = (set, 0);
        while left != 0 {
            shuffles[set][kept] = 0x0100 + 0x0202 * usize::trailing_zeros(left) as u16;
            (left, kept) = (left & (left - 1), kept + 1);
        }
        set += 1;
    }
    shuffles
};

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("lzcnt")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn load(lookups: &mut Lookups, query: &Peaks, tolerance: FragmentTolerance) {
    portable::load(lookups, query, tolerance);
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn make_plan(
    plan: &mut Plan,
    index: FragmentIndex<'_>,
    lookups: &Lookups,
    backlog: &mut Backlog,
) {
    portable::make_plan(plan, index, lookups, backlog);
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn accumulate(
    index: FragmentIndex<'_>,
    (lookups, plan): (&Lookups, &Plan),
    least_sum: u32,
    bounds: &mut Bounds,
    backlog: &mut Backlog,
) -> u64 {
    let signs = _mm256_set1_epi32(lookups.signs as i32);
    let add_strips = |line: &StripLine, peak: usize, sums: &mut Bounds| {
        let ours = _mm256_set1_epi32(lookups.swapped_extents[peak] as i32);
        let weight = _mm256_set1_epi32(lookups.weights[peak] as i32);
        for (strip, &weights) in line.weights.iter().enumerate() {
            let gaps = _mm256_add_epi16(ours, _mm256_set1_epi32(line.extents[strip] as i32));
            let reaches = _mm256_cmpeq_epi32(_mm256_and_si256(gaps, signs), _mm256_setzero_si256());
            let weight = _mm256_and_si256(weight, reaches);
            let halves = &mut vectors_of(sums)[usize::from(line.places[strip]) % VECTORS];
            for (half, held) in halves.iter_mut().zip(cast::<_, [i64; 2]>(weights)) {
                let held = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(held));
                *half = _mm256_add_epi32(*half, _mm256_madd_epi16(held, weight));
            }
        }
    };
    let filter = |line: &PostingLine, peak: usize, lanes: u32, matches: &mut Matches<'_>| {
        let tags: [__m256i; 2] = cast(*line);
        let low_tag = _mm256_set1_epi16(lookups.low_tags[peak] as i16);
        let tag_width = _mm256_set1_epi16(lookups.tag_widths[peak] as i16);
        let is_near = |tags| {
            let beyond = _mm256_subs_epu16(_mm256_sub_epi16(tags, low_tag), tag_width);
            _mm256_cmpeq_epi16(beyond, _mm256_setzero_si256())
        };
        let packed = _mm256_packs_epi16(is_near(tags[0]), is_near(tags[1]));
        let near = _mm256_movemask_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(packed));
        let matching = (near as u32 & lanes).to_le_bytes();

        let weight = _mm_set1_epi16(lookups.weights[peak] as i16);
        let last_weights = pod_read_unaligned::<u64>(&line.weights[13..]) >> 24;
        let weights = [
            pod_read_unaligned(&line.weights[..8]),
            pod_read_unaligned(&line.weights[8..16]),
            last_weights,
        ];
        for (eighth, held) in weights.into_iter().enumerate() {
            let shuffle = cast(COMPRESSIONS[usize::from(matching[eighth])]);
            let products =
                _mm_mullo_epi16(_mm_cvtepu8_epi16(_mm_cvtsi64_si128(held as i64)), weight);
            let tags = _mm_shuffle_epi8(cast_ref::<_, [__m128i; 4]>(line)[eighth], shuffle);
            let kept = matching[eighth].count_ones();
            matches.push::<8>(cast(tags), cast(_mm_shuffle_epi8(products, shuffle)), kept);
        }
    };
    walk(index, plan, bounds, backlog, add_strips, filter);

    let mut vectors = 0;
    for (pair, &[[a, b], [c, d]]) in vectors_of(bounds).as_chunks().0.iter().enumerate() {
        let highest = _mm256_max_epu32(_mm256_max_epu32(a, b), _mm256_max_epu32(c, d));
        vectors |= (3 * u64::from(at_least(highest, least_sum) != 0)) << (2 * pair);
    }
    vectors
}

#[inline(always)]
fn vectors_of(bounds: &mut Bounds) -> &mut [[__m256i; 2]; VECTORS] {
    cast_mut(bounds)
}

/// A bit for each lane that is at least `least`.
#[inline]
#[target_feature(enable = "avx2")]
fn at_least(lanes: __m256i, least: u32) -> u8 {
    let raised = _mm256_max_epu32(lanes, _mm256_set1_epi32(least as i32));
    _mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(raised, lanes))) as u8
}

/// All ones in the lanes whose values lie in `range`.
#[inline]
#[target_feature(enable = "avx2")]
fn within(lanes: __m256i, range: &Range<usize>) -> __m256i {
    let is_before = _mm256_cmpgt_epi32(_mm256_set1_epi32(range.start as i32), lanes);
    _mm256_andnot_si256(is_before, _mm256_cmpgt_epi32(_mm256_set1_epi32(range.end as i32), lanes))
}

#[inline]
#[target_feature(enable = "avx2")]
fn slots_of(half: usize) -> __m256i {
    _mm256_add_epi32(cast(LANES), _mm256_set1_epi32((half * HALF) as i32))
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn confine(
    bounds: &mut Bounds,
    vectors: u64,
    (head, rows): (&Head, Range<usize>),
    sampled: &SlotSet,
    samples: &mut [u32; VECTOR],
) {
    let sampled: &[u8; BLOCK_ROWS / HALF] = cast_ref(sampled);
    let lane_bits: __m256i = cast(LANES.map(|lane| 1u32 << lane));
    let mut highest: [__m256i; 2] = cast(*samples);
    for vector in ones(vectors) {
        for (side, bounds) in vectors_of(bounds)[vector].iter_mut().enumerate() {
            let half = 2 * vector + side;
            let held = _mm256_cvtepu16_epi32(cast(head.rows.as_chunks::<HALF>().0[half]));
            let capped = _mm256_min_epu32(*bounds, _mm256_set1_epi32(MAX_SUM as i32));
            let named =
                _mm256_or_si256(_mm256_slli_epi32::<{ SLOT_BITS as i32 }>(capped), slots_of(half));
            *bounds = _mm256_and_si256(named, within(held, &rows));
            let bits = _mm256_and_si256(_mm256_set1_epi8(sampled[half] as i8), lane_bits);
            let sample = _mm256_and_si256(*bounds, _mm256_cmpeq_epi32(bits, lane_bits));
            highest[side] = _mm256_max_epu32(highest[side], sample);
        }
    }
    *samples = cast(highest);
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn passing(bounds: &Bounds, vectors: u64, least: u32) -> SlotSet {
    let mut masks = [[0u8; 2]; VECTORS];
    for vector in ones(vectors) {
        let [first, second] = cast_ref::<_, [[__m256i; 2]; VECTORS]>(bounds)[vector];
        masks[vector] = [at_least(first, least), at_least(second, least)];
    }
    cast(masks)
}

#[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn highest(bounds: &Bounds, slots: Range<usize>) -> u32 {
    let halves: &[__m256i; BLOCK_ROWS / HALF] = cast_ref(bounds);
    let mut highest = _mm256_setzero_si256();
    let first = slots.start / HALF;
    for (&bounds, half) in halves[first..slots.end.div_ceil(HALF)].iter().zip(first..) {
        highest =
            _mm256_max_epu32(highest, _mm256_and_si256(bounds, within(slots_of(half), &slots)));
    }
    cast::<_, [u32; HALF]>(highest).into_iter().fold(0, u32::max)
}

//! The loops of [`super::portable`] for AVX-512, with the same results to the bit.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::{MaybeUninit, offset_of};
use std::ops::Range;

use bytemuck::{cast, cast_mut, cast_ref};
use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, MAX_SUM, SLOT_BITS, VECTOR, VECTORS, ones};
use super::lookups::Lookups;
use super::plan::{Plan, Visit};
use super::portable;
use super::prefetch::Backlog;
use crate::fragments::{FragmentIndex, Head, PostingLine, SlotSet};
use crate::segment::BLOCK_ROWS;

const LANES: [u32; VECTOR] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
/// The posting lines that are filtered before their products are added.
const LINES_AT_ONCE: usize = 192;
/// The visits between drawing a line near and reading it.
const LOOKAHEAD: usize = 16;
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
    plan.strip_visits()
        .iter()
        .take(LOOKAHEAD)
        .for_each(|visit| draw_near(index.strips, Some(visit)));
    bounds.0.fill(0);
    let signs = _mm512_set1_epi32(lookups.signs as i32);
    backlog.ask_during(plan.strip_visits(), |place, visit| {
        draw_near(index.strips, plan.strip_visits().get(place + LOOKAHEAD));
        let line = &index.strips[visit.line()];
        let ours = _mm512_set1_epi32(lookups.swapped_extents[visit.peak()] as i32);
        let weight = _mm512_set1_epi32(lookups.weights[visit.peak()] as i32);
        for (strip, &weights) in line.weights.iter().enumerate() {
            let theirs = _mm512_set1_epi32(line.extents[strip] as i32);
            let reaches = _mm512_testn_epi32_mask(_mm512_add_epi16(ours, theirs), signs);
            let sums = &mut vectors_of(bounds)[usize::from(line.places[strip]) % VECTORS];
            *sums = _mm512_mask_dpwssd_epi32(
                *sums,
                reaches,
                _mm512_cvtepu8_epi32(cast(weights)),
                weight,
            );
        }
    });
    let (visits, lanes) = plan.posting_visits();
    visits.iter().take(LOOKAHEAD).for_each(|visit| draw_near(index.postings, Some(visit)));
    for some in visits.chunks(LINES_AT_ONCE).zip(lanes.chunks(LINES_AT_ONCE)) {
        add_postings(index.postings, some, lookups, bounds, backlog);
    }

    let (mut vectors, least) = (0, _mm512_set1_epi32(least_sum as i32));
    for (pair, &[first, second]) in vectors_of(bounds).as_chunks().0.iter().enumerate() {
        let passing = _mm512_cmpge_epu32_mask(_mm512_max_epu32(first, second), least);
        vectors |= (3 * u64::from(passing != 0)) << (2 * pair);
    }
    vectors
}

/// Gathers the matching postings of some lines, and then adds them up in one loop.
#[inline]
#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
fn add_postings(
    lines: &[PostingLine],
    (visits, lanes): (&[Visit], &[u32]),
    lookups: &Lookups,
    bounds: &mut Bounds,
    backlog: &mut Backlog,
) {
    const ROOM: usize = LINES_AT_ONCE * PostingLine::POSTINGS + WORDS;
    assert!(visits.len() <= LINES_AT_ONCE && lanes.len() == visits.len());
    let (mut slots, mut products) =
        ([MaybeUninit::<u16>::uninit(); ROOM], [MaybeUninit::<u16>::uninit(); ROOM]);
    let weight_bytes: __m512i =
        cast::<[u16; WORDS], _>(from_fn(|lane| (offset_of!(PostingLine, weights) + lane) as u16));
    let mut count = 0;
    backlog.ask_during(visits, |place, visit| {
        draw_near(lines, visits.get(place + LOOKAHEAD));
        let (line, peak): (__m512i, _) = (cast(lines[visit.line()]), visit.peak());
        let above_low = _mm512_sub_epi16(line, _mm512_set1_epi16(lookups.low_tags[peak] as i16));
        let tag_width = _mm512_set1_epi16(lookups.tag_widths[peak] as i16);
        let inside = lanes[place] & ((1 << PostingLine::POSTINGS) - 1);
        let matching = _mm512_mask_cmple_epu16_mask(inside, above_low, tag_width);
        let weights = _mm512_maskz_permutexvar_epi8(0x5555_5555_5555_5555, weight_bytes, line);
        let weighted = _mm512_mullo_epi16(weights, _mm512_set1_epi16(lookups.weights[peak] as i16));
        let named = _mm512_and_si512(line, _mm512_set1_epi16(BLOCK_ROWS as i16 - 1));
        for (list, lanes) in [(&mut slots, named), (&mut products, weighted)] {
            let kept = _mm512_maskz_compress_epi16(matching, lanes);
            // SAFETY: each earlier line added at most 21 to `count`, so a vector still fits.
            unsafe { _mm512_storeu_epi16(list.as_mut_ptr().add(count).cast(), kept) };
        }
        count += matching.count_ones() as usize;
    });
    for list in [&mut slots, &mut products] {
        list[count..count + VECTOR].fill(MaybeUninit::new(0));
    }

    let padded = count.next_multiple_of(VECTOR);
    // SAFETY: the stores have written the first `count`, and the fill a vector more.
    let (slots, products) =
        unsafe { (slots[..padded].assume_init_ref(), products[..padded].assume_init_ref()) };
    let (slots, products) = (slots.as_chunks::<VECTOR>().0, products.as_chunks::<VECTOR>().0);
    backlog.ask_during(slots, |place, slots| {
        for (&slot, &product) in slots.iter().zip(&products[place]) {
            // SAFETY: every slot was masked to less than `BLOCK_ROWS`.
            *unsafe { bounds.0.get_unchecked_mut(usize::from(slot)) } += u32::from(product);
        }
    });
}

/// Moves a line from the second-level cache to the first. That queues behind the requests to
/// memory, and takes longer than the processor can look ahead by itself.
#[inline]
#[target_feature(enable = "sse")]
fn draw_near<T>(lines: &[T], visit: Option<&Visit>) {
    if let Some(visit) = visit {
        _mm_prefetch::<_MM_HINT_T0>(lines.as_ptr().wrapping_add(visit.line()).cast());
    }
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
pub(super) fn passing(bounds: &Bounds, least: u32) -> SlotSet {
    let (mut masks, least) = ([0u16; VECTORS], _mm512_set1_epi32(least as i32));
    for (mask, &bounds) in masks.iter_mut().zip(cast_ref::<_, [__m512i; VECTORS]>(bounds)) {
        *mask = _mm512_cmpge_epu32_mask(bounds, least);
    }
    cast(masks)
}

#[target_feature(enable = "avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi1,bmi2,lzcnt,popcnt")]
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

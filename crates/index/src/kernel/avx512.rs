//! The loops of [`super::portable`] for AVX-512, with the same results to the bit.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::hint::select_unpredictable;
use std::mem::MaybeUninit;
use std::ops::Range;

use bytemuck::{cast, cast_mut, cast_ref};
use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, MAX_SUM, SLOT_BITS, VECTOR, ones};
use super::lookups::Lookups;
use super::portable;
use super::prefetch::Backlog;
use crate::fragments::{FragmentIndex, Head, SlotSet};
use crate::segment::BLOCK_ROWS;

const VECTORS: usize = BLOCK_ROWS / VECTOR;
const LANES: [u32; VECTOR] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
/// Products that may wait to be added.
const WAITING: usize = 1024;

/// Moves posting i to the upper three bytes of lane i.
const SPREAD: [u32; VECTOR] = {
    let (mut spread, mut lane) = ([0; VECTOR], 0);
    while lane < VECTOR {
        spread[lane] = 0x0201_0000 + 0x0303_0300 * lane as u32;
        lane += 1;
    }
    spread
};

pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("lzcnt")
        && is_x86_feature_detected!("popcnt")
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn load(lookups: &mut Lookups, query: &Peaks, tolerance: FragmentTolerance) {
    portable::load(lookups, query, tolerance);
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn queue_lists(index: FragmentIndex<'_>, lookups: &Lookups, backlog: &mut Backlog) {
    portable::queue_lists(index, lookups, backlog);
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn accumulate(
    index: FragmentIndex<'_>,
    lookups: &Lookups,
    least: u32,
    bounds: &mut Bounds,
    backlog: &mut Backlog,
) -> u64 {
    bounds.0.fill(0);
    // Each holds a product in its upper half and a slot in its lower. Adding them in one long loop
    // spares the branch that would end each short list.
    let mut waiting = [MaybeUninit::<u32>::uninit(); WAITING + VECTOR];
    let mut waiting_count = 0;
    for peak in 0..lookups.len {
        backlog.ask::<4>();
        let (strips, mut postings) = lookups.lists(peak, index);
        for strip in strips {
            let weight = _mm512_set1_epi32(lookups.weight_for(peak, strip) as i32);
            let products = _mm512_mullo_epi16(_mm512_cvtepu8_epi32(cast(strip.weights)), weight);
            let sums = &mut vectors_of(bounds)[usize::from(strip.place) % VECTORS];
            *sums = _mm512_add_epi32(*sums, products);
        }

        let (first_phase, more_phases) = lookups.phases(peak);
        let first_phase = _mm512_set1_epi32((first_phase << 25) as i32);
        let last_phase = _mm512_set1_epi32((more_phases << 25 | 0x01ff_ffff) as i32);
        let factors = _mm512_set1_epi32((lookups.weights[peak] << 17 | 1) as i32);
        loop {
            let bytes = postings.len().min(3 * VECTOR);
            let lanes = spread(&postings[..bytes]);
            let present = ((1u32 << (bytes * 43 / 128)) - 1) as u16;
            let matching = _mm512_mask_cmple_epu32_mask(
                present,
                _mm512_sub_epi32(lanes, first_phase),
                last_phase,
            );
            let half_weights =
                _mm512_and_si512(_mm512_srli_epi32::<2>(lanes), _mm512_set1_epi32(127 << 16));
            let slots = _mm512_and_si512(_mm512_srli_epi32::<8>(lanes), _mm512_set1_epi32(1023));
            let products = _mm512_mullo_epi16(_mm512_or_si512(half_weights, slots), factors);
            let products = _mm512_maskz_compress_epi32(matching, products);
            // SAFETY: `waiting_count` is at most `WAITING` here, which leaves room for a vector.
            unsafe {
                _mm512_storeu_epi32(waiting.as_mut_ptr().add(waiting_count).cast(), products)
            };
            waiting_count += matching.count_ones() as usize;
            if waiting_count > WAITING {
                // SAFETY: the stores above have written this many.
                add_all(unsafe { waiting[..waiting_count].assume_init_ref() }, bounds, backlog);
                waiting_count = 0;
            }
            postings = &postings[bytes..];
            if postings.is_empty() {
                break;
            }
        }
    }
    // SAFETY: the stores above have written this many.
    add_all(unsafe { waiting[..waiting_count].assume_init_ref() }, bounds, backlog);

    let (mut vectors, mut slots) = (0, cast(LANES));
    for (vector, sums) in vectors_of(bounds).iter_mut().enumerate() {
        let capped = _mm512_min_epu32(*sums, _mm512_set1_epi32(MAX_SUM as i32));
        *sums = _mm512_or_si512(_mm512_slli_epi32::<SLOT_BITS>(capped), slots);
        slots = _mm512_add_epi32(slots, _mm512_set1_epi32(VECTOR as i32));
        let passing = _mm512_cmpge_epu32_mask(*sums, _mm512_set1_epi32(least as i32));
        vectors |= u64::from(passing != 0) << vector;
    }
    vectors
}

/// Up to 16 postings, one in each lane.
///
/// One unaligned load would wait for the line after them, even if it is masked out.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")]
fn spread(postings: &[u8]) -> __m512i {
    let start = select_unpredictable(postings.is_empty(), SPREAD.as_ptr().cast(), postings.as_ptr());
    let (offset, last) = (start.addr() % 64, start.wrapping_add(postings.len().saturating_sub(1)));
    let present = ((1u128 << postings.len()) - 1) << offset;
    let line = |byte: *const u8| byte.map_addr(|address| address & !63).cast();
    // SAFETY: the masks let only the bytes of `postings` be read. The second is empty unless they
    // reach into a second line, which is then the line of `last`.
    let (first_line, last_line) = unsafe {
        let first_line = _mm512_maskz_loadu_epi8(present as u64, line(start));
        (first_line, _mm512_maskz_loadu_epi8((present >> 64) as u64, line(last)))
    };
    let places = _mm512_add_epi8(cast(SPREAD), _mm512_set1_epi8(offset as i8));
    _mm512_permutex2var_epi8(first_line, places, last_line)
}

#[inline(always)]
fn add_all(products: &[u32], bounds: &mut Bounds, backlog: &mut Backlog) {
    let mut add = |&product: &u32| bounds.0[product as usize % BLOCK_ROWS] += product >> 16;
    let (runs, rest) = products.as_chunks::<16>();
    for run in runs {
        backlog.ask::<2>();
        run.iter().for_each(&mut add);
    }
    rest.iter().for_each(add);
}

#[inline(always)]
fn vectors_of(bounds: &mut Bounds) -> &mut [__m512i; VECTORS] {
    cast_mut(bounds)
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")]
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
        *bounds = _mm512_maskz_mov_epi32(inside, *bounds);
        highest = _mm512_mask_max_epu32(highest, sampled[vector], highest, *bounds);
    }
    *samples = cast(highest);
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")]
pub(super) fn passing(bounds: &Bounds, least: u32) -> SlotSet {
    let (mut masks, least) = ([0u16; VECTORS], _mm512_set1_epi32(least as i32));
    for (mask, &bounds) in masks.iter_mut().zip(cast_ref::<_, [__m512i; VECTORS]>(bounds)) {
        *mask = _mm512_cmpge_epu32_mask(bounds, least);
    }
    cast(masks)
}

#[target_feature(enable = "avx512f,avx512bw,avx512vl,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")]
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

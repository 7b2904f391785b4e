//! The operations of [`super::portable`] for AVX2.
//!
//! SAFETY, for every block here: an [`Avx2`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{BitSet, VECTOR, Vectors, Words};

/// The words in one register.
const HALF: usize = 8;
type Halves = [__m256i; 2];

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
pub(in crate::search::indexed) struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Avx2> {
        let has_all = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("lzcnt")
            && is_x86_feature_detected!("popcnt");
        has_all.then_some(Avx2(()))
    }

    /// The words whose sign bit is set.
    #[inline(always)]
    fn signs(self, [low, high]: Halves) -> u16 {
        unsafe { (_mm256_movemask_ps(cast(low)) | _mm256_movemask_ps(cast(high)) << HALF) as u16 }
    }
}

/// Works an expression out for the low halves of some vectors, and for their high halves.
macro_rules! each_half {
    ($($vector:ident),* => $half:expr) => {
        [
            { $(let $vector = $vector[0];)* unsafe { $half } },
            { $(let $vector = $vector[1];)* unsafe { $half } },
        ]
    };
}

macro_rules! one_instruction {
    ($($name:ident: $instruction:ident),*) => {$(
        #[inline(always)]
        fn $name(self, one: Halves, other: Halves) -> Halves {
            each_half!(one, other => $instruction(one, other))
        }
    )*};
}

impl Vectors for Avx2 {
    type Raw = Halves;

    #[inline(always)]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx2,bmi1,bmi2,lzcnt,popcnt")]
        fn run<R>(work: impl FnOnce() -> R) -> R {
            work()
        }
        unsafe { run(work) }
    }

    one_instruction! {
        add: _mm256_add_epi32, sub: _mm256_sub_epi32, and: _mm256_and_si256, or: _mm256_or_si256,
        shl: _mm256_sllv_epi32, shr: _mm256_srlv_epi32, min: _mm256_min_epu32,
        max: _mm256_max_epu32, times: _mm256_madd_epi16
    }

    #[inline(always)]
    fn raw_splat(self, word: u32) -> Halves {
        [unsafe { _mm256_set1_epi32(word as i32) }; 2]
    }

    #[inline(always)]
    fn raw_widen(self, bytes: &[u8; VECTOR]) -> Halves {
        let bytes: [i64; 2] = cast(*bytes);
        each_half!(bytes => _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(bytes)))
    }

    #[inline(always)]
    fn raw_expand(self, places: u16, bytes: &[u8; VECTOR]) -> Halves {
        let places = places.to_le_bytes();
        let starts = [0, places[0].count_ones() as usize];
        each_half!(places, starts => {
            let bytes: [u8; HALF] = *bytes[starts..].first_chunk().expect("half are left");
            let order = _mm_cvtsi64_si128(cast(SHUFFLES.1[usize::from(places)]));
            _mm256_cvtepu8_epi32(_mm_shuffle_epi8(_mm_cvtsi64_si128(cast(bytes)), order))
        })
    }

    #[inline(always)]
    fn over_root(self, words: Halves, factor: f32, squares: Halves) -> Halves {
        each_half!(words, squares => {
            let inverse = _mm256_rsqrt_ps(_mm256_cvtepi32_ps(squares));
            let scale = _mm256_mul_ps(_mm256_set1_ps(factor), inverse);
            _mm256_cvttps_epi32(_mm256_mul_ps(_mm256_cvtepi32_ps(words), scale))
        })
    }

    #[inline(always)]
    fn after(self, words: Halves, before: Halves) -> Halves {
        let before = [before[1], words[0]];
        each_half!(words, before => {
            _mm256_alignr_epi8::<12>(words, _mm256_permute2x128_si256::<0x21>(before, words))
        })
    }

    #[inline(always)]
    fn if_at_most(self, [one, other]: [Halves; 2], then: Halves, or: Halves) -> Halves {
        let lower = self.min(one, other);
        each_half!(one, lower, then, or => {
            _mm256_blendv_epi8(or, then, _mm256_cmpeq_epi32(one, lower))
        })
    }

    #[inline(always)]
    fn at_most(self, one: Halves, other: Halves) -> u16 {
        self.equal(one, self.min(one, other))
    }

    #[inline(always)]
    fn equal(self, one: Halves, other: Halves) -> u16 {
        self.signs(each_half!(one, other => _mm256_cmpeq_epi32(one, other)))
    }

    #[inline(always)]
    fn halves_within(self, words: Halves, among: u16, lowest: u32, widths: u32) -> u16 {
        let (lowest, widths) = (self.raw_splat(lowest), self.raw_splat(widths));
        let beyond = each_half!(words, lowest, widths => {
            _mm256_subs_epu16(_mm256_sub_epi16(words, lowest), widths)
        });
        among & self.equal(beyond, self.raw_splat(0))
    }

    #[inline(always)]
    fn in_set(self, words: Halves, set: &BitSet) -> u16 {
        let quarters: [__m256; 4] = cast(*set);
        self.signs(each_half!(words => {
            // A blend looks at sign bits, so the bits that choose a quarter are shifted there.
            let place = _mm256_srli_epi32::<5>(words);
            let is_odd = cast(_mm256_slli_epi32::<23>(words));
            let [low, high] = [[quarters[0], quarters[1]], [quarters[2], quarters[3]]];
            let low = _mm256_blendv_ps(
                _mm256_permutevar8x32_ps(low[0], place),
                _mm256_permutevar8x32_ps(low[1], place),
                is_odd,
            );
            let high = _mm256_blendv_ps(
                _mm256_permutevar8x32_ps(high[0], place),
                _mm256_permutevar8x32_ps(high[1], place),
                is_odd,
            );
            let part = _mm256_blendv_ps(low, high, cast(_mm256_slli_epi32::<22>(words)));
            _mm256_sllv_epi32(cast(part), _mm256_andnot_si256(words, _mm256_set1_epi32(31)))
        }))
    }

    #[inline(always)]
    fn highest(self, [low, high]: Halves) -> u32 {
        unsafe {
            let [low, high]: [__m128i; 2] = cast(_mm256_max_epu32(low, high));
            let four = _mm_max_epu32(low, high);
            let two = _mm_max_epu32(four, _mm_srli_si128::<8>(four));
            _mm_cvtsi128_si32(_mm_max_epu32(two, _mm_srli_si128::<4>(two))) as u32
        }
    }

    #[inline(always)]
    fn compress(self, words: Halves, kept: u16, out: &mut Words) {
        let kept = kept.to_le_bytes();
        let [low, high]: [[u32; HALF]; 2] = cast(each_half!(words, kept => {
            let members = _mm_cvtsi64_si128(cast(SHUFFLES.0[usize::from(kept)]));
            _mm256_permutevar8x32_epi32(words, _mm256_cvtepu8_epi32(members))
        }));
        out[..HALF].copy_from_slice(&low);
        out[kept[0].count_ones() as usize..][..HALF].copy_from_slice(&high);
    }
}

//! The operations of [`super::portable`] for AVX2.
//!
//! SAFETY, for every block here: an [`Avx2`] exists only if the processor has the instructions,
//! and none of those used touches memory.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{BitSet, ShortVectors, Shorts, VECTOR, Vectors, Words};

/// The words in one register.
const HALF: usize = 8;
type Registers = [__m256i; 2];

/// For each set of eight lanes, its members.
const MEMBERS: &[[u8; HALF]; 256] = &{
    let (mut members, mut set) = ([[0; HALF]; 256], 0);
    while set < 256 {
        let (mut left, mut place) = (set, 0);
        while left != 0 {
            members[set][place] = usize::trailing_zeros(left) as u8;
            (left, place) = (left & (left - 1), place + 1);
        }
        set += 1;
    }
    members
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
    fn signs(self, [low, high]: Registers) -> u16 {
        unsafe { (_mm256_movemask_ps(cast(low)) | _mm256_movemask_ps(cast(high)) << HALF) as u16 }
    }
}

/// Works an expression out for the first registers of some vectors, and for their second ones.
macro_rules! each_register {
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
        fn $name(self, one: Registers, other: Registers) -> Registers {
            each_register!(one, other => $instruction(one, other))
        }
    )*};
}

impl Vectors for Avx2 {
    type Raw = Registers;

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
        shl: _mm256_sllv_epi32, shr: _mm256_srlv_epi32, times: _mm256_madd_epi16,
        min: _mm256_min_epu32, max: _mm256_max_epu32, add_halves: _mm256_adds_epu16,
        scale_halves: _mm256_mulhi_epu16, max_halves: _mm256_max_epu16
    }

    #[inline(always)]
    fn shorts(self) -> impl ShortVectors {
        // A compiler that sees this order replaces one shuffle by two.
        let twice: &Shorts = &[
            0, 257, 514, 771, 1028, 1285, 1542, 1799, 2056, 2313, 2570, 2827, 3084, 3341, 3598,
            3855,
        ];
        Avx2Shorts { twice: cast(*std::hint::black_box(twice)) }
    }

    #[inline(always)]
    fn raw_splat(self, word: u32) -> Registers {
        [unsafe { _mm256_set1_epi32(word as i32) }; 2]
    }

    #[inline(always)]
    fn raise_halves(self, words: Registers) -> Registers {
        each_register!(words => _mm256_slli_epi16::<8>(words))
    }

    #[inline(always)]
    fn look_up(self, places: Registers, table: &[u8; 16]) -> Registers {
        each_register!(places => _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(cast(*table)), places))
    }

    #[inline(always)]
    fn halves_at_least(self, words: Registers, least: Registers) -> u32 {
        let [low, high] = each_register!(words, least => _mm256_cmpeq_epi16(_mm256_min_epu16(words, least), least));
        unsafe {
            let bytes = _mm256_permute4x64_epi64::<0xd8>(_mm256_packs_epi16(low, high));
            _mm256_movemask_epi8(bytes) as u32
        }
    }

    #[inline(always)]
    fn high_halves(self, one: Registers, other: Registers) -> Registers {
        let (low, high) = ([one[0], other[0]], [one[1], other[1]]);
        each_register!(low, high => {
            let (low, high) = (_mm256_srli_epi32::<16>(low), _mm256_srli_epi32::<16>(high));
            _mm256_permute4x64_epi64::<0xd8>(_mm256_packus_epi32(low, high))
        })
    }

    #[inline(always)]
    fn after(self, words: Registers, before: Registers) -> Registers {
        let before = [before[1], words[0]];
        each_register!(words, before => {
            _mm256_alignr_epi8::<12>(words, _mm256_permute2x128_si256::<0x21>(before, words))
        })
    }

    #[inline(always)]
    fn if_at_most(self, [one, other]: [Registers; 2], then: Registers, or: Registers) -> Registers {
        let lower = each_register!(one, other => _mm256_min_epu32(one, other));
        each_register!(one, lower, then, or => {
            _mm256_blendv_epi8(or, then, _mm256_cmpeq_epi32(one, lower))
        })
    }

    #[inline(always)]
    fn if_negative(self, words: Registers, then: Registers, or: Registers) -> Registers {
        each_register!(words, then, or => cast(_mm256_blendv_ps(cast(or), cast(then), cast(words))))
    }

    #[inline(always)]
    fn at_most(self, one: Registers, other: Registers) -> u16 {
        self.equal(one, each_register!(one, other => _mm256_min_epu32(one, other)))
    }

    #[inline(always)]
    fn equal(self, one: Registers, other: Registers) -> u16 {
        self.signs(each_register!(one, other => _mm256_cmpeq_epi32(one, other)))
    }

    #[inline(always)]
    fn signed_below(self, one: Registers, other: Registers, among: &[u8; 2]) -> u16 {
        let [low, high] = each_register!(one, other, among => {
            _mm256_movemask_ps(cast(_mm256_cmpgt_epi32(other, one))) as u16 & u16::from(among)
        });
        low | high << HALF
    }

    #[inline(always)]
    fn in_set(self, words: Registers, set: &BitSet) -> u16 {
        let quarters: [__m256; 4] = cast(*set);
        self.signs(each_register!(words => {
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
    fn compress(self, words: Registers, kept: u16, out: &mut Words) -> usize {
        let kept = kept.to_le_bytes();
        let [low, high]: [[u32; HALF]; 2] = cast(each_register!(words, kept => {
            let members = _mm_cvtsi64_si128(cast(MEMBERS[usize::from(kept)]));
            _mm256_permutevar8x32_epi32(words, _mm256_cvtepu8_epi32(members))
        }));
        out[..HALF].copy_from_slice(&low);
        let [low_count, high_count] = kept.map(|set| as_whole_register(set.count_ones()));
        out[low_count..][..HALF].copy_from_slice(&high);
        low_count + high_count
    }
}

/// A compiler that sees how small a count is adds it up in bytes, and must then widen each sum again.
#[inline(always)]
fn as_whole_register(count: u32) -> usize {
    let mut count = (count as usize).min(HALF);
    // SAFETY: this is only a comment, so the count stays what it was.
    unsafe {
        std::arch::asm!("/* {} */", inout(reg) count, options(pure, nomem, nostack, preserves_flags));
        std::hint::assert_unchecked(count <= HALF);
    }
    count
}

/// Only an [`Avx2`] makes one.
#[derive(Clone, Copy)]
struct Avx2Shorts {
    /// Each byte's place, twice.
    twice: __m256i,
}

macro_rules! one_short_instruction {
    ($($name:ident: $instruction:ident),*) => {$(
        #[inline(always)]
        fn $name(self, one: __m256i, other: __m256i) -> __m256i {
            unsafe { $instruction(one, other) }
        }
    )*};
}

impl ShortVectors for Avx2Shorts {
    type Raw = __m256i;

    one_short_instruction! {
        add: _mm256_adds_epu16, min: _mm256_min_epu16, scaled: _mm256_mulhi_epu16
    }

    #[inline(always)]
    fn raw_splat(self, short: u16) -> __m256i {
        unsafe { _mm256_set1_epi16(short as i16) }
    }

    #[inline(always)]
    fn raw_spread(self, bytes: &[u8; VECTOR]) -> __m256i {
        unsafe { _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(cast(*bytes)), self.twice) }
    }

    #[inline(always)]
    fn at_least(self, shorts: __m256i, least: __m256i) -> u16 {
        unsafe {
            let [low, high]: [__m128i; 2] =
                cast(_mm256_cmpeq_epi16(self.min(shorts, least), least));
            _mm_movemask_epi8(_mm_packs_epi16(low, high)) as u16
        }
    }

    #[inline(always)]
    fn highest(self, shorts: __m256i) -> u16 {
        let [low, high]: [__m128i; 2] = cast(shorts);
        unsafe {
            let inverted = _mm_xor_si128(_mm_max_epu16(low, high), _mm_set1_epi16(-1));
            !(_mm_cvtsi128_si32(_mm_minpos_epu16(inverted)) as u16)
        }
    }
}

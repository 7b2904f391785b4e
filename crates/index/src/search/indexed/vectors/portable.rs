//! The operations in plain Rust, which define what the others must give.

use bytemuck::cast;

use super::{BitSet, ShortVectors, Shorts, VECTOR, Vectors, Words};
use crate::sheet::ones;

#[derive(Clone, Copy)]
pub(in crate::search::indexed) struct Portable;

macro_rules! word_by_word {
    ($($name:ident: $operation:expr),*) => {$(
        #[inline(always)]
        fn $name(self, one: Self::Raw, other: Self::Raw) -> Self::Raw {
            each(|place| $operation(one[place], other[place]))
        }
    )*};
}

macro_rules! half_by_half {
    ($($name:ident: $operation:expr),*) => {$(
        #[inline(always)]
        fn $name(self, one: Words, other: Words) -> Words {
            let [mut one, other]: [[u16; 2 * VECTOR]; 2] = cast([one, other]);
            for place in 0..2 * VECTOR {
                one[place] = $operation(one[place], other[place]);
            }
            cast(one)
        }
    )*};
}

impl Vectors for Portable {
    type Raw = Words;

    #[inline(never)]
    fn enable<R>(self, work: impl FnOnce() -> R) -> R {
        work()
    }

    word_by_word! {
        add: u32::wrapping_add, sub: u32::wrapping_sub, and: std::ops::BitAnd::bitand,
        or: std::ops::BitOr::bitor, shl: u32::wrapping_shl, shr: u32::wrapping_shr,
        times: |one, other| u32::from(one as u16) * u32::from(other as u16),
        min: u32::min, max: u32::max
    }

    half_by_half! { add_halves: u16::saturating_add, scale_halves: scaled, max_halves: u16::max }

    #[inline(always)]
    fn raise_halves(self, words: Words) -> Words {
        each(|place| words[place] << 8 & 0xff00_ff00)
    }

    #[inline(always)]
    fn look_up(self, places: Words, table: &[u8; 16]) -> Words {
        cast(cast::<_, [u8; 4 * VECTOR]>(places).map(|place| table[usize::from(place) % 16]))
    }

    #[inline(always)]
    fn halves_at_least(self, words: Words, least: Words) -> u32 {
        let [words, least]: [[Shorts; 2]; 2] = cast([words, least]);
        let part = |nth: usize| u32::from(PortableShorts.at_least(words[nth], least[nth]));
        part(0) | part(1) << VECTOR
    }

    #[inline(always)]
    fn high_halves(self, one: Words, other: Words) -> Words {
        cast([one, other].map(|words| each(|place| (words[place] >> 16) as u16)))
    }

    #[inline(always)]
    fn shorts(self) -> impl ShortVectors {
        PortableShorts
    }

    #[inline(always)]
    fn raw_splat(self, word: u32) -> Words {
        [word; VECTOR]
    }

    #[inline(always)]
    fn after(self, words: Words, before: Words) -> Words {
        each(|place| if place == 0 { before[VECTOR - 1] } else { words[place - 1] })
    }

    #[inline(always)]
    fn if_at_most(self, [one, other]: [Words; 2], then: Words, or: Words) -> Words {
        each(|place| if one[place] <= other[place] { then[place] } else { or[place] })
    }

    #[inline(always)]
    fn if_negative(self, words: Words, then: Words, or: Words) -> Words {
        each(|place| if words[place].cast_signed() < 0 { then[place] } else { or[place] })
    }

    #[inline(always)]
    fn at_most(self, one: Words, other: Words) -> u16 {
        select(|place| one[place] <= other[place])
    }

    #[inline(always)]
    fn equal(self, one: Words, other: Words) -> u16 {
        select(|place| one[place] == other[place])
    }

    #[inline(always)]
    fn signed_below(self, one: Words, other: Words, among: &[u8; 2]) -> u16 {
        u16::from_le_bytes(*among)
            & select(|place| one[place].cast_signed() < other[place].cast_signed())
    }

    #[inline(always)]
    fn in_set(self, words: Words, set: &BitSet) -> u16 {
        let is_in = |word: u32| (set[word as usize / 64 % set.len()] >> (word % 64) & 1) as u16;
        words.into_iter().rev().fold(0, |found, word| 2 * found + is_in(word))
    }

    #[inline(always)]
    fn compress(self, words: Words, kept: u16, out: &mut Words) -> usize {
        for (out, place) in out.iter_mut().zip(ones(kept.into())) {
            *out = words[place];
        }
        kept.count_ones() as usize
    }
}

#[derive(Clone, Copy)]
struct PortableShorts;

impl ShortVectors for PortableShorts {
    type Raw = Shorts;

    word_by_word! { add: u16::saturating_add, min: u16::min, scaled: scaled }

    #[inline(always)]
    fn raw_splat(self, short: u16) -> Shorts {
        [short; VECTOR]
    }

    #[inline(always)]
    fn raw_spread(self, bytes: &[u8; VECTOR]) -> Shorts {
        each(|place| 257 * u16::from(bytes[place]))
    }

    #[inline(always)]
    fn at_least(self, shorts: Shorts, least: Shorts) -> u16 {
        select(|place| shorts[place] >= least[place])
    }

    #[inline(always)]
    fn highest(self, shorts: Shorts) -> u16 {
        shorts.into_iter().fold(0, u16::max)
    }
}

#[inline(always)]
fn scaled(one: u16, other: u16) -> u16 {
    ((u32::from(one) * u32::from(other)) >> 16) as u16
}

#[inline(always)]
fn each<T: Copy + Default>(word_at: impl Fn(usize) -> T) -> [T; VECTOR] {
    let mut words = [T::default(); VECTOR];
    for (place, word) in words.iter_mut().enumerate() {
        *word = word_at(place);
    }
    words
}

#[inline(always)]
fn select(is_selected: impl Fn(usize) -> bool) -> u16 {
    let mut set = 0;
    for place in 0..VECTOR {
        set |= u16::from(is_selected(place)) << place;
    }
    set
}

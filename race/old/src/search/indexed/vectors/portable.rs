//! The operations in plain Rust, which define what the others must give.

use bytemuck::cast;

use super::{BitSet, VECTOR, Vectors, Words};
use crate::sheet::ones;

#[derive(Clone, Copy)]
pub(in crate::search::indexed) struct Portable;

macro_rules! word_by_word {
    ($($name:ident: $operation:expr),*) => {$(
        #[inline(always)]
        fn $name(self, one: Words, other: Words) -> Words {
            each(|place| $operation(one[place], other[place]))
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
        or: std::ops::BitOr::bitor, shl: u32::wrapping_shl, shr: u32::wrapping_shr, min: u32::min,
        max: u32::max, times: u32::wrapping_mul
    }

    #[inline(always)]
    fn raw_splat(self, word: u32) -> Words {
        [word; VECTOR]
    }

    #[inline(always)]
    fn raw_widen(self, bytes: &[u8; VECTOR]) -> Words {
        each(|place| bytes[place].into())
    }

    #[inline(always)]
    fn raw_expand(self, places: u16, bytes: &[u8; VECTOR]) -> Words {
        let mut words = [0; VECTOR];
        for (place, &byte) in ones(places.into()).zip(bytes) {
            words[place] = byte.into();
        }
        words
    }

    #[inline(always)]
    fn over_root(self, words: Words, factor: f32, squares: Words) -> Words {
        let scale = |place: usize| factor / (squares[place] as i32 as f32).sqrt();
        each(|place| (words[place] as i32 as f32 * scale(place)) as i32 as u32)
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
    fn at_most(self, one: Words, other: Words) -> u16 {
        select(|place| one[place] <= other[place])
    }

    #[inline(always)]
    fn equal(self, one: Words, other: Words) -> u16 {
        select(|place| one[place] == other[place])
    }

    #[inline(always)]
    fn halves_within(self, words: Words, among: u16, lowest: u32, widths: u32) -> u16 {
        let [mut halves, lowest, widths]: [[u16; 2 * VECTOR]; 3] =
            cast([words, [lowest; VECTOR], [widths; VECTOR]]);
        for (place, half) in halves.iter_mut().enumerate() {
            *half = half.wrapping_sub(lowest[place]).saturating_sub(widths[place]);
        }
        among & self.equal(cast(halves), [0; VECTOR])
    }

    #[inline(always)]
    fn in_set(self, words: Words, set: &BitSet) -> u16 {
        let is_in = |word: u32| (set[word as usize / 64 % set.len()] >> (word % 64) & 1) as u16;
        words.into_iter().rev().fold(0, |found, word| 2 * found + is_in(word))
    }

    #[inline(always)]
    fn highest(self, words: Words) -> u32 {
        words.into_iter().fold(0, u32::max)
    }

    #[inline(always)]
    fn compress(self, words: Words, kept: u16, out: &mut Words) {
        for (out, place) in out.iter_mut().zip(ones(kept.into())) {
            *out = words[place];
        }
    }
}

#[inline(always)]
fn each(word_at: impl Fn(usize) -> u32) -> Words {
    let mut words = [0; VECTOR];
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

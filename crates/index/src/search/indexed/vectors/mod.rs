//! Vectors of 16 words, for each set of instructions. All versions agree to the bit.
//!
//! The rest of the kernel is written once, with [`Vector`], and is compiled for each set.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
mod shorts;
#[cfg(test)]
mod tests;

use std::ops::{Add, BitAnd, BitOr, Shl, Shr, Sub};

use bytemuck::{Pod, cast};

pub(super) use shorts::{ShortVectors, Shorts};

use crate::Simd;

/// The words in one vector. A set of them is a `u16`.
pub(super) const VECTOR: usize = 16;
pub(super) type Words = [u32; VECTOR];
/// Each word's own place.
pub(super) const PLACES: Words = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
/// A bit for each of 1,024 numbers.
pub(super) type BitSet = [u64; 16];

/// A value of such a type proves that the processor has its instructions. [`Vector`] says what the
/// operations do.
pub(super) trait Vectors: Copy {
    /// As large as [`Words`].
    type Raw: Pod;

    /// Runs `work` as a function that may use the instructions. To benefit, `work` and all that it
    /// calls must be inlined.
    fn enable<R>(self, work: impl FnOnce() -> R) -> R;

    fn shorts(self) -> impl ShortVectors;
    fn raw_splat(self, word: u32) -> Self::Raw;
    fn add(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn sub(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn and(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn or(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn min(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn max(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn shl(self, words: Self::Raw, bits: Self::Raw) -> Self::Raw;
    fn shr(self, words: Self::Raw, bits: Self::Raw) -> Self::Raw;
    fn times(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn add_halves(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn scale_halves(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn raise_halves(self, words: Self::Raw) -> Self::Raw;
    fn max_halves(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn look_up(self, places: Self::Raw, table: &[u8; 16]) -> Self::Raw;
    fn halves_at_least(self, words: Self::Raw, least: Self::Raw) -> u32;
    fn high_halves(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn after(self, words: Self::Raw, before: Self::Raw) -> Self::Raw;
    fn if_at_most(self, compared: [Self::Raw; 2], then: Self::Raw, or: Self::Raw) -> Self::Raw;
    fn if_negative(self, words: Self::Raw, then: Self::Raw, or: Self::Raw) -> Self::Raw;
    fn at_most(self, one: Self::Raw, other: Self::Raw) -> u16;
    fn equal(self, one: Self::Raw, other: Self::Raw) -> u16;
    fn signed_below(self, one: Self::Raw, other: Self::Raw, among: &[u8; 2]) -> u16;
    fn in_set(self, words: Self::Raw, set: &BitSet) -> u16;
    fn compress(self, words: Self::Raw, kept: u16, out: &mut Words) -> usize;

    #[inline(always)]
    fn load(self, words: &Words) -> Vector<Self> {
        Vector(self, cast(*words))
    }

    /// The same word in every place.
    #[inline(always)]
    fn splat(self, word: u32) -> Vector<Self> {
        Vector(self, self.raw_splat(word))
    }
}

/// Sums and differences wrap. A shift must be of fewer than 32 bits.
#[derive(Clone, Copy)]
pub(super) struct Vector<V: Vectors>(V, V::Raw);

/// A vector, or a word that stands for 16 of itself.
pub(super) trait Operand<V: Vectors> {
    fn raw(self, vectors: V) -> V::Raw;
}

impl<V: Vectors> Operand<V> for Vector<V> {
    #[inline(always)]
    fn raw(self, _: V) -> V::Raw {
        self.1
    }
}

impl<V: Vectors> Operand<V> for u32 {
    #[inline(always)]
    fn raw(self, vectors: V) -> V::Raw {
        vectors.raw_splat(self)
    }
}

macro_rules! operators {
    ($($operator:ident $name:ident $operation:ident),*) => {$(
        impl<V: Vectors, O: Operand<V>> $operator<O> for Vector<V> {
            type Output = Self;

            #[inline(always)]
            fn $name(self, other: O) -> Self {
                Vector(self.0, self.0.$operation(self.1, other.raw(self.0)))
            }
        }
    )*};
}
operators!(Add add add, Sub sub sub, BitAnd bitand and, BitOr bitor or, Shl shl shl, Shr shr shr);

impl<V: Vectors> Vector<V> {
    #[inline(always)]
    pub fn words(self) -> Words {
        cast(self.1)
    }

    /// Times the low half of `other`. Both must be below 2^15.
    #[inline(always)]
    pub fn times(self, other: impl Operand<V>) -> Self {
        Vector(self.0, self.0.times(self.1, other.raw(self.0)))
    }

    #[inline(always)]
    pub fn min(self, other: impl Operand<V>) -> Self {
        Vector(self.0, self.0.min(self.1, other.raw(self.0)))
    }

    #[inline(always)]
    pub fn max(self, other: impl Operand<V>) -> Self {
        Vector(self.0, self.0.max(self.1, other.raw(self.0)))
    }

    /// This and the next few take the words as 32 *halves* of 16 bits. A sum stops at `u16::MAX`.
    #[inline(always)]
    pub fn add_halves(self, other: Self) -> Self {
        Vector(self.0, self.0.add_halves(self.1, other.1))
    }

    /// Times `factors` over 2^16, rounded down.
    #[inline(always)]
    pub fn scale_halves(self, factors: impl Operand<V>) -> Self {
        Vector(self.0, self.0.scale_halves(self.1, factors.raw(self.0)))
    }

    /// The low byte of each, times 256.
    #[inline(always)]
    pub fn raise_halves(self) -> Self {
        Vector(self.0, self.0.raise_halves(self.1))
    }

    #[inline(always)]
    pub fn max_halves(self, other: Self) -> Self {
        Vector(self.0, self.0.max_halves(self.1, other.1))
    }

    /// Replaces each byte, which must be below 16, by what `table` has at that place.
    #[inline(always)]
    pub fn look_up(self, table: &[u8; 16]) -> Self {
        Vector(self.0, self.0.look_up(self.1, table))
    }

    #[inline(always)]
    pub fn halves_at_least(self, least: u16) -> u32 {
        self.0.halves_at_least(self.1, self.0.raw_splat(both_halves(least)))
    }

    /// Its own, and then those of `next`.
    #[inline(always)]
    pub fn high_halves(self, next: Self) -> Self {
        Vector(self.0, self.0.high_halves(self.1, next.1))
    }

    /// The word before each, which for the first is the last of `before`.
    #[inline(always)]
    pub fn after(self, before: Self) -> Self {
        Vector(self.0, self.0.after(self.1, before.1))
    }

    #[inline(always)]
    pub fn if_at_most(
        self,
        limit: impl Operand<V>,
        then: impl Operand<V>,
        or: impl Operand<V>,
    ) -> Self {
        let Vector(vectors, words) = self;
        let compared = [words, limit.raw(vectors)];
        Vector(vectors, vectors.if_at_most(compared, then.raw(vectors), or.raw(vectors)))
    }

    #[inline(always)]
    pub fn if_negative(self, then: impl Operand<V>, or: impl Operand<V>) -> Self {
        Vector(self.0, self.0.if_negative(self.1, then.raw(self.0), or.raw(self.0)))
    }

    #[inline(always)]
    pub fn at_most(self, limit: impl Operand<V>) -> u16 {
        self.0.at_most(self.1, limit.raw(self.0))
    }

    #[inline(always)]
    pub fn equal(self, other: impl Operand<V>) -> u16 {
        self.0.equal(self.1, other.raw(self.0))
    }

    /// The words that lie below `limit`, if all have signs.
    #[inline(always)]
    pub fn signed_below(self, limit: impl Operand<V>) -> u16 {
        self.signed_below_among(limit, &[u8::MAX; 2])
    }

    /// The same, but only those of a set.
    #[inline(always)]
    pub fn signed_below_among(self, limit: impl Operand<V>, set: &[u8; 2]) -> u16 {
        self.0.signed_below(self.1, limit.raw(self.0), set)
    }

    /// The words that are in `set`, modulo its size.
    #[inline(always)]
    pub fn in_set(self, set: &BitSet) -> u16 {
        self.0.in_set(self.1, set)
    }

    /// Puts the `kept` words at the front of `out`, and anything in the rest of it. Counts them.
    #[inline(always)]
    pub fn compress(self, kept: u16, out: &mut Words) -> usize {
        self.0.compress(self.1, kept, out)
    }
}

#[inline(always)]
pub(super) fn both_halves(half: u16) -> u32 {
    u32::from(half) * 0x1_0001
}

/// The whole vectors among some words.
#[inline(always)]
pub(super) fn parts_of(words: &[u32]) -> &[Words] {
    words.as_chunks().0
}

/// The set of a vector's first words.
#[inline(always)]
pub(super) fn first(count: usize) -> u16 {
    ((1u32 << count.min(VECTOR)) - 1) as u16
}

#[derive(Clone, Copy)]
pub(super) enum Cpu {
    Portable(portable::Portable),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Avx512),
}

impl Cpu {
    pub fn up_to(limit: Simd) -> Cpu {
        #[cfg(target_arch = "x86_64")]
        if let Some(vectors) = avx512::Avx512::detect().filter(|_| limit >= Simd::Avx512) {
            return Cpu::Avx512(vectors);
        } else if let Some(vectors) = avx2::Avx2::detect().filter(|_| limit >= Simd::Avx2) {
            return Cpu::Avx2(vectors);
        }
        let _ = limit;
        Cpu::Portable(portable::Portable)
    }
}

//! Vectors of 16 words, for each set of instructions. All versions agree to the bit, except
//! in the estimate of a root.
//!
//! The rest of the kernel is written once, with [`Vector`], and is compiled for each set.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
#[cfg(test)]
mod tests;

use std::ops::{Add, BitAnd, BitOr, Shl, Shr, Sub};

use bytemuck::{Pod, cast};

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

    fn raw_splat(self, word: u32) -> Self::Raw;
    fn raw_widen(self, bytes: &[u8; VECTOR]) -> Self::Raw;
    fn raw_expand(self, places: u16, bytes: &[u8; VECTOR]) -> Self::Raw;
    fn add(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn sub(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn and(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn or(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn shl(self, words: Self::Raw, bits: Self::Raw) -> Self::Raw;
    fn shr(self, words: Self::Raw, bits: Self::Raw) -> Self::Raw;
    fn min(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn max(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn times(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn over_root(self, words: Self::Raw, factor: f32, squares: Self::Raw) -> Self::Raw;
    fn after(self, words: Self::Raw, before: Self::Raw) -> Self::Raw;
    fn if_at_most(self, compared: [Self::Raw; 2], then: Self::Raw, or: Self::Raw) -> Self::Raw;
    fn at_most(self, one: Self::Raw, other: Self::Raw) -> u16;
    fn equal(self, one: Self::Raw, other: Self::Raw) -> u16;
    fn halves_within(self, words: Self::Raw, among: u16, lowest: u32, widths: u32) -> u16;
    fn in_set(self, words: Self::Raw, set: &BitSet) -> u16;
    fn highest(self, words: Self::Raw) -> u32;
    fn compress(self, words: Self::Raw, kept: u16, out: &mut Words);

    #[inline(always)]
    fn load(self, words: &Words) -> Vector<Self> {
        Vector(self, cast(*words))
    }

    /// The same word in every place.
    #[inline(always)]
    fn splat(self, word: u32) -> Vector<Self> {
        Vector(self, self.raw_splat(word))
    }

    #[inline(always)]
    fn widen(self, bytes: &[u8; VECTOR]) -> Vector<Self> {
        Vector(self, self.raw_widen(bytes))
    }

    /// The first bytes in `places`, in order, and 0 elsewhere.
    #[inline(always)]
    fn expand(self, places: u16, bytes: &[u8; VECTOR]) -> Vector<Self> {
        Vector(self, self.raw_expand(places, bytes))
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

    #[inline(always)]
    pub fn min(self, other: impl Operand<V>) -> Self {
        Vector(self.0, self.0.min(self.1, other.raw(self.0)))
    }

    #[inline(always)]
    pub fn max(self, other: impl Operand<V>) -> Self {
        Vector(self.0, self.0.max(self.1, other.raw(self.0)))
    }

    /// Both must be below 2^15.
    #[inline(always)]
    pub fn times(self, other: impl Operand<V>) -> Self {
        Vector(self.0, self.0.times(self.1, other.raw(self.0)))
    }

    /// Times `factor` and over the root of `squares`, give or take one part in 2,500, and rounded
    /// down. No square may be 0. A place in which anything reaches 2^31 gets any word.
    #[inline(always)]
    pub fn over_root(self, factor: f32, squares: Self) -> Self {
        Vector(self.0, self.0.over_root(self.1, factor, squares.1))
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
    pub fn at_most(self, limit: impl Operand<V>) -> u16 {
        self.0.at_most(self.1, limit.raw(self.0))
    }

    #[inline(always)]
    pub fn at_least(self, limit: impl Operand<V>) -> u16 {
        self.0.at_most(limit.raw(self.0), self.1)
    }

    #[inline(always)]
    pub fn equal(self, other: impl Operand<V>) -> u16 {
        self.0.equal(self.1, other.raw(self.0))
    }

    /// Those of `among` of which each half, less that half of `lowest`, is at most that of `widths`.
    #[inline(always)]
    pub fn halves_within(self, among: u16, lowest: u32, widths: u32) -> u16 {
        self.0.halves_within(self.1, among, lowest, widths)
    }

    /// The words that are in `set`, modulo its size.
    #[inline(always)]
    pub fn in_set(self, set: &BitSet) -> u16 {
        self.0.in_set(self.1, set)
    }

    #[inline(always)]
    pub fn highest(self) -> u32 {
        self.0.highest(self.1)
    }

    /// Puts the `kept` words at the front of `out`, and anything in the rest of it.
    #[inline(always)]
    pub fn compress(self, kept: u16, out: &mut Words) {
        self.0.compress(self.1, kept, out);
    }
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

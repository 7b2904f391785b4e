//! Vectors of 16 numbers of 16 bits, in which bounds are added up.

use std::ops::Add;

use bytemuck::{Pod, cast};

use super::VECTOR;

pub(in crate::search::indexed) type Shorts = [u16; VECTOR];

/// A value of such a type proves that the processor has its instructions. [`ShortVector`] says what
/// the operations do.
pub(in crate::search::indexed) trait ShortVectors: Copy {
    /// As large as [`Shorts`].
    type Raw: Pod;

    fn raw_splat(self, short: u16) -> Self::Raw;
    fn raw_spread(self, bytes: &[u8; VECTOR]) -> Self::Raw;
    fn add(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn min(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn scaled(self, one: Self::Raw, other: Self::Raw) -> Self::Raw;
    fn at_least(self, shorts: Self::Raw, least: Self::Raw) -> u16;
    fn highest(self, shorts: Self::Raw) -> u16;

    #[inline(always)]
    fn load(self, shorts: &Shorts) -> ShortVector<Self> {
        ShortVector(self, cast(*shorts))
    }

    #[inline(always)]
    fn splat(self, short: u16) -> ShortVector<Self> {
        ShortVector(self, self.raw_splat(short))
    }

    /// Each byte times 257.
    #[inline(always)]
    fn spread(self, bytes: &[u8; VECTOR]) -> ShortVector<Self> {
        ShortVector(self, self.raw_spread(bytes))
    }
}

#[derive(Clone, Copy)]
pub(in crate::search::indexed) struct ShortVector<S: ShortVectors>(S, S::Raw);

/// A sum stops at `u16::MAX`.
impl<S: ShortVectors> Add for ShortVector<S> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        ShortVector(self.0, self.0.add(self.1, other.1))
    }
}

impl<S: ShortVectors> ShortVector<S> {
    #[inline(always)]
    pub fn shorts(self) -> Shorts {
        cast(self.1)
    }

    #[inline(always)]
    pub fn min(self, other: Self) -> Self {
        ShortVector(self.0, self.0.min(self.1, other.1))
    }

    /// Times `factors` over 2^16, rounded down.
    #[inline(always)]
    pub fn scaled(self, factors: Self) -> Self {
        ShortVector(self.0, self.0.scaled(self.1, factors.1))
    }

    #[inline(always)]
    pub fn at_least(self, least: u16) -> u16 {
        self.0.at_least(self.1, self.0.raw_splat(least))
    }

    #[inline(always)]
    pub fn highest(self) -> u16 {
        self.0.highest(self.1)
    }
}

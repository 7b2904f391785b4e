//! The few operations that need vector instructions by name. All versions agree to the bit.
//!
//! The rest of the kernel is written once, and is compiled for each set of instructions.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use crate::Simd;
use crate::compact::{GROUPS, GroupSet, LANES};

/// The words in one vector. A set of them is a `u16`.
pub(super) const VECTOR: usize = 16;
pub(super) type Words = [u32; VECTOR];

/// A value of such a type proves that the processor has its instructions.
pub(super) trait Vectors: Copy {
    /// Runs `work` as a function that may use the instructions. To benefit, `work` and all that it
    /// calls must be inlined.
    fn enable<R>(self, work: impl FnOnce() -> R) -> R;

    fn bytes_between(self, bytes: &[u8; GROUPS], lowest: u8, highest: u8) -> GroupSet;

    fn at_least(self, bounds: &[u16; GROUPS], least: u16) -> GroupSet;

    /// Those of `among` whose every byte, less that byte of `lowest`, is at most that of `widths`.
    fn within(self, words: &Words, among: u16, lowest: u32, widths: u32) -> u16;

    /// The postings whose group is one of `groups`.
    fn of_groups(self, postings: &Words, groups: &GroupSet) -> u16;

    /// Puts the `kept` words at the front of `out`, and anything in the rest of it.
    fn compress(self, words: &Words, kept: u16, out: &mut Words);

    /// 0 if none is.
    fn highest_below(self, words: &Words, limit: u32) -> u32;

    /// Adds a column's weights, times `factor`, to the sums of its lanes.
    fn add_column(self, lanes: u16, weights: &[u8; LANES], factor: u32, sums: &mut Words);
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

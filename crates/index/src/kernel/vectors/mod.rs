//! The few operations that need vector instructions by name. All versions agree to the bit.
//!
//! The rest of the kernel is written once, and is compiled for each set of instructions.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use super::bounds::Match;
use crate::Simd;
use crate::compact::posting::Line;
use crate::compact::{GROUPS, GroupSet, LANES};

/// Which postings of a line a lookup wants.
#[derive(Clone, Copy)]
pub(super) struct Filter {
    /// A bit for each that lies in its cells.
    pub postings: u16,
    /// Each byte of a posting, less this one's, must be at most the same byte of `widths`.
    pub lowest: u32,
    pub widths: u32,
    /// The query peak's.
    pub weight: u32,
}

/// A value of such a type proves that the processor has its instructions.
pub(super) trait Vectors: Copy {
    /// Runs `work` as a function that may use the instructions. To benefit, `work` and all that it
    /// calls must be inlined.
    fn enable<R>(self, work: impl FnOnce() -> R) -> R;

    fn bytes_between(self, bytes: &[u8; GROUPS], lowest: u8, highest: u8) -> GroupSet;

    fn at_least(self, bounds: &[u16; GROUPS], least: u16) -> GroupSet;

    /// Puts the postings that pass `filter` at the front of `out`, and returns how many they are.
    fn match_line(
        self,
        line: &Line,
        filter: Filter,
        visit: u8,
        out: &mut [Match; Line::SLOTS],
    ) -> usize;

    /// The same for the matches that have a bit in `present` and whose group is `chosen`.
    fn keep_chosen(
        self,
        matches: &[Match; Line::SLOTS],
        present: u16,
        chosen: &GroupSet,
        out: &mut [Match; Line::SLOTS],
    ) -> usize;

    /// Each column comes as its lanes, their weights, and the weight to multiply them by.
    fn sum_lanes<'a>(
        self,
        columns: impl Iterator<Item = (u16, &'a [u8; LANES], u32)>,
    ) -> [u32; LANES];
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

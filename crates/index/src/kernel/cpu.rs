//! Chooses, at run time, which version of each inner loop runs.
//!
//! The only unsafe step is calling a function that needs AVX-512, which [`Cpu::has_avx512`] allows.
#![allow(unsafe_code)]

use std::ops::Range;

use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, VECTOR};
use super::lookups::Lookups;
use super::plan::Plan;
use super::portable;
use super::prefetch::Backlog;
use crate::fragments::{FragmentIndex, Head, SlotSet};

#[derive(Clone, Copy)]
pub(crate) struct Cpu {
    #[cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]
    has_avx512: bool,
}

macro_rules! dispatch {
    ($(fn $name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        #[inline]
        pub(super) fn $name(self, $($argument: $kind),*) -> $result {
            #[cfg(target_arch = "x86_64")]
            if self.has_avx512 {
                // SAFETY: `detect` found the instructions.
                return unsafe { super::avx512::$name($($argument),*) };
            }
            portable::$name($($argument),*)
        }
    )*};
}

impl Cpu {
    pub const PORTABLE: Cpu = Cpu { has_avx512: false };

    /// The widest instructions that this processor has, unless `SPECTRAMESH_PORTABLE` is set.
    pub fn detect() -> Cpu {
        #[cfg(target_arch = "x86_64")]
        if super::avx512::is_available() && std::env::var_os("SPECTRAMESH_PORTABLE").is_none() {
            return Cpu { has_avx512: true };
        }
        Cpu::PORTABLE
    }

    dispatch! {
        fn load(lookups: &mut Lookups, query: &Peaks, tolerance: FragmentTolerance) -> ();
        fn make_plan(plan: &mut Plan, index: FragmentIndex<'_>, lookups: &Lookups, backlog: &mut Backlog) -> ();
        fn accumulate(
            index: FragmentIndex<'_>,
            query: (&Lookups, &Plan),
            least: u32,
            bounds: &mut Bounds,
            backlog: &mut Backlog
        ) -> u64;
        fn confine(
            bounds: &mut Bounds,
            vectors: u64,
            window: (&Head, Range<usize>),
            sampled: &SlotSet,
            samples: &mut [u32; VECTOR]
        ) -> ();
        fn passing(bounds: &Bounds, least: u32) -> SlotSet;
        fn highest(bounds: &Bounds, slots: Range<usize>) -> u32;
    }
}

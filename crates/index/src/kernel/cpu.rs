//! Chooses, at run time, which version of each inner loop runs.
//!
//! The only unsafe step is calling a function that needs more instructions, which a [`Cpu`] allows.
#![allow(unsafe_code)]

use std::ops::Range;

use spectra::{FragmentTolerance, Peaks};

use super::bounds::{Bounds, VECTOR};
use super::lookups::Lookups;
use super::plan::Plan;
use super::portable;
use crate::Simd;
use crate::fragments::{FragmentIndex, Head, SlotSet};
use crate::prefetch::Backlog;

/// Instructions that this processor is known to have.
#[derive(Clone, Copy, Debug)]
pub(super) struct Cpu(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

macro_rules! dispatch {
    ($(fn $name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        #[inline]
        pub(super) fn $name(self, $($argument: $kind),*) -> $result {
            match self.0 {
                Instructions::Portable => portable::$name($($argument),*),
                #[cfg(target_arch = "x86_64")]
                // SAFETY: `up_to` found the instructions.
                Instructions::Avx2 => unsafe { super::avx2::$name($($argument),*) },
                #[cfg(target_arch = "x86_64")]
                // SAFETY: `up_to` found the instructions.
                Instructions::Avx512 => unsafe { super::avx512::$name($($argument),*) },
            }
        }
    )*};
}

impl Cpu {
    pub fn up_to(limit: Simd) -> Cpu {
        #[cfg(target_arch = "x86_64")]
        if limit >= Simd::Avx512 && super::avx512::is_available() {
            return Cpu(Instructions::Avx512);
        } else if limit >= Simd::Avx2 && super::avx2::is_available() {
            return Cpu(Instructions::Avx2);
        }
        let _ = limit;
        Cpu(Instructions::Portable)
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
        fn passing(bounds: &Bounds, vectors: u64, least: u32) -> SlotSet;
        fn highest(bounds: &Bounds, slots: Range<usize>) -> u32;
    }
}

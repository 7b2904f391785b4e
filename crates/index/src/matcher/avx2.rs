//! The portable matcher, compiled again for processors with AVX2.
//!
//! The only unsafe step is calling a function that needs these instructions, which a [`Table`]
//! proves by existing.

#![allow(unsafe_code)]

use spectra::{FragmentTolerance, PackedQuery};

use super::reach::Reach;
use super::{Sifted, portable};
use crate::row::Row;

pub(super) struct Table(portable::Table);

impl Table {
    pub fn detect() -> Option<Table> {
        let is_supported = is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        is_supported.then(|| Table(portable::Table::default()))
    }

    #[inline]
    pub fn load(
        &mut self,
        reach: &mut Reach,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        // SAFETY: `detect` found the instructions.
        unsafe {
            widely(
                #[inline(always)]
                || self.0.load(reach, query, tolerance),
            )
        }
    }

    #[inline]
    pub fn sift(&self, rows: &[Row], scale: f32, at_least: u32, meanwhile: impl FnMut()) -> Sifted {
        // SAFETY: `detect` found the instructions.
        unsafe {
            widely(
                #[inline(always)]
                || self.0.sift(rows, scale, at_least, meanwhile),
            )
        }
    }

    #[inline]
    pub fn pair_up(&self, reach: &Reach, row: &Row) -> (u32, u32) {
        // SAFETY: `detect` found the instructions.
        unsafe {
            widely(
                #[inline(always)]
                || self.0.pair_up(reach, row),
            )
        }
    }
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn widely<T>(work: impl FnOnce() -> T) -> T {
    work()
}

//! One query against many rows: a ceiling for each, and the exact score of the few that need it.
//!
//! The ceiling gives each library peak the heaviest query peak that could reach its cell. The
//! greedy score uses each library peak at most once, so it cannot be higher. Unrelated spectra
//! share only two or three peaks, so the ceiling is seldom much above the score.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
mod reach;
mod sieve;
#[cfg(test)]
mod tests;

use std::ops::Range;

use spectra::score::{self, Match};
use spectra::{FragmentTolerance, PackedQuery};

use crate::Simd;
use crate::row::Row;
use reach::Reach;
pub(crate) use reach::bits;
use sieve::{LANES, lanes_at};
pub(crate) use sieve::{Rows, SIEVE_ROWS, Sieve};

/// Holds one query at a time. It gives the same scores on every processor.
pub(crate) struct Scorer {
    reach: Reach,
    /// Turns a dot product over the root of a row's norm into millionths, erring upwards.
    scale: f32,
    lookup: Lookup,
}

#[allow(clippy::large_enum_variant, reason = "a scorer is made once, and the tables are hot")]
enum Lookup {
    Portable(portable::Table),
    #[cfg(target_arch = "x86_64")]
    Avx2(avx2::Tables),
    #[cfg(target_arch = "x86_64")]
    Avx512(avx512::Tables),
}

impl Scorer {
    pub fn up_to(limit: Simd) -> Scorer {
        #[cfg(target_arch = "x86_64")]
        if limit >= Simd::Avx512
            && let Some(tables) = avx512::Tables::detect()
        {
            return Scorer::with(Lookup::Avx512(tables));
        } else if limit >= Simd::Avx2
            && let Some(tables) = avx2::Tables::detect()
        {
            return Scorer::with(Lookup::Avx2(tables));
        }
        let _ = limit;
        Scorer::with(Lookup::Portable(portable::Table::default()))
    }

    fn with(lookup: Lookup) -> Scorer {
        Scorer { reach: Reach::default(), scale: 0.0, lookup }
    }

    #[inline]
    pub fn load(&mut self, query: PackedQuery<'_>, tolerance: FragmentTolerance) {
        match &mut self.lookup {
            Lookup::Portable(table) => table.load(&mut self.reach, query, tolerance),
            #[cfg(target_arch = "x86_64")]
            Lookup::Avx2(tables) => tables.load(&mut self.reach, query, tolerance),
            #[cfg(target_arch = "x86_64")]
            Lookup::Avx512(tables) => tables.load(&mut self.reach, query, tolerance),
        }
        // One part in 10,000 covers 32-bit arithmetic.
        self.scale = 1_000_100.0 / (self.reach.squared_norm.max(1) as f32).sqrt();
    }

    /// Bounds the query's `own` rows. `meanwhile` is called once for every two, to spread
    /// requests to memory among the arithmetic.
    #[inline]
    pub fn bound(
        &self,
        sieve: &mut Sieve,
        rows: &Rows<'_>,
        own: Range<usize>,
        at_least: u32,
        meanwhile: impl FnMut(),
    ) {
        for first in own.clone().step_by(LANES) {
            *lanes_at(&mut sieve.scales, first) = [self.scale; LANES];
            *lanes_at(&mut sieve.thresholds, first) = [at_least as f32; LANES];
        }
        match &self.lookup {
            Lookup::Portable(table) => table.bound(sieve, rows, own, meanwhile),
            #[cfg(target_arch = "x86_64")]
            Lookup::Avx2(tables) => tables.bound(sieve, rows, own, meanwhile),
            #[cfg(target_arch = "x86_64")]
            Lookup::Avx512(tables) => tables.bound(sieve, rows, own, meanwhile),
        }
    }

    /// The same as [`score::cosine`].
    #[inline]
    pub fn score(&self, row: &Row) -> Match {
        let (dot, pairs) = match &self.lookup {
            _ if row.is_outsize() => self.reach.pair_up(row, (1 << row.len()) - 1),
            Lookup::Portable(table) => table.pair_up(&self.reach, row),
            #[cfg(target_arch = "x86_64")]
            Lookup::Avx2(tables) => tables.pair_up(&self.reach, row),
            #[cfg(target_arch = "x86_64")]
            Lookup::Avx512(tables) => tables.pair_up(&self.reach, row),
        };
        if pairs == 0 {
            return Match::default();
        }
        let millionths = score::millionths(dot, self.reach.squared_norm, row.squared_norm());
        Match { millionths, matched_peaks: pairs as u8 }
    }
}

/// A constant of 64 lanes, each a function of its number.
#[cfg(target_arch = "x86_64")]
macro_rules! lanes {
    ($lane:ty, |$number:ident| $value:expr) => {
        bytemuck::cast(
            const {
                let mut lanes: [$lane; 64] = [0; 64];
                let mut $number = 0;
                while $number < 64 {
                    lanes[$number] = ($value) as $lane;
                    $number += 1;
                }
                lanes
            },
        )
    };
}
#[cfg(target_arch = "x86_64")]
use lanes;

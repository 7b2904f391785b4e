//! What a search asks for, resolved once at the gateway.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::round;

/// The mass between two isotope peaks, in the units of a precursor key.
const ISOTOPE_STEP: f64 = 100_335.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum PrecursorTolerance {
    Ppm(f64),
    Da(f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FragmentTolerance {
    Ppm(f64),
    Da(f64),
}

impl FragmentTolerance {
    /// How far from a query peak at `position` a library peak may lie.
    #[inline]
    pub fn reach(self, position: u32) -> u32 {
        match self {
            FragmentTolerance::Ppm(ppm) => (f64::from(position) * ppm / 1e6 + 0.5) as u32,
            FragmentTolerance::Da(da) => (da * 1000.0 + 0.5) as u32,
        }
    }
}

/// What may appear only once among a spectrum's hits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distinct {
    Peptide,
    Spectrum,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchOptions {
    pub k: u16,
    pub distinct: Distinct,
    pub precursor: PrecursorTolerance,
    pub isotope_errors: SmallVec<[i8; 16]>,
    pub fragment: FragmentTolerance,
    /// The lowest score of a hit, in millionths; at least 1.
    pub floor: u32,
}

/// The options of a search that names none.
impl Default for SearchOptions {
    fn default() -> Self {
        SearchOptions {
            k: 10,
            distinct: Distinct::Peptide,
            precursor: PrecursorTolerance::Ppm(20.0),
            isotope_errors: smallvec![0],
            fragment: FragmentTolerance::Da(0.02),
            floor: 1,
        }
    }
}

impl SearchOptions {
    /// The `floor` that stands for a `min_score`.
    pub fn floor_of(min_score: f64) -> u32 {
        (round(min_score * 1e6) as u32).max(1)
    }

    /// Whether this is a standard search, which is all that a guarded lab answers.
    pub fn is_standard(&self) -> bool {
        self.k <= 10
            && self.distinct == Distinct::Peptide
            && self.isotope_errors.iter().all(|error| (0..=2).contains(error))
            && self.has_standard_tolerances()
    }

    pub fn has_standard_tolerances(&self) -> bool {
        [5.0, 10.0, 20.0].map(PrecursorTolerance::Ppm).contains(&self.precursor)
            && ([0.02, 0.05, 0.5].map(FragmentTolerance::Da).contains(&self.fragment)
                || self.fragment == FragmentTolerance::Ppm(20.0))
    }

    /// The keys that make a library spectrum of `charge` a candidate for a query at `key`: one
    /// window for each isotope error. Windows may overlap.
    #[inline]
    pub fn windows(&self, key: u32, charge: u8) -> impl Iterator<Item = RangeInclusive<u32>> + '_ {
        let width = match self.precursor {
            PrecursorTolerance::Ppm(ppm) => round(f64::from(key) * ppm / 1e6),
            PrecursorTolerance::Da(da) => round(da * 100_000.0),
        };
        self.isotope_errors.iter().filter_map(move |&error| {
            let centre =
                f64::from(key) - round(f64::from(error) * ISOTOPE_STEP / f64::from(charge));
            // The casts saturate, which cuts a window to the keys that exist.
            (centre + width >= 0.0).then_some((centre - width) as u32..=(centre + width) as u32)
        })
    }
}

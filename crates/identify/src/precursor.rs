//! Whether a match explains the precursor's mass.
//!
//! A wide precursor window lets a modified peptide find its unmodified form, with which it shares
//! half of its ions. That is a good similarity and a wrong identification, and no decoy models it.

use api::{Hit, PeptideMatch};
use spectra::FragmentTolerance;

use crate::evidence::ISOTOPE_STEP;
use crate::ions::position_of;

/// An ion trap needs a fragment tolerance above this, and other analysers one below it.
const COARSE_DA: f64 = 0.2;
/// More than a badly calibrated analyser errs by, and less than a deamidation of a peptide of 9 kDa.
const MOST_ERROR_PPM: f64 = 100.0;
/// An ion trap may report any place in the isotope envelope. This is of the neutral mass.
const MOST_ERROR_IN_TRAP_DA: f64 = 4.0;

/// Whether this is a tolerance for an ion trap.
pub fn is_coarse(tolerance: FragmentTolerance) -> bool {
    matches!(tolerance, FragmentTolerance::Da(da) if da > COARSE_DA)
}

/// Whether the precursor is the peptide's or the library spectrum's, but for an error of
/// measurement. The width of the search says nothing about that error, but `fragment` does.
pub(crate) fn is_explained(
    precursor_mz: f64,
    (found, hit): (&PeptideMatch, &Hit),
    fragment: FragmentTolerance,
    isotope_errors: &[i8],
) -> bool {
    let charge = f64::from(found.charge);
    let most_error = most_error(precursor_mz, charge, fragment);
    isotope_errors.iter().any(|&isotope| {
        let monoisotopic = precursor_mz - f64::from(isotope) * ISOTOPE_STEP / charge;
        let is_near = |mz: f64| (monoisotopic - mz).abs() <= most_error;
        is_near(found.calculated_mz) || is_near(hit.precursor_mz)
    })
}

/// By how much m/z the measurement of a precursor may err.
pub(crate) fn most_error(precursor_mz: f64, charge: f64, fragment: FragmentTolerance) -> f64 {
    if is_coarse(fragment) {
        return MOST_ERROR_IN_TRAP_DA / charge;
    }
    let of_fragments = f64::from(fragment.reach(position_of(precursor_mz))) / 1000.0;
    of_fragments.max(precursor_mz * MOST_ERROR_PPM / 1e6)
}

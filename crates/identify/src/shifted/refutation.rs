//! Whether a spectrum's own ions contradict a shift.
//!
//! A wrong isotope peak or an adduct changes the precursor's mass and leaves the fragments alone.
//! Near 0, 1 and 2 Da many changes have that mass, and some peak always passes for a shifted ion.

use super::explanation::Residue;
use super::fit::{Fit, SATELLITES, changes_of, ladder};
use super::fragments::{Fragments, ISOTOPE_TOLERANCE, most_isotope_ratio};
use crate::ions::{PROTON, fragment_charges};

/// Unless more of the ions that hold the site have the shift than lack it. Their intensities break a tie.
pub(super) fn is_refuted(fit: &Fit, peptide: &[Residue], fragments: &Fragments) -> bool {
    let (prefixes, mass) = ladder(peptide);
    let (b_ions, y_ions) = (&prefixes[fit.sites.1..], &prefixes[..fit.sites.0]);
    let holders = b_ions.iter().copied().chain(y_ions.iter().map(|b| mass - b));
    let charges = fragment_charges(fragments.charge);
    let votes = holders
        .flat_map(|ion| charges.iter().map(move |&charge| vote(ion, fit.shift, charge, fragments)));
    let lead = votes.flatten().fold((0.0, 0.0), |sum, it| (sum.0 + it.signum(), sum.1 + it));
    // An added last residue is easily lost, which leaves all the ions of the library's peptide.
    lead <= (0.0, 0.0)
        && !changes_of(fit, peptide, fragments).iter().any(|(site, it)| it.adds_last_residue(*site))
}

/// The intensity of the ion of this `mass` if it has the `shift`, and minus that if it lacks it.
fn vote(mass: f64, shift: f64, charge: f64, fragments: &Fragments) -> Option<f64> {
    let (mz, step) = (mass / charge + PROTON, shift / charge);
    let tolerances_apart = step.abs() / fragments.tolerance_at(mz);
    match [mz, mz + step].map(|it| fragments.peak_near(it)) {
        [None, None] => None,
        [None, Some(moved)] => Some(moved.1),
        // One peak may be within reach of both places.
        [Some(_), Some(_)] if tolerances_apart <= 1.0 => None,
        [Some(plain), Some(moved)]
            if tolerances_apart < 2.0 && (moved.0 - mz - step).abs() < (plain.0 - mz).abs() =>
        {
            Some(moved.1)
        }
        [Some(plain), Some(moved)] if is_satellite(plain, moved, charge) => Some(moved.1),
        // Beside an unshifted ion, the other peak may be its isotope peak or a loss.
        [Some(plain), _] => Some(-plain.1),
    }
}

/// Whether `peak` has the place and the height of an isotope peak or a loss of `ion`.
fn is_satellite(peak: (f64, f64), ion: (f64, f64), charge: f64) -> bool {
    let distance = peak.0 - ion.0;
    let most = if distance > 0.0 { most_isotope_ratio(ion.0 * charge) } else { 1.0 };
    let is_there = |it: &f64| *it != 0.0 && (distance - it / charge).abs() <= ISOTOPE_TOLERANCE;
    peak.1 <= most * ion.1 && SATELLITES.iter().any(is_there)
}

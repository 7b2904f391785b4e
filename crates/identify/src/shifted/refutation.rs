//! Whether a spectrum's own ions contradict a shift.
//!
//! A wrong isotope peak or an adduct changes the precursor's mass and leaves the fragments alone.
//! Near 0, 1 and 2 Da many changes have that mass, and some peak always passes for a shifted ion.

use super::explanation::Residue;
use super::fit::{Fit, changes_of, ladder};
use super::fragments::Fragments;
use crate::ions::PROTON;

/// Unless more of the ions that hold the site have the shift than lack it. Their intensities break a tie.
pub(super) fn is_refuted(fit: &Fit, peptide: &[Residue], fragments: &Fragments) -> bool {
    let (prefixes, mass) = ladder(peptide);
    let (b_ions, y_ions) = (&prefixes[fit.sites.1..], &prefixes[..fit.sites.0]);
    let holders = b_ions.iter().copied().chain(y_ions.iter().map(|b| mass - b));
    let charges: &[f64] = if fragments.charge >= 3 { &[1.0, 2.0] } else { &[1.0] };
    let votes = holders.flat_map(|ion| {
        charges.iter().map(move |z| vote(ion / z + PROTON, fit.shift / z, fragments))
    });
    let lead = votes.flatten().fold((0.0, 0.0), |sum, it| (sum.0 + it.signum(), sum.1 + it));
    // An added last residue is easily lost, which leaves all the ions of the library's peptide.
    lead <= (0.0, 0.0)
        && !changes_of(fit, peptide, fragments).iter().any(|(site, it)| it.adds_last_residue(*site))
}

/// The intensity of the ion of this `mz` if it has moved by `step`, and minus that if it has stayed.
fn vote(mz: f64, step: f64, fragments: &Fragments) -> Option<f64> {
    let tolerances_apart = step.abs() / fragments.tolerance_at(mz);
    match [mz, mz + step].map(|it| fragments.peak_near(it)) {
        [None, None] => None,
        [None, Some(moved)] => Some(moved.1),
        // One peak may be within reach of both places.
        [Some(_), Some(_)] if tolerances_apart <= 1.0 => None,
        [Some(plain), Some(moved)] if tolerances_apart < 2.0 && moved.0 < plain.0 => Some(moved.1),
        // Beside an unshifted ion, the other peak may be its isotope peak or a loss.
        [Some(plain), _] => Some(-plain.1),
    }
}

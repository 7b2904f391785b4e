//! Whether the ions say which residue has changed, and by how much.
//!
//! Where they do not, a fit takes the change that is most common. That is right about half the time.

use super::explanation::{Residue, explanations};
use super::fit::{ladder, support_of};
use super::fragments::Fragments;
use crate::evidence::ISOTOPE_STEP;
use crate::variant::SAME_MASS;

/// What the bonds must earn beyond any other reading. Any ion of a bond that the other leaves
/// unseen is enough, and a weak second ion of a bond is not.
const LEAST_LEAD: f64 = 0.6;

/// Whether the ions prefer `mass` at `site` to every other change that fits the precursor on some
/// isotope peak. A mass that no change explains could be on any residue.
pub(super) fn is_decided(
    (site, mass): (usize, f64),
    is_explained: bool,
    peptide: &[Residue],
    fragments: &Fragments,
) -> bool {
    let (own_earned, own_weight) = support_of(site, mass, peptide, fragments);
    let is_rival = |(other, its_mass): (usize, f64)| {
        // A bond earns most by its y ion, but a faint one must not overrule a strong b ion.
        let (earned, weight) = support_of(other, its_mass, peptide, fragments);
        (other != site || (its_mass - mass).abs() > SAME_MASS)
            && (earned > own_earned - LEAST_LEAD || weight >= own_weight)
    };
    let excess = fragments.mass - ladder(peptide).1;
    let mut readings = (0..peptide.len()).flat_map(|other| {
        let changes = fragments.isotope_errors.iter().flat_map(move |&isotope| {
            let shift = excess - f64::from(isotope) * ISOTOPE_STEP;
            explanations(peptide, other, shift, fragments.mass_tolerance)
        });
        changes.map(|it| it.mass).chain((!is_explained).then_some(mass)).map(move |it| (other, it))
    });
    !readings.any(is_rival)
}

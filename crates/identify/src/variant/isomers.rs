//! Isomers of a match that differ from it in two residues, or have two in the place of one.
//! `journal/bugs/K17-isomers-that-ions-tell-apart-are-confident.md` has the measurements.

use formats::Composition;
use spectra::Peaks;

use super::{
    Comparison, LEAD_OF_TWO_SUBSTITUTIONS, MOST_BONDS_BETWEEN, RESIDUE_MASSES, USUAL_LEAD,
    is_residue,
};
use crate::ions::{PROTON, WATER, fragment_charges, has_peak};

impl Comparison<'_> {
    /// The first of `residues` gains what a later one loses, as from VT to SL, or from VEF to FEV.
    /// The ions of the bonds between them move, and none of those bonds may favour the match.
    pub(super) fn two_replacements_lead(&self, residues: &[(usize, f64)], scored: &Peaks) -> bool {
        let (first, old) = residues[0];
        let most_votes = self.ions_of(first).map(|ion| if ion.has_peak { -1 } else { 1 });
        if most_votes.sum::<i32>() <= 0 {
            return false;
        }
        RESIDUE_MASSES.iter().map(|new| new - old).any(|mass| {
            let mut lead = 0;
            for (bond, &(place, later)) in (first..).zip(&residues[1..]).take(MOST_BONDS_BETWEEN) {
                let votes = (self.ions_of(bond))
                    .map(|ion| self.vote(ion, if ion.is_b { mass } else { -mass }, self.isotope))
                    .sum::<i32>();
                if votes < 0 || place != bond + 1 {
                    return false;
                }
                lead += votes;
                let is_enough = match bond == first {
                    true => lead >= USUAL_LEAD || lead > 0 && self.has_moved_y(bond, mass, scored),
                    false => lead >= LEAD_OF_TWO_SUBSTITUTIONS,
                };
                if is_enough && is_residue(later - mass) {
                    return true;
                }
                // Labs choose the labels, so one with no ions must not take long.
                if lead == 0 && bond > first {
                    return false;
                }
            }
            false
        })
    }

    /// Most bonds show only their y ion. So that one decides, if it is among the `scored` peaks
    /// without `mass`, and the match has no ion of the bond.
    fn has_moved_y(&self, bond: usize, mass: f64, scored: &Peaks) -> bool {
        let is_scored = |mz| has_peak(scored.positions(), mz * self.calibration, self.tolerance);
        self.ions_of(bond).all(|ion| !ion.has_peak)
            && self.ions_of(bond).any(|ion| {
                !ion.is_b
                    && ion.charge == 1.0
                    && self.vote(ion, -mass, self.isotope) > 0
                    && is_scored(ion.mz - mass)
            })
    }

    /// Two residues weigh as much as one of `residues`, as AG does as Q. Only the ions of the bond
    /// between them tell.
    pub(super) fn a_split_leads(
        &self,
        peptide: &Composition,
        residues: &[(usize, f64)],
        charge: u8,
    ) -> bool {
        let Some(masses) = peptide.residue_masses().into_iter().collect::<Option<Vec<_>>>() else {
            return false;
        };
        let whole = masses.iter().sum::<f64>() + WATER;
        let is_new = |mz: &f64| self.distance(*mz).is_finite() && !self.is_ion(*mz);
        residues.iter().any(|&(place, old)| {
            RESIDUE_MASSES.iter().filter(|&&part| part < old && is_residue(old - part)).any(
                |part| {
                    let b = masses[..place].iter().sum::<f64>() + part;
                    let at_charge =
                        |charge: &f64| [b, whole - b].map(|mass| mass / charge + PROTON);
                    let ions = fragment_charges(charge).iter().flat_map(at_charge);
                    ions.filter(is_new).count() as i32 >= USUAL_LEAD
                },
            )
        })
    }
}

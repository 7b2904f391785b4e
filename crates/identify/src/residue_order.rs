//! Which residues of a match could be in another order.
//!
//! Two neighbours can change places unnoticed unless an ion shows the bond between them. A library
//! that holds only one of the two orders offers no rival, so the margin cannot tell. A bond is proven
//! by a peak that has no other explanation, unless an isomer's ions there are as high.
//! `journal/unproven-order.md` has the measurements.

use api::PeptideMatch;
use spectra::FragmentTolerance;

use crate::evidence::ISOTOPE_STEP;
use crate::ions;
use crate::trusted_peaks::TrustedPeaks;
use crate::variant::{MOST_BONDS_BETWEEN, RESIDUE_MASSES, is_residue};

/// The bare sequence in ProForma's notation for an unknown order, as in `(?LV)NELTEFAK`.
/// `None` if every order is proven.
pub(crate) fn unproven(
    peaks: &TrustedPeaks,
    found: &PeptideMatch,
    tolerance: FragmentTolerance,
) -> Option<String> {
    let peptide = ions::composition_of(&found.peptide)?;
    let masses = peptide.residue_masses();
    let mut ladder = Ladder {
        peaks,
        tolerance,
        bonds: vec![Vec::new(); masses.len().saturating_sub(1)],
        positions: Vec::new(),
    };
    ions::for_each_ion(&peptide, found.charge, |bond, is_b, charge, mz| {
        ladder.bonds[bond].push(Ion { is_b, charge, mz });
        ladder.positions.push(ions::position_of(mz));
    });
    ladder.positions.sort_unstable();

    let proven = ladder.proven_bonds(&masses);
    let ends = (1..=masses.len()).filter(|end| proven.get(end - 1) != Some(&false));
    let (mut text, mut start) = (String::new(), 0);
    for end in ends {
        let residues = &peptide.sequence[start..end];
        if masses[start..end].iter().all(|mass| *mass == masses[start]) {
            text.push_str(residues);
        } else {
            text.extend(["(?", residues, ")"]);
        }
        start = end;
    }
    (text != peptide.sequence).then_some(text)
}

#[derive(Clone, Copy)]
struct Ion {
    is_b: bool,
    charge: f64,
    mz: f64,
}

/// A match's b and y ions, beside its spectrum.
struct Ladder<'a> {
    peaks: &'a TrustedPeaks,
    tolerance: FragmentTolerance,
    bonds: Vec<Vec<Ion>>,
    /// Those of all the ions, sorted.
    positions: Vec<u32>,
}

impl Ladder<'_> {
    fn proven_bonds(&self, masses: &[Option<f64>]) -> Vec<bool> {
        let support = Vec::from_iter(self.bonds.iter().map(|ions| self.support(ions)));
        let mut proven = Vec::from_iter(support.iter().map(|&height| height > 0.0));
        for (first, old) in masses.iter().enumerate().take(support.len()) {
            let bonds = first..support.len().min(first + MOST_BONDS_BETWEEN);
            // Labs choose the labels, so one with few ions must not take long.
            let Some(old) = old.filter(|_| proven[bonds.clone()].contains(&true)) else { continue };
            // In the isomer, the first residue gains what a later one loses.
            for gain in RESIDUE_MASSES.iter().map(|new| new - old) {
                let mut is_seen = false;
                for bond in bonds.clone() {
                    let rival = self.support_of_isomer(&self.bonds[bond], gain);
                    is_seen |= rival > 0.0;
                    if rival < support[bond] || !is_seen && bond > first {
                        break;
                    }
                    if is_seen && masses[bond + 1].is_some_and(|later| is_residue(later - gain)) {
                        proven[first..=bond].fill(false);
                    }
                }
            }
        }
        proven
    }

    /// The heights of those `ions` whose peak is no other ion, and no isotope of a higher peak.
    fn support(&self, ions: &[Ion]) -> f32 {
        let height = |&Ion { charge, mz, .. }: &Ion| {
            let own = self.height_at(mz);
            let is_sure =
                self.ions_at(mz) == 1 && own >= self.height_at(mz - ISOTOPE_STEP / charge);
            is_sure.then_some(own)
        };
        ions.iter().filter_map(height).sum()
    }

    /// The heights of the peaks that `ions` would explain anew, if the part before their bond had
    /// gained this mass from the part after it.
    fn support_of_isomer(&self, ions: &[Ion], gain: f64) -> f32 {
        let moved =
            ions.iter().map(|ion| ion.mz + if ion.is_b { gain } else { -gain } / ion.charge);
        let found = moved.map(|mz| (mz, self.height_at(mz)));
        found.filter(|&(mz, height)| height > 0.0 && self.ions_at(mz) == 0).map(|it| it.1).sum()
    }

    fn height_at(&self, mz: f64) -> f32 {
        self.peaks.height_at(mz, self.tolerance)
    }

    fn ions_at(&self, mz: f64) -> usize {
        ions::places_near(&self.positions, mz, self.tolerance).len()
    }
}

//! The b and y ions of a peptide, and which of them a spectrum shows.

use std::ops::Range;

use formats::Composition;
use spectra::FragmentTolerance;

pub(crate) const PROTON: f64 = 1.007_276_467;
pub(crate) const WATER: f64 = 18.010_564_684;
/// Labs choose the labels, and a gateway weighs 2,000 of them just before a deadline.
const MAX_RESIDUES: usize = 256;
const MAX_MODIFICATIONS: usize = 32;

/// `None` if a hit's label cannot be read, or is too large to weigh.
pub(crate) fn composition_of(label: &str) -> Option<Composition> {
    let parts = Composition::within(label, MAX_MODIFICATIONS).ok()?;
    (parts.sequence.len() <= MAX_RESIDUES).then_some(parts)
}

/// Whether a hit's label has no known residue, as `X[INFO:17]`. Labs no longer take such entries.
pub fn names_no_peptide(label: &str) -> bool {
    // Nearly all labels need no second parsing.
    label.contains(['B', 'J', 'X', 'Z'])
        && composition_of(label).is_some_and(|it| !it.has_known_residue())
}

/// The mass of a precursor without its protons.
pub fn neutral_mass(mz: f64, charge: u8) -> f64 {
    (mz - PROTON) * f64::from(charge)
}

/// `None` if some modification's mass or some residue is unknown.
pub(crate) fn precursor_mz(peptide: &Composition, charge: u8) -> Option<f64> {
    let unplaced = peptide.modifications.iter().filter(|each| each.position.is_none());
    let parts = peptide.residue_masses().into_iter().chain(unplaced.map(|each| each.mass));
    Some((parts.sum::<Option<f64>>()? + WATER) / f64::from(charge) + PROTON)
}

/// For each bond of the peptide, how many of the ions that its breaking gives are at `positions`,
/// which are sorted and in units of 0.001 m/z.
pub(crate) fn found_at_each_bond(
    peptide: &Composition,
    precursor_charge: u8,
    positions: &[u32],
    tolerance: FragmentTolerance,
) -> Vec<u32> {
    let mut counts = vec![0; peptide.sequence.len().saturating_sub(1)];
    for_each_ion(peptide, precursor_charge, |bond, _, _, mz| {
        counts[bond] += u32::from(has_peak(positions, mz, tolerance));
    });
    counts
}

/// From a precursor's charge of 3, doubly charged ions count too.
pub(crate) fn fragment_charges(precursor_charge: u8) -> &'static [f64] {
    if precursor_charge >= 3 { &[1.0, 2.0] } else { &[1.0] }
}

/// Gives each ion's bond, whether it is a b ion, its charge and its m/z.
pub(crate) fn for_each_ion(
    peptide: &Composition,
    precursor_charge: u8,
    mut visit: impl FnMut(usize, bool, f64, f64),
) {
    let charges = fragment_charges(precursor_charge);
    let mut visit_all = |bond, is_b, mass: f64| {
        charges.iter().for_each(|&charge| visit(bond, is_b, charge, mass / charge + PROTON));
    };
    let residues = peptide.residue_masses();
    let bonds = 0..residues.len().saturating_sub(1);
    // Each series ends at the first residue of unknown mass.
    let (mut b, mut y) = (0.0, WATER);
    for (bond, residue) in bonds.clone().zip(residues.iter().map_while(|mass| *mass)) {
        b += residue;
        visit_all(bond, true, b);
    }
    for (bond, residue) in bonds.rev().zip(residues.iter().rev().map_while(|mass| *mass)) {
        y += residue;
        visit_all(bond, false, y);
    }
}

pub(crate) fn position_of(mz: f64) -> u32 {
    spectra::round(mz * 1000.0) as u32
}

pub(crate) fn has_peak(positions: &[u32], mz: f64, tolerance: FragmentTolerance) -> bool {
    !places_near(positions, mz, tolerance).is_empty()
}

/// The places of those sorted `positions` that lie within the tolerance.
pub(crate) fn places_near(
    positions: &[u32],
    mz: f64,
    tolerance: FragmentTolerance,
) -> Range<usize> {
    let position = position_of(mz);
    let reach = tolerance.reach(position);
    let first = positions.partition_point(|&peak| peak < position.saturating_sub(reach));
    let near =
        positions[first..].iter().take_while(|&&peak| peak <= position.saturating_add(reach));
    first..first + near.count()
}

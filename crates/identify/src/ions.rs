//! The b and y ions of a peptide, and which of them a spectrum shows.

use formats::Composition;
use spectra::FragmentTolerance;

pub(crate) const PROTON: f64 = 1.007_276_467;
const WATER: f64 = 18.010_564_684;
/// Labs choose the labels, and a gateway weighs 2,000 of them just before a deadline.
const MAX_RESIDUES: usize = 256;
const MAX_MODIFICATIONS: usize = 32;

/// `None` if a hit's label cannot be read, or is too large to weigh.
pub(crate) fn composition_of(label: &str) -> Option<Composition> {
    let parts = Composition::within(label, MAX_MODIFICATIONS).ok()?;
    (parts.sequence.len() <= MAX_RESIDUES).then_some(parts)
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
/// which are sorted and in units of 0.001 m/z. From a charge of 3, doubly charged ions count too.
pub(crate) fn found_at_each_bond(
    peptide: &Composition,
    precursor_charge: u8,
    positions: &[u32],
    tolerance: FragmentTolerance,
) -> Vec<u32> {
    let charges: &[f64] = if precursor_charge >= 3 { &[1.0, 2.0] } else { &[1.0] };
    let found = |mass: f64| {
        let is_found = |charge: &&f64| has_peak(positions, mass / *charge + PROTON, tolerance);
        charges.iter().filter(is_found).count() as u32
    };
    let residues = peptide.residue_masses();
    let mut counts = vec![0; residues.len().saturating_sub(1)];
    // Each series ends at the first residue of unknown mass.
    let (mut b, mut y) = (0.0, WATER);
    for (count, residue) in counts.iter_mut().zip(residues.iter().map_while(|mass| *mass)) {
        b += residue;
        *count += found(b);
    }
    let backwards = residues.iter().rev().map_while(|mass| *mass);
    for (count, residue) in counts.iter_mut().rev().zip(backwards) {
        y += residue;
        *count += found(y);
    }
    counts
}

pub(crate) fn position_of(mz: f64) -> u32 {
    spectra::round(mz * 1000.0) as u32
}

fn has_peak(positions: &[u32], mz: f64, tolerance: FragmentTolerance) -> bool {
    let position = position_of(mz);
    let reach = tolerance.reach(position);
    let first = positions.partition_point(|&peak| peak < position.saturating_sub(reach));
    positions.get(first).is_some_and(|&peak| peak <= position.saturating_add(reach))
}

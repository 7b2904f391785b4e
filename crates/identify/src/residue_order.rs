//! Which residues of a match could be in another order.
//!
//! Two neighbours can change places unnoticed unless an ion shows the bond between them. A library
//! that holds only one of the two orders offers no rival, so the margin cannot tell.

use api::{PeptideMatch, QuerySpectrum};
use spectra::FragmentTolerance;

use crate::ions;

/// More than the score uses, and of any m/z, since y1 and b2 are light. Among many more peaks,
/// noise would prove any bond.
const PEAKS_TRUSTED: usize = 100;
const LEAST_SHARE_OF_BASE: f64 = 0.01;

/// The bare sequence in ProForma's notation for an unknown order, as in `(?LV)NELTEFAK`.
/// `None` if every order is proven.
pub(crate) fn unproven(
    trusted_peaks: &[u32],
    found: &PeptideMatch,
    tolerance: FragmentTolerance,
) -> Option<String> {
    let peptide = ions::composition_of(&found.peptide)?;
    let bonds = ions::found_at_each_bond(&peptide, found.charge, trusted_peaks, tolerance);
    let masses = peptide.residue_masses();
    let ends = (1..=masses.len()).filter(|end| bonds.get(end - 1) != Some(&0));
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

/// The positions of the peaks that can prove a bond, in order.
pub(crate) fn trusted_peaks(query: &QuerySpectrum) -> Vec<u32> {
    let mut peaks: Vec<_> = (query.mz.iter().zip(&query.intensity))
        .filter(|(mz, intensity)| **intensity > 0.0 && (*mz - query.precursor_mz).abs() > 1.5)
        .collect();
    let least = peaks.iter().map(|peak| *peak.1).fold(0.0, f64::max) * LEAST_SHARE_OF_BASE;
    peaks.retain(|peak| *peak.1 >= least);
    peaks.sort_by(|a, b| b.1.total_cmp(a.1));
    let trusted = peaks.iter().take(PEAKS_TRUSTED);
    let mut positions: Vec<_> = trusted.map(|peak| ions::position_of(*peak.0)).collect();
    positions.sort_unstable();
    positions
}

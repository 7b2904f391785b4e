//! A peptide without its modifications, and with I and L alike, since they have the same mass.

use serde::{Deserialize, Serialize};

/// The residues of a peptide in canonical ProForma, with each I written as L.
///
/// ```
/// let residues = spectramesh_spectra::residues(b"[Acetyl]-YIC[Label:13C(6)[N]]K");
/// assert!(residues.eq(*b"YLCK"));
/// ```
pub fn residues(peptide: &[u8]) -> impl Iterator<Item = u8> {
    let mut depth = 0u32;
    peptide.iter().filter_map(move |&letter| {
        match letter {
            b'[' => depth += 1,
            b']' => depth = depth.saturating_sub(1),
            b'I' if depth == 0 => return Some(b'L'),
            b'A'..=b'Z' if depth == 0 => return Some(letter),
            _ => {}
        }
        None
    })
}

/// A hash of a peptide's [`residues`], which is the same on every machine.
///
/// Two sequences may have one key, though hardly ever by chance. So whoever shows a result
/// compares the residues themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SequenceKey(pub u64);

impl SequenceKey {
    pub fn of(peptide: &[u8]) -> SequenceKey {
        const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
        let mix = |hash: u64, word: u64| {
            let product = (hash ^ word).wrapping_mul(ODD);
            product ^ product >> 32
        };
        SequenceKey(mix(residues(peptide).map(u64::from).fold(ODD, mix), 0))
    }
}

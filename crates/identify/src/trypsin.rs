//! Where trypsin cuts.

pub(crate) fn follows_a_site(chain: &[u8], at: usize) -> bool {
    matches!(chain[at - 1], b'K' | b'R')
}

/// Whether a tryptic peptide can start or end after the first `at` residues of `chain`.
pub(crate) fn is_tryptic_end(chain: &[u8], at: usize) -> bool {
    at == 0 || at == chain.len() || follows_a_site(chain, at) || at == 1 && chain[0] == b'M'
}

//! Where trypsin cuts.

pub(crate) fn follows_a_site(chain: &[u8], at: usize) -> bool {
    matches!(chain[at - 1], b'K' | b'R')
}

/// Whether a tryptic peptide can start or end after the first `at` residues of `chain`.
pub(crate) fn is_tryptic_end(chain: &[u8], at: usize) -> bool {
    is_terminus(chain, at) || follows_a_site(chain, at)
}

/// Whether that takes no enzyme. A first M is often removed.
pub(crate) fn is_terminus(chain: &[u8], at: usize) -> bool {
    at == 0 || at == chain.len() || at == 1 && chain[0] == b'M'
}

//! Where the enzyme of a run cuts, as far as its peptides tell.

use crate::trypsin::{follows_a_site, is_tryptic_end};

/// Fewer peptides say nothing about their enzyme.
const FEWEST_PEPTIDES: usize = 10;

/// The residues at which it cuts. Trypsin's sites always count too.
#[derive(Default)]
pub(crate) struct Enzyme {
    after: Vec<u8>,
    before: Vec<u8>,
}

impl Enzyme {
    /// Trypsin, if half of the `peptides` end as its do. Otherwise it cuts after each residue that
    /// ends a tenth of them, and before one that begins half. K and R count together there, as for
    /// LysargiNase, but each must begin a tenth.
    pub fn of(peptides: &[&[u8]]) -> Enzyme {
        let is_one_in = |few: usize, test: &dyn Fn(&[u8]) -> bool| {
            peptides.iter().filter(|it| !it.is_empty() && test(it)).count() * few >= peptides.len()
        };
        if peptides.len() < FEWEST_PEPTIDES || is_one_in(2, &|it| follows_a_site(it, it.len())) {
            return Enzyme::default();
        }
        let after = (b'A'..=b'Z').filter(|&last| is_one_in(10, &|it| it.ends_with(&[last])));
        let kind = |residue| if residue == b'R' { b'K' } else { residue };
        let before = (b'A'..=b'Z').filter(|&first| {
            is_one_in(2, &|it| kind(it[0]) == kind(first)) && is_one_in(10, &|it| it[0] == first)
        });
        Enzyme { after: after.collect(), before: before.collect() }
    }

    /// Whether a peptide can start or end after the first `at` residues of `chain`.
    pub fn can_end(&self, chain: &[u8], at: usize) -> bool {
        is_tryptic_end(chain, at)
            || self.after.contains(&chain[at - 1])
            || self.before.contains(&chain[at])
    }
}

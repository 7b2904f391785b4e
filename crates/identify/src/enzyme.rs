//! Where the enzymes of a run cut, as far as its peptides tell.

use crate::excerpt::with_l_for_i;
use crate::fasta::STOP;
use crate::trypsin::{follows_a_site, is_terminus};

/// Fewer peptides say nothing about their enzyme.
const FEWEST_PEPTIDES: usize = 10;
/// Among fewer tryptic peptides, under a tenth may end in R by chance.
const FEWEST_FOR_LYS_C: usize = 50;
/// After and before which residues Glu-C, chymotrypsin, Asp-N and LysargiNase cut.
const USUAL: [(&str, &str); 4] = [("DE", ""), ("FLWY", ""), ("", "D"), ("", "KR")];

/// A piece must have both its ends from one of them.
pub(crate) struct Enzymes(Vec<Sites>);

/// Where a sample is shown to be cut. Unlike `Enzymes`, which say what it may have, it grants
/// nothing that the peptides speak against.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cleavage(Sites);

impl Cleavage {
    pub(crate) fn of(peptides: &[&[u8]]) -> Cleavage {
        let mut sites = Sites::of(peptides);
        let tryptic = peptides.iter().filter(|it| !it.is_empty() && follows_a_site(it, it.len()));
        if peptides.len() < FEWEST_FOR_LYS_C && 2 * tryptic.count() >= peptides.len() {
            sites.after.extend(b"KR");
            sites.after.sort_unstable();
            sites.after.dedup();
        }
        Cleavage(sites)
    }

    /// Whether a sample with this protein would have that `sequence` as a peptide.
    pub fn gives(&self, sequence: &str, protein: &str) -> bool {
        let sequence = with_l_for_i(sequence.as_bytes());
        with_l_for_i(protein.as_bytes()).split(|&it| it == STOP).any(|chain| {
            (0..chain.len())
                .filter(|&at| chain[at..].starts_with(&sequence))
                .any(|at| self.0.can_end(chain, at) && self.0.can_end(chain, at + sequence.len()))
        })
    }
}

/// The residues at which one digest cuts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Sites {
    after: Vec<u8>,
    before: Vec<u8>,
}

impl Enzymes {
    /// The first digest has the sites of all `peptides`, and trypsin's. The peptides that do not end
    /// as trypsin's do may be of a second, however few they are beside the rest. If they are too few
    /// to tell, but over a tenth of all, they may be of any usual enzyme.
    pub fn of(peptides: &[&[u8]]) -> Enzymes {
        let is_other = |it: &&[u8]| !it.is_empty() && !follows_a_site(it, it.len());
        let others = Vec::from_iter(peptides.iter().copied().filter(is_other));
        let are_strays = others.len() < FEWEST_PEPTIDES && 2 * others.len() <= peptides.len();
        let mut first = Sites::of(if are_strays { &[] } else { peptides });
        first.after.extend(b"KR");
        let mut digests = vec![first, Sites::of(&others)];
        if others.len() < FEWEST_PEPTIDES && 10 * others.len() > peptides.len() {
            let usual = |(after, before): (&str, &str)| Sites {
                after: after.into(),
                before: before.into(),
            };
            digests.extend(USUAL.map(usual));
        }
        Enzymes(digests)
    }

    /// Whether so many `peptides` have shown no site but trypsin's.
    pub fn are_trypsin_alone(&self, peptides: usize) -> bool {
        let is_trypsin =
            |it: &Sites| it.before.is_empty() && it.after.iter().all(|it| b"KR".contains(it));
        peptides >= FEWEST_PEPTIDES && self.0.iter().all(is_trypsin)
    }

    /// Whether a peptide can lie between these two counts of the first residues of `chain`.
    pub fn can_cut(&self, chain: &[u8], ends: [usize; 2]) -> bool {
        self.0.iter().any(|sites| ends.iter().all(|&at| sites.can_end(chain, at)))
    }
}

impl Sites {
    /// It cuts after each residue that ends a tenth of the `peptides`, and before one that begins
    /// half. K and R count together there, as for LysargiNase, but each must begin a tenth.
    fn of(peptides: &[&[u8]]) -> Sites {
        let is_one_in = |few: usize, test: &dyn Fn(&[u8]) -> bool| {
            let count = peptides.iter().filter(|it| !it.is_empty() && test(it)).count();
            peptides.len() >= FEWEST_PEPTIDES && count * few >= peptides.len()
        };
        let after = (b'A'..=b'Z').filter(|&last| is_one_in(10, &|it| it.ends_with(&[last])));
        let kind = |residue| if residue == b'R' { b'K' } else { residue };
        let before = (b'A'..=b'Z').filter(|&first| {
            is_one_in(2, &|it| kind(it[0]) == kind(first)) && is_one_in(10, &|it| it[0] == first)
        });
        Sites { after: after.collect(), before: before.collect() }
    }

    fn can_end(&self, chain: &[u8], at: usize) -> bool {
        is_terminus(chain, at)
            || self.after.contains(&chain[at - 1])
            || self.before.contains(&chain[at])
    }
}

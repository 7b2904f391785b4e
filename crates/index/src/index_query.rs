//! What a search looks for, and where.

use spectra::{Distinct, PackedQuery, SearchOptions};

use crate::stored::{Place, place_of};

/// The deposits that a search may use.
#[derive(Clone, Copy, Debug)]
pub struct Scope<'a> {
    /// The deposits beyond this,
    pub after: u32,
    /// up to and including this,
    pub through: u32,
    /// except these, in ascending order.
    pub without: &'a [u32],
    /// With a bitmap, only those whose bit is set: deposit `n` has bit `n % 64` of word `n / 64`.
    pub only: Option<&'a [u64]>,
}

impl Scope<'_> {
    pub const EVERYTHING: Scope<'static> =
        Scope { after: 0, through: u32::MAX, without: &[], only: None };

    #[inline]
    pub fn holds(&self, deposit: u32) -> bool {
        let is_set = |words: &[u64]| {
            words.get(deposit as usize / 64).is_some_and(|word| word >> (deposit % 64) & 1 == 1)
        };
        self.after < deposit
            && deposit <= self.through
            && self.only.is_none_or(is_set)
            && self.without.binary_search(&deposit).is_err()
    }
}

/// One query spectrum, and the score below which its hits are of no use.
#[derive(Clone, Copy, Debug)]
pub struct IndexQuery<'a> {
    pub query: PackedQuery<'a>,
    pub threshold: u32,
    /// They count only in a search for distinct peptides. Its hits are the top k of what they leave.
    pub bars: &'a [Bar<'a>],
}

/// A peptide that has been found elsewhere. A spectrum of it is of no use below this score. At the
/// very score it is, since it may win the tie by its lab's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bar<'a> {
    pub peptide: &'a [u8],
    pub score: u32,
}

/// The least score that the `bars` leave to a spectrum of this peptide.
#[inline]
pub(crate) fn bar_of(bars: &[Bar<'_>], peptide: &[u8], options: &SearchOptions) -> u32 {
    let own =
        bars.iter().filter(|bar| options.distinct == Distinct::Peptide && bar.peptide == peptide);
    own.fold(0, |highest, bar| highest.max(bar.score))
}

impl IndexQuery<'_> {
    /// Where in the index its charge and precursor lie.
    #[inline]
    pub(crate) fn precursor(&self) -> Place {
        place_of(self.query.charge(), self.query.key())
    }
}

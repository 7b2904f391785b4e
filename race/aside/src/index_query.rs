//! What a search looks for, and where.

use spectra::PackedQuery;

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
}

impl IndexQuery<'_> {
    /// Where in the index its charge and precursor lie.
    #[inline]
    pub(crate) fn precursor(&self) -> Place {
        place_of(self.query.charge(), self.query.key())
    }
}

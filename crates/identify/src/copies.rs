//! A spectrum that is given again, as when a merged file has a run twice, adds no evidence.

use std::collections::HashSet;
use std::hash::BuildHasher;

use api::Winner;

use crate::ions::position_of;

/// Knows a copy by its peptide and its margin. That has six decimals, so two measurements hardly
/// ever share it, unless it is 0. Only hashes are kept, since a run may have millions of winners.
#[derive(Default)]
pub struct Copies(HashSet<u64>);

impl Copies {
    /// Whether `winner` is no copy of one that was asked about before.
    pub fn is_first(&mut self, winner: &Winner) -> bool {
        self.is_first_at(0.0, winner)
    }

    /// For a caller that knows the precursor, and so can tell more measurements apart.
    pub fn is_first_at(&mut self, precursor_mz: f64, winner: &Winner) -> bool {
        let (Winner { peptide, margin, decoy }, position) = (winner, position_of(precursor_mz));
        let hash = self.0.hasher().hash_one((peptide, margin.to_bits(), decoy, position));
        *margin == 0.0 || self.0.insert(hash)
    }
}

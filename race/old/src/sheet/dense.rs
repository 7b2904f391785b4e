//! The bins that are so common that a byte for every group is cheaper than postings.
//!
//! They are those of small fragments, such as y1 of arginine. A query reaches about nine, and they
//! hold over half of the peaks that it matches.

use std::cmp::Reverse;

use super::bins::BIN_STEP;

/// The most in one sheet. A set of them is a `u64`.
pub(crate) const DENSE_BINS: usize = 64;
/// A row's bytes are shares in this unit.
pub(crate) const SHARES_PER_BYTE: u32 = 4;

/// Only bins below this one, at 524 m/z, are ever common.
const END_BIN: usize = 1 << 17;
/// One spectrum in so many must have a peak in a dense bin.
const RAREST: usize = 25;
const NONE: u8 = u8::MAX;

#[derive(Clone, Default)]
pub(super) struct DenseBins {
    /// The commonest first. No two overlap.
    pub bins: Vec<u32>,
    /// For each step of the m/z axis, the place of the bin that holds it.
    places: Vec<u8>,
}

impl DenseBins {
    /// Chooses from a sample of spectra, whose peaks are each `position << 8 | weight`.
    pub fn of<'a>(sample: impl Iterator<Item = &'a [u32]>) -> DenseBins {
        let (mut counts, mut spectra) = (vec![0u32; END_BIN + 1], 0);
        for peaks in sample {
            let steps = peaks.iter().map(|peak| ((peak >> 8) / BIN_STEP) as usize);
            steps.take_while(|&step| step < END_BIN).for_each(|step| counts[step] += 1);
            spectra += 1;
        }
        let count_in = |bin: usize| (counts[bin] + counts[bin + 1]) as usize;
        let mut common: Vec<_> =
            (0..END_BIN - 1).filter(|&bin| count_in(bin) > spectra / RAREST).collect();
        common.sort_by_key(|&bin| Reverse(count_in(bin)));

        let mut dense = DenseBins { bins: Vec::new(), places: vec![NONE; END_BIN] };
        for bin in common {
            let steps = &mut dense.places[bin..bin + 2];
            if dense.bins.len() < DENSE_BINS && steps == [NONE; 2] {
                steps.fill(dense.bins.len() as u8);
                dense.bins.push(bin as u32);
            }
        }
        dense
    }

    /// The place of the bin that holds a position.
    #[inline]
    pub fn place_of(&self, position: u32) -> Option<usize> {
        let &place = self.places.get((position / BIN_STEP) as usize)?;
        (place != NONE).then_some(place.into())
    }
}

//! One library spectrum as the index keeps it, whatever the layout.

use std::ops::{Range, RangeInclusive};

use spectra::score::Match;
use spectra::{Entry, HitRef, MAX_POSITION, Peaks};

/// A charge and a precursor key as one number, which orders as the pair does. The index is sorted
/// by it, and is divided into segments by it.
pub(crate) type Place = u64;

pub(crate) const ALL_PLACES: Range<Place> = 0..1 << 40;

#[inline]
pub(crate) fn place_of(charge: u8, key: u32) -> Place {
    u64::from(charge) << 32 | u64::from(key)
}

/// The keys of one charge that lie in `places`.
pub(crate) fn keys_in(places: &Range<Place>, charge: u8) -> Option<RangeInclusive<u32>> {
    let low = places.start.max(place_of(charge, 0));
    let high = places.end.checked_sub(1)?.min(place_of(charge, u32::MAX));
    (low <= high).then_some(low as u32..=high as u32)
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Stored<'a> {
    pub charge: u8,
    pub key: u32,
    pub precursor_mz: f64,
    /// 0 while its deposit has no number.
    pub deposit: u32,
    pub index: u32,
    pub peptide: &'a [u8],
    /// Empty if there is none.
    pub usi: &'a [u8],
    pub peaks: Peaks,
}

impl Stored<'_> {
    #[inline]
    pub fn place(&self) -> Place {
        place_of(self.charge, self.key)
    }

    pub fn hit(&self, found: Match) -> HitRef<'_> {
        let Stored { charge, precursor_mz, deposit, index, peptide, usi, .. } = *self;
        let Match { millionths: score, matched_peaks } = found;
        HitRef { score, lab: 0, deposit, index, peptide, charge, precursor_mz, matched_peaks, usi }
    }

    /// Whether a deposit could have held it.
    pub fn is_valid(&self) -> bool {
        let positions = self.peaks.positions();
        self.peptide.len() <= Entry::MAX_PEPTIDE_BYTES
            && self.usi.len() <= Entry::MAX_USI_BYTES
            && positions.is_sorted()
            && positions.last().is_none_or(|&last| last <= MAX_POSITION)
    }
}

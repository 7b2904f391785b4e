//! Precursor bins: 0.02 m/z wide, in three classes of charge. They are all that routing knows.

use std::ops::RangeInclusive;

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::SearchOptions;

const KEYS_PER_BIN: u32 = 2000;
/// Enough for m/z 2621; the last bin of a class takes everything above.
const BINS_PER_CLASS: u32 = 1 << 17;
const CHARGE_CLASSES: [RangeInclusive<u8>; 3] = [1..=2, 3..=3, 4..=u8::MAX];

/// Bins are numbered from 0 to just below this.
pub const COUNT: u32 = BINS_PER_CLASS * CHARGE_CLASSES.len() as u32;
const BITMAP_BYTES: usize = COUNT as usize / 8;

/// The bin of a library spectrum.
#[inline]
pub fn bin_of(key: u32, charge: u8) -> u32 {
    let class = u32::from(charge.clamp(2, 4) - 2);
    class * BINS_PER_CLASS + (key / KEYS_PER_BIN).min(BINS_PER_CLASS - 1)
}

/// Calls `visit` with runs of bins that together hold every candidate of a query. `charge` is 0
/// when unknown.
pub fn visit_window(
    options: &SearchOptions,
    key: u32,
    charge: u8,
    mut visit: impl FnMut(RangeInclusive<u32>),
) {
    if charge != 0 {
        for window in options.windows(key, charge) {
            visit(bin_of(*window.start(), charge)..=bin_of(*window.end(), charge));
        }
        return;
    }
    // An isotope's shift shrinks as the charge grows, so a class's two ends bound all between.
    for class in CHARGE_CLASSES {
        let (lowest, highest) = class.into_inner();
        let mut far_windows = options.windows(key, lowest);
        if options.windows(key, lowest).count() != options.isotope_errors.len() {
            // A shift went below m/z 0, and the two ends no longer pair up.
            visit(bin_of(0, lowest)..=bin_of(u32::MAX, lowest));
            continue;
        }
        for near in options.windows(key, highest) {
            let far = far_windows.next().unwrap_or_else(|| near.clone());
            let (low, high) = (*near.start().min(far.start()), *near.end().max(far.end()));
            visit(bin_of(low, lowest)..=bin_of(high, lowest));
        }
    }
}

/// A set of bins. It takes at most 48 KB and a few bytes, however large the lab.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "RoaringBitmap")]
pub struct Bins(RoaringBitmap);

impl Eq for Bins {}

impl TryFrom<RoaringBitmap> for Bins {
    type Error = &'static str;

    fn try_from(bins: RoaringBitmap) -> Result<Bins, Self::Error> {
        if bins.max().is_some_and(|bin| bin >= COUNT) {
            return Err("a precursor bin is out of range");
        }
        // A hostile sender's runs could be many times the size of a plain bitmap, or stand for 500
        // times their own size. So they are spelt out only if that shrinks them, or once they are used.
        let mut bins = bins;
        if bins.serialized_size() > BITMAP_BYTES {
            bins.remove_run_compression();
        }
        Ok(Bins(bins))
    }
}

impl Bins {
    pub fn all() -> Bins {
        let mut bins = RoaringBitmap::new();
        bins.insert_range(0..COUNT);
        bins.remove_run_compression();
        Bins(bins)
    }

    /// Notes a library spectrum.
    #[inline]
    pub fn insert(&mut self, key: u32, charge: u8) {
        self.0.insert(bin_of(key, charge));
    }

    pub fn union_with(&mut self, other: &Bins) {
        self.0 |= &other.0;
        self.0.remove_run_compression();
    }

    /// The bins here that `other` lacks.
    pub fn without(&self, other: &Bins) -> Bins {
        let mut left = self.0.clone();
        left.remove_run_compression();
        Bins(left - &other.0)
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.0.iter()
    }

    pub fn len(&self) -> u64 {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// About the most that these, or any part of them, take once they are used.
    pub fn size_in_use(&self) -> usize {
        self.serialized_size().max((2 * self.len() as usize).min(BITMAP_BYTES))
    }

    pub fn serialized_size(&self) -> usize {
        self.0.serialized_size()
    }
}

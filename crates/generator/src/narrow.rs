//! Many very narrow ranges of precursors, each just wide enough for a few queries' windows.
//!
//! A benchmark can so afford hundreds of labs at full density.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, OnceLock};

use spectra::precursor_key;

use crate::proteome::Proteome;
use crate::slice::LARGEST_ERROR;

/// For each range, the ranks of one proteome that can fall in it.
type Listing = Vec<Vec<u32>>;

pub struct NarrowRanges {
    ranges: Vec<(u8, RangeInclusive<u32>)>,
    /// By the seed of their proteome. Each is made when a lab first needs it.
    listings: Mutex<HashMap<u64, Arc<OnceLock<Listing>>>>,
}

impl NarrowRanges {
    /// Each is a charge and keys. The keys must rise, and must not overlap whatever their charges.
    pub fn new(ranges: Vec<(u8, RangeInclusive<u32>)>) -> NarrowRanges {
        assert!(ranges.is_sorted_by(|one, next| one.1.end() < next.1.start()));
        NarrowRanges { ranges, listings: Mutex::default() }
    }

    /// Visits each rank that can fall in a range, with that range's keys.
    pub(crate) fn visit_ranks(
        &self,
        proteome: &Proteome,
        mut visit: impl FnMut(u64, &RangeInclusive<u32>),
    ) {
        let listing = self.listings.lock().unwrap().entry(proteome.seed()).or_default().clone();
        for (ranks, (_, keys)) in
            listing.get_or_init(|| self.list(proteome)).iter().zip(&self.ranges)
        {
            ranks.iter().for_each(|&rank| visit(rank.into(), keys));
        }
    }

    fn list(&self, proteome: &Proteome) -> Listing {
        let mut listing = vec![Vec::new(); self.ranges.len()];
        for rank in 0..proteome.precursors() {
            let peptide = proteome.peptide(rank);
            let key = precursor_key(peptide.mz());
            let error = (f64::from(key) * LARGEST_ERROR).ceil() as u32;
            let first = self.ranges.partition_point(|(_, keys)| *keys.end() < key - error);
            let near = self.ranges[first..].iter().take_while(|it| *it.1.start() <= key + error);
            for ((charge, _), ranks) in near.zip(&mut listing[first..]) {
                ranks.extend((*charge == peptide.charge).then_some(rank as u32));
            }
        }
        listing
    }
}

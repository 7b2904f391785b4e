//! One lane's exact score, from the pairs of its group.
//!
//! The score takes pairs greedily, each peak at most once. But most pairs have no rival, and are
//! simply added up. Only the others are sorted.

use super::lanes::Contender;
use super::lookups::Lookups;
use super::pairs::Pairs;
use super::shortlist::Shortlist;
use super::vectors::Vectors;
use crate::compact::cells::{BIN_POSITIONS, SLAB_BINS};
use crate::compact::posting::{Columns, Posting};

// A rival is `!product | query peak | position | column`, which orders rivals as the score does.
// The last two name the library peak.
const COLUMN_BITS: u32 = 20;
const LIBRARY_BITS: u32 = 22 + COLUMN_BITS;
const PRODUCT_SHIFT: u32 = 6 + LIBRARY_BITS;

/// Holds one group at a time.
#[derive(Default)]
pub(super) struct Scorer {
    pairs: Pairs,
    /// It only grows.
    rivals: Vec<u64>,
}

impl Scorer {
    #[inline(always)]
    pub fn load(&mut self, vectors: impl Vectors, shortlist: &Shortlist, contender: Contender) {
        let part = &shortlist.parts[usize::from(contender.part)];
        let all = shortlist.pairs.vectors(part.columns.start..part.singles.end);
        let (lowest, widths) =
            (Posting::new(0, contender.group, 0, 0), Posting::new(255, 0, 255, 255));
        self.pairs.clear();
        self.pairs.extend_selected(
            vectors,
            all,
            #[inline(always)]
            |postings| vectors.within(postings, u16::MAX, lowest.0, widths.0),
        );
        self.rivals.resize(self.rivals.len().max(self.pairs.len()), 0);
    }

    /// The dot product and the number of matched peaks.
    #[inline(always)]
    pub fn score(&mut self, columns: Columns<'_>, lookups: &Lookups, lane: usize) -> (u32, u8) {
        let (mut count, mut dot, rivals) = (0, 0u32, &mut self.rivals[..]);
        // The clusters of query peaks that have a pair, and those that have several.
        let (mut paired, mut contested) = (0u64, 0u64);
        for (posting, tag) in self.pairs.iter(0..self.pairs.len()) {
            let (has_peak, (offset, weight), name) = if posting.is_single() {
                (
                    posting.single_lane() as usize == lane,
                    (posting.single_offset(), posting.weight()),
                    0,
                )
            } else {
                let (start, column) = (tag.column(posting), columns.at(tag.column(posting)));
                let (offset, weight) = column.peak(lane);
                (column.lanes() >> lane & 1 == 1, (offset, weight.into()), start + 1)
            };
            let peak = usize::from(lookups.peaks[tag.lookup()]) % 64;
            let bin = lookups.first_bins[tag.lookup()] / SLAB_BINS * SLAB_BINS + posting.bin();
            let position = bin * BIN_POSITIONS + offset;
            let is_pair =
                has_peak & (lookups.lowest[peak] <= position) & (position <= lookups.highest[peak]);
            let product = weight * u32::from(lookups.weights[peak]);
            rivals[count] = u64::from(!product) << PRODUCT_SHIFT
                | (peak as u64) << LIBRARY_BITS
                | u64::from(position) << COLUMN_BITS
                | u64::from(name);
            let cluster = u64::from(is_pair) << lookups.clusters[peak];
            (paired, contested) = (paired | cluster, contested | paired & cluster);
            (count, dot) =
                (count + usize::from(is_pair), dot.wrapping_add(product * u32::from(is_pair)));
        }
        if contested == 0 {
            return (dot, count as u8);
        }
        let (lost_dot, lost_count) = settle(&mut rivals[..count], lookups, contested);
        (dot.wrapping_sub(lost_dot), (count - lost_count) as u8)
    }
}

/// The sum of the products of the pairs that lose to a rival, and their number.
fn settle(pairs: &mut [u64], lookups: &Lookups, contested_clusters: u64) -> (u32, usize) {
    let peak_of = |pair: u64| (pair >> LIBRARY_BITS) as usize % 64;
    let mut count = 0;
    for place in 0..pairs.len() {
        let pair = pairs[place];
        pairs[count] = pair;
        count += (contested_clusters >> lookups.clusters[peak_of(pair)] & 1) as usize;
    }
    let rivals = &mut pairs[..count];
    rivals.sort_unstable();
    let (mut query_peaks, mut taken, mut lost_dot) = (0u64, 0, 0u32);
    for place in 0..count {
        let (rival, peak) = (rivals[place], 1 << peak_of(rivals[place]));
        let is_same_library_peak = |other: &u64| (other ^ rival) << (64 - LIBRARY_BITS) == 0;
        if query_peaks & peak != 0 || rivals[..taken].iter().any(is_same_library_peak) {
            lost_dot = lost_dot.wrapping_add((!rival >> PRODUCT_SHIFT) as u32);
        } else {
            (rivals[taken], taken, query_peaks) = (rival, taken + 1, query_peaks | peak);
        }
    }
    (lost_dot, count - taken)
}

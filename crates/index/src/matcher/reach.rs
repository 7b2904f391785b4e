//! The positions that each peak of a query can pair with, and the exact greedy pairing.

use spectra::{FragmentTolerance, MAX_PEAKS, PackedQuery};

use crate::row::Row;

/// A query's 50 peaks, padded to a power of two.
pub(super) const SLOTS: usize = 64;

/// Both ends rise from slot to slot, so the peaks that reach a position are neighbours. Padding
/// has both ends at `u32::MAX` and no weight.
#[repr(C, align(64))]
pub(super) struct Reach {
    pub lows: [u32; SLOTS],
    pub highs: [u32; SLOTS],
    pub weights: [u8; SLOTS],
    pub squared_norm: u32,
}

impl Default for Reach {
    fn default() -> Reach {
        let beyond = [u32::MAX; SLOTS];
        Reach { lows: beyond, highs: beyond, weights: [0; SLOTS], squared_norm: 0 }
    }
}

impl Reach {
    pub fn load(&mut self, query: PackedQuery<'_>, tolerance: FragmentTolerance) {
        let peaks = query.peaks();
        *self = Reach { squared_norm: peaks.squared_norm(), ..Reach::default() };
        for (slot, (position, weight)) in peaks.iter().enumerate() {
            let reach = tolerance.reach(position);
            self.lows[slot] = position.saturating_sub(reach);
            self.highs[slot] = position.saturating_add(reach);
            self.weights[slot] = weight;
        }
    }

    /// The greedy dot product and its number of pairs, given that only the peaks in `near` can pair.
    pub fn pair_up(&self, row: &Row, near: u64) -> (u32, u32) {
        let first_slot = |peak| {
            let position = row.position(peak);
            self.highs.partition_point(|&high| high < position)
        };
        let (mut products, mut paired, mut contested) = ([0; MAX_PEAKS], 0u64, 0u64);
        let mut previous = None;
        self.visit_pairs(row, near, first_slot, |product, slot, peak| {
            // The peaks that share a partner are neighbours.
            if let Some((last_slot, last_peak)) = previous.replace((slot, peak))
                && (slot <= last_slot || peak == last_peak)
            {
                contested |= 1 << peak | 1 << last_peak;
            }
            products[peak] = product;
            paired |= 1 << peak;
        });
        let (dot, pairs) = self.pair_greedily(row, contested, first_slot);
        let plain = paired & !contested;
        (dot + bits(plain).map(|peak| products[peak]).sum::<u32>(), pairs + plain.count_ones())
    }

    /// The greedy dot product of the library peaks in `peaks`, and its number of pairs.
    ///
    /// No query peak before `first_slot` of a library peak reaches it. The work is quadratic, so
    /// this is for *contested* peaks: those with two partners, or with a rival for their partner.
    /// Greed takes the pairs of all others, whatever becomes of these.
    pub fn pair_greedily(
        &self,
        row: &Row,
        mut peaks: u64,
        first_slot: impl Fn(usize) -> usize,
    ) -> (u32, u32) {
        let (mut dot, mut taken) = (0, 0u64);
        while peaks != 0 {
            // On a tie, the earlier query peak and then the earlier library peak.
            let mut best = 0;
            self.visit_pairs(row, peaks, &first_slot, |product, slot, peak| {
                let merit = product << 12 | (!(slot << 6 | peak) as u32 & 0xfff);
                best = best.max(if taken >> slot & 1 == 0 { merit } else { 0 });
            });
            if best == 0 {
                break;
            }
            dot += best >> 12;
            taken |= 1 << (!best >> 6 & 63);
            peaks &= !(1 << (!best & 63));
        }
        (dot, taken.count_ones())
    }

    /// Visits the product, the query's slot and the library's peak of each pair, in order of peak.
    #[inline]
    fn visit_pairs(
        &self,
        row: &Row,
        peaks: u64,
        first_slot: impl Fn(usize) -> usize,
        mut visit: impl FnMut(u32, usize, usize),
    ) {
        for peak in bits(peaks) {
            let (position, weight) = (row.position(peak), u32::from(row.weights[peak]));
            let mut slot = first_slot(peak);
            while slot < SLOTS && self.lows[slot] <= position {
                if position <= self.highs[slot] {
                    visit(weight * u32::from(self.weights[slot]), slot, peak);
                }
                slot += 1;
            }
        }
    }
}

/// The places of the set bits, rising.
#[inline]
pub(crate) fn bits(mut set: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        lowest
    })
}

//! The positions that each peak of a query can pair with, and the exact greedy pairing.

use spectra::{FragmentTolerance, PackedQuery};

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

    /// The greedy dot product with `row`, and its number of pairs.
    ///
    /// `near` has a bit for every library peak that may pair, and no query peak before
    /// `first_slot` of such a peak reaches it.
    #[inline]
    pub fn pair_up(&self, row: &Row, near: u64, first_slot: impl Fn(usize) -> usize) -> (u32, u8) {
        let (mut dot, mut pairs, mut ours, mut theirs) = (0, 0, 0u64, 0u64);
        self.visit_pairs(row, near, &first_slot, |product, slot, peak| {
            dot += product;
            pairs += 1;
            ours |= 1 << slot;
            theirs |= 1 << peak;
        });
        // Nearly always no peak has two partners, and then greed has nothing to decide.
        if ours.count_ones() == pairs && theirs.count_ones() == pairs {
            return (dot, pairs as u8);
        }
        self.pair_up_contested(row, near, &first_slot)
    }

    /// Takes the best free pair again and again. It needs no memory, however wide the tolerance.
    fn pair_up_contested(
        &self,
        row: &Row,
        mut near: u64,
        first_slot: &impl Fn(usize) -> usize,
    ) -> (u32, u8) {
        let (mut dot, mut taken) = (0, 0u64);
        while near != 0 {
            // A pair that is the best of both its peaks is one that greed takes, sooner or later.
            let (mut best_of_slot, mut best_of_peak) = ([0u32; SLOTS], [0u32; SLOTS]);
            let mut still_free = 0;
            self.visit_pairs(row, near, first_slot, |product, slot, peak| {
                if taken >> slot & 1 == 0 {
                    // On a tie, the earlier query peak and then the earlier library peak.
                    let merit = product << 12 | (!(slot << 6 | peak) as u32 & 0xfff);
                    best_of_slot[slot] = best_of_slot[slot].max(merit);
                    best_of_peak[peak] = best_of_peak[peak].max(merit);
                    still_free |= 1 << peak;
                }
            });
            near = still_free;
            for peak in bits(still_free) {
                let merit = best_of_peak[peak];
                let slot = (!merit >> 6) as usize % SLOTS;
                if best_of_slot[slot] == merit {
                    dot += merit >> 12;
                    taken |= 1 << slot;
                    near &= !(1 << peak);
                }
            }
        }
        (dot, taken.count_ones() as u8)
    }

    #[inline]
    fn visit_pairs(
        &self,
        row: &Row,
        near: u64,
        first_slot: &impl Fn(usize) -> usize,
        mut visit: impl FnMut(u32, usize, usize),
    ) {
        for peak in bits(near) {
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

#[inline]
fn bits(mut set: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (set != 0).then(|| set.trailing_zeros() as usize);
        set &= set.wrapping_sub(1);
        lowest
    })
}

//! The positions that each peak of a query can pair with, and the exact greedy pairing.

use std::hint::select_unpredictable;

use bytemuck::cast_slice_mut;
use spectra::{FragmentTolerance, MAX_PEAKS, MAX_POSITION, PackedQuery};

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
    /// Every loop has a fixed length and no branch, for the compiler to unroll or vectorise.
    #[inline(always)]
    pub fn load(&mut self, query: PackedQuery<'_>, tolerance: FragmentTolerance) {
        let mut low_halves = [0u16; SLOTS];
        self.weights = [0; SLOTS];
        let mut copy = |peaks: usize| {
            cast_slice_mut(&mut low_halves[..peaks]).copy_from_slice(query.low_halves());
            self.weights[..peaks].copy_from_slice(query.weights());
        };
        // The usual count needs no call to copy it.
        let peaks = query.peak_count();
        if peaks == MAX_PEAKS {
            copy(MAX_PEAKS)
        } else {
            copy(peaks)
        }
        let high_halves = high_halves(query.high_parts());
        self.squared_norm = self.weights.iter().map(|&weight| u32::from(weight).pow(2)).sum();

        let mut set = |slot: usize, tolerance: FragmentTolerance| {
            let position = u32::from(high_halves[slot]) << 16 | u32::from(low_halves[slot]);
            let distance = tolerance.reach(position).min(2 * MAX_POSITION);
            let padding = if (slot as i32) < peaks as i32 { 0 } else { u32::MAX };
            self.lows[slot] = position.saturating_sub(distance) | padding;
            self.highs[slot] = (position + distance) | padding;
        };
        // The last slots are always padding.
        let slots = 0..MAX_PEAKS.next_multiple_of(8);
        match tolerance {
            FragmentTolerance::Da(_) => slots.for_each(|slot| set(slot, tolerance)),
            FragmentTolerance::Ppm(_) => slots.for_each(|slot| set(slot, tolerance)),
        }
    }

    /// The greedy dot product and its number of pairs, given that only the peaks in `near` can pair.
    #[inline(always)]
    pub fn pair_up(&self, row: &Row, near: u64) -> (u32, u32) {
        self.pair_up_by(row, near, |_, position| self.first_slot(position))
    }

    /// The same, given for each peak a slot that is not past its first, and seldom far before it.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn pair_up_from(&self, row: &Row, near: u64, slots: &[u8; SLOTS]) -> (u32, u32) {
        self.pair_up_by(row, near, |peak, position| {
            let mut slot = usize::from(slots[peak]) % SLOTS;
            slot += usize::from(self.highs[slot] < position);
            while self.highs[slot % SLOTS] < position {
                slot += 1;
            }
            slot % SLOTS
        })
    }

    #[inline(always)]
    fn pair_up_by(
        &self,
        row: &Row,
        near: u64,
        first_slot: impl Fn(usize, u32) -> usize,
    ) -> (u32, u32) {
        let (mut dot, mut paired, mut contested) = (0, 0u64, 0u64);
        let mut products = [0; MAX_PEAKS];
        let (mut last_peak, mut first_free_slot) = (0, 0);
        // The next slot is always looked at too, so that only a contest costs a wrong guess.
        for peak in bits(near) {
            let position = row.position(peak);
            let slot = first_slot(peak, position);
            let pairs = self.lows[slot] <= position;
            let product = u32::from(self.weights[slot]) * u32::from(row.weights[peak]);
            products[peak] = product * u32::from(pairs);
            dot += products[peak];
            paired |= u64::from(pairs) << peak;
            // The peaks that share a partner are neighbours.
            if pairs & (slot < first_free_slot) {
                contested |= 1 << peak | 1 << last_peak;
            }
            let mut end = slot + usize::from(pairs);
            while self.lows[end % SLOTS] <= position {
                contested |= 1 << peak;
                end += 1;
            }
            (last_peak, first_free_slot) = (peak, end);
        }
        if contested == 0 {
            return (dot, paired.count_ones());
        }
        dot -= bits(contested).map(|peak| products[peak]).sum::<u32>();
        let (more, pairs) =
            self.pair_greedily(row, contested, |peak| first_slot(peak, row.position(peak)));
        (dot + more, (paired & !contested).count_ones() + pairs)
    }

    /// The first slot whose reach does not end before `position`.
    #[inline(always)]
    fn first_slot(&self, position: u32) -> usize {
        let step = |slot: usize, by: usize| {
            select_unpredictable(self.highs[slot + by - 1] < position, slot + by, slot)
        };
        [32, 16, 8, 4, 2, 1].into_iter().fold(0, step)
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

/// A peak's high half is the number of clear bits below its set one.
#[inline(always)]
fn high_halves(high_parts: u128) -> [u8; SLOTS + 8] {
    /// For each set bit of a byte, a byte that counts the clear bits below it.
    static CLEAR_BELOW: [u64; 256] = {
        let (mut table, mut byte) = ([0; 256], 1usize);
        while byte < 256 {
            let (rest, clear) = (byte >> 1 >> byte.trailing_zeros(), byte.trailing_zeros() as u64);
            table[byte] = (table[rest] << 8) + clear * EVERY_BYTE;
            byte += 1;
        }
        table
    };
    const EVERY_BYTE: u64 = u64::from_le_bytes([1; 8]);

    let (mut halves, mut peak) = ([0; SLOTS + 8], 0);
    for (nth, byte) in high_parts.to_le_bytes().into_iter().enumerate() {
        let eight = CLEAR_BELOW[usize::from(byte)] + (8 * nth - peak) as u64 * EVERY_BYTE;
        halves[peak % SLOTS..][..8].copy_from_slice(&eight.to_le_bytes());
        peak += byte.count_ones() as usize;
    }
    halves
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

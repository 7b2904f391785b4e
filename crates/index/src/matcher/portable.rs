//! The matcher for any processor: a table from a cell to the heaviest query peak that reaches it.

use spectra::{FragmentTolerance, MAX_PEAKS, PackedQuery};

use super::Sifted;
use super::reach::{Reach, bits};
use crate::row::{CELL_BITS, Row};

/// Cells 1,049 m/z apart share an entry. That can only raise a ceiling, and the table stays in the
/// first-level cache.
const ENTRIES: usize = 1 << 14;

pub(super) struct Table(Box<[u8; ENTRIES]>);

impl Default for Table {
    fn default() -> Table {
        Table(Box::new([0; ENTRIES]))
    }
}

impl Table {
    pub fn load(
        &mut self,
        reach: &mut Reach,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        reach.load(query, tolerance);
        self.0.fill(0);
        for slot in 0..query.peak_count() {
            let cells = reach.lows[slot] >> CELL_BITS..(reach.highs[slot] >> CELL_BITS) + 1;
            for cell in cells.take(ENTRIES) {
                let entry = &mut self.0[cell as usize % ENTRIES];
                *entry = reach.weights[slot].max(*entry);
            }
        }
    }

    #[inline]
    pub fn sift(
        &self,
        rows: &[Row],
        scale: f32,
        at_least: u32,
        mut meanwhile: impl FnMut(),
    ) -> Sifted {
        let mut sifted = Sifted::default();
        for (nth, (row, ceiling)) in rows.iter().zip(&mut sifted.ceilings).enumerate() {
            if nth % 2 == 0 {
                meanwhile();
            }
            let (dot, norm) = (self.products(row).sum::<u32>(), row.squared_norm().max(1));
            *ceiling = (dot as f32 * scale / (norm as f32).sqrt() + 0.75) as u32;
            sifted.passed |= u16::from(*ceiling >= at_least) << nth;
        }
        sifted
    }

    /// The greedy dot product, and its number of pairs.
    pub fn pair_up(&self, reach: &Reach, row: &Row) -> (u32, u32) {
        let products = self.products(row).enumerate();
        let near = products.fold(0, |near, (peak, product)| near | u64::from(product != 0) << peak);
        let first_slot = |peak| {
            let position = row.position(peak);
            reach.highs.partition_point(|&high| high < position)
        };
        let (mut products, mut paired, mut contested) = ([0; MAX_PEAKS], 0u64, 0u64);
        let mut previous = None;
        reach.visit_pairs(row, near, first_slot, |product, slot, peak| {
            // The peaks that share a partner are neighbours.
            if let Some((last_slot, last_peak)) = previous.replace((slot, peak))
                && (slot <= last_slot || peak == last_peak)
            {
                contested |= 1 << peak | 1 << last_peak;
            }
            products[peak] = product;
            paired |= 1 << peak;
        });
        let (dot, pairs) = reach.pair_greedily(row, contested, first_slot);
        let plain = paired & !contested;
        (dot + bits(plain).map(|peak| products[peak]).sum::<u32>(), pairs + plain.count_ones())
    }

    #[inline]
    fn products(&self, row: &Row) -> impl Iterator<Item = u32> {
        let heaviest = row.cells.iter().map(|&cell| self.0[usize::from(cell) % ENTRIES]);
        heaviest.zip(&row.weights).map(|(ours, &theirs)| u32::from(ours) * u32::from(theirs))
    }
}

//! The matcher for any processor: a table from a cell to the heaviest query peak that reaches it.

use spectra::score::PERFECT;
use spectra::{FragmentTolerance, PackedQuery};

use super::Sifted;
use super::reach::Reach;
use crate::row::{Row, cell_of};

/// Four cells share an entry. That can only raise a ceiling, and the table stays in the first-level
/// cache.
const ENTRIES: usize = 1 << 14;

fn entry_of(cell: u16) -> usize {
    usize::from(cell / 4)
}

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
            let [first, last] = [reach.lows[slot], reach.highs[slot]].map(cell_of).map(entry_of);
            for entry in &mut self.0[first..=last] {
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
            *ceiling = if row.is_outsize() { PERFECT } else { *ceiling };
            sifted.passed |= u16::from(*ceiling >= at_least) << nth;
        }
        sifted
    }

    /// The greedy dot product, and its number of pairs.
    pub fn pair_up(&self, reach: &Reach, row: &Row) -> (u32, u32) {
        let products = self.products(row).enumerate();
        let near = products.fold(0, |near, (peak, product)| near | u64::from(product != 0) << peak);
        reach.pair_up(row, near)
    }

    #[inline]
    fn products(&self, row: &Row) -> impl Iterator<Item = u32> {
        let heaviest = row.cells.iter().map(|&cell| self.0[entry_of(cell)]);
        heaviest.zip(&row.weights).map(|(ours, &theirs)| u32::from(ours) * u32::from(theirs))
    }
}

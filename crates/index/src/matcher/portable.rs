//! The matcher for any processor: a table from a cell to the heaviest query peak that reaches it.

use spectra::{FragmentTolerance, PackedQuery};

use super::reach::Reach;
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
    pub fn dot_bound(&self, row: &Row) -> u32 {
        self.products(row).sum()
    }

    pub fn pair_up(&self, reach: &Reach, row: &Row) -> (u32, u8) {
        let products = self.products(row).enumerate();
        let near = products.fold(0, |near, (peak, product)| near | u64::from(product != 0) << peak);
        reach.pair_up(row, near, |peak| {
            let position = row.position(peak);
            reach.highs.partition_point(|&high| high < position)
        })
    }

    #[inline]
    fn products(&self, row: &Row) -> impl Iterator<Item = u32> {
        let heaviest = row.cells.iter().map(|&cell| self.0[usize::from(cell) % ENTRIES]);
        heaviest.zip(&row.weights).map(|(ours, &theirs)| u32::from(ours) * u32::from(theirs))
    }
}

//! Many deposits at once, straight into one layer: each spectrum is indexed once, and none merged.

use std::collections::HashSet;

use super::{Index, lock};
use crate::Result;
use crate::layer::{HeldDeposit, ReadingId};
use crate::sort::{Sorted, Sorter};

/// Holds some deposits' numbers, so that nothing else installs them meanwhile.
pub struct Bulk<'a> {
    index: &'a Index,
    numbers: HashSet<u32>,
}

impl Index {
    /// Begins to build those of the deposits that the index lacks.
    pub fn bulk(&self, numbers: &[u32]) -> Bulk<'_> {
        assert!(!numbers.contains(&0), "deposits are numbered from 1");
        let mut state = self.state_after_bulk(numbers);
        let lacking = numbers.iter().filter(|&&number| !state.current.has_spectra_of(number));
        let numbers: HashSet<u32> = lacking.copied().collect();
        state.in_bulk.extend(&numbers);
        Bulk { index: self, numbers }
    }
}

impl Bulk<'_> {
    pub fn wants(&self, number: u32) -> bool {
        self.numbers.contains(&number)
    }

    /// Each thread that reads entries needs one.
    pub fn sorter(&self) -> Sorter {
        self.index.writer.sorter(self.index.room.clone())
    }

    /// Makes the `deposits` searchable, each a (number, digest, reading, counts of identified and
    /// unidentified spectra) that this [`wants`](Self::wants). What the sorters have of any other deposit is left out.
    pub fn install(
        self,
        sorters: Vec<Sorter>,
        deposits: &[(u32, [u8; 32], ReadingId, [u64; 2])],
        threads: usize,
    ) -> Result<()> {
        let whole: HashSet<u32> = deposits.iter().map(|&(number, ..)| number).collect();
        assert!(whole.is_subset(&self.numbers) && whole.len() == deposits.len());
        if whole.is_empty() {
            return Ok(());
        }
        let is_whole = |number| whole.contains(&number);
        let Index { writer, room, .. } = self.index;
        let unlisted = writer.write_layer(Sorted::new(sorters)?, is_whole, threads, room)?;
        let held = |&(number, digest, reading, [spectra, unidentified]): &(_, _, _, [u64; 2])| {
            HeldDeposit {
                unidentified: unidentified as u32,
                number,
                spectra: spectra as u32,
                digest,
                reading,
            }
        };
        self.index.list(
            &mut lock(&self.index.state),
            unlisted,
            deposits.iter().map(held).collect(),
        );
        Ok(())
    }
}

impl Drop for Bulk<'_> {
    fn drop(&mut self) {
        lock(&self.index.state).in_bulk.retain(|number| !self.numbers.contains(number));
        self.index.bulk_ended.notify_all();
    }
}

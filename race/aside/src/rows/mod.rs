//! The layout of a sparse segment: a [`Row`](crate::row::Row) for each spectrum, in order of place.

mod block;
mod key_table;
mod record;

use std::ops::{Range, RangeInclusive};

pub(crate) use block::{Block, BlockEntry};
use key_table::KeyTable;
pub(crate) use key_table::Keys;
pub(crate) use record::Record;

pub(crate) use crate::row::BLOCK_ROWS;
use crate::sheet::Damaged;
use crate::stored::Stored;

/// Writes sorted spectra to the empty `body`, and lists its blocks.
pub(crate) fn encode<'a>(
    spectra: impl Iterator<Item = Stored<'a>>,
    body: &mut Vec<u8>,
) -> Vec<BlockEntry> {
    let (mut spectra, mut block, mut entries) = (spectra.peekable(), Vec::new(), Vec::new());
    while let Some(spectrum) = spectra.next() {
        let is_last_of_charge = spectra.peek().is_none_or(|next| next.charge != spectrum.charge);
        block.push(spectrum);
        if is_last_of_charge || block.len() == BLOCK_ROWS {
            entries.push(block::write(&block, body));
            block.clear();
        }
    }
    entries
}

/// A segment's blocks, and the way from a key to its row.
pub(crate) struct Table {
    entries: Vec<BlockEntry>,
    keys: KeyTable,
}

impl Table {
    pub fn new(entries: Vec<BlockEntry>, body: &[u8]) -> Result<Table, Damaged> {
        let follows = |[before, after]: &[BlockEntry; 2]| {
            let is_full = usize::from(before.rows) == BLOCK_ROWS;
            before.charge < after.charge || before.charge == after.charge && is_full
        };
        if !entries.array_windows().all(follows) || !entries.iter().all(|one| one.fits(body.len()))
        {
            return Err(Damaged);
        }
        let keys = KeyTable::new(entries.iter().map(|entry| Block::new(entry, body)))?;
        Ok(Table { entries, keys })
    }

    pub fn entries(&self) -> &[BlockEntry] {
        &self.entries
    }

    #[inline]
    pub fn keys_of(&self, charge: u8) -> Option<&Keys> {
        self.keys.of_charge(charge)
    }

    #[inline]
    pub fn block<'a>(&'a self, place: usize, body: &'a [u8]) -> Block<'a> {
        Block::new(&self.entries[place], body)
    }

    /// The places of the blocks that hold such keys.
    pub fn blocks_in(&self, charge: u8, keys: &RangeInclusive<u32>) -> Range<usize> {
        let rows = self.rows_in(charge, keys);
        if rows.is_empty() { 0..0 } else { rows.start / BLOCK_ROWS..rows.end.div_ceil(BLOCK_ROWS) }
    }

    /// Those of a block's spectra that have such keys.
    pub fn records<'a>(
        &'a self,
        place: usize,
        keys: &RangeInclusive<u32>,
        body: &'a [u8],
    ) -> impl Iterator<Item = Record<'a>> {
        let (block, first) = (self.block(place, body), place * BLOCK_ROWS);
        let rows = self.rows_in(block.charge(), keys);
        (rows.start.max(first)..rows.end.min(first + BLOCK_ROWS))
            .map(move |row| block.record(row - first))
    }

    /// Counted as if every block were full.
    fn rows_in(&self, charge: u8, keys: &RangeInclusive<u32>) -> Range<usize> {
        let Some(held) = self.keys_of(charge) else { return 0..0 };
        let row = |key| held.first_block * BLOCK_ROWS + held.rank(key);
        row(*keys.start())..row(keys.end().saturating_add(1))
    }
}

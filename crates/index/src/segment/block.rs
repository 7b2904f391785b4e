//! A block: up to 1,024 neighbouring spectra of one charge, called its rows, in order of key.
//!
//! ```text
//! n keys: u32 | n + 1 record offsets: u32 | records | padding to a cache line
//! ```

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice};

use super::Record;

const MAX_ROWS: usize = 1024;
const ALIGNMENT: usize = 64;

/// A block's line in its segment's table.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockEntry {
    pub offset: u64,
    pub bytes: u32,
    pub first_key: u32,
    pub last_key: u32,
    pub rows: u16,
    pub charge: u8,
    padding: u8,
}

#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    entry: &'a BlockEntry,
    bytes: &'a [u8],
}

impl<'a> Block<'a> {
    #[inline]
    pub(super) fn new(entry: &'a BlockEntry, segment: &'a [u8]) -> Block<'a> {
        Block { entry, bytes: &segment[entry.offset as usize..][..entry.bytes as usize] }
    }

    #[inline]
    pub fn rows(self) -> usize {
        usize::from(self.entry.rows)
    }

    #[inline]
    pub fn charge(self) -> u8 {
        self.entry.charge
    }

    #[inline]
    pub fn keys(self) -> &'a [u32] {
        cast_slice(&self.bytes[..4 * self.rows()])
    }

    /// The rows whose keys lie between `low` and `high`, both included.
    pub fn rows_between(self, low: u32, high: u32) -> Range<usize> {
        if low <= self.entry.first_key && self.entry.last_key <= high {
            return 0..self.rows();
        }
        let keys = self.keys();
        keys.partition_point(|&key| key < low)..keys.partition_point(|&key| key <= high)
    }

    #[inline]
    pub fn record(self, row: usize) -> Record<'a> {
        let (offsets, records) = self.bytes[4 * self.rows()..].split_at(4 * (self.rows() + 1));
        let offsets: &[u32] = cast_slice(offsets);
        Record::new(&records[offsets[row] as usize..offsets[row + 1] as usize])
    }
}

/// The block that a writer is filling.
#[derive(Default)]
pub(super) struct OpenBlock {
    charge: u8,
    keys: Vec<u32>,
    offsets: Vec<u32>,
    records: Vec<u8>,
}

impl OpenBlock {
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn has_room_for(&self, charge: u8) -> bool {
        self.is_empty() || (self.charge == charge && self.keys.len() < MAX_ROWS)
    }

    pub fn push(&mut self, (charge, key): (u8, u32), record: Record<'_>, deposit: u32) {
        self.charge = charge;
        self.keys.push(key);
        self.offsets.push(self.records.len() as u32);
        record.copy_to(deposit, &mut self.records);
    }

    /// Appends the block, which will lie at `offset` in its file, to `out`, and starts afresh.
    pub fn close(&mut self, offset: u64, out: &mut Vec<u8>) -> BlockEntry {
        let start = out.len();
        self.offsets.push(self.records.len() as u32);
        out.extend(cast_slice(&self.keys));
        out.extend(cast_slice(&self.offsets));
        out.extend(&self.records);
        let bytes = (out.len() - start).next_multiple_of(ALIGNMENT);
        out.resize(start + bytes, 0);
        let entry = BlockEntry {
            offset,
            bytes: bytes as u32,
            first_key: self.keys[0],
            last_key: self.keys[self.keys.len() - 1],
            rows: self.keys.len() as u16,
            charge: self.charge,
            padding: 0,
        };
        self.keys.clear();
        self.offsets.clear();
        self.records.clear();
        entry
    }
}

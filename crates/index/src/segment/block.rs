//! A block: up to 1,024 neighbouring spectra of one charge, in order of key.
//!
//! ```text
//! n rows | 32 fences | n keys | n labels | annotations | fragment index, in a large segment
//! ```
//! The block and its fragment index each start on a cache line.

use std::collections::HashMap;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice, from_bytes};

use super::record::{Label, Record, Records};
use crate::fragments::{self, FragmentIndex};
use crate::row::{BLOCK_ROWS, Row};

/// Every 32nd key is repeated as a fence, so that finding a key takes two trips to memory, not six.
pub(crate) const KEYS_PER_FENCE: usize = 32;
pub(crate) type Fences = [u32; BLOCK_ROWS / KEYS_PER_FENCE];
const ALIGNMENT: usize = 64;

/// A block's line in its segment's table.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockEntry {
    pub offset: u64,
    bytes: u32,
    /// Where the fragment index starts, which is `bytes` if there is none.
    fragments: u32,
    pub first_key: u32,
    pub last_key: u32,
    strip_lines: u32,
    pub rows: u16,
    pub charge: u8,
    padding: u8,
}

impl BlockEntry {
    pub fn has_fragment_index(&self) -> bool {
        self.fragments < self.bytes
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    pub entry: &'a BlockEntry,
    bytes: &'a [u8],
}

impl<'a> Block<'a> {
    #[inline]
    pub(super) fn new(entry: &'a BlockEntry, segment: &'a [u8]) -> Block<'a> {
        Block { entry, bytes: &segment[entry.offset as usize..][..entry.bytes as usize] }
    }

    #[inline]
    pub fn len(self) -> usize {
        usize::from(self.entry.rows)
    }

    #[inline]
    pub fn charge(self) -> u8 {
        self.entry.charge
    }

    #[inline]
    pub fn rows(self) -> &'a [Row] {
        cast_slice(&self.bytes[..self.fences_start()])
    }

    #[inline]
    pub fn fences(self) -> &'a Fences {
        from_bytes(&self.bytes[self.fences_start()..self.keys_start()])
    }

    #[inline]
    pub fn keys(self) -> &'a [u32] {
        cast_slice(&self.bytes[self.keys_start()..self.labels_start()])
    }

    #[inline]
    pub fn labels(self) -> &'a [Label] {
        cast_slice(&self.bytes[self.labels_start()..self.annotations_start()])
    }

    #[inline]
    pub fn annotations(self) -> &'a [u8] {
        &self.bytes[self.annotations_start()..]
    }

    #[inline]
    pub fn fragment_index(self) -> Option<FragmentIndex<'a>> {
        let bytes = &self.bytes[self.entry.fragments as usize..];
        (!bytes.is_empty()).then(|| FragmentIndex::new(bytes, self.entry.strip_lines as usize))
    }

    #[inline]
    pub fn record(self, row: usize) -> Record<'a> {
        Record {
            charge: self.charge(),
            key: &self.keys()[row],
            row: &self.rows()[row],
            label: &self.labels()[row],
            annotations: self.annotations(),
        }
    }

    /// The rows whose keys lie between `low` and `high`, both included.
    pub fn rows_between(self, low: u32, high: u32) -> Range<usize> {
        if low <= self.entry.first_key && self.entry.last_key <= high {
            return 0..self.len();
        }
        let keys = self.keys();
        keys.partition_point(|&key| key < low)..keys.partition_point(|&key| key <= high)
    }

    #[inline]
    fn fences_start(self) -> usize {
        self.len() * size_of::<Row>()
    }

    #[inline]
    fn keys_start(self) -> usize {
        self.fences_start() + size_of::<Fences>()
    }

    #[inline]
    fn labels_start(self) -> usize {
        self.keys_start() + self.len() * size_of::<u32>()
    }

    #[inline]
    fn annotations_start(self) -> usize {
        self.labels_start() + self.len() * size_of::<Label>()
    }
}

/// Appends `records` to `out` as a block that will lie at `offset` in its file.
pub(super) fn write(
    records: &Records,
    indexer: Option<&mut fragments::Builder>,
    offset: u64,
    out: &mut Vec<u8>,
) -> BlockEntry {
    let start = out.len();
    let align = |out: &mut Vec<u8>| {
        let bytes = (out.len() - start).next_multiple_of(ALIGNMENT);
        out.resize(start + bytes, 0);
        bytes as u32
    };
    let keys = &records.keys;
    let fences: Fences =
        std::array::from_fn(|fence| keys.get(fence * KEYS_PER_FENCE).copied().unwrap_or(u32::MAX));
    out.extend_from_slice(cast_slice(&records.rows));
    out.extend_from_slice(bytes_of(&fences));
    out.extend_from_slice(cast_slice(keys));

    let (mut annotations, mut peptides) = (Vec::new(), Vec::with_capacity(records.len()));
    let mut shared = HashMap::with_capacity(records.len());
    for record in (0..records.len()).map(|row| records.get(row)) {
        let annotation = record.annotation();
        peptides.push(annotation.peptide);
        let mut write = || annotation.write(&mut annotations);
        let annotation = match annotation.usi {
            [] => *shared.entry(annotation.peptide).or_insert_with(write),
            _ => write(),
        };
        out.extend_from_slice(bytes_of(&Label { annotation, ..*record.label }));
    }
    out.extend(annotations);

    let fragments = align(out);
    let indexer = indexer.filter(|_| records.len() >= fragments::MIN_BLOCK_ROWS);
    let strip_lines = indexer.map_or(0, |indexer| indexer.write(&records.rows, &peptides, out));
    BlockEntry {
        offset,
        bytes: align(out),
        fragments,
        first_key: keys[0],
        last_key: keys[keys.len() - 1],
        strip_lines: strip_lines as u32,
        rows: keys.len() as u16,
        charge: records.charges[0],
        padding: 0,
    }
}

//! A block: up to 1,024 neighbouring spectra of one charge, in order of key.
//!
//! ```text
//! n rows | n labels | annotations
//! ```
//! It starts on a cache line.

use std::collections::HashMap;

use bytemuck::{Pod, Zeroable, bytes_of, cast_slice};

use super::record::{Annotation, Record, RowLabel};
use crate::row::{BLOCK_ROWS, Row};
use crate::stored::Stored;

const ALIGNMENT: usize = 64;

/// A block's line in its segment's table.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockEntry {
    offset: u64,
    bytes: u32,
    pub rows: u16,
    pub charge: u8,
    padding: u8,
}

impl BlockEntry {
    /// Whether a [`Block`] of this entry stays inside a body of so many bytes.
    pub fn fits(&self, body_bytes: usize) -> bool {
        let rows = usize::from(self.rows);
        (1..=BLOCK_ROWS).contains(&rows)
            && self.offset.is_multiple_of(ALIGNMENT as u64)
            && self.offset.saturating_add(self.bytes.into()) <= body_bytes as u64
            && rows * (size_of::<Row>() + size_of::<RowLabel>()) <= self.bytes as usize
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    entry: &'a BlockEntry,
    bytes: &'a [u8],
}

impl<'a> Block<'a> {
    #[inline]
    pub(super) fn new(entry: &'a BlockEntry, body: &'a [u8]) -> Block<'a> {
        Block { entry, bytes: &body[entry.offset as usize..][..entry.bytes as usize] }
    }

    #[inline]
    pub fn charge(self) -> u8 {
        self.entry.charge
    }

    #[inline]
    pub fn rows(self) -> &'a [Row] {
        cast_slice(&self.bytes[..self.labels_start()])
    }

    #[inline]
    pub fn labels(self) -> &'a [RowLabel] {
        cast_slice(&self.bytes[self.labels_start()..self.annotations_start()])
    }

    #[inline]
    pub fn record(self, row: usize) -> Record<'a> {
        Record {
            charge: self.charge(),
            row: &self.rows()[row],
            label: &self.labels()[row],
            annotations: &self.bytes[self.annotations_start()..],
        }
    }

    #[inline]
    fn labels_start(self) -> usize {
        usize::from(self.entry.rows) * size_of::<Row>()
    }

    #[inline]
    fn annotations_start(self) -> usize {
        self.labels_start() + usize::from(self.entry.rows) * size_of::<RowLabel>()
    }
}

/// Appends `spectra`, which have one charge, to `body` as a block.
pub(super) fn write(spectra: &[Stored<'_>], body: &mut Vec<u8>) -> BlockEntry {
    let start = body.len();
    spectra.iter().for_each(|spectrum| body.extend(bytes_of(&Row::pack(&spectrum.peaks))));
    let mut annotations = Vec::new();
    let mut shared = HashMap::with_capacity(spectra.len());
    for &Stored { precursor_mz, deposit, index, peptide, usi, .. } in spectra {
        let texts = Annotation { peptide, usi };
        let annotation = match usi {
            [] => *shared.entry(peptide).or_insert_with(|| texts.write(&mut annotations)),
            _ => texts.write(&mut annotations),
        };
        let label = RowLabel { precursor_mz, deposit, index, annotation, checksum: 0 };
        body.extend(bytes_of(&RowLabel { checksum: label.checksum_with(texts), ..label }));
    }
    body.extend(annotations);
    body.resize(body.len().next_multiple_of(ALIGNMENT), 0);
    BlockEntry {
        offset: start as u64,
        bytes: (body.len() - start) as u32,
        rows: spectra.len() as u16,
        charge: spectra[0].charge,
        padding: 0,
    }
}

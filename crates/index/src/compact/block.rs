//! A block's layout, and the way to read it in place.
//!
//! ```text
//! head | directory | lines of postings | columns | labels
//! ```
//! The block and its lines each start on a cache line.

use bytemuck::{Pod, Zeroable, cast_slice, from_bytes};

use super::posting::{Column, Columns, Line};
use super::{Damaged, GROUPS, Label};

pub(super) const ALIGNMENT: usize = 64;

/// A bit for each group of a block.
pub(crate) type GroupSet = [u64; GROUPS / 64];

/// What a search needs to know about each group before it reads any of them.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Head {
    /// The lowest and the highest key of each group, as [`BlockEntry::coarse`] gives them.
    pub lowest_keys: [u8; GROUPS],
    pub highest_keys: [u8; GROUPS],
    /// Times its group's scale, a posting's weight is at least [`Head::UNIT_SCALE`] times the
    /// weight of any of its peaks over the length of that peak's spectrum.
    pub scales: [u8; GROUPS],
    /// The groups that are their peptide's first.
    pub first_groups: GroupSet,
    pub padding: [u32; 7],
    /// Where in the block each label starts, and where the last one ends.
    pub labels: [u32; GROUPS + 1],
}

impl Head {
    /// A spectrum's length is the root of its squared norm. Its base peak makes it at least 255.
    pub const UNIT_SCALE: f32 = 255.0 * 255.0;
}

/// A block's line in its segment's table.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct BlockEntry {
    pub(super) offset: u64,
    pub(super) bytes: u32,
    pub first_key: u32,
    pub last_key: u32,
    pub spectra: u16,
    pub groups: u16,
    /// The directory has one entry more than this. All later cells are empty.
    pub(super) cells: u16,
    pub(super) lines: u16,
    pub charge: u8,
    pub(super) padding: [u8; 3],
}

impl BlockEntry {
    /// A key's place between the block's first and last, in one byte. It never falls as `key` rises.
    #[inline(always)]
    pub fn coarse(&self, key: u32) -> u8 {
        let shift = u32::BITS - ((self.last_key - self.first_key) >> 8).leading_zeros();
        (key.saturating_sub(self.first_key) >> shift).min(255) as u8
    }

    #[inline(always)]
    pub(super) fn lines_start(&self) -> usize {
        (size_of::<Head>() + 2 * (usize::from(self.cells) + 1)).next_multiple_of(ALIGNMENT)
    }

    #[inline(always)]
    pub(super) fn columns_start(&self) -> usize {
        self.lines_start() + usize::from(self.lines) * size_of::<Line>()
    }

    /// Whether a [`Block`] can be made of it, in a body of this length.
    pub(super) fn is_sound(&self, body_bytes: usize) -> bool {
        self.offset.is_multiple_of(ALIGNMENT as u64)
            && self.offset.saturating_add(self.bytes.into()) <= body_bytes as u64
            && self.columns_start() + Column::READ_BYTES <= self.bytes as usize
            && self.first_key <= self.last_key
            && usize::from(self.groups) <= GROUPS
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Block<'a> {
    pub entry: &'a BlockEntry,
    pub bytes: &'a [u8],
}

impl<'a> Block<'a> {
    #[inline(always)]
    pub fn head(self) -> &'a Head {
        from_bytes(&self.bytes[..size_of::<Head>()])
    }

    /// For each cell, the slot of its first posting. The last entry is the end of all postings.
    #[inline(always)]
    pub fn directory(self) -> &'a [u16] {
        cast_slice(&self.bytes[size_of::<Head>()..][..2 * (usize::from(self.entry.cells) + 1)])
    }

    #[inline(always)]
    pub fn lines(self) -> &'a [Line] {
        cast_slice(&self.bytes[self.entry.lines_start()..self.entry.columns_start()])
    }

    #[inline(always)]
    pub fn columns(self) -> Columns<'a> {
        let bytes = &self.bytes[self.entry.columns_start()..];
        // Said here, this spares every read its own check.
        assert!(bytes.len() >= Column::READ_BYTES);
        Columns(bytes)
    }

    #[inline(always)]
    pub fn label_bytes(self, group: u8) -> Result<&'a [u8], Damaged> {
        let (starts, group) = (&self.head().labels, usize::from(group));
        self.bytes.get(starts[group] as usize..starts[group + 1] as usize).ok_or(Damaged)
    }

    #[inline(always)]
    pub fn label(self, group: u8) -> Result<Label<'a>, Damaged> {
        let onward = self.bytes.get(self.head().labels[usize::from(group)] as usize..);
        Label::parse(group, self.label_bytes(group)?, onward.ok_or(Damaged)?)
    }
}

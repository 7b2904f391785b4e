//! A sheet's layout, and the way to read it in place.
//!
//! ```text
//! key limits | first groups | heads | dense rows | directory | lines | columns | records
//! ```
//! The sheet and each of its first seven sections start on a cache line.
//!
//! The directory has a *row* for every 64 groups, and a last one for the end. For each list, a row
//! names the line that holds the list's next posting: it has twice the line's number, plus one if
//! that line has earlier postings too. The lists of heavy fragments are short, and have rows of
//! their own for every 256 groups.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice};

use super::bins::LISTS;
use super::dense::DENSE_BINS;
use super::posting::Line;
use super::{Damaged, GroupHeader, GroupLabel, LabelFront};

pub(super) const ALIGNMENT: usize = 64;
/// Every sheet ends in this many spare bytes, so that any read of a fixed size fits.
pub(super) const PADDING: usize = 128;
pub(super) const MAX_GROUPS: usize = 8192;
/// The directory's entries have 15 bits for a line's number.
pub(super) const MAX_LINES: usize = (1 << 15) - 1;

/// A window is rounded outwards to chunks of this many groups.
pub(crate) const CHUNK: usize = 16;
/// The groups in one cache line of a dense row. A set of them is a `u64`.
pub(crate) const TILE: usize = 64;

/// The lists that have a row for every [`FINE_ROW`] groups. They reach 1,173 m/z.
pub(crate) const FINE_LISTS: u32 = 1024;
pub(super) const FINE_ROW: usize = 64;
pub(super) const COARSE_ROW: usize = 256;

/// A peptide's replicates stay together, so the keys of neighbouring chunks overlap. These never
/// fall from one chunk to the next.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct KeyLimits {
    /// In this chunk and those before it.
    pub highest_so_far: u32,
    /// In this chunk and those after it.
    pub lowest_to_come: u32,
}

/// A sheet's line in its segment's table.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct SheetEntry {
    pub(super) offset: u64,
    pub(super) bytes: u32,
    pub first_key: u32,
    pub last_key: u32,
    pub groups: u16,
    /// All later lists are empty. There is at least one.
    pub lists: u16,
    pub(super) lines: u16,
    pub charge: u8,
    pub dense_bin_count: u8,
    pub last_dense_bin: u32,
    /// The commonest first.
    pub dense_bins: [u32; DENSE_BINS],
}

/// Where in a sheet its sections start.
#[derive(Clone, Copy)]
pub(super) struct Sections {
    pub first_groups: u32,
    pub heads: u32,
    pub dense_rows: u32,
    pub directory: u32,
    pub lines: u32,
    pub columns: u32,
}

impl SheetEntry {
    pub(super) fn sections(&self) -> Sections {
        let (groups, tiles) = (usize::from(self.groups), self.tiles());
        let mut end = 0;
        let mut after = |bytes: usize| {
            end += bytes.next_multiple_of(ALIGNMENT) as u32;
            end
        };
        Sections {
            first_groups: after(groups.div_ceil(CHUNK) * size_of::<KeyLimits>()),
            heads: after(tiles * size_of::<u64>()),
            dense_rows: after(groups * size_of::<GroupHeader>()),
            directory: after(usize::from(self.dense_bin_count) * tiles * TILE),
            lines: after(self.directory_entries() * size_of::<u16>()),
            columns: after(usize::from(self.lines) * size_of::<Line>()),
        }
    }

    /// Whether a [`Sheet`] can be made of it, in a body of this length.
    pub(super) fn is_sound(&self, body_bytes: usize) -> bool {
        self.offset.is_multiple_of(ALIGNMENT as u64)
            && self.offset.saturating_add(self.bytes.into()) <= body_bytes as u64
            && (1..=MAX_GROUPS).contains(&self.groups.into())
            && (1..=LISTS).contains(&self.lists.into())
            && usize::from(self.dense_bin_count) <= DENSE_BINS
            && self.first_key <= self.last_key
            && self.sections().columns as usize + PADDING <= self.bytes as usize
    }

    #[inline(always)]
    pub fn tiles(&self) -> usize {
        usize::from(self.groups).div_ceil(TILE)
    }

    /// A key's place between the sheet's first and last. It never falls as `key` rises.
    #[inline(always)]
    pub fn coarse(&self, key: u32) -> u16 {
        let shift = u32::BITS - ((self.last_key - self.first_key) >> u16::BITS).leading_zeros();
        (key.saturating_sub(self.first_key) >> shift).min(u16::MAX.into()) as u16
    }

    /// The rows of the directory that enclose some groups.
    #[inline(always)]
    pub fn rows_around(&self, groups: &Range<usize>) -> [Row; 2] {
        [
            self.row(groups.start / FINE_ROW, groups.start / COARSE_ROW),
            self.row(groups.end.div_ceil(FINE_ROW), groups.end.div_ceil(COARSE_ROW)),
        ]
    }

    #[inline(always)]
    pub(super) fn row(&self, fine: usize, coarse: usize) -> Row {
        let fine_lists = u32::from(self.lists).min(FINE_LISTS);
        let coarse_lists = u32::from(self.lists) - fine_lists;
        // Less one row, since the coarse lists are numbered on from the fine ones.
        let before_coarse = usize::from(self.groups).div_ceil(FINE_ROW) as u32 * fine_lists;
        Row { fine: fine as u32 * fine_lists, coarse: before_coarse + coarse as u32 * coarse_lists }
    }

    fn directory_entries(&self) -> usize {
        let last_row = self.row(0, usize::from(self.groups).div_ceil(COARSE_ROW));
        last_row.coarse as usize + usize::from(self.lists)
    }
}

/// What to add to a list's number to find its entry in one row of the directory.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub fine: u32,
    pub coarse: u32,
}

impl Row {
    #[inline(always)]
    pub fn entry_of(self, list: u32) -> usize {
        (list + if list < FINE_LISTS { self.fine } else { self.coarse }) as usize
    }
}

/// An entry that [is sound](SheetEntry::is_sound), and its sections.
#[repr(C, align(64))]
pub(crate) struct Shape {
    pub(super) sections: Sections,
    pub(super) entry: SheetEntry,
}

#[derive(Clone, Copy)]
pub(crate) struct Sheet<'a> {
    pub(super) shape: &'a Shape,
    pub(super) bytes: &'a [u8],
}

impl<'a> Sheet<'a> {
    #[inline(always)]
    pub fn entry(self) -> &'a SheetEntry {
        &self.shape.entry
    }

    #[inline(always)]
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// One for each chunk.
    #[inline(always)]
    pub fn key_limits(self) -> &'a [KeyLimits] {
        self.section(0, usize::from(self.entry().groups).div_ceil(CHUNK))
    }

    /// For each tile, the groups that are their peptide's first.
    #[inline(always)]
    pub fn first_groups(self) -> &'a [u64] {
        self.section(self.shape.sections.first_groups, self.entry().tiles())
    }

    #[inline(always)]
    pub fn heads(self) -> &'a [GroupHeader] {
        self.section(self.shape.sections.heads, self.entry().groups.into())
    }

    /// For each dense bin, and in it each tile, a bound on every group's shares.
    #[inline(always)]
    pub fn dense_rows(self) -> &'a [[u8; TILE]] {
        let tiles = usize::from(self.entry().dense_bin_count) * self.entry().tiles();
        self.section(self.shape.sections.dense_rows, tiles)
    }

    /// Its first entry is 0.
    #[inline(always)]
    pub fn directory(self) -> &'a [u16] {
        let Sections { directory, lines, .. } = self.shape.sections;
        self.section(directory, (lines - directory) as usize / size_of::<u16>())
    }

    /// The lines between two entries of the directory.
    #[inline(always)]
    pub fn lines_between(first: u16, last: u16) -> Range<usize> {
        usize::from(first) / 2..usize::from(last).div_ceil(2)
    }

    #[inline(always)]
    pub fn lines(self) -> &'a [Line] {
        self.section(self.shape.sections.lines, self.entry().lines.into())
    }

    /// Any `start` gives some bytes.
    #[inline(always)]
    pub fn read<const BYTES: usize>(self, start: usize) -> &'a [u8; BYTES] {
        const { assert!(BYTES <= PADDING) };
        match self.bytes.get(start..start.wrapping_add(BYTES)).and_then(<[u8]>::first_chunk) {
            Some(bytes) => bytes,
            None => const { &[0; BYTES] },
        }
    }

    #[inline(always)]
    pub fn label_front(self, head: &GroupHeader) -> LabelFront<'a> {
        LabelFront::new(self.read(head.label()))
    }

    #[inline(always)]
    pub fn label(self, group: usize) -> Result<GroupLabel<'a>, Damaged> {
        let start = self.heads().get(group).ok_or(Damaged)?.label();
        GroupLabel::parse(group, self.bytes.get(start..).ok_or(Damaged)?)
    }

    #[inline(always)]
    fn section<T: Pod>(self, start: u32, count: usize) -> &'a [T] {
        cast_slice(&self.bytes[start as usize..][..count * size_of::<T>()])
    }
}

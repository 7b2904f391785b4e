//! A sheet's layout, and the way to read it in place.
//!
//! ```text
//! unit | bases | key limits | first groups | families | heads | dense rows | directory | postings | records
//! ```
//! The sheet and each of its sections start on a cache line.
//!
//! The postings are in order of list, and then of group. The directory has a *row* for every 32 or 64
//! groups, and a last one for the end. For each list, a row has the place of the list's next posting,
//! counted from a *base* that 32 lists share. The short lists have a row only for every 256 groups.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice};

use super::axis::{LISTS, LONG_LISTS};
use super::dense::{DENSE_IONS, DenseRow};
use super::family::Family;
use super::record::Record;
use super::{Damaged, GroupHeader, GroupLabel};

pub(super) const ALIGNMENT: usize = 64;
/// Every sheet ends in this many spare bytes, so that any read of a fixed size fits.
pub(super) const PADDING: usize = super::record::MAX_READ;
pub(super) const MAX_GROUPS: usize = 8192;
/// The postings in one cache line.
pub(crate) const LINE_POSTINGS: usize = 16;
/// A sheet's entry has 16 bits for their count.
pub(super) const MAX_LINES: usize = u16::MAX as usize;
pub(crate) const LISTS_PER_BASE: usize = 32;
pub(super) const BASES: usize = (LISTS as usize / LISTS_PER_BASE).next_power_of_two();
/// The sheet's first line is zeros, but for 255 at this place. So the 16 bytes from `UNIT - lane` on
/// are a column in which only that lane has a peak.
pub(crate) const UNIT: usize = super::LANES - 1;
pub(super) const KEY_LIMITS: u32 = (ALIGNMENT + 4 * BASES).next_multiple_of(ALIGNMENT) as u32;

/// A window is rounded outwards to chunks of this many groups.
pub(crate) const CHUNK: usize = 16;
/// The groups in one cache line of a dense row. A set of them is a `u64`.
pub(crate) const TILE: usize = 64;

pub(super) const FINE_ROW: usize = 32;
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
    pub dense_ion_count: u8,
    /// The long lists have a row of the directory for every `FINE_ROW << row_shift` groups.
    pub(super) row_shift: u16,
    pub(super) families: u16,
    /// A bit for each list that has a dense ion, modulo 1,024.
    pub dense_lists: [u64; 16],
    /// Their positions, the commonest first.
    pub dense_ions: [u32; DENSE_IONS],
}

/// Where in a sheet its sections start.
#[derive(Clone, Copy)]
pub(super) struct Sections {
    pub first_groups: u32,
    pub families: u32,
    pub heads: u32,
    pub dense_rows: u32,
    pub directory: u32,
    pub lines: u32,
    pub records: u32,
}

impl SheetEntry {
    pub(super) fn sections(&self) -> Sections {
        let (groups, tiles) = (usize::from(self.groups), self.tiles());
        let mut end = KEY_LIMITS;
        let mut after = |bytes: usize| {
            end += bytes.next_multiple_of(ALIGNMENT) as u32;
            end
        };
        Sections {
            first_groups: after(groups.div_ceil(CHUNK) * size_of::<KeyLimits>()),
            families: after(tiles * size_of::<u64>()),
            heads: after(usize::from(self.families) * size_of::<Family>()),
            dense_rows: after(groups * size_of::<GroupHeader>()),
            directory: after(tiles * size_of::<[DenseRow; DENSE_IONS]>()),
            lines: after(self.directory_entries() * size_of::<u16>()),
            records: after(usize::from(self.lines) * size_of::<[u32; LINE_POSTINGS]>()),
        }
    }

    /// Whether a [`Sheet`] can be made of it, in a body of this length.
    pub(super) fn is_sound(&self, body_bytes: usize) -> bool {
        self.offset.is_multiple_of(ALIGNMENT as u64)
            && self.offset.saturating_add(self.bytes.into()) <= body_bytes as u64
            && (1..=MAX_GROUPS).contains(&self.groups.into())
            && (1..=LISTS).contains(&self.lists.into())
            && usize::from(self.dense_ion_count) <= DENSE_IONS
            && self.row_shift <= 1
            && self.first_key <= self.last_key
            && self.sections().records as usize + PADDING <= self.bytes as usize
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
            self.row((groups.start / FINE_ROW) >> self.row_shift, groups.start / COARSE_ROW),
            self.row(self.fine_rows(groups.end), groups.end.div_ceil(COARSE_ROW)),
        ]
    }

    #[inline(always)]
    pub(super) fn row(&self, fine: usize, coarse: usize) -> Row {
        let fine_lists = u32::from(self.lists).min(LONG_LISTS);
        let coarse_lists = u32::from(self.lists) - fine_lists;
        // Less one row, since the coarse lists are numbered on from the fine ones.
        let before_coarse = self.fine_rows(self.groups.into()) as u32 * fine_lists;
        Row { fine: fine as u32 * fine_lists, coarse: before_coarse + coarse as u32 * coarse_lists }
    }

    #[inline(always)]
    fn fine_rows(&self, groups: usize) -> usize {
        (groups.div_ceil(FINE_ROW) + (1 << self.row_shift) - 1) >> self.row_shift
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
        (list + if list < LONG_LISTS { self.fine } else { self.coarse }) as usize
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
        self.section(KEY_LIMITS, usize::from(self.entry().groups).div_ceil(CHUNK))
    }

    /// For each tile, the groups that are their peptide's first.
    #[inline(always)]
    pub fn first_groups(self) -> &'a [u64] {
        self.section(self.shape.sections.first_groups, self.entry().tiles())
    }

    #[inline(always)]
    pub fn families(self) -> &'a [Family] {
        self.section(self.shape.sections.families, self.entry().families.into())
    }

    #[inline(always)]
    pub fn heads(self) -> &'a [GroupHeader] {
        self.section(self.shape.sections.heads, self.entry().groups.into())
    }

    /// For each tile, and in it each dense ion, a bound on every group's shares.
    #[inline(always)]
    pub fn dense_rows(self) -> &'a [[DenseRow; DENSE_IONS]] {
        self.section(self.shape.sections.dense_rows, self.entry().tiles())
    }

    #[inline(always)]
    pub fn bases(self) -> &'a [u32; BASES] {
        &self.section(ALIGNMENT as u32, 1)[0]
    }

    /// Its first entry is 0.
    #[inline(always)]
    pub fn directory(self) -> &'a [u16] {
        let Sections { directory, lines, .. } = self.shape.sections;
        self.section(directory, (lines - directory) as usize / size_of::<u16>())
    }

    /// The postings. The last line is filled up with zeros.
    #[inline(always)]
    pub fn lines(self) -> &'a [[u32; LINE_POSTINGS]] {
        self.section(self.shape.sections.lines, self.entry().lines.into())
    }

    #[inline(always)]
    pub fn before_heads(self) -> &'a [u8] {
        self.section(0, self.shape.sections.heads as usize)
    }

    /// The sheet from its start to the end of its postings.
    #[inline(always)]
    pub fn words(self) -> &'a [u32] {
        self.section(0, self.shape.sections.records as usize / size_of::<u32>())
    }

    /// Its place among the [words](Self::words).
    #[inline(always)]
    pub fn first_posting(self) -> u32 {
        self.shape.sections.lines / size_of::<u32>() as u32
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
    pub fn label(self, group: usize) -> Result<GroupLabel<'a>, Damaged> {
        self.label_of(group, &self.record(self.heads().get(group).ok_or(Damaged)?))
    }

    #[inline(always)]
    pub fn label_of(self, group: usize, record: &Record<'_>) -> Result<GroupLabel<'a>, Damaged> {
        GroupLabel::parse(group, self.bytes.get(record.label()..).ok_or(Damaged)?)
    }

    /// Asks memory for the part of a usual label that has its deposits.
    #[inline(always)]
    pub fn prefetch_label(self, group: usize) {
        let start = self.heads().get(group).map_or(0, |head| self.record(head).label());
        let start = crate::prefetch::address_of(self.bytes).wrapping_add(start);
        [0, crate::prefetch::LINE]
            .into_iter()
            .for_each(|it| crate::prefetch::line(start.wrapping_add(it)));
    }

    #[inline(always)]
    fn section<T: Pod>(self, start: u32, count: usize) -> &'a [T] {
        cast_slice(&self.bytes[start as usize..][..count * size_of::<T>()])
    }
}

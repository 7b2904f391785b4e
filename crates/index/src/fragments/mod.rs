//! A block's fragment index: its peaks in order of position, so that a query reads only the few
//! percent that it can match.
//!
//! ```text
//! group starts | slots | directory | strips | postings
//! ```
//! The index names a spectrum by its *slot*. Slots put each peptide's replicates side by side, as
//! a *group*. Replicates share most of their peaks, so half of all peaks fall into *strips*,
//! which hold one peak of 16 neighbouring slots; the rest are single *postings*.
//!
//! Invariant: what the index holds for a peak is at least [`UNIT`] times its weight over its
//! spectrum's norm. Summing over every pair of peaks in tolerance thus bounds the greedy cosine.

mod builder;
mod cells;

use bytemuck::{Pod, Zeroable, cast_slice, from_bytes};

pub(crate) use builder::Builder;
pub(crate) use cells::{CELLS, cell_of};

use crate::row::BLOCK_ROWS;

/// A smaller block is cheaper to sweep than to look up.
pub(crate) const MIN_BLOCK_ROWS: usize = 256;
/// The stored weight of a peak that is a spectrum's whole norm.
pub(crate) const UNIT: u32 = 512;
pub(crate) const STRIP_SLOTS: usize = 16;
/// How far a strip's peaks may lie above the position that it is filed under.
pub(crate) const MAX_STRIP_SPAN: u32 = 7;

/// A bit for each slot.
pub(crate) type SlotSet = [u64; BLOCK_ROWS / 64];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Head {
    /// The first slot of each group.
    pub group_starts: SlotSet,
    /// The row in each slot.
    pub rows: [u16; BLOCK_ROWS],
    /// Where each cell starts, and then where the last one ends.
    pub directory: [Cursor; CELLS + 1],
}

/// How many strips and postings come before a cell.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(4))]
pub(crate) struct Cursor {
    pub strips: u16,
    pub postings: u16,
}

impl Cursor {
    /// The strips in the low half, and the postings in the high.
    #[inline(always)]
    pub fn bits(self) -> u32 {
        bytemuck::cast(self)
    }
}

/// Three strips in one cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct StripLine {
    /// 0 where a slot lacks the peak.
    pub weights: [[u8; STRIP_SLOTS]; StripLine::STRIPS],
    /// The [`extent`] of each strip's positions.
    pub extents: [u32; StripLine::STRIPS],
    /// Each strip's first slot, divided by 16.
    pub places: [u8; StripLine::STRIPS],
    padding: u8,
}

impl StripLine {
    pub const STRIPS: usize = 3;
}

/// Two positions modulo 2^16: `highest` in the low half, and minus `lowest` in the high half.
///
/// Two short ranges overlap if neither half is negative when the extent of one is added, half by
/// half, to that of the other with its halves swapped.
#[inline(always)]
pub(crate) fn extent(lowest: u32, highest: u32) -> u32 {
    lowest.wrapping_neg() << 16 | highest & 0xffff
}

/// 21 postings in one cache line. A peak too heavy for one takes several.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct PostingLine {
    /// The [`phase_of`] its position in the top 6 bits, and its slot in the low 10.
    pub tags: [u16; PostingLine::POSTINGS],
    pub weights: [u8; PostingLine::POSTINGS],
    padding: u8,
}

impl PostingLine {
    pub const POSTINGS: usize = 21;
}

/// The positions that share a phase.
pub(crate) const PHASE_WIDTH: u32 = 4;

/// What a posting keeps of its position, as its tag's top bits. With its cell, that all but
/// identifies it, and a confusion only loosens a bound.
#[inline(always)]
pub(crate) fn phase_of(position: u32) -> u16 {
    (position / PHASE_WIDTH * BLOCK_ROWS as u32) as u16
}

#[derive(Clone, Copy)]
pub(crate) struct FragmentIndex<'a> {
    pub bytes: &'a [u8],
    pub head: &'a Head,
    pub strips: &'a [StripLine],
    pub postings: &'a [PostingLine],
}

impl<'a> FragmentIndex<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], strip_lines: usize) -> FragmentIndex<'a> {
        let (head, rest) = bytes.split_at(size_of::<Head>());
        let (strips, postings) = rest.split_at(strip_lines * size_of::<StripLine>());
        FragmentIndex {
            bytes,
            head: from_bytes(head),
            strips: cast_slice(strips),
            postings: cast_slice(postings),
        }
    }
}

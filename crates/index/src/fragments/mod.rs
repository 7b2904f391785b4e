//! A block's fragment index: its peaks in order of position, so that a query reads only the few
//! percent that it can match.
//!
//! ```text
//! group starts | slots | directory | strips | postings
//! ```
//! The index names a spectrum by its *slot*. Slots put each peptide's replicates side by side, as
//! a *group*. Replicates share most of their peaks, so half of all peaks fall into [`Strip`]s,
//! which hold one peak of 16 neighbouring slots; the rest are single [`Posting`]s.
//!
//! Invariant: what the index holds for a peak is at least [`UNIT`] times its weight over its
//! spectrum's norm. Summing over every pair of peaks in tolerance thus bounds the greedy cosine.

mod builder;
mod cells;

use bytemuck::{Pod, Zeroable, cast_slice, from_bytes};

pub(crate) use builder::Builder;
pub(crate) use cells::{CELLS, cell_of};

use crate::segment::BLOCK_ROWS;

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
#[repr(C)]
pub(crate) struct Head {
    /// The first slot of each group.
    pub group_starts: SlotSet,
    /// The row in each slot.
    pub rows: [u16; BLOCK_ROWS],
    /// Where each cell starts, and then where the last one ends.
    pub directory: [Cursor; CELLS + 1],
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Cursor {
    pub strip: u16,
    pub posting: u16,
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Strip {
    /// The low 16 bits of its lowest position.
    pub position: u16,
    /// Its highest position less its lowest.
    pub span: u8,
    /// Its first slot, divided by 16.
    pub place: u8,
    /// 0 where a slot lacks the peak.
    pub weights: [u8; STRIP_SLOTS],
}

/// 24 bits, from the lowest: the slot (10), half the weight (7), and a quarter of the position,
/// modulo 128 (7). A heavier peak takes several postings.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Posting([u8; 3]);

impl Posting {
    pub const MAX_HALF_WEIGHT: u32 = 127;

    pub fn new(slot: u32, half_weight: u32, position: u32) -> Posting {
        let [bytes @ .., _] =
            (slot | half_weight << 10 | Self::phase_of(position) << 17).to_le_bytes();
        Posting(bytes)
    }

    /// What a posting keeps of a position. Within a cell or two, that all but identifies it.
    #[inline]
    pub fn phase_of(position: u32) -> u32 {
        position / 4 % 128
    }

    /// The slot, half the weight, and the phase.
    #[inline]
    pub fn parts(self) -> (usize, u32, u32) {
        let bits = u32::from_le_bytes([self.0[0], self.0[1], self.0[2], 0]);
        (bits as usize % BLOCK_ROWS, bits >> 10 & Self::MAX_HALF_WEIGHT, bits >> 17)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct FragmentIndex<'a> {
    pub head: &'a Head,
    pub strips: &'a [Strip],
    /// The postings, and the padding that ends the block.
    pub posting_bytes: &'a [u8],
}

impl<'a> FragmentIndex<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], strips: usize) -> FragmentIndex<'a> {
        let (head, rest) = bytes.split_at(size_of::<Head>());
        let (strips, posting_bytes) = rest.split_at(strips * size_of::<Strip>());
        FragmentIndex { head: from_bytes(head), strips: cast_slice(strips), posting_bytes }
    }
}

//! A posting says that a group has peaks in one bin.
//!
//! ```text
//! bin in its slab | group | place | weight        (four bytes, the highest first)
//! ```
//! A peak that only one lane has is a *single*. Its place holds its lane and the rest of its
//! position, and the weight is its own. Peaks that several lanes share form a [`Column`], to which
//! the place points. The weight is then a bound for all of them.

use bytemuck::{Pod, Zeroable};

use super::{LANES, ones};

/// A column's peaks lie this far above the start of its bin, at most.
pub(crate) const MAX_OFFSET: u32 = 7;
/// A single lies in the middle four of those positions.
pub(super) const MIN_SINGLE_OFFSET: u32 = 2;
const OFFSET_BITS: usize = 3;
/// Places from this one up mark singles.
const FIRST_SINGLE: u8 = 192;

#[derive(Clone, Copy)]
pub(crate) struct Posting(pub u32);

impl Posting {
    /// The lowest single, byte by byte.
    pub const FIRST_SINGLE: Posting = Posting::new(0, 0, FIRST_SINGLE, 0);

    #[inline(always)]
    pub const fn new(bin: u8, group: u8, place: u8, weight: u8) -> Posting {
        Posting(u32::from_be_bytes([bin, group, place, weight]))
    }

    pub(super) fn place_of_single(lane: usize, offset: u32) -> u8 {
        FIRST_SINGLE | ((offset - MIN_SINGLE_OFFSET) as u8) << 4 | lane as u8
    }

    #[inline(always)]
    pub fn bin(self) -> u32 {
        self.0 >> 24
    }

    #[inline(always)]
    pub fn group(self) -> u32 {
        self.0 >> 16 & 255
    }

    #[inline(always)]
    pub fn place(self) -> u32 {
        self.0 >> 8 & 255
    }

    #[inline(always)]
    pub fn weight(self) -> u32 {
        self.0 & 255
    }

    #[inline(always)]
    pub fn is_single(self) -> bool {
        self.place() >= FIRST_SINGLE.into()
    }

    #[inline(always)]
    pub fn single_lane(self) -> u32 {
        self.place() % LANES as u32
    }

    #[inline(always)]
    pub fn single_offset(self) -> u32 {
        (self.place() >> 4 & 3) + MIN_SINGLE_OFFSET
    }

    /// Where its column starts among the block's. Only the high half of `base` counts.
    #[inline(always)]
    pub fn column(self, base: u32) -> u32 {
        (base >> 16) * Line::COLUMN_ALIGNMENT as u32 + 2 * self.place()
    }
}

/// One cache line: 15 postings, and then their *base*. Its high half says where the first of their
/// columns starts, and its low half is zero.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Line(pub [u32; Line::SLOTS]);

impl Line {
    pub const POSTINGS: usize = 15;
    /// A directory names posting `n` of line `l` as `l * SLOTS + n`.
    pub const SLOTS: usize = 16;
    pub(super) const COLUMN_ALIGNMENT: usize = 4;

    #[inline(always)]
    pub fn base(&self) -> u32 {
        self.0[Line::POSTINGS]
    }
}

/// ```text
/// a bit for each lane that has a peak | their weights | their offsets, in three bits each
/// ```
/// These bytes are read as a fixed number, so they run on into whatever follows the column.
#[derive(Clone, Copy)]
pub(crate) struct Column<'a>(pub &'a [u8; Column::READ_BYTES]);

/// A block's columns, and whatever follows them.
#[derive(Clone, Copy)]
pub(crate) struct Columns<'a>(pub &'a [u8]);

impl<'a> Columns<'a> {
    /// Any `start` gives some column.
    #[inline(always)]
    pub fn at(self, start: u32) -> Column<'a> {
        let start = (start as usize).min(self.0.len() - Column::READ_BYTES);
        Column(self.0[start..].first_chunk().expect("a block is padded"))
    }
}

impl<'a> Column<'a> {
    pub const MAX_BYTES: usize = 2 + LANES + LANES * OFFSET_BITS / 8;
    pub const READ_BYTES: usize = 32;

    /// `peaks` are (offset, weight), one for each of `lanes` in order.
    pub(super) fn write(lanes: u16, peaks: impl Iterator<Item = (u32, u8)>, out: &mut Vec<u8>) {
        let (mut bytes, mut offsets, mut count) = ([0; Column::READ_BYTES], 0, 0);
        for (offset, weight) in peaks {
            bytes[2 + count] = weight;
            offsets |= u64::from(offset) << (OFFSET_BITS * count);
            count += 1;
        }
        bytes[..2].copy_from_slice(&lanes.to_le_bytes());
        bytes[2 + count..][..8].copy_from_slice(&offsets.to_le_bytes());
        let end = out.len() + (2 + count + (OFFSET_BITS * count).div_ceil(8)).next_multiple_of(2);
        out.extend_from_slice(&bytes);
        out.truncate(end);
    }

    #[inline(always)]
    pub fn lanes(self) -> u16 {
        u16::from_le_bytes([self.0[0], self.0[1]])
    }

    /// The first belongs to the lowest of [`Self::lanes`], and so on.
    #[inline(always)]
    pub fn weights(self) -> &'a [u8; LANES] {
        self.0[2..].first_chunk().expect("a column is read whole")
    }

    /// The offset and weight of a lane's peak. They mean nothing if the lane has none.
    #[inline(always)]
    pub fn peak(self, lane: usize) -> (u32, u8) {
        self.nth_peak(self.offsets(), (self.lanes() & !(u16::MAX << lane)).count_ones() as usize)
    }

    /// Each lane that has a peak, with that peak.
    #[inline(always)]
    pub fn peaks(self) -> impl Iterator<Item = (usize, (u32, u8))> {
        let (lanes, offsets) = (ones(self.lanes().into()), self.offsets());
        lanes.enumerate().map(move |(nth, lane)| (lane, self.nth_peak(offsets, nth)))
    }

    #[inline(always)]
    fn offsets(self) -> u64 {
        let bytes = self.0[2 + self.lanes().count_ones() as usize..].first_chunk();
        u64::from_le_bytes(*bytes.expect("a column is read whole"))
    }

    #[inline(always)]
    fn nth_peak(self, offsets: u64, nth: usize) -> (u32, u8) {
        ((offsets >> (OFFSET_BITS * nth)) as u32 & MAX_OFFSET, self.0[2 + nth])
    }
}

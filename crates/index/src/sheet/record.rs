//! What a sheet has of one group in one piece: its columns, and its label.
//!
//! ```text
//! dense columns | first group: u16 | count: u8 | scales | posted columns | offsets | label
//! ```
//! A column is a weight for each lane, and a lane without a peak has 0. The commonest dense ion comes
//! last and the heaviest posted column first, so that a search reads little but the middle. The *first
//! group* is that of the group's peptide, and the count is that of the posted columns. A lane's *scale*
//! is the inverse of its length.
//!
//! Only an exact score reads the rest. A peak's *offset* says in three bits where it lies, around its
//! column's position. The offsets are in order of lane, and then of column, the dense ones first.

use bytemuck::{Pod, Zeroable};

use super::columns::GroupPeaks;
use super::label::Member;
use super::{LANES, Sheet};

/// A peak lies at most so far below its column's position, and so far above.
pub(crate) const BELOW: u32 = 3;
pub(crate) const ABOVE: u32 = 4;
const OFFSET_BITS: usize = 3;
/// The first group and the count.
const MIDDLE_BYTES: usize = 3;
/// A scale of 2^16 stands for this length. The heaviest peak alone makes a spectrum as long.
pub(crate) const SHORTEST: u32 = 255;

/// What a search must know of a group before it reads the group's record. Here and below, a place in
/// the sheet is counted in bytes, and wraps if the group is damaged.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub(crate) struct GroupHeader {
    /// The set of the dense ions that have a column.
    pub dense_ions: u64,
    /// Where the posted columns start, and in the lowest four bits the number of the last lane.
    pub columns_and_lane: u32,
    /// As [`SheetEntry::coarse`](super::layout::SheetEntry::coarse) gives them.
    pub lowest_key: u16,
    pub highest_key: u16,
}

impl GroupHeader {
    pub(super) fn new(dense_ions: u64, columns: usize, lanes: usize, keys: [u16; 2]) -> GroupHeader {
        assert!(columns <= u32::MAX as usize / LANES && (1..=LANES).contains(&lanes));
        let columns_and_lane = (columns * LANES + lanes - 1) as u32;
        GroupHeader { dense_ions, columns_and_lane, lowest_key: keys[0], highest_key: keys[1] }
    }

    #[inline(always)]
    pub fn lanes(&self) -> usize {
        self.columns_and_lane as usize % LANES + 1
    }

    /// Where the weights of one of its dense ions start.
    #[inline(always)]
    pub fn weights_of(&self, ion: usize) -> u32 {
        self.middle().wrapping_sub(self.dense_through(ion) * self.lanes() as u32)
    }

    #[inline(always)]
    pub fn scales(&self) -> u32 {
        self.columns().wrapping_sub(2 * self.lanes() as u32)
    }

    #[inline(always)]
    fn middle(&self) -> u32 {
        self.scales().wrapping_sub(MIDDLE_BYTES as u32)
    }

    #[inline(always)]
    fn columns(&self) -> u32 {
        self.columns_and_lane / LANES as u32
    }

    #[inline(always)]
    fn dense_through(&self, ion: usize) -> u32 {
        (self.dense_ions << (63 - ion)).count_ones()
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    sheet: Sheet<'a>,
    pub head: &'a GroupHeader,
    pub first_group: u16,
    /// They run on past the last lane.
    pub scales: &'a [[u8; 2]; LANES],
    offsets: usize,
    column_count: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Column {
    position: u32,
    weights: u32,
    /// Its place among a lane's offsets.
    nth: u32,
}

impl<'a> Sheet<'a> {
    #[inline(always)]
    pub fn record(self, head: &'a GroupHeader) -> Record<'a> {
        let [low, high, count, scales @ ..] =
            self.read::<{ MIDDLE_BYTES + 2 * LANES }>(head.middle() as usize);
        let count = usize::from(*count);
        Record {
            sheet: self,
            head,
            first_group: u16::from_le_bytes([*low, *high]),
            scales: bytemuck::must_cast_ref(scales),
            offsets: head.columns() as usize + count * head.lanes(),
            column_count: head.dense_ions.count_ones() as usize + count,
        }
    }
}

impl Record<'_> {
    #[inline(always)]
    pub fn dense_column(&self, ion: usize, position: u32) -> Column {
        let nth = self.head.dense_through(ion) - 1;
        Column { position, weights: self.head.weights_of(ion), nth }
    }

    /// The one that a posting names.
    #[inline(always)]
    pub fn column(&self, number: usize, position: u32) -> Column {
        let weights = self.head.columns() + (number * self.head.lanes()) as u32;
        Column { position, weights, nth: self.head.dense_ions.count_ones() + number as u32 }
    }

    /// The set of the lanes that have a peak.
    #[inline(always)]
    pub fn lanes_in(&self, column: Column) -> u16 {
        let weights = self.sheet.read::<LANES>(column.weights as usize).iter().enumerate();
        let all = weights.fold(0, |lanes, (lane, &weight)| lanes | u16::from(weight > 0) << lane);
        all & u16::MAX >> (LANES - self.head.lanes())
    }

    /// The position and the weight of a lane's peak. The weight is 0 if it has none.
    #[inline(always)]
    pub fn peak(&self, column: Column, lane: usize) -> (u32, u8) {
        let bit = OFFSET_BITS * (lane * self.column_count + column.nth as usize);
        let bits = u16::from_le_bytes(*self.sheet.read(self.offsets + bit / 8));
        let offset = (u32::from(bits) >> (bit % 8)) % (1 << OFFSET_BITS);
        let [weight] = *self.sheet.read(column.weights as usize + lane);
        (column.position.wrapping_add(offset).wrapping_sub(BELOW), weight)
    }

    /// Where a lane's offsets start.
    #[inline(always)]
    pub fn offsets_of(&self, lane: usize) -> usize {
        self.offsets + OFFSET_BITS * lane * self.column_count / 8
    }

    #[inline(always)]
    pub fn label(&self) -> usize {
        self.offsets + (OFFSET_BITS * self.head.lanes() * self.column_count).div_ceil(8)
    }
}

/// Appends all of a record but its label, and returns where its posted columns start.
pub(super) fn write(
    peaks: &GroupPeaks,
    members: &[Member<'_>],
    first_group: usize,
    out: &mut Vec<u8>,
) -> usize {
    let (lanes, dense) = (members.len(), peaks.dense.iter().map(|(_, column)| column));
    if lanes == LANES {
        // No posted column of a full group then lies in two cache lines.
        let before = (peaks.dense.len() + 2) * LANES + MIDDLE_BYTES;
        out.resize((out.len() + before).next_multiple_of(LANES) - before, 0);
    }
    dense.clone().rev().for_each(|column| out.extend_from_slice(&column.weights[..lanes]));
    out.extend((first_group as u16).to_le_bytes());
    out.push(peaks.columns.len() as u8);
    out.extend(members.iter().flat_map(|member| scale_of(member.squared_norm).to_le_bytes()));
    let columns = out.len();
    peaks.columns.iter().for_each(|column| out.extend_from_slice(&column.weights[..lanes]));

    let (mut bits, mut count) = (0u64, 0);
    for lane in 0..lanes {
        dense.clone().chain(&peaks.columns).for_each(|column| {
            (bits, count) = (bits | u64::from(column.offsets[lane]) << count, count + OFFSET_BITS);
            if count == 48 {
                out.extend_from_slice(&bits.to_le_bytes()[..6]);
                (bits, count) = (0, 0);
            }
        });
    }
    out.extend_from_slice(&bits.to_le_bytes()[..count.div_ceil(8)]);
    columns
}

/// It errs upwards, but for the shortest spectra, whose scale is one too low.
fn scale_of(squared_norm: u32) -> u16 {
    (f64::from(SHORTEST << 16) / f64::from(squared_norm).sqrt()).ceil() as u16
}

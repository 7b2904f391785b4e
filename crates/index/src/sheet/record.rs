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

use super::axis::BELOW;
use super::columns::GroupPeaks;
use super::dense::DENSE_IONS;
use super::label::Member;
use super::posting::Posting;
use super::{LANES, Sheet};

const OFFSET_BITS: usize = 3;
/// The first group and the count.
const MIDDLE_BYTES: usize = 3;
/// A record's parts are read as so many bytes, whatever their true length, and then need no more checks.
/// The front ends with the scales, and the dense columns end so far into it.
const DENSE_BYTES: usize = (DENSE_IONS + 1) * LANES;
const FRONT_BYTES: usize = DENSE_BYTES + MIDDLE_BYTES + 2 * LANES;
pub(super) const MAX_READ: usize = FRONT_BYTES;
const POSTED_BYTES: usize = Posting::COLUMNS * LANES;
const LANE_OFFSET_BYTES: usize = 128;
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
    pub(super) fn new(
        dense_ions: u64,
        columns: usize,
        lanes: usize,
        keys: [u16; 2],
    ) -> GroupHeader {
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

/// What bounds need of a record, beside its posted columns.
#[derive(Clone, Copy)]
pub(crate) struct Record<'a> {
    sheet: Sheet<'a>,
    pub head: GroupHeader,
    front: &'a [u8; FRONT_BYTES],
}

/// One lane's part of a record. A peak is a position and a weight, which is 0 if it has none.
#[derive(Clone, Copy)]
pub(crate) struct LanePeaks<'a> {
    lane: usize,
    /// Its own start at this bit of the first byte.
    first_bit: usize,
    offsets: &'a [u8; LANE_OFFSET_BYTES],
}

#[derive(Clone, Copy)]
pub(crate) struct Column<'a> {
    /// They run on past the last lane.
    pub weights: &'a [u8; LANES],
    /// Its place among a lane's offsets.
    nth: u8,
}

impl<'a> Sheet<'a> {
    #[inline(always)]
    pub fn record(self, &head: &GroupHeader) -> Record<'a> {
        let front = self.read(head.middle().wrapping_sub(DENSE_BYTES as u32) as usize);
        Record { sheet: self, head, front }
    }
}

impl<'a> Record<'a> {
    #[inline(always)]
    pub fn first_group(&self) -> u16 {
        u16::from_le_bytes([self.front[DENSE_BYTES], self.front[DENSE_BYTES + 1]])
    }

    /// They run on past the last lane.
    #[inline(always)]
    pub fn scales(&self) -> [u16; LANES] {
        bytemuck::pod_read_unaligned(&self.front[DENSE_BYTES + MIDDLE_BYTES..])
    }

    #[inline(always)]
    pub fn dense_column(&self, ion: usize) -> Column<'a> {
        let nth = (self.head.dense_ions & !(u64::MAX << ion)).count_ones() as usize;
        let lanes = self.head.lanes();
        let all: &[u8; DENSE_BYTES] =
            self.front[LANES - lanes..].first_chunk().expect("the scales follow");
        let weights = all[DENSE_IONS * LANES - nth * lanes..]
            .first_chunk()
            .expect("there is room for one more");
        Column { weights, nth: nth as u8 }
    }

    /// Gives the column that a posting names.
    #[inline(always)]
    pub fn columns(&self) -> impl Fn(Posting) -> Column<'a> + use<'a> {
        let all = self.sheet.read::<POSTED_BYTES>(self.head.columns() as usize);
        let (lanes, dense) = (self.head.lanes(), self.head.dense_ions.count_ones() as u8);
        #[inline(always)]
        move |posting| Column {
            weights: all[posting.number() * lanes..].first_chunk().expect("all are read"),
            nth: dense + posting.number() as u8,
        }
    }

    #[inline(always)]
    pub fn lane(&self, lane: usize) -> LanePeaks<'a> {
        let bit = self.offsets_of(lane);
        LanePeaks { lane: lane % LANES, first_bit: bit % 8, offsets: self.sheet.read(bit / 8) }
    }

    /// The bit of the sheet at which a lane's offsets start.
    #[inline(always)]
    pub fn offsets_of(&self, lane: usize) -> usize {
        let (posted, dense) =
            (usize::from(self.front[DENSE_BYTES + 2]), self.head.dense_ions.count_ones());
        let start = self.head.columns() as usize + posted * self.head.lanes();
        8 * start + OFFSET_BITS * lane * (dense as usize + posted)
    }

    #[inline(always)]
    pub fn label(&self) -> usize {
        self.offsets_of(self.head.lanes()).div_ceil(8)
    }
}

impl LanePeaks<'_> {
    #[inline(always)]
    pub fn usual_offsets(&self) -> &[u8] {
        &self.offsets[..32]
    }

    /// Its peak in the column at this position.
    #[inline(always)]
    pub fn peak(&self, column: Column<'_>, position: u32) -> (u32, u8) {
        let bit = self.first_bit % 8 + OFFSET_BITS * usize::from(column.nth);
        let bits = u16::from_le_bytes([self.offsets[bit / 8], self.offsets[bit / 8 + 1]]);
        let offset = (u32::from(bits) >> (bit % 8)) % (1 << OFFSET_BITS);
        (position.wrapping_add(offset).wrapping_sub(BELOW), column.weights[self.lane % LANES])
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

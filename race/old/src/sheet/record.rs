//! What a sheet has of one group in one piece: its peaks in the dense bins, and its label.
//!
//! ```text
//! offsets, in three bits each | weights | label
//! ```
//! Each dense bin that the group has gets a weight and an offset for every lane, and a lane without
//! a peak has weight 0. The commonest bin comes last, so that it often shares a cache line with the
//! front of the label. A [`GroupHeader`] says where the record is.

use bytemuck::{Pod, Zeroable};

use super::bins::{MAX_OFFSET, OFFSET_BITS};
use super::{LANES, Sheet};

/// What a search must know of a group before it reads the group's record.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub(crate) struct GroupHeader {
    /// The set of the dense bins that the group has.
    pub dense_bins: u64,
    /// Where in the sheet the label starts, and below that the number of the last lane.
    label_and_lane: u32,
    /// As [`SheetEntry::coarse`](super::layout::SheetEntry::coarse) gives them.
    pub lowest_key: u16,
    pub highest_key: u16,
}

impl GroupHeader {
    /// No label may start further into its sheet.
    pub(super) const MAX_LABEL: usize = u32::MAX as usize / LANES;

    pub(super) fn new(dense_bins: u64, label: usize, lanes: usize, keys: [u16; 2]) -> GroupHeader {
        assert!(label <= GroupHeader::MAX_LABEL && (1..=LANES).contains(&lanes));
        let label_and_lane = (label * LANES + lanes - 1) as u32;
        GroupHeader { dense_bins, label_and_lane, lowest_key: keys[0], highest_key: keys[1] }
    }

    #[inline(always)]
    pub fn label(&self) -> usize {
        self.label_and_lane as usize / LANES
    }

    #[inline(always)]
    pub fn lanes(&self) -> usize {
        self.label_and_lane as usize % LANES + 1
    }

    /// Where in the sheet the weights of one of its dense bins start.
    #[inline(always)]
    pub fn weights_of(&self, dense_bin: usize) -> usize {
        let nth = (self.dense_bins << (63 - dense_bin)).count_ones() as usize;
        self.label().wrapping_sub(nth * self.lanes())
    }

    /// Where in the sheet its offsets start, and where its weights do.
    #[inline(always)]
    pub fn offsets_and_weights(&self) -> (usize, usize) {
        let slots = self.dense_bins.count_ones() as usize * self.lanes();
        let weights = self.label().wrapping_sub(slots);
        (weights.wrapping_sub((OFFSET_BITS * slots).div_ceil(8)), weights)
    }
}

impl Sheet<'_> {
    /// The offset and the weight of a lane's peak in one of its group's dense bins.
    #[inline(always)]
    pub fn dense_peak(self, head: &GroupHeader, dense_bin: usize, lane: usize) -> (u32, u8) {
        let (offsets, weights) = head.offsets_and_weights();
        let weight = head.weights_of(dense_bin).wrapping_add(lane);
        let bit = OFFSET_BITS * weight.wrapping_sub(weights);
        let bits = u16::from_le_bytes(*self.read(offsets.wrapping_add(bit / 8)));
        (u32::from(bits >> (bit % 8)) & MAX_OFFSET, self.read::<1>(weight)[0])
    }
}

/// Appends all of a record but its label. `peaks` are the (offset, weight) of every slot, in order.
pub(super) fn write(peaks: &[(u8, u8)], out: &mut Vec<u8>) {
    let end = out.len() + (OFFSET_BITS * peaks.len()).div_ceil(8);
    for eight in peaks.chunks(8) {
        let offsets = eight.iter().rev().map(|&(offset, _)| u32::from(offset));
        let bits = offsets.fold(0, |bits, offset| bits << OFFSET_BITS | offset);
        out.extend_from_slice(&bits.to_le_bytes()[..OFFSET_BITS]);
    }
    out.truncate(end);
    out.extend(peaks.iter().map(|&(_, weight)| weight));
}

//! The peaks that the lanes of one group have in one bin, unless that bin is dense.
//!
//! ```text
//! a bit for each lane that has a peak | their weights | their offsets, in three bits each
//! ```

use super::bins::{MAX_OFFSET, OFFSET_BITS};
use super::{LANES, ones};

/// It is read as a fixed number of bytes, which run on into whatever follows it.
#[derive(Clone, Copy)]
pub(crate) struct PeakColumn<'a>(pub &'a [u8; PeakColumn::READ_BYTES]);

impl<'a> PeakColumn<'a> {
    pub const READ_BYTES: usize = 26;
    pub const MAX_BYTES: u32 = (2 + LANES + LANES * OFFSET_BITS / 8) as u32;

    /// `peaks` are (offset, weight), one for each of `lanes` in order. It appends an even number
    /// of bytes.
    pub(super) fn write(lanes: u16, peaks: impl Iterator<Item = (u32, u8)>, out: &mut Vec<u8>) {
        let (start, mut offsets, mut count) = (out.len(), 0, 0);
        out.extend_from_slice(&[0; PeakColumn::READ_BYTES]);
        let bytes = &mut out[start..];
        for (offset, weight) in peaks {
            bytes[2 + count] = weight;
            offsets |= u64::from(offset) << (OFFSET_BITS * count);
            count += 1;
        }
        bytes[..2].copy_from_slice(&lanes.to_le_bytes());
        bytes[2 + count..][..8].copy_from_slice(&offsets.to_le_bytes());
        out.truncate(start + (2 + count + (OFFSET_BITS * count).div_ceil(8)).next_multiple_of(2));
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

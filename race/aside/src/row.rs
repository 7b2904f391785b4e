//! A library spectrum's prepared peaks, in exactly three cache lines.
//!
//! A position is split into a 16-bit *cell*, which is all that a ceiling reads, and six more bits.
//! Cells are 0.016 m/z wide up to 819 m/z, where fragments of one nominal mass crowd 0.036 apart,
//! and 0.064 from there to 2,336. The rare *outsize* row, with a peak beyond, has plain cells of
//! 0.064 and no ceiling.

use bytemuck::{Pod, Zeroable};
use spectra::{MAX_PEAKS, Peaks};

/// Rows are stored and indexed in blocks of this many.
pub(crate) const BLOCK_ROWS: usize = 1024;

pub(crate) const NARROW_BITS: u32 = 4;
pub(crate) const WIDE_BITS: u32 = 6;
/// The narrow cells below 150 m/z, which need no numbers.
pub(crate) const NARROW_SKIPPED: u32 = 150_000 >> NARROW_BITS;
const KNEE: u32 = 819_200;
pub(crate) const FIRST_WIDE_CELL: u32 = (KNEE >> NARROW_BITS) - NARROW_SKIPPED;
pub(crate) const WIDE_OFFSET: u32 = FIRST_WIDE_CELL - (KNEE >> WIDE_BITS);

const NORM_BITS: u32 = 24;
const OUTSIZE: u32 = 1 << 31;

/// Never falls as `position` rises. `u16::MAX` stands for all that lies beyond the cells.
#[inline]
pub(crate) fn cell_of(position: u32) -> u16 {
    let narrow = (position >> NARROW_BITS).saturating_sub(NARROW_SKIPPED);
    narrow.min((position >> WIDE_BITS) + WIDE_OFFSET).min(u16::MAX.into()) as u16
}

/// Slots past the last peak are all zero.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Row {
    pub cells: [u16; MAX_PEAKS],
    pub weights: [u8; MAX_PEAKS],
    /// The low six bits of each position.
    pub places: [u8; 38],
    /// The squared norm; above it the number of peaks; and in the sign bit, whether it is outsize.
    pub facts: u32,
}

impl Row {
    pub const NORM_MASK: u32 = (1 << NORM_BITS) - 1;

    pub fn pack(peaks: &Peaks) -> Row {
        let has_cell = |&at: &u32| at >> NARROW_BITS >= NARROW_SKIPPED && cell_of(at) < u16::MAX;
        let is_outsize = !peaks.positions().iter().all(has_cell);
        let mut row = Row::zeroed();
        for (slot, (position, weight)) in peaks.iter().enumerate() {
            row.cells[slot] =
                if is_outsize { (position >> WIDE_BITS) as u16 } else { cell_of(position) };
            row.weights[slot] = weight;
            let (byte, shift) = Row::place_of(slot);
            let [low, high] = (((position % (1 << WIDE_BITS)) as u16) << shift).to_le_bytes();
            row.places[byte] |= low;
            row.places[byte + 1] |= high;
        }
        row.facts = (peaks.len() as u32) << NORM_BITS | peaks.squared_norm();
        row.facts |= if is_outsize { OUTSIZE } else { 0 };
        row
    }

    pub fn peaks(&self) -> Peaks {
        (0..self.len()).map(|slot| (self.position(slot), self.weights[slot])).collect()
    }

    #[inline]
    pub fn len(&self) -> usize {
        // Damage must not make it reach past the row.
        (((self.facts & !OUTSIZE) >> NORM_BITS) as usize).min(MAX_PEAKS)
    }

    #[inline]
    pub fn is_outsize(&self) -> bool {
        self.facts & OUTSIZE != 0
    }

    #[inline]
    pub fn position(&self, slot: usize) -> u32 {
        let (byte, shift) = Row::place_of(slot);
        let place = u16::from_le_bytes([self.places[byte], self.places[byte + 1]]) >> shift;
        let cell = u32::from(self.cells[slot]);
        let narrow = (cell + NARROW_SKIPPED) << NARROW_BITS;
        let start = narrow.max(cell.saturating_sub(WIDE_OFFSET) << WIDE_BITS);
        let start = if self.is_outsize() { cell << WIDE_BITS } else { start };
        start | (u32::from(place) % (1 << WIDE_BITS))
    }

    #[inline]
    pub fn squared_norm(&self) -> u32 {
        self.facts & Row::NORM_MASK
    }

    /// Any of its bytes, whichever fields they belong to.
    #[inline(always)]
    pub fn read<T: Pod>(&self, offset: usize) -> T {
        let bytes: &[u8; size_of::<Row>()] = bytemuck::cast_ref(self);
        bytemuck::pod_read_unaligned(&bytes[offset..][..size_of::<T>()])
    }

    #[inline]
    fn place_of(slot: usize) -> (usize, usize) {
        let bit = slot * WIDE_BITS as usize;
        (bit / 8, bit % 8)
    }
}

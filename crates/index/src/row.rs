//! A library spectrum's prepared peaks, in exactly three cache lines.

use bytemuck::{Pod, Zeroable};
use spectra::{MAX_PEAKS, Peaks};

/// A cell is 64 positions, or 0.064 m/z: the narrowest whose number fits in 16 bits.
pub(crate) const CELL_BITS: u32 = 6;
const NORM_BITS: u32 = 24;

/// Slots past the last peak are all zero.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Row {
    pub cells: [u16; MAX_PEAKS],
    pub weights: [u8; MAX_PEAKS],
    /// Each peak's place in its cell, six bits apiece. Only an exact score needs them.
    pub places: [u8; 38],
    /// The squared norm, and above it the number of peaks.
    norm_and_len: u32,
}

impl Row {
    pub fn pack(peaks: &Peaks) -> Row {
        let mut row = Row::zeroed();
        for (slot, (position, weight)) in peaks.iter().enumerate() {
            row.cells[slot] = (position >> CELL_BITS) as u16;
            row.weights[slot] = weight;
            let (byte, shift) = Row::place_of(slot);
            let [low, high] = (((position % (1 << CELL_BITS)) as u16) << shift).to_le_bytes();
            row.places[byte] |= low;
            row.places[byte + 1] |= high;
        }
        row.norm_and_len = (peaks.len() as u32) << NORM_BITS | peaks.squared_norm();
        row
    }

    pub fn peaks(&self) -> Peaks {
        (0..self.len()).map(|slot| (self.position(slot), self.weights[slot])).collect()
    }

    #[inline]
    pub fn len(&self) -> usize {
        (self.norm_and_len >> NORM_BITS) as usize
    }

    #[inline]
    pub fn position(&self, slot: usize) -> u32 {
        let (byte, shift) = Row::place_of(slot);
        let bits = u16::from_le_bytes([self.places[byte], self.places[byte + 1]]) >> shift;
        u32::from(self.cells[slot]) << CELL_BITS | (u32::from(bits) % (1 << CELL_BITS))
    }

    #[inline]
    pub fn squared_norm(&self) -> u32 {
        self.norm_and_len % (1 << NORM_BITS)
    }

    #[inline]
    fn place_of(slot: usize) -> (usize, usize) {
        let bit = slot * CELL_BITS as usize;
        (bit / 8, bit % 8)
    }
}

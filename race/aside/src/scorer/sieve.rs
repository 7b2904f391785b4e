//! Some rows, of any number of queries, that are bounded together.
//!
//! A bound is a long chain of dependent steps, and a query has only a few rows. So no bound is read
//! until all have been written, and the processor is at the next query while it finishes the last.

use std::mem::offset_of;

use spectra::score::PERFECT;

use crate::row::Row;

pub(crate) const SIEVE_ROWS: usize = 64;
/// The rows whose last two peaks fill a vector.
pub(super) const LANES: usize = 16;
/// Whole vectors are written from any row on. What lies beyond a query's rows is overwritten by the next's.
const PADDED: usize = SIEVE_ROWS + LANES;
/// The peaks before a row's last two.
pub(super) const FIRST_PEAKS: usize = 48;

static NO_ROW: Row = Row { cells: [0; _], weights: [0; _], places: [0; _], facts: 0 };

pub(crate) struct Rows<'a> {
    pub all: [&'a Row; PADDED],
    pub count: usize,
}

impl Default for Rows<'_> {
    fn default() -> Self {
        Rows { all: [&NO_ROW; PADDED], count: 0 }
    }
}

#[derive(Clone, Copy, bytemuck::Zeroable)]
pub(crate) struct Sieve {
    pub(super) last_cells: [u32; PADDED],
    pub(super) last_weights: [u16; PADDED],
    facts: [u32; SIEVE_ROWS],
    /// The most that a row's first peaks can add to a dot product, and its last.
    pub(super) dots: [u32; PADDED],
    pub(super) last_dots: [u32; PADDED],
    pub(super) scales: [f32; PADDED],
    pub(super) thresholds: [f32; PADDED],
    ceilings: [f32; SIEVE_ROWS],
}

impl Sieve {
    /// Then each query must [bound](super::Scorer::bound) its own of the rows, from first to last.
    #[inline]
    pub fn begin(&mut self, rows: &Rows<'_>) {
        for (nth, row) in rows.all[..rows.count.min(SIEVE_ROWS)].iter().enumerate() {
            self.last_cells[nth] = row.read(offset_of!(Row, cells) + 2 * FIRST_PEAKS);
            self.last_weights[nth] = row.read(offset_of!(Row, weights) + FIRST_PEAKS);
            self.facts[nth] = row.facts;
        }
    }

    /// A bit for each row whose ceiling reaches its query's threshold.
    #[inline]
    pub fn finish(&mut self, rows: &Rows<'_>) -> u64 {
        let mut passes = [0u8; SIEVE_ROWS];
        for (nth, passes) in passes.iter_mut().enumerate() {
            let dot = self.dots[nth].wrapping_add(self.last_dots[nth]).cast_signed() as f32;
            let norm = (self.facts[nth] & Row::NORM_MASK).cast_signed().max(1) as f32;
            let bound = dot * self.scales[nth] / norm.sqrt() + 0.75;
            // The sign of its facts marks an outsize row.
            let ceiling = if self.facts[nth].cast_signed() < 0 { PERFECT as f32 } else { bound };
            self.ceilings[nth] = ceiling;
            *passes = u8::from(ceiling >= self.thresholds[nth]);
        }
        // The product gathers the lowest bits of eight bytes in its highest byte.
        let bits = |&eight| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080)) >> 56;
        let passed = passes.as_chunks().0.iter().rev().fold(0, |all, eight| all << 8 | bits(eight));
        passed & !u64::MAX.unbounded_shl(rows.count as u32)
    }

    /// A score that the row cannot exceed.
    #[inline]
    pub fn ceiling(&self, nth: usize) -> u32 {
        self.ceilings[nth] as u32
    }
}

#[inline(always)]
pub(super) fn lanes_at<T, const N: usize>(all: &mut [T; PADDED], first: usize) -> &mut [T; N] {
    all[first % SIEVE_ROWS..].first_chunk_mut().expect("there is padding")
}

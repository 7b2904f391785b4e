//! What a query asks of every fragment index, worked out once.

use bytemuck::Zeroable;
use spectra::{FragmentTolerance, MAX_PEAKS, Peaks};

use super::bounds::{SLOT_BITS, ones};
use crate::fragments::{Cursor, MAX_STRIP_SPAN, PHASE_WIDTH, UNIT, cell_of, extent, phase_of};

/// Peaks, rounded up to whole vectors.
pub(super) const LANES: usize = MAX_PEAKS.next_multiple_of(16);

/// One column for each property of the query's peaks, so that filling them is vector code.
#[derive(Zeroable)]
pub(super) struct Lookups {
    pub len: usize,
    pub weights: [u32; LANES],
    /// The [`extent`] of the positions that the peak can match, with its halves swapped.
    pub swapped_extents: [u32; LANES],
    /// The signs of an extent's halves, or 0 if a reach is too long for 16 bits to judge.
    pub signs: u32,
    /// A posting matches if its tag is at most `tag_widths` above `low_tags`, modulo 2^16.
    pub low_tags: [u16; LANES],
    pub tag_widths: [u16; LANES],
    /// The cells that may hold a match, the end excluded.
    pub first_cells: [u32; LANES],
    pub end_cells: [u32; LANES],
    /// The lines of a directory that those cells lie in.
    directory_lines: [u16; 2 * LANES],
    directory_line_count: usize,
    /// The sum that stands for a score of one millionth.
    millionth: f64,
}

impl Default for Lookups {
    fn default() -> Lookups {
        Lookups::zeroed()
    }
}

impl Lookups {
    #[inline(always)]
    pub fn load(&mut self, query: &Peaks, tolerance: FragmentTolerance) {
        self.len = query.len();
        self.millionth = f64::from(UNIT) * f64::from(query.squared_norm()).sqrt() / 1e6;
        // Shifted by one, between two peaks of no weight.
        let [mut weights, mut lows, mut ends] = [[0; LANES + 2]; 3];
        for ((position, weight), peak) in query.iter().zip(1..=MAX_PEAKS) {
            let reach = tolerance.reach(position).min(1 << 22);
            weights[peak] = u32::from(weight);
            (lows[peak], ends[peak]) = (position.saturating_sub(reach), position + reach + 1);
        }
        let mut widest = 0;
        // A library peak pairs only once, so where two reaches overlap the heavier one will do.
        for peak in 0..LANES {
            let [before, weight, after] = [0, 1, 2].map(|step| weights[peak + step]);
            let low = lows[peak + 1].max(if before >= weight { ends[peak] } else { 0 });
            let end = ends[peak + 1].min(if after > weight { lows[peak + 2] } else { u32::MAX });
            let first_cell = cell_of(low.saturating_sub(MAX_STRIP_SPAN));
            self.weights[peak] = weight;
            let width = end.saturating_sub(low + 1);
            widest = widest.max(width);
            self.swapped_extents[peak] = extent(low, low + width).rotate_left(16);
            let phases = (low % PHASE_WIDTH + width) / PHASE_WIDTH + 1;
            self.low_tags[peak] = phase_of(low);
            self.tag_widths[peak] = ((phases.min(64) << SLOT_BITS) - 1) as u16;
            self.first_cells[peak] = first_cell;
            self.end_cells[peak] = if low < end { cell_of(end - 1) + 1 } else { first_cell };
        }
        self.signs = if widest + MAX_STRIP_SPAN < 0x8000 { 0x8000_8000 } else { 0 };

        let line_of = |cell: u32| (cell * size_of::<Cursor>() as u32 / 64) as u16;
        let (first_lines, end_lines) = (self.first_cells.map(line_of), self.end_cells.map(line_of));
        self.directory_lines[..LANES].copy_from_slice(&first_lines);
        self.directory_line_count = self.len;
        let straddling =
            (0..LANES).map(|peak| u64::from(first_lines[peak] != end_lines[peak]) << peak);
        for peak in ones(straddling.fold(0, |all, bit| all | bit) & ((1 << self.len) - 1)) {
            self.directory_lines[self.directory_line_count] = end_lines[peak];
            self.directory_line_count += 1;
        }
    }

    /// A spectrum whose sum is below this scores below `score`. The millionth that is given away
    /// covers the score's rounding and ours.
    #[inline]
    pub fn least_sum(&self, score: u32) -> u32 {
        ((f64::from(score.saturating_sub(1)) * self.millionth) as u32).max(1)
    }

    /// Whether `peak` can match a peak of a strip with this extent.
    #[inline(always)]
    pub fn reaches(&self, peak: usize, extent: u32) -> bool {
        let ours = self.swapped_extents[peak];
        let sums =
            extent.wrapping_add(ours) & 0xffff | (extent >> 16).wrapping_add(ours >> 16) << 16;
        sums & self.signs == 0
    }

    /// A spectrum with this bound scores no higher.
    #[inline]
    pub fn ceiling_of(&self, bound: u32) -> u32 {
        ((f64::from(bound >> SLOT_BITS) / self.millionth) as u32).saturating_add(1)
    }

    #[inline]
    pub fn directory_lines(&self) -> &[u16] {
        &self.directory_lines[..self.directory_line_count]
    }
}

//! What a query asks of every fragment index, worked out once.

use bytemuck::Zeroable;
use spectra::{FragmentTolerance, MAX_PEAKS, Peaks};

use super::bounds::SLOT_BITS;
use crate::fragments::{Cursor, MAX_STRIP_SPAN, PHASE_WIDTH, StripLine, UNIT, cell_of, phase_of};

/// Peaks, rounded up to whole vectors.
pub(super) const LANES: usize = MAX_PEAKS.next_multiple_of(16);

/// One column for each property of the query's peaks, so that filling them is vector code.
#[derive(Zeroable)]
pub(super) struct Lookups {
    pub len: usize,
    pub weights: [u32; LANES],
    /// The lowest position that the peak can match, and how far above that the highest lies.
    pub lows: [u32; LANES],
    pub widths: [u32; LANES],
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
        // A library peak pairs only once, so where two reaches overlap the heavier one will do.
        for peak in 0..LANES {
            let [before, weight, after] = [0, 1, 2].map(|step| weights[peak + step]);
            let low = lows[peak + 1].max(if before >= weight { ends[peak] } else { 0 });
            let end = ends[peak + 1].min(if after > weight { lows[peak + 2] } else { u32::MAX });
            let first_cell = cell_of(low.saturating_sub(MAX_STRIP_SPAN));
            self.weights[peak] = weight;
            self.lows[peak] = low;
            self.widths[peak] = end.saturating_sub(low + 1);
            let phases = (low % PHASE_WIDTH + self.widths[peak]) / PHASE_WIDTH + 1;
            self.low_tags[peak] = phase_of(low);
            self.tag_widths[peak] = ((phases.min(64) << SLOT_BITS) - 1) as u16;
            self.first_cells[peak] = first_cell;
            self.end_cells[peak] = if low < end { cell_of(end - 1) + 1 } else { first_cell };
        }

        let (mut count, mut previous) = (0, u32::MAX);
        for cell in (0..self.len).flat_map(|peak| [self.first_cells[peak], self.end_cells[peak]]) {
            let line = cell * size_of::<Cursor>() as u32 / 64;
            self.directory_lines[count % (2 * LANES)] = line as u16;
            count += usize::from(line != previous);
            previous = line;
        }
        self.directory_line_count = count;
    }

    /// A spectrum whose sum is below this scores below `score`. The millionth that is given away
    /// covers the score's rounding and ours.
    #[inline]
    pub fn least_sum(&self, score: u32) -> u32 {
        ((f64::from(score.saturating_sub(1)) * self.millionth) as u32).max(1)
    }

    /// The weight of `peak` if it can match a peak of a line's `strip`, and otherwise 0.
    #[inline(always)]
    pub fn weight_for(&self, peak: usize, line: &StripLine, strip: usize) -> u32 {
        let above_low = u32::from(line.highest[strip].wrapping_sub(self.lows[peak] as u16));
        let overlaps = above_low <= self.widths[peak] + u32::from(line.spans[strip]);
        std::hint::select_unpredictable(overlaps, self.weights[peak], 0)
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

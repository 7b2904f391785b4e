//! A query as the runs of bins that its peaks reach, which are its *lookups*.
//!
//! A lookup lies in one slab, and is either wholly within reach of the peak before or not at all.
//! A library peak pairs only once, so what that peak reaches too adds to a bound only as much as
//! this one is heavier. Each peak's first lookup has the peak's own number, and most have no other.

use bytemuck::Zeroable;
use spectra::{FragmentTolerance, MAX_PEAKS, Peaks};

use super::vectors::VECTOR;
use crate::compact::cells::{BIN_POSITIONS, SLAB_BINS, SLABS, cell_of};
use crate::compact::ones;
use crate::compact::posting::MAX_OFFSET;

/// Enough for a fragment tolerance of 1.5 Da. A byte names any of them.
pub(super) const MAX_LOOKUPS: usize = 256;
const PADDED_PEAKS: usize = MAX_PEAKS.next_multiple_of(VECTOR);
const CELLS_PER_LINE: u32 = 32;
const LAST_POSITION: u32 = SLABS * SLAB_BINS * BIN_POSITIONS - 1;

#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct Lookups {
    // For each peak.
    /// It pairs with the positions from `lowest` to `highest`.
    pub lowest: [u32; PADDED_PEAKS],
    pub highest: [u32; PADDED_PEAKS],
    pub weights: [u8; PADDED_PEAKS],
    /// The first of the peaks whose reaches chain to its own. Only they can compete with it.
    pub clusters: [u8; PADDED_PEAKS],
    // For each lookup.
    pub peaks: [u8; MAX_LOOKUPS],
    pub first_bins: [u32; MAX_LOOKUPS],
    pub last_bins: [u32; MAX_LOOKUPS],
    pub first_cells: [u32; MAX_LOOKUPS],
    pub end_cells: [u32; MAX_LOOKUPS],
    /// What it adds to a line's base to make a [`Tag`](super::pairs::Tag).
    pub tags: [u32; MAX_LOOKUPS],
    pub count: usize,
    /// The tolerance is so wide that there are none, and every block must be scanned.
    pub are_too_many: bool,
    pub squared_norm: u32,
    directory_line_count: usize,
    directory_lines: [u16; 2 * MAX_LOOKUPS],
}

/// For each peak, the end of the bins that the peak before it reaches, and that peak's weight.
struct Predecessors {
    end_bins: [u32; PADDED_PEAKS],
    weights: [u8; PADDED_PEAKS],
}

impl Lookups {
    #[inline(always)]
    pub fn load(&mut self, query: &Peaks, tolerance: FragmentTolerance) {
        self.set_peaks(query, tolerance);
        self.find_clusters(query.len());
        let mut before = Predecessors { end_bins: [0; _], weights: [0; _] };
        for peak in 1..PADDED_PEAKS {
            before.end_bins[peak] = self.highest[peak - 1] / BIN_POSITIONS + 1;
            before.weights[peak] = self.weights[peak - 1];
        }
        for peak in 0..PADDED_PEAKS {
            let first_bin = self.lowest[peak].saturating_sub(MAX_OFFSET).div_ceil(BIN_POSITIONS);
            self.set(peak, peak, first_bin, &before);
        }
        let count = self.add_further(query.len(), &before);
        (self.count, self.are_too_many) = (count.unwrap_or(0), count.is_none());
        self.find_cells();
    }

    /// The count in whole vectors, which spares a loop its remainder.
    #[inline(always)]
    pub fn padded_count(&self) -> usize {
        self.count.next_multiple_of(VECTOR).min(MAX_LOOKUPS)
    }

    /// The lines of any block's directory that hold the lookups' cells.
    #[inline(always)]
    pub fn directory_lines(&self) -> &[u16] {
        &self.directory_lines[..self.directory_line_count]
    }

    #[inline(always)]
    fn set_peaks(&mut self, query: &Peaks, tolerance: FragmentTolerance) {
        let mut positions = [0; PADDED_PEAKS];
        positions[..query.len()].copy_from_slice(query.positions());
        self.weights = [0; _];
        self.weights[..query.len()].copy_from_slice(query.weights());
        self.squared_norm = self.weights.iter().map(|&weight| u32::from(weight).pow(2)).sum();
        let mut reaches = [tolerance.reach(0); PADDED_PEAKS];
        if let FragmentTolerance::Ppm(_) = tolerance {
            reaches = positions.map(|position| tolerance.reach(position));
        }
        for peak in 0..PADDED_PEAKS {
            let (position, reach) = (positions[peak], reaches[peak].min(LAST_POSITION));
            self.lowest[peak] = position.saturating_sub(reach);
            self.highest[peak] = LAST_POSITION.min(position + reach);
        }
    }

    #[inline(always)]
    fn find_clusters(&mut self, peaks: usize) {
        let mut cluster = 0;
        for peak in 1..peaks.min(MAX_PEAKS) {
            let is_apart = self.lowest[peak] > self.highest[peak - 1];
            cluster = std::hint::select_unpredictable(is_apart, peak as u8, cluster);
            self.clusters[peak] = cluster;
        }
    }

    /// Makes the longest lookup of `peak` that starts at `first_bin`.
    #[inline(always)]
    fn set(&mut self, lookup: usize, peak: usize, first_bin: u32, before: &Predecessors) {
        let (limit, counted) = match first_bin < before.end_bins[peak] {
            true => (before.end_bins[peak] - 1, before.weights[peak]),
            false => (u32::MAX, 0),
        };
        self.peaks[lookup] = peak as u8;
        self.first_bins[lookup] = first_bin;
        self.last_bins[lookup] = self.last_bin_of(peak).min(first_bin | (SLAB_BINS - 1)).min(limit);
        self.tags[lookup] =
            (lookup as u32) << 8 | u32::from(self.weights[peak].saturating_sub(counted));
    }

    #[inline(always)]
    fn last_bin_of(&self, peak: usize) -> u32 {
        self.highest[peak] / BIN_POSITIONS
    }

    /// Adds lookups for what the first ones left out, and returns how many there are then.
    #[inline(always)]
    fn add_further(&mut self, peaks: usize, before: &Predecessors) -> Option<usize> {
        let (mut count, mut cut_short) = (peaks, 0);
        for peak in 0..PADDED_PEAKS {
            cut_short |= u64::from(self.last_bins[peak] < self.last_bin_of(peak)) << peak;
        }
        for peak in ones(cut_short & !(u64::MAX << peaks)) {
            let mut latest = peak;
            while self.last_bins[latest] < self.last_bin_of(peak) {
                if count == MAX_LOOKUPS {
                    return None;
                }
                self.set(count, peak, self.last_bins[latest] + 1, before);
                (latest, count) = (count, count + 1);
            }
        }
        Some(count)
    }

    #[inline(always)]
    fn find_cells(&mut self) {
        for lookup in 0..self.padded_count() {
            self.first_cells[lookup] = cell_of(self.first_bins[lookup]);
            self.end_cells[lookup] = cell_of(self.last_bins[lookup]) + 1;
        }
        let (mut count, mut last_line) = (0, u32::MAX);
        for (first, end) in self.first_cells.iter().zip(&self.end_cells).take(self.count) {
            for line in [first / CELLS_PER_LINE, end / CELLS_PER_LINE] {
                self.directory_lines[count % (2 * MAX_LOOKUPS)] = line as u16;
                count += usize::from(line != last_line);
                last_line = line;
            }
        }
        self.directory_line_count = count;
    }
}

//! A query as the runs of bins that its peaks reach: one *lookup* for each peak and slab.

use bytemuck::{Pod, Zeroable};
use spectra::{FragmentTolerance, MAX_PEAKS, PackedQuery, Peaks};

use super::backlog::Backlog;
use super::vectors::{VECTOR, Vectors};
use crate::compact::cells::{BIN_POSITIONS, SLAB_BINS, SLABS, cell_of};
use crate::compact::posting::MAX_OFFSET;

/// Enough for a fragment tolerance of 2 Da. A byte names any of them.
pub(super) const MAX_LOOKUPS: usize = 256;

const CELLS_PER_LINE: u32 = 32;
const LAST_POSITION: u32 = SLABS * SLAB_BINS * BIN_POSITIONS - 1;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Lookup {
    /// The first position of its slab.
    pub slab: u32,
    /// Its peak pairs with the positions from `lowest` to `lowest + width`.
    pub lowest: u32,
    pub width: u32,
    pub weight: u8,
    pub peak: u8,
    /// The first of the peaks whose reaches chain to its own. Only they can compete with it.
    pub cluster: u8,
    padding: u8,
}

pub(super) struct Lookups {
    pub peaks: Peaks,
    pub squared_norm: u32,
    /// The tolerance is so wide that there are none, and every block must be scanned.
    pub are_too_many: bool,
    pub count: usize,
    pub all: [Lookup; MAX_LOOKUPS],
    /// For each peak.
    pub clusters: [u8; 64],
    pub first_bins: [u32; MAX_LOOKUPS],
    pub last_bins: [u32; MAX_LOOKUPS],
    /// What each lookup adds to a line's base to make a [`Tag`](super::pairs::Tag).
    pub tags: [u32; MAX_LOOKUPS],
    pub first_cells: [u32; MAX_LOOKUPS],
    pub end_cells: [u32; MAX_LOOKUPS],
    directory_lines: [u16; 2 * MAX_LOOKUPS],
    directory_line_count: usize,
}

impl Default for Lookups {
    fn default() -> Lookups {
        Lookups {
            peaks: Peaks::default(),
            squared_norm: 0,
            are_too_many: false,
            count: 0,
            all: Zeroable::zeroed(),
            clusters: [0; _],
            first_bins: [0; _],
            last_bins: [0; _],
            tags: [0; _],
            first_cells: [0; _],
            end_cells: [0; _],
            directory_lines: [0; _],
            directory_line_count: 0,
        }
    }
}

impl Lookups {
    #[inline(always)]
    pub fn load(
        &mut self,
        vectors: impl Vectors,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
        backlog: &mut Backlog,
    ) {
        vectors.enable(
            #[inline(always)]
            || {
                backlog.ask(8);
                self.peaks = query.peaks();
                self.squared_norm = self.peaks.squared_norm();
                backlog.ask(8);
                let count = self.list(tolerance);
                (self.count, self.are_too_many) = (count.unwrap_or(0), count.is_none());
                backlog.ask(8);
                self.find_cells();
            },
        );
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

    /// Returns how many there are.
    #[inline(always)]
    fn list(&mut self, tolerance: FragmentTolerance) -> Option<usize> {
        let (mut count, mut cluster, mut reached) = (0, 0, 0);
        for ((position, weight), peak) in self.peaks.iter().zip(0..MAX_PEAKS as u8) {
            let reach = tolerance.reach(position);
            let lowest = position.saturating_sub(reach);
            let highest = position.saturating_add(reach).min(LAST_POSITION);
            cluster = if lowest > reached { peak } else { cluster };
            (self.clusters[usize::from(peak)], reached) = (cluster, highest);
            let mut bin = lowest.saturating_sub(MAX_OFFSET).div_ceil(BIN_POSITIONS);
            while bin <= highest / BIN_POSITIONS {
                let last_bin = (highest / BIN_POSITIONS).min(bin | (SLAB_BINS - 1));
                let (slab, width) = ((bin - bin % SLAB_BINS) * BIN_POSITIONS, highest - lowest);
                *self.all.get_mut(count)? =
                    Lookup { slab, lowest, width, weight, peak, cluster, padding: 0 };
                (self.first_bins[count], self.last_bins[count]) = (bin, last_bin);
                self.tags[count] = (count as u32) << 8 | u32::from(weight);
                (count, bin) = (count + 1, last_bin + 1);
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

//! A query as the runs of bins that its peaks reach.
//!
//! A *run* lies in one list, and no two share a bin. A library peak pairs only once, so where
//! several query peaks reach a bin, it is enough that the heaviest has it. Each peak's first run
//! has the peak's own number, and most have no other.

use bytemuck::Zeroable;
use spectra::{FragmentTolerance, MAX_PEAKS, Peaks};

use super::vectors::{VECTOR, Vectors, parts_of};
use crate::sheet::bins::{BIN_STEP, LAST_POSITION, MAX_OFFSET, last_bin_of, list_of};
use crate::sheet::{WHOLE_SHARE, ones};

/// Enough for a fragment tolerance of 2 Da. A byte names any of them.
pub(super) const MAX_RUNS: usize = 256;
pub(super) const PADDED_PEAKS: usize = MAX_PEAKS.next_multiple_of(VECTOR);
/// The first bin and the list of a run that has no bins. No sheet has either.
const NOWHERE: u32 = 1 << 24;
/// Covers what 32-bit arithmetic and an estimated root can lose.
const SAFETY_FACTOR: f32 = 0.9995;

#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct QueryBins {
    // For each peak.
    /// It pairs with the positions from `lowest` to `highest`.
    pub lowest: [u32; PADDED_PEAKS],
    pub highest: [u32; PADDED_PEAKS],
    pub weights: [u8; PADDED_PEAKS],
    // For each run.
    pub first_bins: [u32; MAX_RUNS],
    /// Its last bin less its first.
    pub widths: [u32; MAX_RUNS],
    pub lists: [u32; MAX_RUNS],
    /// Each is a [`Tag`](super::pairs::Tag) without a line.
    pub tags: [u32; MAX_RUNS],
    pub peaks: [u8; MAX_RUNS],
    pub runs: usize,
    pub peak_count: usize,
    /// The peaks that reach a bin which another reaches too.
    pub overlapping: u64,
    /// The tolerance is so wide that there are no runs, and everything must be scanned.
    pub are_too_many: bool,
    pub squared_norm: u32,
    bound_per_millionth: f32,
}

impl QueryBins {
    #[inline(always)]
    pub fn load(&mut self, vectors: impl Vectors, query: &Peaks, tolerance: FragmentTolerance) {
        self.set_peaks(query, tolerance);
        let (mut first_bins, mut last_bins) = ([0; PADDED_PEAKS], [0; PADDED_PEAKS]);
        for peak in 0..PADDED_PEAKS {
            first_bins[peak] = self.lowest[peak].saturating_sub(MAX_OFFSET).div_ceil(BIN_STEP);
            last_bins[peak] = self.highest[peak] / BIN_STEP;
        }
        self.share_out(vectors, &mut first_bins, &mut last_bins);
        let mut last_lists = [0; PADDED_PEAKS];
        for peak in 0..PADDED_PEAKS {
            let (first, last) = (first_bins[peak], last_bins[peak]);
            let or_nowhere = |value| if first <= last { value } else { NOWHERE };
            self.first_bins[peak] = or_nowhere(first);
            self.widths[peak] = last.saturating_sub(first);
            self.lists[peak] = or_nowhere(list_of(first));
            last_lists[peak] = or_nowhere(list_of(last));
            self.tags[peak] = (peak as u32) << 8 | u32::from(self.weights[peak]);
            self.peaks[peak] = peak as u8;
        }
        let mut in_one_list = 0;
        for (part, last_lists) in parts_of(&last_lists).iter().enumerate() {
            let same = vectors.load(last_lists).equal(vectors.load(&parts_of(&self.lists)[part]));
            in_one_list |= u64::from(same) << (VECTOR * part);
        }
        let runs = self.split(!in_one_list & self.all_peaks());
        (self.runs, self.are_too_many) = (runs.unwrap_or(0), runs.is_none());
    }

    /// The least that a spectrum's bound can be if it has this score. A *bound* is a sum of query
    /// weights, each times a library peak's share.
    #[inline(always)]
    pub fn bound_for(&self, millionths: u32) -> u32 {
        (((millionths as f32 - 0.5) * self.bound_per_millionth) as u32).max(1)
    }

    /// The runs in whole vectors, which spares a loop its remainder.
    #[inline(always)]
    pub fn vectors(&self) -> usize {
        self.runs.min(MAX_RUNS).div_ceil(VECTOR)
    }

    #[inline(always)]
    pub fn all_peaks(&self) -> u64 {
        !(u64::MAX << self.peak_count)
    }

    #[inline(always)]
    fn set_peaks(&mut self, query: &Peaks, tolerance: FragmentTolerance) {
        let mut positions = [0; PADDED_PEAKS];
        positions[..query.len()].copy_from_slice(query.positions());
        (self.weights, self.peak_count) = ([0; _], query.len());
        self.weights[..query.len()].copy_from_slice(query.weights());
        self.squared_norm = self.weights.iter().map(|&weight| u32::from(weight).pow(2)).sum();
        self.bound_per_millionth =
            (self.squared_norm as f32).sqrt() * (WHOLE_SHARE as f32 * SAFETY_FACTOR / 1e6);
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

    /// Leaves each bin to the heaviest peak that reaches it. Those before
    /// a peak take a part from the start of its bins, and those after it a part from the end.
    #[inline(always)]
    fn share_out(
        &mut self,
        vectors: impl Vectors,
        first_bins: &mut [u32; PADDED_PEAKS],
        last_bins: &mut [u32; PADDED_PEAKS],
    ) {
        let (firsts, lasts) = (*first_bins, *last_bins);
        let (mut overlapping, mut before) = (0, vectors.splat(0));
        for part in 0..PADDED_PEAKS / VECTOR {
            let lasts = vectors.load(&parts_of(&lasts)[part]);
            let some = vectors.load(&parts_of(&firsts)[part]).at_most(lasts.after(before));
            (overlapping, before) = (overlapping | u64::from(some) << (VECTOR * part), lasts);
        }
        overlapping &= self.all_peaks() & !1;
        self.overlapping = overlapping | overlapping >> 1;
        for peak in ones(overlapping) {
            for earlier in (0..peak).rev().take_while(|&earlier| lasts[earlier] >= firsts[peak]) {
                if self.weights[earlier] >= self.weights[peak] {
                    first_bins[peak] = first_bins[peak].max(lasts[earlier] + 1);
                } else if let Some(last) = firsts[peak].checked_sub(1) {
                    last_bins[earlier] = last_bins[earlier].min(last);
                } else {
                    first_bins[earlier] = lasts[earlier] + 1;
                }
            }
        }
    }

    /// Cuts these peaks' runs where lists end, and returns how many runs there are then.
    #[inline(always)]
    fn split(&mut self, peaks: u64) -> Option<usize> {
        let mut runs = self.peak_count;
        for peak in ones(peaks) {
            let (mut run, last_bin) = (peak, self.first_bins[peak] + self.widths[peak]);
            while let list_end = last_bin_of(self.lists[run])
                && list_end < last_bin
            {
                self.widths[run] = list_end - self.first_bins[run];
                (run, runs) = (runs, runs + 1);
                *self.first_bins.get_mut(run)? = list_end + 1;
                self.widths[run] = last_bin - (list_end + 1);
                self.lists[run] = list_of(list_end + 1);
                self.tags[run] = (run as u32) << 8 | u32::from(self.weights[peak]);
                self.peaks[run] = peak as u8;
            }
        }
        Some(runs)
    }
}

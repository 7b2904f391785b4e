//! A query as the runs of positions in which its peaks may reach a posting or a dense ion.
//!
//! A *run* lies in one list, and no two share a position. A library peak pairs only once, so where
//! several query peaks reach a position, it is enough that the heaviest has it. Each peak's first run
//! has the peak's own number, and most have no other.

use bytemuck::Zeroable;
use spectra::{FragmentTolerance, PackedQuery};

use super::lists::vector_at;
use super::pairs::{PADDED_PEAKS, Tag};
use super::vectors::{PLACES, VECTOR, Vectors, parts_of};
use crate::sheet::axis::{ABOVE, BELOW, LAST_POSITION, last_position_of, list_of};
use crate::sheet::ones;
use crate::sheet::posting::Posting;

/// A peak's *factor* is its weight times a whole number, which makes the query at most so long. With a
/// library spectrum of any length, the sum of a score's products over 255 then fits 16 bits.
const LONGEST: f32 = 9216.0;
/// The first position and the list of a run that is empty. No sheet has either.
const NOWHERE: u32 = 1 << 24;
/// Covers what 32-bit arithmetic and divisions by nearby powers of two can lose.
const SAFETY_FACTOR: f32 = 0.9998;
const SIGN: u32 = 1 << 31;

#[derive(Zeroable)]
#[repr(C, align(64))]
pub(super) struct QueryRuns {
    // For each peak.
    /// It pairs with the positions from its lowest to a span above that.
    pub lowest: [u32; PADDED_PEAKS],
    pub spans: [u32; PADDED_PEAKS],
    pub weights: [u32; PADDED_PEAKS],
    /// All ones for those of [`Self::overlapping`], and else 0.
    pub overlaps: [u32; PADDED_PEAKS],
    // For each run.
    pub firsts: [u32; Tag::RUNS],
    /// Its last position less its first.
    pub widths: [u32; Tag::RUNS],
    /// Those of the last vector that belong to no run are [`NOWHERE`].
    pub lists: [u32; Tag::RUNS],
    pub tags: [u32; Tag::RUNS],
    /// It holds a posting of its list if that, plus its shift, is below its limit. All have signs.
    /// The run after the last holds none.
    pub shifts: [u32; Tag::RUNS],
    pub limits: [u32; Tag::RUNS],
    pub runs: usize,
    pub peak_count: usize,
    /// The peaks that reach a position which another reaches too.
    pub overlapping: u64,
    /// The tolerance is so wide that there are no runs, and everything must be scanned.
    pub are_too_many: bool,
    pub squared_norm: u32,
    /// Times 2^32.
    bound_per_millionth: u32,
}

impl QueryRuns {
    #[inline(always)]
    pub fn load(
        &mut self,
        vectors: impl Vectors,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        self.set_peaks(vectors, query, tolerance);
        let length = (self.squared_norm.max(1) as f32).sqrt();
        let multiple = (LONGEST / length) as u32;
        self.bound_per_millionth =
            (length * multiple as f32 * (SAFETY_FACTOR / 1e6 * (1u64 << 32) as f32)) as u32;
        let (mut own_firsts, mut own_lasts) = ([0; PADDED_PEAKS], [0; PADDED_PEAKS]);
        for peak in 0..PADDED_PEAKS {
            own_firsts[peak] = self.lowest[peak].saturating_sub(ABOVE);
            own_lasts[peak] = self.lowest[peak] + self.spans[peak] + BELOW;
        }
        self.share_out(vectors, &mut own_firsts, &mut own_lasts);
        let (mut last_lists, peaks) = ([0; PADDED_PEAKS], self.peak_count as u32);
        for peak in 0..PADDED_PEAKS {
            let (first, last) = (own_firsts[peak], own_lasts[peak]);
            let or_nowhere =
                |value| if (first <= last) & ((peak as u32) < peaks) { value } else { NOWHERE };
            self.firsts[peak] = or_nowhere(first);
            self.widths[peak] = last.saturating_sub(first);
            self.lists[peak] = or_nowhere(list_of(first));
            last_lists[peak] = or_nowhere(list_of(last));
            let factor = multiple * self.weights[peak];
            self.tags[peak] =
                factor << Tag::FACTOR_SHIFT | (peak as u32) << Tag::PEAK_SHIFT | peak as u32;
        }
        let mut in_one_list = 0;
        for (part, last_lists) in parts_of(&last_lists).iter().enumerate() {
            let same = vectors.load(last_lists).equal(vectors.load(&parts_of(&self.lists)[part]));
            in_one_list |= u64::from(same) << (VECTOR * part);
        }
        let runs = self.split(!in_one_list & self.all_peaks());
        (self.runs, self.are_too_many) = (runs.unwrap_or(0), runs.is_none());
        for part in 0..self.vectors() {
            let firsts = vectors.load(&parts_of(&self.firsts)[part]) << Posting::POSITION_SHIFT;
            let ends = (vectors.load(&parts_of(&self.widths)[part]) + 1) << Posting::POSITION_SHIFT;
            self.shifts.as_chunks_mut().0[part] = (vectors.splat(SIGN) - firsts).words();
            self.limits.as_chunks_mut().0[part] = (ends + SIGN).words();
        }
        self.limits[self.runs] = SIGN;
    }

    /// The least that a spectrum's bound can be if it has this score. A *bound* is a sum of factors,
    /// each times a library peak's weight over its spectrum's length.
    #[inline(always)]
    pub fn bound_for(&self, millionths: u32) -> u16 {
        let bound = u64::from(millionths.saturating_sub(1)) * u64::from(self.bound_per_millionth);
        (bound >> 32).clamp(1, u16::MAX.into()) as u16
    }

    /// That of a pair's posting, to which its run's shift has been added.
    #[inline(always)]
    pub fn position_of(&self, posting: Posting, tag: &Tag) -> u32 {
        self.firsts[tag.run()] + ((posting.0 ^ SIGN) >> Posting::POSITION_SHIFT)
    }

    /// The runs in whole vectors, which spares a loop its remainder.
    #[inline(always)]
    pub fn vectors(&self) -> usize {
        self.runs.min(Tag::RUNS).div_ceil(VECTOR)
    }

    #[inline(always)]
    pub fn all_peaks(&self) -> u64 {
        !(u64::MAX << self.peak_count)
    }

    #[inline(always)]
    fn set_peaks(
        &mut self,
        vectors: impl Vectors,
        query: PackedQuery<'_>,
        tolerance: FragmentTolerance,
    ) {
        let (mut bits, mut count) = ([0; PADDED_PEAKS + VECTOR], 0);
        let high_parts: [u16; 8] = bytemuck::cast(query.high_parts());
        for (part, some) in high_parts.into_iter().enumerate() {
            let places = vectors.load(&PLACES) + (VECTOR * part) as u32;
            count += places.compress(some, vector_at(&mut bits, count));
        }
        let (mut low_halves, mut weights) = ([0u16; PADDED_PEAKS], [0; PADDED_PEAKS]);
        bytemuck::bytes_of_mut(&mut low_halves)[..2 * count].copy_from_slice(query.low_halves());
        weights[..count].copy_from_slice(query.weights());
        let (mut positions, mut squared_norm) = ([0; PADDED_PEAKS], 0);
        for peak in 0..PADDED_PEAKS {
            let high_part = bits[peak].wrapping_sub(peak as u32) << 16 & LAST_POSITION;
            positions[peak] = high_part | u32::from(low_halves[peak]);
            self.weights[peak] = weights[peak].into();
            squared_norm += self.weights[peak] * self.weights[peak];
        }
        (self.peak_count, self.squared_norm) = (count, squared_norm);
        let mut reaches = [tolerance.reach(0); PADDED_PEAKS];
        if let FragmentTolerance::Ppm(_) = tolerance {
            reaches = positions.map(|position| tolerance.reach(position));
        }
        for peak in 0..PADDED_PEAKS {
            let (position, reach) = (positions[peak], reaches[peak].min(LAST_POSITION));
            self.lowest[peak] = position.saturating_sub(reach);
            self.spans[peak] = LAST_POSITION.min(position + reach) - self.lowest[peak];
        }
    }

    /// Leaves each position to the heaviest peak that reaches it. Those before
    /// a peak take a part from the start of its positions, and those after it a part from the end.
    #[inline(always)]
    fn share_out(
        &mut self,
        vectors: impl Vectors,
        own_firsts: &mut [u32; PADDED_PEAKS],
        own_lasts: &mut [u32; PADDED_PEAKS],
    ) {
        let (mut overlapping, mut before) = (0, vectors.splat(0));
        for part in 0..PADDED_PEAKS / VECTOR {
            let lasts = vectors.load(&parts_of(own_lasts)[part]);
            let some = vectors.load(&parts_of(own_firsts)[part]).at_most(lasts.after(before));
            (overlapping, before) = (overlapping | u64::from(some) << (VECTOR * part), lasts);
        }
        overlapping &= self.all_peaks() & !1;
        self.overlapping = overlapping | overlapping >> 1;
        let last_of = |peak: usize| self.lowest[peak] + self.spans[peak] + BELOW;
        self.overlaps = [0; _];
        for peak in ones(overlapping) {
            self.overlaps[peak - 1..=peak].fill(u32::MAX);
            let first = self.lowest[peak].saturating_sub(ABOVE);
            for earlier in (0..peak).rev().take_while(|&earlier| last_of(earlier) >= first) {
                if self.weights[earlier] >= self.weights[peak] {
                    own_firsts[peak] = own_firsts[peak].max(last_of(earlier) + 1);
                } else if let Some(last) = first.checked_sub(1) {
                    own_lasts[earlier] = own_lasts[earlier].min(last);
                } else {
                    own_firsts[earlier] = last_of(earlier) + 1;
                }
            }
        }
    }

    /// Cuts these peaks' runs where lists end, and returns how many runs there are then.
    #[inline(always)]
    fn split(&mut self, peaks: u64) -> Option<usize> {
        let mut runs = self.peak_count;
        for peak in ones(peaks) {
            let (mut run, last) = (peak, self.firsts[peak] + self.widths[peak]);
            while let list_end = last_position_of(self.lists[run])
                && list_end < last
            {
                self.widths[run] = list_end - self.firsts[run];
                (run, runs) = (runs, runs + 1);
                *self.firsts.get_mut(run)? = list_end + 1;
                self.widths[run] = last - (list_end + 1);
                self.lists[run] = list_of(list_end + 1);
                self.tags[run] = self.tags[peak] + (run - peak) as u32;
            }
        }
        if runs > PADDED_PEAKS {
            self.lists[runs..runs.next_multiple_of(VECTOR)].fill(NOWHERE);
        }
        (runs < Tag::RUNS).then_some(runs)
    }
}

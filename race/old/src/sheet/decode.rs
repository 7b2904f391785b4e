//! Reading a sheet's spectra back: for merges, for the plain scan and for showing peaks.

use std::ops::Range;

use spectra::{MAX_PEAKS, Peaks};

use super::bins::{BIN_STEP, LAST_POSITION, first_bin_of};
use super::column::PeakColumn;
use super::label::VerifiedLabel;
use super::layout::COARSE_ROW;
use super::posting::{GROUP_MODULUS, Length, Line, Posting};
use super::{Damaged, Prepared, Sheet, ones};
use crate::prefetch;

/// The most groups that are decoded together.
pub(crate) const BLOCK: usize = COARSE_ROW;
/// Lists lie far apart, so the lines of one are asked for this many lists before they are read.
const LISTS_AHEAD: u32 = 16;

/// Up to [`BLOCK`] neighbouring groups of a sheet.
pub(crate) struct Block<'a> {
    pub sheet: Sheet<'a>,
    pub groups: Range<usize>,
}

/// One spectrum's peaks so far, each as `position << 8 | weight`.
#[derive(Clone)]
struct DecodedPeaks {
    length: Length,
    count: usize,
    peaks: [u32; MAX_PEAKS],
}

impl DecodedPeaks {
    #[inline]
    fn add(&mut self, bin: u32, (offset, weight): (u32, u8)) -> Result<(), Damaged> {
        let position = bin.wrapping_mul(BIN_STEP).wrapping_add(offset) & LAST_POSITION;
        *self.peaks.get_mut(self.count).ok_or(Damaged)? = position << 8 | u32::from(weight);
        self.count += 1;
        Ok(())
    }
}

impl<'a> Block<'a> {
    /// Visits every spectrum, in no useful order.
    pub fn decode(&self, mut visit: impl FnMut(Prepared<'a, '_>)) -> Result<(), Damaged> {
        let labels: Vec<_> = self.verified_labels().collect::<Result<_, _>>()?;
        let (mut first_lanes, mut gathered) = (Vec::with_capacity(labels.len()), Vec::new());
        gathered.reserve_exact(labels.iter().map(VerifiedLabel::lanes).sum());
        for label in &labels {
            first_lanes.push(gathered.len());
            let lengths = (0..label.lanes()).map(|lane| Length::of(label.squared_norm(lane)));
            gathered.extend(lengths.map(|length| DecodedPeaks { length, count: 0, peaks: [0; _] }));
        }
        self.gather_dense(&first_lanes, &mut gathered)?;
        self.gather_lists(&first_lanes, &mut gathered)?;

        let mut gathered = gathered.iter_mut();
        for label in labels {
            for (lane, one) in (0..label.lanes()).zip(&mut gathered) {
                one.peaks[..one.count].sort_unstable();
                let peaks = one.peaks[..one.count].iter().map(|&peak| (peak >> 8, peak as u8));
                visit(label.spectrum(lane, self.sheet.entry().charge, &peaks.collect())?);
            }
        }
        Ok(())
    }

    /// The same without the peaks, which is many times quicker.
    pub fn labels(&self, mut visit: impl FnMut(Prepared<'a, '_>)) -> Result<(), Damaged> {
        let no_peaks = Peaks::default();
        for label in self.verified_labels() {
            let label = label?;
            for lane in 0..label.lanes() {
                visit(label.spectrum(lane, self.sheet.entry().charge, &no_peaks)?);
            }
        }
        Ok(())
    }

    /// Visits each group's peptide.
    pub fn peptides(&self, mut visit: impl FnMut(&[u8])) -> Result<(), Damaged> {
        self.verified_labels().try_for_each(|label| label.map(|label| visit(label.peptide())))
    }

    fn verified_labels(&self) -> impl Iterator<Item = Result<VerifiedLabel<'a>, Damaged>> {
        self.groups.clone().map(|group| self.sheet.label(group)?.verify())
    }

    /// `gathered` is in order of group and lane, and `first_lanes` says where each group starts.
    fn gather_dense(
        &self,
        first_lanes: &[usize],
        gathered: &mut [DecodedPeaks],
    ) -> Result<(), Damaged> {
        for (head, &first) in self.sheet.heads()[self.groups.clone()].iter().zip(first_lanes) {
            let lanes = gathered.get_mut(first..first + head.lanes()).ok_or(Damaged)?;
            for dense_bin in ones(head.dense_bins) {
                for (lane, one) in lanes.iter_mut().enumerate() {
                    if let peak @ (_, 1..) = self.sheet.dense_peak(head, dense_bin, lane) {
                        one.add(self.sheet.entry().dense_bins[dense_bin], peak)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn gather_lists(
        &self,
        first_lanes: &[usize],
        gathered: &mut [DecodedPeaks],
    ) -> Result<(), Damaged> {
        let (sheet, lists) = (self.sheet, u32::from(self.sheet.entry().lists));
        let (directory, all_lines) = (sheet.directory(), sheet.lines());
        let rows = sheet.entry().rows_around(&self.groups);
        let lines_of = |list: u32| {
            let [first, last] = rows.map(|row| directory[row.entry_of(list.min(lists - 1))]);
            all_lines.get(Sheet::lines_between(first, last)).ok_or(Damaged)
        };
        for list in 0..lists {
            lines_of(list + LISTS_AHEAD)?.iter().for_each(prefetch::start);
            for line in lines_of(list + LISTS_AHEAD / 2)? {
                prefetch::whole(sheet.read::<128>(line.first_column() as usize));
            }
            let first_bin = first_bin_of(list);
            for line in lines_of(list)? {
                for (&word, slot) in line.0[..Line::POSTINGS].iter().zip(0..) {
                    let posting = Posting(word);
                    let nth =
                        posting.group().wrapping_sub(self.groups.start as u32) % GROUP_MODULUS;
                    let Some(&first_lane) = first_lanes.get(nth as usize) else { continue };
                    let (bin, lanes) = (posting.bin_from(first_bin), &mut gathered[first_lane..]);
                    if posting.is_column() {
                        let start = line.first_column().wrapping_add(posting.place());
                        for (lane, peak) in PeakColumn(sheet.read(start as usize)).peaks() {
                            lanes.get_mut(lane).ok_or(Damaged)?.add(bin, peak)?;
                        }
                    } else if posting != Posting::blank(first_bin) {
                        let one = lanes.get_mut(posting.lane()).ok_or(Damaged)?;
                        let weight = one.length.weight(posting.value());
                        one.add(bin, (line.offset_of_single(slot), weight))?;
                    }
                }
            }
        }
        Ok(())
    }
}

//! Reading a sheet's spectra back: for merges, for the plain scan and for showing peaks.

use std::ops::Range;

use spectra::{MAX_PEAKS, Peaks};

use super::axis::{LAST_POSITION, first_position_of};
use super::label::VerifiedLabel;
use super::layout::{COARSE_ROW, LISTS_PER_BASE};
use super::posting::{Length, Posting, SLOTS};
use super::record::{Column, Record};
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
    fn add(&mut self, position: u32, weight: u8) -> Result<(), Damaged> {
        let peak = (position & LAST_POSITION) << 8 | u32::from(weight);
        *self.peaks.get_mut(self.count).ok_or(Damaged)? = peak;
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
        let heads = &self.sheet.heads()[self.groups.clone()];
        let records = heads.iter().map(|head| self.sheet.record(head));
        let records: Vec<_> = records.zip(first_lanes).collect();
        self.gather_dense(&records, &mut gathered)?;
        self.gather_lists(&records, &mut gathered)?;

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

    /// One of its groups.
    pub fn only(self, group: usize) -> Block<'a> {
        let first = self.groups.start + group;
        Block { groups: first..first + 1, ..self }
    }

    /// Visits each group's peptide.
    pub fn peptides(&self, mut visit: impl FnMut(&[u8])) -> Result<(), Damaged> {
        self.verified_labels().try_for_each(|label| label.map(|label| visit(label.peptide())))
    }

    fn verified_labels(&self) -> impl Iterator<Item = Result<VerifiedLabel<'a>, Damaged>> {
        self.groups.clone().map(|group| self.sheet.label(group)?.verify())
    }

    /// `gathered` is in order of group and lane, and each record comes with its first place in it.
    fn gather_dense(
        &self,
        records: &[(Record<'_>, usize)],
        gathered: &mut [DecodedPeaks],
    ) -> Result<(), Damaged> {
        for (record, first_lane) in records {
            for ion in ones(record.head.dense_ions) {
                let column = (record.dense_column(ion), self.sheet.entry().dense_ions[ion]);
                gather_column(record, column, &mut gathered[*first_lane..])?;
            }
        }
        Ok(())
    }

    fn gather_lists(
        &self,
        records: &[(Record<'_>, usize)],
        gathered: &mut [DecodedPeaks],
    ) -> Result<(), Damaged> {
        let (sheet, lists) = (self.sheet, u32::from(self.sheet.entry().lists));
        let (directory, bases, postings) =
            (sheet.directory(), sheet.bases(), sheet.lines().as_flattened());
        let rows = sheet.entry().rows_around(&self.groups);
        let postings_of = |list: u32| {
            let list = list.min(lists - 1);
            let base = bases[list as usize / LISTS_PER_BASE] as usize;
            let [start, end] = rows.map(|row| base + usize::from(directory[row.entry_of(list)]));
            postings.get(start..end).ok_or(Damaged)
        };
        for list in 0..lists {
            prefetch::whole(postings_of(list + LISTS_AHEAD)?);
            let first_position = first_position_of(list);
            for posting in postings_of(list)?.iter().copied().map(Posting) {
                let nth = posting.slot().wrapping_sub(self.groups.start) % SLOTS;
                let Some((record, first_lane)) = records.get(nth) else { continue };
                let position = posting.position_from(first_position);
                let lanes = &mut gathered[*first_lane..];
                if posting.is_column() {
                    gather_column(record, (record.columns()(posting), position), lanes)?;
                } else {
                    let one = lanes.get_mut(posting.lane()).ok_or(Damaged)?;
                    one.add(position, one.length.weight(posting.value()))?;
                }
            }
        }
        Ok(())
    }
}

#[inline]
fn gather_column(
    record: &Record<'_>,
    (column, position): (Column<'_>, u32),
    lanes: &mut [DecodedPeaks],
) -> Result<(), Damaged> {
    let weights = column.weights.iter().enumerate();
    let filled = weights.fold(0, |all, (lane, &weight)| all | u16::from(weight > 0) << lane);
    ones(u64::from(filled) & !(u64::MAX << record.head.lanes())).try_for_each(|lane| {
        let (position, weight) = record.lane(lane).peak(column, position);
        lanes.get_mut(lane).ok_or(Damaged)?.add(position, weight)
    })
}

//! Reading a block's spectra back: for merges, for the plain scan and for showing peaks.

use spectra::{MAX_PEAKS, Peaks};

use super::cells::{BIN_POSITIONS, SLAB_BINS, SLABS, cell_of};
use super::label::VerifiedLabel;
use super::posting::{Line, Posting};
use super::{Block, Damaged, Prepared};

/// One spectrum's peaks so far, each as `position << 8 | weight`.
#[derive(Clone)]
struct Gathered {
    count: usize,
    peaks: [u32; MAX_PEAKS],
}

impl<'a> Block<'a> {
    /// Visits every spectrum, in no useful order.
    pub fn decode(self, mut visit: impl FnMut(Prepared<'a, '_>)) -> Result<(), Damaged> {
        let labels: Vec<_> = self.verified_labels().collect::<Result<_, _>>()?;
        let mut gathered = self.gather(&labels)?.into_iter();
        for label in labels {
            for (lane, mut one) in (0..label.lanes()).zip(&mut gathered) {
                // They are nearly in order already.
                one.peaks[..one.count].sort_unstable();
                let peaks = one.peaks[..one.count].iter().map(|&peak| (peak >> 8, peak as u8));
                visit(label.spectrum(lane, self.entry.charge, &peaks.collect())?);
            }
        }
        Ok(())
    }

    /// The same without the peaks, which is many times quicker.
    pub fn labels(self, mut visit: impl FnMut(Prepared<'a, '_>)) -> Result<(), Damaged> {
        let no_peaks = Peaks::default();
        for label in self.verified_labels() {
            let label = label?;
            for lane in 0..label.lanes() {
                visit(label.spectrum(lane, self.entry.charge, &no_peaks)?);
            }
        }
        Ok(())
    }

    /// Visits each group's peptide.
    pub fn peptides(self, mut visit: impl FnMut(&[u8])) -> Result<(), Damaged> {
        self.verified_labels().try_for_each(|label| label.map(|label| visit(label.peptide())))
    }

    fn verified_labels(self) -> impl Iterator<Item = Result<VerifiedLabel<'a>, Damaged>> {
        (0..self.entry.groups).map(move |group| self.label(group as u8)?.verify())
    }

    /// Hands the postings' peaks to their spectra, which are in order of group and lane.
    fn gather(self, labels: &[VerifiedLabel<'a>]) -> Result<Vec<Gathered>, Damaged> {
        let (mut first_lanes, mut spectra) = (Vec::with_capacity(labels.len()), 0);
        for label in labels {
            first_lanes.push(spectra);
            spectra += label.lanes();
        }
        let mut gathered = vec![Gathered { count: 0, peaks: [0; MAX_PEAKS] }; spectra];
        let (directory, lines, columns) = (self.directory(), self.lines(), self.columns());
        let first_slot = |slab: u32| {
            usize::from(directory[(cell_of(slab * SLAB_BINS) as usize).min(directory.len() - 1)])
        };
        let mut end = 0;
        for slab in 0..SLABS {
            let start = end;
            end = first_slot(slab + 1).max(start);
            for slot in start..end {
                let line = lines.get(slot / Line::SLOTS).ok_or(Damaged)?;
                let Some(&word) = line.0[..Line::POSTINGS].get(slot % Line::SLOTS) else {
                    continue;
                };
                let posting = Posting(word);
                let first_lane = first_lanes.get(posting.group() as usize).ok_or(Damaged)?;
                let position = (slab * SLAB_BINS + posting.bin()) * BIN_POSITIONS;
                let mut add = |lane: usize, (offset, weight): (u32, u8)| {
                    let one = gathered.get_mut(first_lane + lane).ok_or(Damaged)?;
                    *one.peaks.get_mut(one.count).ok_or(Damaged)? =
                        (position + offset) << 8 | u32::from(weight);
                    one.count += 1;
                    Ok(())
                };
                if posting.is_single() {
                    let peak = (posting.single_offset(), posting.weight() as u8);
                    add(posting.single_lane() as usize, peak)?;
                } else {
                    let column = columns.at(posting.column(line.base()));
                    column.peaks().try_for_each(|(lane, peak)| add(lane, peak))?;
                }
            }
        }
        Ok(gathered)
    }
}

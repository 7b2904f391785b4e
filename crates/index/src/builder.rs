//! From a deposit's entries, in file order, to its segment: an external sort.

use std::sync::Arc;

use spectra::{Bins, Entry, Query};

use crate::folder::{Draft, Folder};
use crate::row::Row;
use crate::segment::{Annotation, HeldDeposit, Label, Records, Segment, SegmentWriter};
use crate::{Error, Result, Tuning, merge};

/// Builds one deposit's segment. Dropping it leaves nothing behind.
pub struct SegmentBuilder {
    folder: Arc<Folder>,
    tuning: Tuning,
    records: Records,
    runs: Vec<Staged>,
    failure: Option<Error>,
}

/// A deposit's finished segment, waiting for its number. Dropping it removes its file.
pub struct Staged {
    pub(crate) draft: Draft,
    pub(crate) segment: Segment,
    bins: Bins,
}

impl SegmentBuilder {
    pub(crate) fn new(folder: Arc<Folder>, tuning: Tuning) -> SegmentBuilder {
        let (records, runs) = Default::default();
        SegmentBuilder { folder, tuning, records, runs, failure: None }
    }

    /// Adds an entry whose spectrum is valid. A failure is kept for [`Self::finish`] to report.
    pub fn push(&mut self, entry: &Entry) {
        if self.failure.is_none() {
            self.failure = self.try_push(entry).err();
        }
    }

    pub fn finish(mut self) -> Result<Staged> {
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        let rows = self.records.len() as u64 + self.runs.iter().map(Staged::spectra).sum::<u64>();
        let with_fragment_index = rows >= self.tuning.fragment_index_rows;
        let last_run = self.write_run(with_fragment_index && self.runs.is_empty())?;
        let SegmentBuilder { folder, mut runs, .. } = self;
        if runs.is_empty() {
            return Ok(last_run);
        }
        runs.push(last_run);
        let mut writer = SegmentWriter::new(folder.draft()?, with_fragment_index);
        merge::interleave(runs.iter().map(|run| &run.segment), &mut writer)?;
        drop(runs);
        Staged::new(writer)
    }

    fn try_push(&mut self, entry: &Entry) -> Result<()> {
        let invalid = |fault| Err(Error::InvalidEntry { index: entry.index, fault });
        let Query { key, charge, peaks } = Query::prepare(&entry.spectrum);
        let (peptide, usi) =
            (entry.peptide.as_bytes(), entry.usi.as_deref().unwrap_or("").as_bytes());
        if charge == 0 {
            return invalid("it has no charge");
        }
        if peptide.len() > Entry::MAX_PEPTIDE_BYTES || usi.len() > Entry::MAX_USI_BYTES {
            return invalid("its peptide or its USI is too long");
        }
        let precursor_mz = entry.spectrum.precursor_mz;
        let label = Label { precursor_mz, deposit: 0, index: entry.index, annotation: 0 };
        self.records.push((charge, key), &Row::pack(&peaks), label, Annotation { peptide, usi });
        if self.records.bytes() >= self.tuning.run_bytes {
            let run = self.write_run(false)?;
            self.runs.push(run);
        }
        Ok(())
    }

    fn write_run(&mut self, with_fragment_index: bool) -> Result<Staged> {
        let records = &self.records;
        let mut order: Vec<_> =
            (0..records.len()).map(|place| (records.get(place).charge_and_key(), place)).collect();
        order.sort_unstable_by_key(|&((charge, key), _)| u64::from(charge) << 32 | u64::from(key));
        let mut writer = SegmentWriter::new(self.folder.draft()?, with_fragment_index);
        order.into_iter().try_for_each(|(_, place)| writer.push(records.get(place), 0))?;
        self.records.clear();
        Staged::new(writer)
    }
}

impl Staged {
    fn new(writer: SegmentWriter) -> Result<Staged> {
        let (draft, trailer) = writer.finish(vec![HeldDeposit::default()])?;
        let segment = Segment::from_draft(&draft, trailer)?;
        segment.read_in()?;
        let mut bins = Bins::default();
        segment.note_bins(&mut bins);
        Ok(Staged { draft, segment, bins })
    }

    pub fn bins(&self) -> &Bins {
        &self.bins
    }

    pub fn spectra(&self) -> u64 {
        self.segment.rows()
    }
}

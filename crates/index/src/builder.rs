//! From a deposit's entries, in file order, to its segment: an external sort.

use std::ops::Range;
use std::sync::Arc;

use spectra::{Bins, Entry};

use crate::folder::{Draft, Folder};
use crate::segment::{HeldDeposit, Record, Segment, SegmentWriter};
use crate::{Error, Result, merge};

/// Past this, the records in memory are sorted and spilled to disk as a run.
pub(crate) const RUN_BYTES: usize = 64 << 20;

/// Builds one deposit's segment. Dropping it leaves nothing behind.
pub struct SegmentBuilder {
    folder: Arc<Folder>,
    run_bytes: usize,
    records: Vec<u8>,
    /// Each record's charge and key, and its place in `records`.
    rows: Vec<((u8, u32), Range<u32>)>,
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
    pub(crate) fn new(folder: Arc<Folder>, run_bytes: usize) -> SegmentBuilder {
        let (records, rows, runs) = Default::default();
        SegmentBuilder { folder, run_bytes, records, rows, runs, failure: None }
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
        let last_run = self.write_run()?;
        let SegmentBuilder { folder, mut runs, .. } = self;
        if runs.is_empty() {
            return Ok(last_run);
        }
        runs.push(last_run);
        let mut writer = SegmentWriter::new(folder.draft()?);
        merge::interleave(runs.iter().map(|run| &run.segment), &mut writer)?;
        drop(runs);
        Staged::new(writer)
    }

    fn try_push(&mut self, entry: &Entry) -> Result<()> {
        let start = self.records.len();
        Record::encode(entry, &mut self.records)?;
        let place = Record::new(&self.records[start..]).charge_and_key();
        self.rows.push((place, start as u32..self.records.len() as u32));
        if self.records.len() >= self.run_bytes {
            let run = self.write_run()?;
            self.runs.push(run);
        }
        Ok(())
    }

    fn write_run(&mut self) -> Result<Staged> {
        self.rows
            .sort_unstable_by_key(|&((charge, key), _)| u64::from(charge) << 32 | u64::from(key));
        let mut writer = SegmentWriter::new(self.folder.draft()?);
        for (_, bytes) in self.rows.drain(..) {
            writer.push(Record::new(&self.records[bytes.start as usize..bytes.end as usize]), 0)?;
        }
        self.records.clear();
        Staged::new(writer)
    }
}

impl Staged {
    fn new(writer: SegmentWriter) -> Result<Staged> {
        let (draft, trailer) = writer.finish(vec![HeldDeposit::default()])?;
        let segment = Segment::from_draft(&draft, trailer)?;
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

//! From one deposit's unidentified spectra, in file order, to its file. The memory is bounded.

use std::cmp::Reverse;
use std::sync::Arc;

use bytemuck::Zeroable;
use spectra::{Query, Spectrum};

use super::file::{Member, PageFile};
use super::folder::DiskFolder;
use super::group::{Peak, Row, Spectra};
use super::merge::{self, Source};
use super::writer::Draft;
use crate::{DepositKey, Error, Result};

/// So many groups are sorted in memory at a time,
const SORTED_GROUPS: usize = 2;
/// and so many parts of one size are merged.
const MERGED_PARTS: usize = 6;

/// Dropping it leaves nothing behind.
pub struct DiskBuilder {
    folder: Arc<DiskFolder>,
    waiting: Spectra,
    /// The largest first.
    parts: Vec<Draft>,
    failure: Option<Error>,
}

/// A deposit's finished file, waiting to be [added](super::DiskIndex::add). Dropping it removes it.
pub struct DiskDraft {
    pub(super) key: DepositKey,
    draft: Draft,
}

impl DiskDraft {
    pub(super) fn publish(self) -> Result<PageFile> {
        self.draft.publish()
    }
}

impl DiskBuilder {
    pub(super) fn new(folder: Arc<DiskFolder>) -> DiskBuilder {
        DiskBuilder { folder, waiting: Spectra::default(), parts: Vec::new(), failure: None }
    }

    /// Adds a valid spectrum. A failure is kept for [`Self::finish`] to report.
    pub fn push(&mut self, index: u32, spectrum: &Spectrum) {
        self.push_prepared(index, &Query::prepare(spectrum));
    }

    pub fn push_prepared(&mut self, index: u32, spectrum: &Query) {
        if self.has_failed() {
            return;
        }
        let peaks = spectrum.peaks.iter().map(|(position, weight)| Peak::new(position, weight));
        self.waiting.push(Row::of(spectrum, index), peaks);
        if self.waiting.rows.len() >= SORTED_GROUPS * self.folder.tuning.disk_group_spectra {
            self.failure = self.spill().err();
        }
    }

    /// Whether further spectra are of no use.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// Nothing if it has had no spectrum.
    pub fn finish(mut self, key: DepositKey) -> Result<Option<DiskDraft>> {
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        if self.parts.is_empty() && self.waiting.rows.is_empty() {
            return Ok(None);
        }
        let draft = self.merge(0, Member { digest: key.0, reading: key.1 })?;
        draft.sync().map(|()| Some(DiskDraft { key, draft }))
    }

    fn spill(&mut self) -> Result<()> {
        let mut first = self.parts.len();
        loop {
            let part = self.merge(first, Member::zeroed())?;
            let size = Reverse(part.file.spectra());
            self.parts.push(part);
            first = self.parts.partition_point(|part| Reverse(part.file.spectra()) < size);
            if self.parts.len() - first < MERGED_PARTS {
                return Ok(());
            }
        }
    }

    /// Makes one file of the spectra that wait and of the parts from `first` on.
    fn merge(&mut self, first: usize, member: Member) -> Result<Draft> {
        let (parts, sorted) = (self.parts.split_off(first), self.waiting.sorted());
        self.waiting = Spectra::default();
        let files = parts.iter().map(|part| Source::part(Some(&part.file), Spectra::default()));
        merge::write(
            &self.folder,
            files.chain([Source::part(None, sorted)]).collect(),
            vec![member],
        )
    }
}

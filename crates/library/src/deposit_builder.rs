//! From one deposit's entries to its part of both indexes.

use index::{DiskBuilder, DiskDraft, ReadingId, SegmentBuilder, Staged};
use spectra::DepositEntry;

use crate::Digest;

pub(crate) struct DepositBuilder {
    identified: SegmentBuilder,
    /// Without it, [`Library::tend_unidentified`](crate::Library::tend_unidentified) adds them later.
    unidentified: Option<DiskBuilder>,
    unidentified_count: u64,
}

/// A deposit that waits for its number.
pub(crate) struct Built {
    pub identified: Staged,
    pub unidentified: Option<DiskDraft>,
}

impl DepositBuilder {
    pub fn new(identified: SegmentBuilder, unidentified: Option<DiskBuilder>) -> DepositBuilder {
        DepositBuilder { identified, unidentified, unidentified_count: 0 }
    }

    pub fn push(&mut self, entry: &DepositEntry) {
        match entry {
            DepositEntry::Identified(entry) => self.identified.push(entry),
            DepositEntry::Unidentified { index, spectrum } => {
                self.unidentified_count += 1;
                self.unidentified.iter_mut().for_each(|builder| builder.push(*index, spectrum));
            }
        }
    }

    /// Whether further entries are of no use.
    pub fn has_failed(&self) -> bool {
        self.identified.has_failed() || self.unidentified.as_ref().is_some_and(|it| it.has_failed())
    }

    pub fn finish(self, digest: Digest, reading: ReadingId) -> index::Result<Built> {
        let unidentified = self.unidentified.map_or(Ok(None), |it| it.finish((digest, reading)))?;
        let identified = self.identified.finish()?.of_reading(reading);
        Ok(Built {
            identified: identified.with_unidentified(self.unidentified_count),
            unidentified,
        })
    }
}

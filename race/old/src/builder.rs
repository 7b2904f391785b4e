//! From one deposit's entries, in file order, to its layer.

use std::sync::Arc;

use spectra::{Bins, Entry};

use crate::Result;
use crate::sort::{Sorted, Sorter};
use crate::writer::{Unlisted, Writer};

/// Builds one deposit's segments. Dropping it leaves nothing behind.
pub struct SegmentBuilder {
    writer: Arc<Writer>,
    sorter: Sorter,
}

/// A deposit's finished segments, waiting for its number. Dropping it removes their files.
pub struct Staged {
    pub(crate) unlisted: Unlisted,
    spectra: u64,
    bins: Bins,
}

impl SegmentBuilder {
    pub(crate) fn new(writer: Arc<Writer>) -> SegmentBuilder {
        SegmentBuilder { sorter: Sorter::new(writer.tuning.run_bytes), writer }
    }

    /// Adds an entry whose spectrum is valid. A failure is kept for [`Self::finish`] to report.
    pub fn push(&mut self, entry: &Entry) {
        self.sorter.push(0, entry);
    }

    pub fn finish(mut self) -> Result<Staged> {
        let bins = self.sorter.take_bins();
        let sorted = Sorted::new([self.sorter])?;
        let spectra = sorted.spectra();
        Ok(Staged { unlisted: self.writer.write_layer(sorted, |_| true, 1)?, spectra, bins })
    }
}

impl Staged {
    pub fn bins(&self) -> &Bins {
        &self.bins
    }

    pub fn spectra(&self) -> u64 {
        self.spectra
    }
}

//! From one deposit's entries, in file order, to its layer.

use std::sync::Arc;

use spectra::{Bins, Entry};

use crate::layer::ReadingId;
use crate::sort::{Sorted, Sorter};
use crate::writer::{Unlisted, Writer};
use crate::{Result, Room};

/// Builds one deposit's segments. Dropping it leaves nothing behind.
pub struct SegmentBuilder {
    writer: Arc<Writer>,
    room: Room,
    sorter: Sorter,
}

/// A deposit's finished segments, waiting for its number. Dropping it removes their files.
pub struct Staged {
    pub(crate) unlisted: Unlisted,
    pub(crate) reading: ReadingId,
    pub(crate) unidentified: u32,
    spectra: u64,
    bins: Bins,
}

impl SegmentBuilder {
    pub(crate) fn new(writer: Arc<Writer>, room: Room) -> SegmentBuilder {
        SegmentBuilder { sorter: writer.sorter(room.clone()), writer, room }
    }

    /// Adds an entry whose spectrum is valid. A failure is kept for [`Self::finish`] to report.
    pub fn push(&mut self, entry: &Entry) {
        self.sorter.push(0, entry);
    }

    /// Whether further entries are of no use.
    pub fn has_failed(&self) -> bool {
        self.sorter.has_failed()
    }

    pub fn finish(mut self) -> Result<Staged> {
        let bins = self.sorter.take_bins();
        let sorted = Sorted::new([self.sorter])?;
        let spectra = sorted.spectra();
        Ok(Staged {
            reading: ReadingId::default(),
            unidentified: 0,
            unlisted: self.writer.write_layer(
                sorted,
                |_| true,
                threads_for(spectra),
                &self.room,
            )?,
            spectra,
            bins,
        })
    }
}

/// A curator waits for a large deposit. Half of the cores are left to searches all the same.
fn threads_for(spectra: u64) -> usize {
    const SPECTRA_PER_THREAD: u64 = 100_000;
    match (spectra / SPECTRA_PER_THREAD) as usize {
        0 | 1 => 1,
        useful => {
            std::thread::available_parallelism().map_or(1, |it| (it.get() / 2).clamp(1, useful))
        }
    }
}

impl Staged {
    /// The index keeps that with the deposit.
    pub fn of_reading(self, reading: ReadingId) -> Staged {
        Staged { reading, ..self }
    }

    /// Notes that the deposit has so many more spectra, which belong in the [`DiskIndex`](crate::DiskIndex).
    pub fn with_unidentified(self, unidentified: u64) -> Staged {
        Staged { unidentified: unidentified as u32, ..self }
    }

    pub fn bins(&self) -> &Bins {
        &self.bins
    }

    pub fn spectra(&self) -> u64 {
        self.spectra
    }
}

//! From one deposit's entries to its part of both indexes.

use std::thread::{Scope, ScopedJoinHandle};

use index::{DiskBuilder, DiskDraft, ReadingId, SegmentBuilder, Staged};
use spectra::DepositEntry;

use crate::Digest;
use crate::handover::{CHUNK_PEAKS, Handover, handover, weight_of};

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

/// A builder that gets a thread of its own, once it is clear that the deposit is not small.
pub(crate) struct BuilderThread<'scope, 'env> {
    threads: &'scope Scope<'scope, 'env>,
    waiting: Option<DepositBuilder>,
    running: Option<(Handover<DepositEntry>, ScopedJoinHandle<'scope, DepositBuilder>)>,
    /// So far.
    peaks: usize,
}

impl<'scope, 'env> BuilderThread<'scope, 'env> {
    pub fn new(threads: &'scope Scope<'scope, 'env>, builder: DepositBuilder) -> Self {
        Self { threads, waiting: Some(builder), running: None, peaks: 0 }
    }

    /// Says whether further entries are of any use.
    pub fn push(&mut self, entry: DepositEntry) -> bool {
        let peaks = weight_of(&entry);
        self.peaks += peaks;
        if let Some(builder) = self.waiting.as_mut().filter(|_| self.peaks < CHUNK_PEAKS) {
            builder.push(&entry);
            return !builder.has_failed();
        }
        if let Some(mut builder) = self.waiting.take() {
            let (giver, mut entries) = handover();
            let work = move || {
                while let Some(entry) = entries.next().filter(|_| !builder.has_failed()) {
                    builder.push(&entry);
                }
                builder
            };
            self.running = Some((giver, self.threads.spawn(work)));
        }
        self.running.as_mut().is_some_and(|(giver, _)| giver.push(entry, peaks))
    }

    /// With all entries, unless it has failed.
    pub fn join(self) -> DepositBuilder {
        let joined = self.running.map(|(giver, thread)| {
            drop(giver);
            thread.join().expect("building does not panic")
        });
        joined.or(self.waiting).expect("it waits or runs")
    }
}

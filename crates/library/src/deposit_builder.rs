//! From one deposit's entries to its part of both indexes.

use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{Scope, ScopedJoinHandle};

use index::{DiskBuilder, DiskDraft, ReadingId, SegmentBuilder, Staged};
use spectra::DepositEntry;

use crate::Digest;

/// Entries are handed over once they have so many peaks. An entry's texts weigh as much as some.
const BATCH_PEAKS: usize = 32 << 10;
const TEXT_PEAKS: usize = 32;
const BATCHES_AHEAD: usize = 4;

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
    running: Option<(SyncSender<Vec<DepositEntry>>, ScopedJoinHandle<'scope, DepositBuilder>)>,
    batch: Vec<DepositEntry>,
    peaks: usize,
}

impl<'scope, 'env> BuilderThread<'scope, 'env> {
    pub fn new(threads: &'scope Scope<'scope, 'env>, builder: DepositBuilder) -> Self {
        Self { threads, waiting: Some(builder), running: None, batch: Vec::new(), peaks: 0 }
    }

    /// Says whether further entries are of any use.
    pub fn push(&mut self, entry: DepositEntry) -> bool {
        self.peaks += entry.spectrum().mz.len() + TEXT_PEAKS;
        if let Some(builder) = self.waiting.as_mut().filter(|_| self.peaks < BATCH_PEAKS) {
            builder.push(&entry);
            return !builder.has_failed();
        }
        self.batch.push(entry);
        if self.peaks < BATCH_PEAKS {
            return true;
        }
        if let Some(mut builder) = self.waiting.take() {
            let (sender, batches) = sync_channel::<Vec<_>>(BATCHES_AHEAD);
            let work = move || {
                while let Some(batch) = batches.recv().ok().filter(|_| !builder.has_failed()) {
                    batch.iter().for_each(|entry| builder.push(entry));
                }
                builder
            };
            self.running = Some((sender, self.threads.spawn(work)));
        }
        self.peaks = 0;
        let batch = std::mem::take(&mut self.batch);
        self.running.as_ref().is_some_and(|(sender, _)| sender.send(batch).is_ok())
    }

    /// With all entries, unless it has failed.
    pub fn join(self) -> DepositBuilder {
        let joined = self.running.map(|(sender, thread)| {
            drop(sender);
            thread.join().expect("building does not panic")
        });
        let mut builder = joined.or(self.waiting).expect("it waits or runs");
        if !builder.has_failed() {
            self.batch.iter().for_each(|entry| builder.push(entry));
        }
        builder
    }
}

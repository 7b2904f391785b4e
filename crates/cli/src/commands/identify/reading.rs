//! Reading a run into batches with decoys.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use api::{MAX_IDENTIFY_SPECTRA, QuerySpectrum};
use client::Batch;
use client::identification::{BatchKey, Checkpoint, Packed, Scan};
use formats::QueryReader;
use indicatif::ProgressBar;
use tokio::sync::mpsc;

/// The same files always give the same spectra, which is what lets a run be resumed.
pub struct RunReader {
    /// The batches that were searched before, each with its count of spectra and whether it is asked for again.
    earlier: BTreeMap<BatchKey, (u32, bool)>,
    skips_invalid: bool,
    /// Every spectrum, whether its batch was done before or not.
    pub scans: Packed<Scan>,
    pub skipped: usize,
}

impl RunReader {
    pub fn new(checkpoint: &Checkpoint, skips_invalid: bool) -> RunReader {
        let sizes = checkpoint.sizes().into_iter();
        let earlier =
            sizes.map(|(key, size)| (key, (size, checkpoint.is_asked_again(&key)))).collect();
        RunReader { earlier, skips_invalid, scans: Packed::default(), skipped: 0 }
    }

    /// Sends the spectra that are not done yet. Stops early once nobody takes them.
    pub fn read(
        &mut self,
        files: &[PathBuf],
        batches: mpsc::Sender<Batch>,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let bytes_read = ProgressBar::hidden();
        for (file, path) in files.iter().enumerate() {
            let source = bytes_read.wrap_read(formats::open(path)?);
            let mut entries = formats::read_queries(source, &path.to_string_lossy())?;
            let before = self.scans.len();
            while let Some(mut batch) = self.next_batch(file, before, &mut entries, progress)? {
                batch.bytes_read = bytes_read.position();
                if batches.blocking_send(batch).is_err() {
                    return Ok(());
                }
            }
            // The report has its own warnings about the whole file.
            for warning in entries.warnings().iter().filter(|it| it.entry.is_some()) {
                progress.suspend(|| eprintln!("warning: {warning}"));
            }
        }
        Ok(())
    }

    /// The start of the earlier batch that has this spectrum, and whether that is asked for again.
    fn earlier_batch(&self, file: usize, number: u32) -> Option<(u32, bool)> {
        let (&(_, first), &(spectra, is_asked_again)) =
            self.earlier.range((file, 0)..=(file, number)).next_back()?;
        (number < first + spectra).then_some((first, is_asked_again))
    }

    /// A batch ends where an earlier one begins or ends. `before` is how many of the scans are from earlier files.
    fn next_batch(
        &mut self,
        file: usize,
        before: usize,
        entries: &mut QueryReader,
        progress: &ProgressBar,
    ) -> anyhow::Result<Option<Batch>> {
        let mut batch = Batch::with_decoys(file);
        while batch.spectra.len() < MAX_IDENTIFY_SPECTRA {
            match entries.next() {
                Some(Ok(entry)) => {
                    let number = (self.scans.len() - before) as u32;
                    self.scans.push(&Scan::of(file, entries.format(), &entry));
                    let earlier = self.earlier_batch(file, number);
                    if earlier.is_none_or(|(_, is_asked_again)| is_asked_again) {
                        batch.push(
                            number,
                            String::new(),
                            QuerySpectrum::new(entry.id, entry.spectrum),
                        );
                        if earlier != self.earlier_batch(file, number + 1) {
                            break;
                        }
                    }
                }
                Some(Err(problem)) if problem.fatal => bail!(problem),
                Some(Err(problem)) => {
                    ensure!(
                        self.skips_invalid,
                        "{problem}\nPass --skip-invalid to leave it out and continue."
                    );
                    progress.suspend(|| eprintln!("left out: {problem}"));
                    self.skipped += 1;
                }
                None => break,
            }
        }
        Ok((!batch.spectra.is_empty()).then_some(batch))
    }
}

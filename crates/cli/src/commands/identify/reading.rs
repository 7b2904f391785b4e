//! Reading a run into batches with decoys.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use api::{MAX_IDENTIFY_SPECTRA, QuerySpectrum};
use client::Batch;
use client::identification::{BatchKey, Packed, Scan};
use formats::{NamedSpectrum, QueryReader};
use indicatif::ProgressBar;
use tokio::sync::mpsc;

/// The same files always give the same spectra, which is what lets a run be resumed.
pub struct RunReader {
    /// The batches that were searched before, and how many spectra each has.
    done: BTreeMap<BatchKey, u32>,
    skips_invalid: bool,
    /// Every spectrum, whether its batch was done before or not.
    pub scans: Packed<Scan>,
    pub skipped: usize,
}

impl RunReader {
    pub fn new(done: BTreeMap<BatchKey, u32>, skips_invalid: bool) -> RunReader {
        RunReader { done, skips_invalid, scans: Packed::default(), skipped: 0 }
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
            for warning in entries.warnings() {
                progress.suspend(|| eprintln!("warning: {warning}"));
            }
        }
        Ok(())
    }

    fn is_done(&self, file: usize, number: u32) -> bool {
        let batch = self.done.range((file, 0)..=(file, number)).next_back();
        batch.is_some_and(|((_, first), spectra)| number < first + spectra)
    }

    /// A batch has no gaps. `before` is how many of the scans are from earlier files.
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
                Some(Ok(NamedSpectrum {
                    id,
                    index: place,
                    position,
                    native_id,
                    scan,
                    spectrum,
                    acquisition,
                })) => {
                    let number = (self.scans.len() - before) as u32;
                    self.scans.push(&Scan {
                        file,
                        format: entries.format(),
                        place,
                        position,
                        number: scan,
                        native_id,
                        precursor_mz: spectrum.precursor_mz,
                        acquisition,
                    });
                    if !self.is_done(file, number) {
                        batch.push(number, String::new(), QuerySpectrum::new(id, spectrum));
                    } else if !batch.spectra.is_empty() {
                        break;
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

//! Reading a run into batches with decoys.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use api::{MAX_IDENTIFY_SPECTRA, QuerySpectrum};
use client::Batch;
use client::identification::{BatchKey, Scan};
use formats::{NamedSpectrum, QueryReader};
use indicatif::ProgressBar;
use tokio::sync::mpsc;

/// The same files always give the same batches, which is what lets a run be resumed.
pub struct RunReader {
    done: BTreeSet<BatchKey>,
    skips_invalid: bool,
    /// Every spectrum, whether its batch was done before or not.
    pub scans: Vec<Scan>,
    pub skipped: usize,
}

impl RunReader {
    pub fn new(done: BTreeSet<BatchKey>, skips_invalid: bool) -> RunReader {
        RunReader { done, skips_invalid, scans: Vec::new(), skipped: 0 }
    }

    /// Sends the batches that are not done yet. Stops early once nobody takes them.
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
            while let Some(mut batch) = self.next_batch(file, &mut entries, progress)? {
                if self.done.contains(&(file, batch.places[0])) {
                    continue;
                }
                batch.bytes_read = bytes_read.position();
                batch.spectra = identify::with_decoys(batch.spectra);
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

    fn next_batch(
        &mut self,
        file: usize,
        entries: &mut QueryReader,
        progress: &ProgressBar,
    ) -> anyhow::Result<Option<Batch>> {
        let mut batch = Batch { file, ..Batch::default() };
        while !batch.is_full(MAX_IDENTIFY_SPECTRA) {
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
                    self.scans.push(Scan {
                        file,
                        place,
                        position,
                        number: scan,
                        native_id,
                        precursor_mz: spectrum.precursor_mz,
                        acquisition,
                    });
                    batch.places.push(place);
                    let id = &id[..id.floor_char_boundary(api::MAX_ID_BYTES)];
                    batch.spectra.push(QuerySpectrum::new(id, spectrum));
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

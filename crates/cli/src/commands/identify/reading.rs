//! Reading a run into batches with decoys, and opening a FASTA file.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use api::{MAX_IDENTIFY_SPECTRA, QuerySpectrum};
use client::Batch;
use client::identification::{BatchKey, Scan};
use flate2::bufread::MultiGzDecoder;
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

pub fn open_fasta(path: &Path) -> anyhow::Result<Box<dyn BufRead>> {
    let cannot_read = || format!("cannot read {}, given with --fasta", path.display());
    let mut fasta: Box<dyn BufRead> =
        Box::new(BufReader::new(File::open(path).with_context(cannot_read)?));
    if fasta.fill_buf().with_context(cannot_read)?.starts_with(&[0x1f, 0x8b]) {
        fasta = Box::new(BufReader::new(MultiGzDecoder::new(fasta)));
    }
    let first_letter =
        fasta.fill_buf().with_context(cannot_read)?.iter().find(|byte| byte.is_ascii_graphic());
    ensure!(
        first_letter.is_some_and(|letter| b">;#".contains(letter)),
        "{} is not a FASTA file, which starts with >; give --fasta a file of proteins",
        path.display()
    );
    Ok(fasta)
}

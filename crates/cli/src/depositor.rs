//! Depositing one file and saying how it went, for `deposit` and `watch` alike.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use api::DepositReceipt;
use client::report::printable;
use client::{Lab, Upload};
use formats::{Identifications, LibraryItem};
use tokio::runtime::Runtime;

use crate::connection::Connection;

#[derive(clap::Args)]
pub struct LabChoice {
    #[command(flatten)]
    connection: Connection,
    /// With --mesh: which of its labs.
    #[arg(long, value_name = "NAME")]
    lab: Option<String>,
}

impl LabChoice {
    pub fn connect(&self) -> anyhow::Result<(Runtime, Lab)> {
        let mut access = self.connection.to_lab(self.lab.as_deref())?;
        access.on_retry = Arc::new(|reason| eprintln!("trying again: {reason}"));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok((runtime, Lab::new(access)?))
    }
}

/// Which of a file's entries are deposited.
#[derive(clap::Args)]
pub struct Selection {
    /// Leave faulty entries out, and list them, instead of refusing the whole file.
    #[arg(long)]
    skip_invalid: bool,
    /// Of a run with identifications, deposit only those with a q-value of at most this.
    #[arg(long, value_name = "Q", default_value_t = 0.01)]
    max_q: f64,
    /// Make no q-value cut, because the identifications have been filtered already.
    #[arg(long, conflicts_with = "max_q")]
    prefiltered: bool,
}

impl Selection {
    /// `path` is a library, or a run if there are `identifications`.
    pub async fn deposit(
        &self,
        lab: &Lab,
        path: &Path,
        identifications: Option<&Path>,
    ) -> anyhow::Result<DepositReceipt> {
        let name = path.file_name().with_context(|| format!("{} is no file", path.display()))?;
        let name = &name.to_string_lossy();
        let Some(table) = identifications else {
            return Ok(lab.deposit(Upload { path, name, skip_invalid: self.skip_invalid }).await?);
        };
        let library = tempfile::NamedTempFile::new().context("cannot make a temporary file")?;
        let left_out = self.join(path, name, table, library.as_file())?;
        let saved = lab.deposit(Upload { path: library.path(), name, skip_invalid: false }).await?;
        Ok(DepositReceipt {
            lab: saved.lab,
            deposit: saved.deposit,
            spectra: saved.spectra,
            ..left_out
        })
    }

    /// Writes the run's identified spectra as MGF, and returns a receipt for what it left out.
    /// The same files give the same bytes, so that depositing them again adds nothing.
    fn join(
        &self,
        run: &Path,
        name: &str,
        table: &Path,
        library: &File,
    ) -> anyhow::Result<DepositReceipt> {
        ensure!((0.0..=1.0).contains(&self.max_q), "--max-q must be from 0 to 1; 1% is 0.01");
        let open = |path: &Path| {
            File::open(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let max_q = (!self.prefiltered).then_some(self.max_q);
        let passing = Identifications::read(open(table)?, &table.to_string_lossy(), max_q)?;
        let mut items = passing.annotate(open(run)?, name)?;
        let (mut library, mut receipt) = (BufWriter::new(library), DepositReceipt::default());
        for item in items.by_ref() {
            match item {
                Ok(LibraryItem::Entry(entry)) => {
                    formats::mgf::write_entry(&mut library, &entry)?;
                    receipt.spectra += 1;
                }
                Ok(LibraryItem::Decoy { .. }) => receipt.decoys += 1,
                Err(problem) if problem.fatal => bail!(problem),
                Err(problem) => {
                    ensure!(self.skip_invalid, "{problem}\n--skip-invalid goes on without it.");
                    receipt.skipped += 1;
                    receipt.problems.push(problem.to_string());
                }
            }
        }
        library.flush()?;
        ensure!(receipt.spectra > 0, "no spectrum of {name} has an identification that passes");
        println!(
            "{name}: {} spectra are identified and {} are not",
            receipt.spectra,
            items.unidentified()
        );
        Ok(receipt)
    }
}

/// Whether the fault lies with this file alone, so that others may still succeed.
pub fn blames_the_file(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(client::Error::Rejected(problem)) => matches!(problem.status, 400 | 409 | 413),
        Some(client::Error::File(..)) | None => true,
        Some(_) => false,
    }
}

pub fn announce(path: &Path, receipt: &DepositReceipt) {
    let DepositReceipt { lab, deposit, spectra, decoys, skipped, .. } = receipt;
    println!("{}: saved at {lab} as deposit {deposit}, with {spectra} spectra", path.display());
    if *decoys > 0 {
        println!("  {decoys} decoys were left out");
    }
    if *skipped > 0 {
        println!("  {skipped} faulty entries were left out");
    }
    for problem in &receipt.problems {
        println!("  {}", printable(problem));
    }
    for warning in &receipt.warnings {
        println!("  warning: {}", printable(warning));
    }
}

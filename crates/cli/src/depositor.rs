//! Depositing one file and saying how it went, for `deposit` and `watch` alike.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use api::DepositReceipt;
use client::report::printable;
use client::{Lab, Upload};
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
}

impl Selection {
    pub async fn deposit(&self, lab: &Lab, path: &Path) -> anyhow::Result<DepositReceipt> {
        let name = path.file_name().with_context(|| format!("{} is no file", path.display()))?;
        let upload =
            Upload { path, name: &name.to_string_lossy(), skip_invalid: self.skip_invalid };
        Ok(lab.deposit(upload).await?)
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

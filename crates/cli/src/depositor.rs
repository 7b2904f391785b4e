//! Depositing one file and saying how it went, for `deposit` and `watch` alike.

use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use api::DepositReceipt;
use client::report::printable;
use client::{Lab, Upload};
use formats::{
    FixedModification, Format, Identifications, LibraryItem, PeptideRules, Problem, Summary, open,
};
use tokio::runtime::Runtime;

use crate::connection::Connection;
use crate::output::{say, warn};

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
        let mut credentials = self.connection.to_lab(self.lab.as_deref())?;
        credentials.on_retry = Arc::new(|reason| warn(format_args!("trying again: {reason}")));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok((runtime, Lab::new(credentials)?))
    }
}

#[derive(clap::Args)]
pub struct FixedModifications {
    /// A modification that the file leaves out, and its sites: Carbamidomethyl@C, TMT6plex@K,N-term
    /// or +57.021464@C. It is added wherever the file has no other. Repeat the flag for several.
    #[arg(long, value_name = "NAME@SITES", allow_hyphen_values = true)]
    fixed_modification: Vec<FixedModification>,
}

impl FixedModifications {
    pub fn rules(&self) -> PeptideRules {
        PeptideRules { fixed: self.fixed_modification.clone(), ..PeptideRules::default() }
    }
}

/// Which of a file's entries are deposited.
#[derive(clap::Args)]
pub struct Selection {
    /// Leave faulty entries out, and list them, instead of refusing the whole file.
    #[arg(long)]
    skip_invalid: bool,
    /// Of a run with identifications, deposit only those with a q-value of at most this. Where the
    /// file has no q-values, they are estimated from its probabilities or its decoys.
    #[arg(long, value_name = "Q", default_value_t = 0.01)]
    max_q: f64,
    /// Make no q-value cut, because the identifications have been filtered already.
    #[arg(long, conflicts_with = "max_q")]
    prefiltered: bool,
    #[command(flatten)]
    fixed: FixedModifications,
}

impl Selection {
    /// `None` is for identifications that have been filtered already.
    pub fn max_q(&self) -> anyhow::Result<Option<f64>> {
        ensure!((0.0..=1.0).contains(&self.max_q), "--max-q must be from 0 to 1; 1% is 0.01");
        Ok((!self.prefiltered).then_some(self.max_q))
    }

    /// `path` is a library, or a run if there are `identifications`.
    pub fn prepare(&self, path: &Path, identifications: Option<&Path>) -> anyhow::Result<Prepared> {
        let name = path.file_name().with_context(|| format!("{} is no file", path.display()))?;
        let name = name.to_string_lossy().into_owned();
        // A vendor's file has gigabytes, and need not be sent to be refused. A pipe is read only once.
        if path.is_file() || path.is_dir() {
            let format = Format::of(open(path)?, &name)?;
            ensure!(
                identifications.is_some() || !matches!(format, Format::MzMl | Format::MzXml),
                "{name} is a run, which names no peptides; give its search engine's output with \
                 --identifications"
            );
        }
        if identifications.is_none() && self.fixed.fixed_modification.is_empty() {
            let (file, skip_invalid) = (open(path)?, self.skip_invalid);
            return Ok(Prepared { file, name, skip_invalid, left_out: None });
        }
        // A deposit is its bytes, so whatever changes its content is done before they are sent.
        // The same files and flags give the same bytes, so that depositing them again adds nothing.
        // The file has no name, so that no copy of the spectra outlasts this process.
        let mut file = tempfile::tempfile().context("cannot make a temporary file")?;
        let mut rewritten = Rewritten::to(&file, self.skip_invalid);
        match identifications {
            Some(table) => self.join(path, &name, table, &mut rewritten)?,
            None => self.modify(path, &name, &mut rewritten)?,
        }
        let left_out = Some(rewritten.finish()?);
        file.rewind()?;
        Ok(Prepared { file, name, skip_invalid: false, left_out })
    }

    /// Writes the run's identified spectra.
    fn join(
        &self,
        run: &Path,
        name: &str,
        table: &Path,
        out: &mut Rewritten<'_>,
    ) -> anyhow::Result<()> {
        let max_q = self.max_q()?;
        let passing = Identifications::read(open(table)?, &table.to_string_lossy(), max_q)?;
        let summary = passing.summary().clone();
        let path = std::path::absolute(run)?;
        let items = passing.annotate(open_seekable(run)?, &path.to_string_lossy())?;
        let mut items = items.with_rules(self.fixed.rules());
        items.try_for_each(|item| out.add(item))?;
        out.warn_of(items.warnings());
        let (identified, others) = (out.receipt.spectra, items.unidentified());
        ensure!(identified > 0, nothing_passes(name, &summary, max_q));
        say(format_args!("{name}: {identified} spectra are identified and {others} are not"));
        if let Some(max_q) = max_q {
            let (table, confidence) = (table.display(), summary.confidence);
            say(format_args!("  by {table} at a q-value of {max_q}; q-values are {confidence}"));
        }
        Ok(())
    }

    /// Writes the library with its fixed modifications, each entry in its old place.
    fn modify(&self, library: &Path, name: &str, out: &mut Rewritten<'_>) -> anyhow::Result<()> {
        let mut next_index = 0;
        let mut items = formats::read_library(open(library)?, name)?.with_rules(self.fixed.rules());
        for item in &mut items {
            if let Ok(LibraryItem::Entry(entry)) = &item {
                for _ in next_index..entry.index {
                    formats::mgf::write_placeholder(&mut out.mgf)?;
                }
                next_index = entry.index + 1;
            }
            out.add(item)?;
        }
        out.warn_of(items.warnings());
        ensure!(out.receipt.spectra > 0, "{name} has no entry that can be deposited");
        Ok(())
    }
}

/// A deposit that is ready to be sent.
pub struct Prepared {
    /// The very bytes that the lab will get.
    pub file: File,
    name: String,
    skip_invalid: bool,
    /// Present if the curator's file was rewritten, so that the lab cannot tell what it lacks.
    left_out: Option<DepositReceipt>,
}

impl Prepared {
    pub async fn send(self, lab: &Lab) -> anyhow::Result<DepositReceipt> {
        let Self { file, name, skip_invalid, left_out } = self;
        let saved = lab.deposit(Upload { file: &file, name: &name, skip_invalid }).await?;
        let Some(DepositReceipt { decoys, skipped, problems, warnings, .. }) = left_out else {
            return Ok(saved);
        };
        Ok(DepositReceipt { decoys, skipped, problems, warnings, ..saved })
    }
}

/// A run is read twice, so a pipe is first copied to a file without a name.
fn open_seekable(run: &Path) -> anyhow::Result<File> {
    let mut source = open(run)?;
    if run.is_file() {
        return Ok(source);
    }
    let mut copy = tempfile::tempfile().context("cannot make a temporary file")?;
    std::io::copy(&mut source, &mut copy)
        .with_context(|| format!("cannot copy {} to a temporary file", run.display()))?;
    copy.rewind()?;
    Ok(copy)
}

fn nothing_passes(run: &str, table: &Summary, max_q: Option<f64>) -> String {
    let refusal = format!("no spectrum of {run} has an identification that passes");
    match table.lowest_q.zip(max_q).filter(|(lowest, max_q)| lowest > max_q) {
        None if table.rejected > 0 => format!(
            "{refusal}; the file itself rejects {} matches, by passThreshold, is_rejected or a low margin",
            table.rejected
        ),
        None => refusal,
        Some((lowest, max_q)) => format!(
            "{refusal} the q-value cut of {max_q}. The q-values are {}, and the lowest is \
             {lowest:.4}. Raise --max-q, or pass --prefiltered if the file holds only accepted matches",
            table.confidence
        ),
    }
}

/// The MGF that is deposited in place of a curator's file, and a receipt for what it leaves out.
struct Rewritten<'a> {
    mgf: BufWriter<&'a File>,
    skip_invalid: bool,
    receipt: DepositReceipt,
}

impl<'a> Rewritten<'a> {
    fn to(file: &'a File, skip_invalid: bool) -> Self {
        Self { mgf: BufWriter::new(file), skip_invalid, receipt: DepositReceipt::default() }
    }

    fn add(&mut self, item: Result<LibraryItem, Problem>) -> anyhow::Result<()> {
        match item {
            Ok(LibraryItem::Entry(entry)) => {
                formats::mgf::write_entry(&mut self.mgf, &entry)?;
                self.receipt.spectra += 1;
            }
            Ok(LibraryItem::Decoy { .. }) => self.receipt.decoys += 1,
            Err(problem) if problem.fatal => bail!(problem),
            Err(problem) => {
                ensure!(
                    self.skip_invalid,
                    "{problem}\nPass --skip-invalid to leave it out and continue."
                );
                self.receipt.skipped += 1;
                self.receipt.problems.push(problem.to_string());
            }
        }
        Ok(())
    }

    /// The lab sees only the MGF, in which these oddities no longer show.
    fn warn_of(&mut self, warnings: &[Problem]) {
        self.receipt.warnings.extend(warnings.iter().map(Problem::to_string));
    }

    fn finish(mut self) -> anyhow::Result<DepositReceipt> {
        self.mgf.flush()?;
        Ok(self.receipt)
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

/// A receipt in words.
pub fn describe(path: &Path, receipt: &DepositReceipt) -> String {
    let DepositReceipt { lab, deposit, spectra, decoys, skipped, .. } = receipt;
    let file = path.display();
    let mut lines =
        vec![format!("{file}: saved at {lab} as deposit {deposit}, with {spectra} spectra")];
    lines.extend((*decoys > 0).then(|| format!("{decoys} decoys were left out")));
    lines.extend((*skipped > 0).then(|| format!("{skipped} faulty entries were left out")));
    lines.extend(receipt.problems.iter().map(|problem| printable(problem).into_owned()));
    lines.extend(receipt.warnings.iter().map(|it| format!("warning: {}", printable(it))));
    lines.join("\n  ")
}

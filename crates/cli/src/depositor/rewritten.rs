//! Writing the entries of files that the command converts.

use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::{bail, ensure};
use api::DepositReceipt;
use formats::{LibraryItem, Problem};

/// The MGF that is deposited in place of a curator's file, and a receipt for what it leaves out.
pub struct Rewritten<'a> {
    pub mgf: BufWriter<&'a File>,
    pub skip_invalid: bool,
    pub drops_usis: bool,
    pub receipt: DepositReceipt,
    pub account: Vec<String>,
}

impl<'a> Rewritten<'a> {
    pub fn to(file: &'a File, skip_invalid: bool) -> Self {
        let (receipt, account) = Default::default();
        Self { mgf: BufWriter::new(file), skip_invalid, drops_usis: false, receipt, account }
    }

    pub fn add(&mut self, item: Result<LibraryItem, Problem>) -> anyhow::Result<()> {
        match item {
            Ok(LibraryItem::Entry(mut entry)) => {
                entry.usi.take_if(|_| self.drops_usis);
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
    pub fn warn_of(&mut self, warnings: &[Problem]) {
        self.receipt.warnings.extend(warnings.iter().map(Problem::to_string));
    }

    pub fn finish(mut self) -> anyhow::Result<(DepositReceipt, Vec<String>)> {
        self.mgf.flush()?;
        Ok((self.receipt, self.account))
    }
}

/// The lab has seen only a converted file, in which placeholders stand for all that was left out.
pub fn with_left_out(saved: DepositReceipt, own: DepositReceipt) -> DepositReceipt {
    let DepositReceipt {
        decoys,
        skipped,
        left_out,
        corrected_precursors,
        problems,
        mut warnings,
        ..
    } = own;
    warnings.retain(|it| !saved.warnings.contains(it));
    let warnings = [&saved.warnings[..], &warnings].concat();
    DepositReceipt { decoys, skipped, left_out, corrected_precursors, problems, warnings, ..saved }
}

//! Writing the entries of files that the command converts.

use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::{bail, ensure};
use api::DepositReceipt;
use formats::{LibraryItem, Problem, mgf};
use spectra::Trace;

use super::usis::Usis;

/// The MGF that is deposited in place of a curator's file, and a receipt for what it leaves out.
pub struct Rewritten<'a> {
    pub mgf: BufWriter<&'a File>,
    pub skip_invalid: bool,
    pub usis: Usis,
    /// The entries that were to get a public USI, and could not.
    pub without_usi: u64,
    /// Of the MGF without its traces. Without this, no traces are written.
    pub untraced: Option<blake3::Hasher>,
    /// The text of one entry.
    pub text: Vec<u8>,
    pub next_index: u32,
    pub receipt: DepositReceipt,
    pub account: Vec<String>,
}

impl<'a> Rewritten<'a> {
    pub fn to(file: &'a File, skip_invalid: bool) -> Self {
        let (usis, without_usi, untraced, text, next_index, receipt, account) = Default::default();
        Self {
            mgf: BufWriter::new(file),
            skip_invalid,
            usis,
            without_usi,
            untraced,
            text,
            next_index,
            receipt,
            account,
        }
    }

    /// Writes placeholders, so that the `item` gets the index that it has in the curator's file.
    pub fn keep_place_of(&mut self, item: &Result<LibraryItem, Problem>) -> anyhow::Result<()> {
        let index = match item {
            Ok(LibraryItem::Entry(entry)) => entry.index,
            Ok(LibraryItem::Unidentified { index, .. }) => *index,
            _ => 0,
        };
        while self.next_index < index {
            mgf::write_placeholder(&mut self.text)?;
            self.write_text(&Trace::default())?;
        }
        Ok(())
    }

    fn write_text(&mut self, trace: &Trace) -> std::io::Result<()> {
        match &mut self.untraced {
            Some(hasher) => {
                hasher.update(&self.text);
                mgf::write_with_trace(&mut self.mgf, &self.text, trace)?;
            }
            None => self.mgf.write_all(&self.text)?,
        }
        self.text.clear();
        self.next_index += 1;
        Ok(())
    }

    /// `position` is the spectrum's place in its run, where the file is one.
    pub fn add(
        &mut self,
        item: Result<LibraryItem, Problem>,
        trace: &Trace,
        position: Option<u64>,
    ) -> anyhow::Result<()> {
        match item {
            Ok(LibraryItem::Entry(mut entry)) => {
                self.without_usi += u64::from(!self.usis.apply(&mut entry, trace, position));
                mgf::write_entry(&mut self.text, &entry)?;
                self.write_text(trace)?;
                self.receipt.spectra += 1;
            }
            Ok(LibraryItem::Unidentified { spectrum, .. }) => {
                mgf::write_unidentified(&mut self.text, &spectrum)?;
                self.write_text(trace)?;
                self.receipt.spectra += 1;
                self.receipt.unidentified += 1;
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
        self.receipt.warnings.extend((self.without_usi > 0).then(|| {
            format!(
                "{} entries get no USI, since the file names no scan for them",
                self.without_usi
            )
        }));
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

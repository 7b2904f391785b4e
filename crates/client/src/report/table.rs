//! Ranked hits for a person at a terminal.

use std::io::{self, Write};

use super::{Layout, Run, printable};
use crate::{AnsweredBatch, describe_context_of};

pub struct Table;

impl Layout for Table {
    fn head(&self, _: &Run, _: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }

    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()> {
        let file = match run.files.len() {
            1 => String::new(),
            _ => format!("{}: ", run.file_name(batch.batch.file)),
        };
        for (_, query, result) in batch.results() {
            let charge = query.charge.map_or("unknown".to_owned(), |charge| format!("{charge}+"));
            let id = printable(&query.id);
            writeln!(out, "{file}{id}   (m/z {:.4}, charge {charge})", query.precursor_mz)?;
            let Some(longest) = result.hits.iter().map(|hit| hit.peptide.len()).max() else {
                writeln!(out, "  no hit\n")?;
                continue;
            };
            let width = longest.max(24);
            writeln!(
                out,
                "  rank  score     {:width$}   z        m/z  peaks  lab / deposit / index",
                "peptide"
            )?;
            for (hit, rank) in result.hits.iter().zip(1..) {
                let api::Hit { score, charge, precursor_mz, matched_peaks, deposit, index, .. } =
                    hit;
                let (peptide, lab) = (printable(&hit.peptide), printable(&hit.lab));
                let usi = hit.usi.as_deref().map(|usi| format!("  {}", printable(usi)));
                let context = describe_context_of(hit, &batch.answer.deposits);
                writeln!(
                    out,
                    "  {rank:4}  {score:.6}  {peptide:width$}  {charge:2}  {precursor_mz:9.4}  \
                     {matched_peaks:5}  {lab} / {deposit} / {index}{}{}",
                    context.map(|words| format!("  ({words})")).unwrap_or_default(),
                    usi.unwrap_or_default()
                )?;
            }
            writeln!(out)?;
        }
        Ok(())
    }

    fn tail(&mut self, run: &Run, out: &mut dyn Write) -> io::Result<()> {
        if run.options.filter.is_some() && run.summary.spectra_with_hits == 0 {
            writeln!(out, "{}", crate::FILTER_HINT)?;
        }
        if !run.summary.contacts.is_empty() {
            writeln!(out, "Contacts:")?;
        }
        for (lab, contact) in &run.summary.contacts {
            writeln!(out, "  {lab}  {}", printable(contact))?;
        }
        write!(out, "{}", run.summary)
    }
}

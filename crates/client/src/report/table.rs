//! Ranked hits or sightings for a person at a terminal.

use std::io::{self, Write};

use api::{DepositContexts, QuerySpectrum, Sighting};
use spectra::{Peaks, Spectrum};

use super::{Layout, Run, printable};
use crate::{AnsweredBatch, describe_context_of};

pub struct Table;

impl Layout for Table {
    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()> {
        let file = match run.files.len() {
            1 => String::new(),
            _ => format!("{}: ", run.file_name(batch.batch.file)),
        };
        for (_, query, result) in batch.results() {
            let charge = query.charge.map_or("unknown".to_owned(), |charge| format!("{charge}+"));
            let id = printable(&query.id);
            writeln!(out, "{file}{id}   (m/z {:.4}, charge {charge})", query.precursor_mz)?;
            if run.options.is_for_sightings() {
                let least = run.options.min_matched_peaks.unwrap_or(0);
                if result.sightings.is_empty() && scored_peaks(query) < least {
                    writeln!(out, "  it has too few peaks for a sighting\n")?;
                    continue;
                }
                write_sightings(&result.sightings, &batch.answer.deposits, out)?;
                continue;
            }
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

fn scored_peaks(QuerySpectrum { precursor_mz, mz, intensity, .. }: &QuerySpectrum) -> i64 {
    let (precursor_mz, mz, intensity) = (*precursor_mz, mz.clone(), intensity.clone());
    Peaks::prepare(&Spectrum { precursor_mz, charge: None, mz, intensity }).len() as i64
}

fn write_sightings(
    rows: &[Sighting],
    contexts: &DepositContexts,
    out: &mut dyn Write,
) -> io::Result<()> {
    let Some(width) = rows.iter().map(|row| row.lab.len()).max() else {
        return writeln!(out, "  no covered lab has seen it\n");
    };
    writeln!(
        out,
        "  {:width$}  score  spectra  deposits  since    best match: deposit / index",
        "lab"
    )?;
    for row @ Sighting { score, spectra, deposits, best, .. } in rows {
        let (lab, deposit, index) = (printable(&row.lab), best.deposit, best.index);
        let since = printable(row.first_deposited.as_deref().unwrap_or("unknown"));
        let peptide = printable(row.peptide.as_deref().unwrap_or("unidentified"));
        let context = describe_context_of(row, contexts).map(|words| format!("  ({words})"));
        writeln!(
            out,
            "  {lab:width$}  {score:5.2}  {spectra:7}  {deposits:8}  {since}  {peptide}: {deposit} / {index}{}",
            context.unwrap_or_default()
        )?;
    }
    writeln!(out)
}

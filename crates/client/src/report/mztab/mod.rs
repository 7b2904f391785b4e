//! mzTab 1.0, in summary mode, with a PSM row for each hit.
//!
//! The metadata holds the coverage of the whole run, and a comment before each batch's rows holds
//! that batch's. The format has no row for a spectrum without hits.

mod modifications;

use std::io::{self, Write};

use api::Hit;
use url::Url;

pub use self::modifications::{Modifications, take_apart};
pub(crate) use self::modifications::{Term, all_terms};
use super::{Layout, Run, missing_labs};
use crate::AnsweredBatch;
use crate::text::{inert, printable};

pub const SOFTWARE: &str = concat!("[,, SpectraMesh, ", env!("CARGO_PKG_VERSION"), "]");
#[rustfmt::skip]
const COLUMNS: [&str; 31] = [
    "sequence", "PSM_ID", "accession", "unique", "database", "database_version", "search_engine",
    "search_engine_score[1]", "modifications", "retention_time", "charge", "exp_mass_to_charge",
    "calc_mass_to_charge", "spectra_ref", "pre", "post", "start", "end",
    "opt_global_query_id", "opt_global_rank", "opt_global_proforma", "opt_global_library_precursor_mz",
    "opt_global_matched_peaks", "opt_global_lab", "opt_global_deposit", "opt_global_index",
    "opt_global_usi", "opt_global_contact", "opt_global_status", "opt_global_labs_missing",
    "opt_global_context",
];

#[derive(Default)]
pub struct MzTab {
    rows: usize,
    modifications: Modifications,
}

impl Layout for MzTab {
    fn head(&self, run: &Run, out: &mut dyn Write) -> io::Result<()> {
        let mut line = |key: &str, value: &str| metadata_line(out, key, value);
        let summary = &run.summary;
        line("mzTab-version", "1.0.0")?;
        line("mzTab-mode", "Summary")?;
        line("mzTab-type", "Identification")?;
        let caveat = "Spectral library matches; scores are similarities, with no error rate";
        line("description", &format!("{caveat}. {}", summary.to_string().trim()))?;
        line("software[1]", SOFTWARE)?;
        for ((option, value), number) in run.given_options().iter().zip(1..) {
            line(&format!("software[1]-setting[{number}]"), &setting(option, value))?;
        }
        line("psm_search_engine_score[1]", "[,, SpectraMesh cosine, ]")?;
        self.modifications.write(&mut line)?;
        for (file, number) in run.files.iter().zip(1..) {
            let location = Url::from_file_path(std::path::absolute(file)?);
            line(
                &format!("ms_run[{number}]-location"),
                location.as_ref().map_or("null", Url::as_str),
            )?;
        }

        let coverage = &summary.coverage;
        let covered = coverage.covered.iter().map(|(lab, deposits)| format!("{lab}={deposits}"));
        let missing = coverage.missing.iter().map(|(lab, reason)| format!("{lab}={reason}"));
        let customs = [
            ("status", summary.status.as_str().to_owned()),
            ("covered labs and their deposits", Vec::from_iter(covered).join(";")),
            ("missing labs and why", Vec::from_iter(missing).join(";")),
        ];
        for ((name, value), number) in customs.iter().zip(1..) {
            // Commas and brackets would end the parameter.
            let value = value.replace([',', '[', ']'], " ");
            line(&format!("custom[{number}]"), &format!("[,, {name}, {value}]"))?;
        }
        writeln!(out, "\nPSH\t{}", COLUMNS.join("\t"))
    }

    fn batch(&mut self, _: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()> {
        let answer = &batch.answer;
        let coverage = serde_json::to_string(&answer.coverage)?;
        writeln!(out, "COM\tThe coverage of the rows up to the next comment: {coverage}")?;
        let (status, missing) = (answer.status.as_str(), or_null(&missing_labs(batch)));
        let ms_run = batch.batch.file + 1;

        for ((_, query, result), native_id) in batch.results().zip(&batch.batch.native_ids) {
            let (id, query_mz) = (or_null(&query.id), query.precursor_mz);
            let reference = or_null(native_id);
            for (hit, rank) in result.hits.iter().zip(1..) {
                self.rows += 1;
                let Hit { score, charge, precursor_mz, matched_peaks, deposit, index, .. } = hit;
                let (sequence, modifications) = take_apart(hit);
                self.modifications.add(hit);
                let (peptide, lab) = (or_null(&hit.peptide), or_null(&hit.lab));
                let usi = or_null(hit.usi.as_deref().unwrap_or_default());
                let contact = or_null(answer.contacts.get(&hit.lab).map_or("", String::as_str));
                let context = crate::context_of(hit, &answer.deposits);
                let context = or_null(&crate::contexts::context_cell(context));
                writeln!(
                    out,
                    "PSM\t{sequence}\t{}\tnull\tnull\t{lab}\t{deposit}\t{SOFTWARE}\t{score:.6}\t\
                     {modifications}\tnull\t{charge}\t{query_mz}\tnull\tms_run[{ms_run}]:{reference}\t\
                     null\tnull\tnull\tnull\t{id}\t{rank}\t{peptide}\t{precursor_mz}\t{matched_peaks}\t\
                     {lab}\t{deposit}\t{index}\t{usi}\t{contact}\t{status}\t{missing}\t{context}",
                    self.rows
                )?;
            }
        }
        Ok(())
    }
}

/// Programs read settings and locations back, so those get no apostrophe.
pub fn metadata_line(out: &mut dyn Write, key: &str, value: &str) -> io::Result<()> {
    let is_read_back = key.contains("-setting[") || key.ends_with("-location");
    writeln!(out, "MTD\t{key}\t{}", if is_read_back { printable(value) } else { inert(value) })
}

/// JSON's own escapes keep its texts from being formulas. No setting has both text and a sign of a number.
pub fn setting(name: &str, value: &serde_json::Value) -> String {
    let mut json = value.to_string();
    if json.contains('"') && inert(&json) != json {
        for sign in ['=', '+', '-', '@'] {
            json = json.replace(sign, &format!("\\u{:04x}", u32::from(sign)));
        }
    }
    format!("{name} = {json}")
}

/// Any text, which stays text: mzTab is opened in spreadsheets too.
pub fn or_null(text: &str) -> String {
    if text.trim().is_empty() { "null".to_owned() } else { inert(text).into_owned() }
}

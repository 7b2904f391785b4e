//! A plain rectangle with a row for each hit, and one for each spectrum that has none.
//!
//! Comment lines would trip spreadsheets and `read_csv`, so the coverage is in columns: every row
//! names the labs it missed, and the first row of each batch spells out the whole coverage.

use std::io::{self, Write};

use context::Field;

use super::{Layout, Run, missing_labs};
use crate::tables::cell;
use crate::{AnsweredBatch, context_of};

pub struct Tsv;

const QUERY_COLUMNS: [&str; 4] = ["file", "id", "query_mz", "query_charge"];
const HIT_COLUMNS: [&str; 11] = [
    "rank",
    "score",
    "peptide",
    "charge",
    "precursor_mz",
    "matched_peaks",
    "lab",
    "deposit",
    "index",
    "usi",
    "contact",
];
const COVERAGE_COLUMNS: [&str; 5] = ["status", "labs_covered", "labs_missing", "batch", "coverage"];

impl Layout for Tsv {
    fn head(&self, _: &Run, out: &mut dyn Write) -> io::Result<()> {
        writeln!(
            out,
            "{}",
            [&QUERY_COLUMNS[..], &HIT_COLUMNS, &COVERAGE_COLUMNS, &Field::ALL.map(Field::name)]
                .concat()
                .join("\t")
        )
    }

    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()> {
        let answer = &batch.answer;
        let (status, covered) = (answer.status.as_str(), answer.coverage.covered.len());
        let brief = format!("{status}\t{covered}\t{}\t{}", missing_labs(batch), run.batches);
        let mut whole = serde_json::to_string(&answer.coverage)?;
        let no_context = "\t".repeat(Field::ALL.len());
        let file = run.file_name(batch.batch.file);

        for (_, query, result) in batch.results() {
            let charge = query.charge.map(|charge| charge.to_string()).unwrap_or_default();
            let query =
                format!("{}\t{}\t{}\t{charge}", cell(&file), cell(&query.id), query.precursor_mz);
            if result.hits.is_empty() {
                let blanks = "\t".repeat(HIT_COLUMNS.len());
                writeln!(
                    out,
                    "{query}{blanks}\t{brief}\t{}{no_context}",
                    std::mem::take(&mut whole)
                )?;
            }
            for (hit, rank) in result.hits.iter().zip(1..) {
                let api::Hit { score, charge, precursor_mz, matched_peaks, deposit, index, .. } =
                    hit;
                let (peptide, lab) = (cell(&hit.peptide), cell(&hit.lab));
                let usi = cell(hit.usi.as_deref().unwrap_or_default());
                let contact = cell(answer.contacts.get(&hit.lab).map_or("", String::as_str));
                let context =
                    context_of(hit, &answer.deposits).filter(|it| !it.is_empty()).map(|it| {
                        let value =
                            |field: Field| cell(it.get(field.name()).map_or("", String::as_str));
                        format!("\t{}", Field::ALL.map(value).join("\t"))
                    });
                writeln!(
                    out,
                    "{query}\t{rank}\t{score:.6}\t{peptide}\t{charge}\t{precursor_mz}\t{matched_peaks}\t\
                     {lab}\t{deposit}\t{index}\t{usi}\t{contact}\t{brief}\t{}{}",
                    std::mem::take(&mut whole),
                    context.as_ref().unwrap_or(&no_context)
                )?;
            }
        }
        Ok(())
    }
}

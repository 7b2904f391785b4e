//! The columns and rows that TSV and Parquet share: a row for each hit or sighting, and one for each
//! spectrum that has none.
//!
//! Comment lines would trip spreadsheets and `read_csv`, so the coverage is in columns: every row
//! names the labs it missed, and the first row of each batch spells out the whole coverage.

use std::io;

use api::{Hit, SearchRequest, Sighting};
use context::Field;

use super::Run;
use crate::tables::Kind::{Number, Text, Whole};
use crate::tables::{Cell, Column};
use crate::{AnsweredBatch, FromDeposit, context_of};

const QUERY_COLUMNS: [Column; 4] =
    [("file", Text), ("id", Text), ("query_mz", Number), ("query_charge", Whole)];
const HIT_COLUMNS: [Column; 10] = [
    ("rank", Whole),
    ("score", Number),
    ("peptide", Text),
    ("charge", Whole),
    ("precursor_mz", Number),
    ("matched_peaks", Whole),
    ("lab", Text),
    ("deposit", Whole),
    ("index", Whole),
    ("usi", Text),
];
const SIGHTING_COLUMNS: [Column; 8] = [
    ("lab", Text),
    ("score", Number),
    ("peptide", Text),
    ("spectra", Whole),
    ("deposits", Whole),
    ("first_deposited", Text),
    ("best_deposit", Whole),
    ("best_index", Whole),
];
const COVERAGE_COLUMNS: [Column; 5] = [
    ("status", Text),
    ("labs_covered", Whole),
    ("labs_missing", Text),
    ("batch", Whole),
    ("coverage", Text),
];

fn found_columns(options: &SearchRequest) -> &'static [Column] {
    if options.is_for_sightings() { &SIGHTING_COLUMNS } else { &HIT_COLUMNS }
}

pub fn columns(options: &SearchRequest) -> Vec<Column> {
    let (found, contexts) = (found_columns(options), Field::ALL.map(|it| (it.name(), Text)));
    [&QUERY_COLUMNS[..], found, &[("contact", Text)], &COVERAGE_COLUMNS, &contexts].concat()
}

fn text_if_any(text: Option<&String>) -> Cell<'_> {
    text.map_or(Cell::Empty, |text| Cell::Text(text))
}

fn cells_of_hit(hit: &Hit, rank: i64) -> [Cell<'_>; HIT_COLUMNS.len()] {
    [
        Cell::Whole(rank),
        Cell::Rounded(hit.score, 6),
        Cell::Text(&hit.peptide),
        Cell::Whole(hit.charge.into()),
        Cell::Number(hit.precursor_mz),
        Cell::Whole(hit.matched_peaks.into()),
        Cell::Text(&hit.lab),
        Cell::Whole(hit.deposit.into()),
        Cell::Whole(hit.index.into()),
        text_if_any(hit.usi.as_ref()),
    ]
}

fn cells_of_sighting(row: &Sighting) -> [Cell<'_>; SIGHTING_COLUMNS.len()] {
    [
        Cell::Text(&row.lab),
        Cell::Rounded(row.score, 2),
        text_if_any(row.peptide.as_ref()),
        Cell::Whole(row.spectra.try_into().unwrap_or(i64::MAX)),
        Cell::Whole(row.deposits.into()),
        text_if_any(row.first_deposited.as_ref()),
        Cell::Whole(row.best.deposit.into()),
        Cell::Whole(row.best.index.into()),
    ]
}

/// Gives `write` each row of the batch, with a cell for each of the run's [`columns`].
pub fn rows(
    run: &Run,
    batch: &AnsweredBatch,
    mut write: impl FnMut(&[Cell]) -> io::Result<()>,
) -> io::Result<()> {
    let (answer, file) = (&batch.answer, run.file_name(batch.batch.file));
    let missing = Vec::from_iter(answer.coverage.missing.keys().map(String::as_str)).join(",");
    let whole = serde_json::to_string(&answer.coverage)?;
    let (mut whole, mut row) = (Cell::Plain(&whole), Vec::new());
    for (_, query, result) in batch.results() {
        let charge = query.charge.map_or(Cell::Empty, Cell::Whole);
        let mut write_row = |found: &[_], source: Option<(&str, u32)>| {
            row.clear();
            row.extend([
                Cell::Text(&file),
                Cell::Text(&query.id),
                Cell::Number(query.precursor_mz),
                charge,
            ]);
            row.extend_from_slice(found);
            row.resize(QUERY_COLUMNS.len() + found_columns(&run.options).len(), Cell::Empty);
            row.extend([
                text_if_any(source.and_then(|(lab, _)| answer.contacts.get(lab))),
                Cell::Plain(answer.status.as_str()),
                Cell::Whole(answer.coverage.covered.len() as i64),
                Cell::Plain(&missing),
                Cell::Whole(run.batches as i64),
                std::mem::replace(&mut whole, Cell::Empty),
            ]);
            let context = source.and_then(|source| context_of(&source, &answer.deposits));
            row.extend(
                Field::ALL.map(|it| text_if_any(context.and_then(|all| all.get(it.name())))),
            );
            write(&row)
        };
        if result.hits.is_empty() && result.sightings.is_empty() {
            write_row(&[], None)?;
        }
        for (hit, rank) in result.hits.iter().zip(1..) {
            write_row(&cells_of_hit(hit, rank), Some(hit.lab_and_deposit()))?;
        }
        for sighting in &result.sightings {
            write_row(&cells_of_sighting(sighting), Some(sighting.lab_and_deposit()))?;
        }
    }
    Ok(())
}

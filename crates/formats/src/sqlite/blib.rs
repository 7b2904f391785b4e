//! BiblioSpec's libraries, which Skyline builds.

use rusqlite::types::ValueRef;
use rusqlite::{Connection, Row};

use super::{Database, Peaks, Plain, Schema, begin_record, is_declared, least, numbers, text};
use crate::peptide::{self, Peptide, SiteList};
use crate::problem::{Fault, MAX_PEAKS};
use crate::proteins::Proteins;
use crate::readers::Readers;
use crate::record::Record;
use crate::{Format, fields};

/// SQLite has no checksums, and the last page of a long row holds nothing but the end of its arrays.
/// It is never less than about 430 bytes full, so one array has this many zeros if it is zeroed.
const ZEROED_PAGE: [u8; 200] = [0; 200];

pub(super) const SCHEMA: Schema = Schema {
    format: Format::Blib,
    required: &["RefSpectra", "RefSpectraPeaks"],
    looked_up: &[
        ("RefSpectraPeaks", "RefSpectraID"),
        ("Modifications", "RefSpectraID"),
        ("RefSpectraProteins", "RefSpectraId"),
        ("Proteins", "id"),
        ("ScoreTypes", "id"),
    ],
    columns: "peptideSeq, peptideModSeq, precursorMZ, precursorCharge, id, numPeaks",
    optional_columns: &["score", "scoreType"],
    is_passed_over,
    read,
};

fn read(
    database: &Database,
    tables: &[&str],
    row: &Row<'_>,
    readers: Readers,
) -> rusqlite::Result<Record> {
    let ((mut record, notation), id) = (begin_record(row)?, row.get(5)?);
    let peaks = peaks(database, id, text(row, 6)?.parse().ok(), readers)?;
    let outcome = peaks.map(|peaks| (record.peaks.mz, record.peaks.intensity) = peaks);
    record.note(outcome, None);
    if !notation.is_empty() {
        let listed = tables.contains(&"Modifications").then(|| modifications(database, id));
        let listed = listed.transpose()?.unwrap_or_default();
        record.add_peptide(
            &notation,
            Peptide::read_as(readers, &notation, SiteList::Placed(&listed)),
        );
    }
    // A score of 0 passes any cut, and is spared the query.
    if let Some(score) = fields::q_value(text(row, 7)?.as_bytes()).filter(|it| *it != Ok(0.0))
        && tables.contains(&"ScoreTypes")
        && is_q_value(database, &text(row, 8)?)?
    {
        record.q_value = Some(score);
    }
    let lists_proteins = ["RefSpectraProteins", "Proteins"].iter().all(|it| tables.contains(it));
    if lists_proteins && readers > Readers::Of030 {
        record.add_proteins(proteins(database, id, readers)?);
    }
    Ok(record)
}

fn is_passed_over(database: &Connection, table: &str) -> bool {
    match table {
        "Proteins" => lacks_any(database, table, &["id", "accession"]),
        "RefSpectraProteins" => lacks_any(database, table, &["RefSpectraId", "ProteinId"]),
        "ScoreTypes" => lacks_any(database, table, &["id", "scoreType"]),
        _ => false,
    }
}

fn lacks_any(database: &Connection, table: &str, columns: &[&str]) -> bool {
    !columns.iter().all(|column| is_declared(database, table, column))
}

fn is_q_value(database: &Database, score_type: &str) -> rusqlite::Result<bool> {
    let named = "SELECT scoreType, * FROM ScoreTypes INDEXED BY by_spectrum_ScoreTypes
         WHERE id = ?1 LIMIT 1";
    let Ok(id) = score_type.parse::<i64>() else { return Ok(false) };
    let name = database.rows(named, [id], |row| text(row, 0))?.pop().unwrap_or_default();
    Ok(["PERCOLATOR QVALUE", "GENERIC Q-VALUE", "IDPICKER FDR"].contains(&&*name))
}

fn proteins(database: &Database, id: i64, readers: Readers) -> rusqlite::Result<Proteins> {
    let listed =
        "SELECT accession, * FROM RefSpectraProteins INDEXED BY by_spectrum_RefSpectraProteins
         LEFT JOIN Proteins INDEXED BY by_spectrum_Proteins ON Proteins.id = +ProteinId
         WHERE RefSpectraId = ?1 LIMIT 1024";
    let verdict = |row: &Row<'_>| Ok(Proteins::in_library(text(row, 0)?.as_bytes(), readers));
    database.rows(listed, [id], verdict).map(least)
}

/// BiblioSpec compresses an array only where that shrinks it, but other writers always do.
fn peaks(
    database: &Database,
    id: i64,
    count: Option<usize>,
    readers: Readers,
) -> rusqlite::Result<Result<Peaks, Fault>> {
    let plain =
        if readers > Readers::Of030 { Plain::IfNotExpandedToSize } else { Plain::IfNotZlib };
    let arrays =
        "SELECT peakMZ, peakIntensity, * FROM RefSpectraPeaks INDEXED BY by_spectrum_RefSpectraPeaks
         WHERE RefSpectraID = ?1 LIMIT 2";
    let decode = |row: &Row<'_>| {
        let (mz, intensity) = (row.get_ref(0)?, row.get_ref(1)?);
        if has_zeroed_page(mz) || has_zeroed_page(intensity) {
            let reason =
                "it has a block of zero bytes, as a crash leaves them; copy the file again";
            return Ok(Some(Err(Fault::Array(reason.into()))));
        }
        Ok(count.filter(|&count| count <= MAX_PEAKS).and_then(|count| {
            let single = |bytes| f32::from_le_bytes(bytes).into();
            numbers(mz, count, plain, &database.expansion, f64::from_le_bytes)
                .zip(numbers(intensity, count, plain, &database.expansion, single))
                .map(Ok)
        }))
    };
    let found = database.rows(arrays, [id], decode)?;
    if readers > Readers::Of040 && matches!(&found[..], [one, other] if one != other) {
        let reason = "several spectra have this entry's id; give joined libraries one by one";
        return Ok(Err(Fault::Array(reason.into())));
    }
    let peaks = found.into_iter().next().flatten();
    Ok(peaks.unwrap_or_else(|| Err(Fault::Array("it is missing, or does not fit numPeaks".into()))))
}

/// `peptideModSeq` may round a mass to one decimal. This table has it in full.
fn modifications(database: &Database, id: i64) -> rusqlite::Result<Vec<(i64, String)>> {
    let listed = "SELECT position, mass, * FROM Modifications INDEXED BY by_spectrum_Modifications
         WHERE RefSpectraID = ?1 LIMIT 1024";
    database.rows(listed, [id], |row| Ok((row.get(0)?, peptide::shift(row.get(1)?, 4))))
}

/// BiblioSpec would have compressed an array that really had so many zeros.
fn has_zeroed_page(array: ValueRef<'_>) -> bool {
    array.as_bytes().is_ok_and(|stored| memchr::memmem::find(stored, &ZEROED_PAGE).is_some())
}

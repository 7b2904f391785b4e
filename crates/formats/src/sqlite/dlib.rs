//! EncyclopeDIA's libraries, `.dlib` and `.elib` alike.

use rusqlite::Row;

use super::{Database, Peaks, Plain, Schema, begin_record, least, numbers, text};
use crate::expansion::Expansion;
use crate::peptide::{Peptide, PeptideError, SiteList};
use crate::problem::{Fault, MAX_PEAKS};
use crate::proteins::Proteins;
use crate::readers::Readers;
use crate::record::Record;
use crate::{Format, fields};

pub(super) const SCHEMA: Schema = Schema {
    format: Format::Dlib,
    required: &["entries"],
    looked_up: &[("peptidetoprotein", "PeptideSeq"), ("peptidescores", "PeptideModSeq")],
    columns:
        "PeptideSeq, PeptideModSeq, PrecursorMz, PrecursorCharge, MassEncodedLength, MassArray,
              IntensityArray",
    optional_columns: &[],
    is_passed_over: |database, table| {
        // A dlib has this table empty, and is spared a query for each entry.
        let scores = "SELECT PeptideModSeq, PrecursorCharge, QValue FROM peptidescores LIMIT 1";
        table == "peptidescores" && database.query_row(scores, [], |_| Ok(())).is_err()
    },
    read,
};

fn read(
    database: &Database,
    tables: &[&str],
    row: &Row<'_>,
    readers: Readers,
) -> rusqlite::Result<Record> {
    let (mut record, notation) = begin_record(row)?;
    let outcome = peaks(row, &database.expansion)?
        .map(|peaks| (record.peaks.mz, record.peaks.intensity) = peaks);
    let misfit = || Fault::Array("it is damaged, or does not fit MassEncodedLength".into());
    record.note(outcome.ok_or_else(misfit), None);
    if !notation.is_empty() {
        record.add_peptide(&notation, peptide(&notation, readers));
    }
    if tables.contains(&"peptidescores") {
        record.q_value = q_value(database, &notation, &text(row, 4)?)?;
    }
    if tables.contains(&"peptidetoprotein") {
        let verdict = proteins(database, &text(row, 1)?, readers, &mut record.unclear_mark)?;
        record.add_proteins(verdict);
    }
    Ok(record)
}

/// An elib has one for each run in which the precursor was found.
fn q_value(
    database: &Database,
    notation: &str,
    charge: &str,
) -> rusqlite::Result<Option<fields::QValue>> {
    let query = "SELECT PrecursorCharge, QValue, * FROM peptidescores
         INDEXED BY by_spectrum_peptidescores WHERE PeptideModSeq = ?1 LIMIT 1024";
    let q_values = database.rows(query, [notation], |row| {
        let is_of_entry = text(row, 0)? == charge;
        Ok(fields::q_value(text(row, 1)?.as_bytes()).filter(|_| is_of_entry))
    })?;
    Ok(q_values.into_iter().flatten().reduce(|lowest, next| Ok(lowest?.min(next?))))
}

/// As in a blib, the first residue's mass includes the N-terminus's.
fn peptide(notation: &str, readers: Readers) -> Result<Peptide, PeptideError> {
    match notation.split_once('[').and_then(|(first, rest)| Some((first, rest.split_once(']')?))) {
        Some((first, (mass, rest))) if first.len() == 1 && !rest.starts_with('[') => {
            Peptide::read_as(
                readers,
                &[first, rest].concat(),
                SiteList::Placed(&[(1, mass.to_owned())]),
            )
        }
        _ => Peptide::read_as(readers, notation, SiteList::NONE),
    }
}

fn peaks(row: &Row<'_>, expansion: &Expansion) -> rusqlite::Result<Option<Peaks>> {
    let Ok(length) = text(row, 5)?.parse::<usize>() else { return Ok(None) };
    // EncyclopeDIA counts bytes there, and MS2PIP peaks.
    let counts = [length / size_of::<f64>(), length];
    let (mz, intensity) = (row.get_ref(6)?, row.get_ref(7)?);
    Ok(counts.into_iter().filter(|&count| count <= MAX_PEAKS).find_map(|count| {
        let single = |bytes| f32::from_be_bytes(bytes).into();
        numbers(mz, count, Plain::Never, expansion, f64::from_be_bytes).zip(numbers(
            intensity,
            count,
            Plain::Never,
            expansion,
            single,
        ))
    }))
}

/// Predictors leave `isDecoy` false for every protein, so the accession counts too.
fn proteins(
    database: &Database,
    sequence: &str,
    readers: Readers,
    unclear_mark: &mut Option<Fault>,
) -> rusqlite::Result<Proteins> {
    let query = "SELECT * FROM peptidetoprotein INDEXED BY by_spectrum_peptidetoprotein
         WHERE PeptideSeq = ?1 LIMIT 1024";
    let listed = database.connection.prepare_cached(query)?;
    let mark = listed.column_index("isDecoy")?;
    let accession =
        listed.column_index("ProteinAccession").ok().filter(|_| readers > Readers::Of030);
    drop(listed);
    let verdicts = database.rows(query, [sequence], |row| {
        let is_marked = fields::marks_a_decoy(text(row, mark)?.as_bytes(), readers);
        let is_marked = is_marked.map_err(|fault| *unclear_mark = Some(fault));
        Ok(match accession {
            _ if is_marked == Ok(true) => Proteins::Decoy,
            Some(column) => Proteins::in_library(text(row, column)?.as_bytes(), readers),
            None => Proteins::Target,
        })
    })?;
    Ok(least(verdicts))
}

//! The readers, through their public interface.

mod acquisition;
mod advice;
mod blib;
mod checks;
mod counting;
mod damage;
mod databases;
mod dated_titles;
mod decoys;
mod dialects;
mod doubtful_readings;
mod engines;
mod expansion;
mod false_matches;
mod first_ranks;
mod identifications;
mod invariants;
mod joined_files;
mod libraries;
mod library_entries;
mod merged_runs;
mod mgf;
mod misplaced;
mod misreadings;
mod more_samples;
mod mutations;
mod mzml;
mod mzxml;
mod odd_files;
mod parquet_tables;
mod peak_lines;
mod peptides;
mod peptideshaker;
mod precursors;
mod predicted_libraries;
mod pride_cluster;
mod public_libraries;
mod real_files;
mod real_matches;
mod revision;
mod run_names;
mod samples;
mod scenes;
mod sheets;
mod stacked_masses;
mod table_rows;
mod transitions;
mod unidentified;
mod unread_columns;
mod verdicts;

use spectra::{Entry, Spectrum};
use spectramesh_formats::{
    FileError, Identifications, LibraryItem, NamedSpectrum, PeptideRules, Problem, TableRules,
    read_library, read_queries,
};

/// For the tests of syntax, whose precursors are made up. `precursors` tests the masses.
fn any_mass() -> PeptideRules {
    PeptideRules { any_mass: true, ..PeptideRules::default() }
}

/// For the tests of a table's syntax, whose precursors and peaks are made up. `checks` tests those.
fn unchecked_table(
    table: impl AsRef<[u8]>,
    max_q: Option<f64>,
) -> Result<Identifications, FileError> {
    let rules =
        TableRules { max_q, skips_ions: true, peptides: any_mass(), ..TableRules::default() };
    Identifications::read_with(table.as_ref(), "table", rules)
}

fn library(file: impl AsRef<[u8]>) -> Vec<Result<LibraryItem, Problem>> {
    read_library(file.as_ref(), "file").unwrap().with_rules(any_mass()).collect()
}

fn queries(file: impl AsRef<[u8]>) -> Vec<Result<NamedSpectrum, Problem>> {
    read_queries(file.as_ref(), "file").unwrap().collect()
}

fn as_entry(item: Result<LibraryItem, Problem>) -> Entry {
    match item {
        Ok(LibraryItem::Entry(entry)) => entry,
        other => panic!("not an entry: {other:?}"),
    }
}

fn entries(file: impl AsRef<[u8]>) -> Vec<Entry> {
    library(file).into_iter().map(as_entry).collect()
}

fn spectra(file: impl AsRef<[u8]>) -> Vec<Spectrum> {
    queries(file).into_iter().map(|query| query.unwrap().spectrum).collect()
}

#[track_caller]
fn assert_problem<T: std::fmt::Debug>(item: &Result<T, Problem>, words: &str) {
    let problem = item.as_ref().unwrap_err().to_string();
    assert!(problem.contains(words), "\"{problem}\" lacks \"{words}\"");
}

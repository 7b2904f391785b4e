//! Targets and decoys in the table of psm_utils, which MS2Rescore and DeepLC read.
//!
//! Those find a spectrum by its run, which is the file's name without its endings, and its id.

use std::io::{self, Write};
use std::path::Path;

use identify::DECOY_SHIFT;

use super::Identification;
use super::pin::{self, Row};
use crate::tables::Fill::{Flag, Number, Plain, Rounded, Text, Whole};
use crate::tables::{TsvSheet, TypedColumn, fill};

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let names = Vec::from_iter(pin::run_names(&run.settings)?.iter().map(|it| without_endings(it)));
    // The shift has no site, and gives a decoy's peptide the mass of the spectrum.
    let peptidoform = |Row { found, is_decoy, .. }: &Row| match is_decoy {
        true => format!("{{-{DECOY_SHIFT}}}{}/{}", found.peptide, found.charge),
        false => format!("{}/{}", found.peptide, found.charge),
    };
    let proteins = |row: &Row| {
        let own = run.proteins_of(&row.found.peptide);
        serde_json::json!(if row.is_decoy { vec!["decoy_"] } else { own }).to_string()
    };
    let minutes =
        |row: &Row| row.scan.acquisition.retention_time_s.map_or(f64::NAN, |it| it / 60.0);
    let is_confident = |row: &Row| !row.is_decoy && row.q_values.confident;
    let columns: &[TypedColumn<Row>] = &[
        ("peptidoform", Text(&peptidoform)),
        ("spectrum_id", Text(&|row| row.id.clone())),
        ("run", Text(&|row| names[row.scan.file].clone())),
        ("is_decoy", Flag(&|row| row.is_decoy)),
        ("score", Number(&|row| row.found.margin)),
        ("qvalue", Number(&|row| if row.is_decoy { 1.0 } else { row.q_values.q_value })),
        ("precursor_mz", Number(&|row| row.scan.precursor_mz)),
        ("retention_time", Rounded(5, &minutes)),
        ("protein_list", Text(&proteins)),
        ("source", Plain(&|_| "SpectraMesh".to_owned())),
        ("meta:identified", Flag(&|row| !row.is_decoy && row.q_values.identified)),
        ("rescoring:margin", Number(&|row| row.found.margin)),
        ("rescoring:evidence", Number(&|row| row.found.evidence)),
        ("rescoring:cosine", Number(&|row| row.found.score)),
        ("rescoring:matched_ions", Whole(&|row| row.found.matched_ions.into())),
        ("rescoring:matched_peaks", Whole(&|row| row.found.matched_peaks.into())),
        ("rescoring:absolute_ppm", Rounded(2, &|row| row.found.mass_error_ppm.abs())),
        ("rescoring:isotope_error", Whole(&|row| row.found.isotope_error.into())),
        // By these a lab knows our tables, and leaves out a weak match that has a low q-value.
        ("identified", Flag(&|row| !row.is_decoy && row.q_values.identified)),
        ("confident", Flag(&is_confident)),
        ("verdict", Plain(&|row| if is_confident(row) { "confident" } else { "weak" }.to_owned())),
    ];
    fill(&mut TsvSheet::new(out), (columns, &[]), pin::rows(run))
}

fn without_endings(file: &str) -> String {
    Path::new(file.strip_suffix(".gz").unwrap_or(file)).with_extension("").to_string_lossy().into()
}

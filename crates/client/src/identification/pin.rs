//! Percolator's input, for rescoring with it or with mokapot.
//!
//! A spectrum and its decoy share `ScanNr` and `ExpMass`, by which those tools let them compete.
//! Two files share scan numbers, so a column then names the file as well.

use std::io::{self, Write};
use std::path::PathBuf;

use api::{PeptideMatch, QValues};
use formats::{Composition, PinId, run_stem};
use identify::{Copies, DECOY_SHIFT, neutral_mass};

use super::{AssessedScan, Identification, Scan, Settings};
use crate::tables::{TableColumn, table};
use crate::text::inert;

pub(super) struct Row {
    pub scan: Scan,
    pub id: String,
    pub found: PeptideMatch,
    pub is_decoy: bool,
    /// Those of the spectrum's target.
    pub q_values: QValues,
}

/// Blanks and quotes would split or join cells for some reader.
fn word(text: &str) -> String {
    inert(text)
        .replace(|letter: char| letter.is_whitespace() || letter.is_control() || letter == '"', "_")
}

/// What `deposit` knows each file by: its name, or its whole path if another has that name too.
pub(super) fn run_names(settings: &Settings) -> io::Result<Vec<String>> {
    let files = &settings.files;
    let stems = Vec::from_iter(files.iter().map(|file| run_stem(&file.to_string_lossy())));
    let name = |(file, stem): (&PathBuf, &String)| {
        if stems.iter().filter(|other| *other == stem).count() > 1 {
            return Ok(settings.location_of(file)?.to_string_lossy().into_owned());
        }
        Ok(file.file_name().unwrap_or_default().to_string_lossy().into_owned())
    };
    files.iter().zip(&stems).map(name).collect()
}

/// `names` are the [`run_names`].
pub(super) fn spec_id(names: &[String], scan: &Scan, title: &str, decoy: bool) -> String {
    let (run, title) = (names[scan.file].clone(), title.to_owned());
    PinId { run, file: scan.file + 1, position: scan.position, scan: scan.number, decoy, title }
        .to_string()
}

/// The targets and decoys that a rescoring may use.
pub(super) fn rows(run: &Identification) -> impl Iterator<Item = Row> {
    // Without a decoy to compete with, it would lower the estimated error.
    // A variant, or a match of another mass, has good features, and would be accepted although it is wrong.
    // A copy would count again.
    let mut copies = Copies::default();
    let competed = run.spectra().filter(move |spectrum| {
        spectrum
            .assessment
            .winner
            .as_ref()
            .is_some_and(|winner| copies.is_first_at(spectrum.scan.precursor_mz, winner))
    });
    competed.flat_map(|AssessedScan { scan, id, assessment, q_values, .. }| {
        let sides = [(assessment.target, false), (assessment.decoy, true)].into_iter();
        sides.filter_map(move |(found, is_decoy)| {
            Some(Row { found: found?, scan: scan.clone(), id: id.clone(), is_decoy, q_values })
        })
    })
}

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let length = |row: &Row| Composition::of(&row.found.peptide).map_or(0, |it| it.sequence.len());
    // A decoy's match is a real peptide that is heavier than the spectrum's precursor. With the
    // shift taken off it has that mass, and cannot be taken for the same as a target's.
    let shift = |row: &Row| if row.is_decoy { DECOY_SHIFT } else { 0.0 };
    let mark = |row: &Row| if row.is_decoy { format!("[-{DECOY_SHIFT}]") } else { String::new() };
    let names = run_names(&run.settings)?;
    let columns: &[TableColumn<Row>] = &[
        ("SpecId", &|row| spec_id(&names, &row.scan, &row.id, row.is_decoy)),
        ("Label", &|row| if row.is_decoy { "-1" } else { "1" }.to_owned()),
        ("ScanNr", &|row| row.scan.number.unwrap_or(row.scan.position + 1).to_string()),
        ("ExpMass", &|row| format!("{:.5}", neutral_mass(row.scan.precursor_mz, row.found.charge))),
        ("CalcMass", &|row| {
            format!("{:.5}", neutral_mass(row.found.calculated_mz, row.found.charge) - shift(row))
        }),
        ("FileName", &|row| word(&names[row.scan.file])),
        ("margin", &|row| row.found.margin.to_string()),
        ("evidence", &|row| row.found.evidence.to_string()),
        ("cosine", &|row| row.found.score.to_string()),
        ("matched_ions", &|row| row.found.matched_ions.to_string()),
        ("matched_peaks", &|row| row.found.matched_peaks.to_string()),
        ("cosine_rank", &|row| row.found.rank.to_string()),
        ("absolute_ppm", &|row| format!("{:.2}", row.found.mass_error_ppm.abs())),
        ("isotope_error", &|row| row.found.isotope_error.to_string()),
        ("length", &|row| length(row).to_string()),
        ("charge", &|row| row.found.charge.to_string()),
        ("Peptide", &|row| format!("-.{}{}.-", word(&row.found.peptide), mark(row))),
        ("Proteins", &|row| match run.proteins_of(&row.found.peptide) {
            _ if row.is_decoy => "decoy_".to_owned(),
            proteins if proteins.is_empty() => "unknown".to_owned(),
            proteins => Vec::from_iter(proteins.into_iter().map(word)).join("\t"),
        }),
    ];
    // A tool that does not know this column takes it for a feature.
    let wanted = columns.iter().filter(|(name, _)| *name != "FileName" || names.len() > 1);
    table(out, ["", ""], &Vec::from_iter(wanted.copied()), rows(run))
}

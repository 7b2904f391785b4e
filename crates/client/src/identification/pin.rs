//! Percolator's input, for rescoring with it or with mokapot.
//!
//! A spectrum and its decoy share `ScanNr` and `ExpMass`, by which those tools let them compete.

use std::io::{self, Write};

use api::PeptideMatch;
use formats::Composition;
use identify::neutral_mass;

use super::Identification;
use super::tsv::{Column, table};
use crate::text::inert;

struct Row<'a> {
    /// The spectrum's place in the whole run, from 1.
    number: usize,
    id: &'a str,
    precursor_mz: f64,
    found: &'a PeptideMatch,
    is_decoy: bool,
}

/// Blanks and quotes would split or join cells for some reader.
fn word(text: &str) -> String {
    text.replace(|letter: char| letter.is_whitespace() || letter.is_control() || letter == '"', "_")
}

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let mut rows = Vec::new();
    for (spectrum, number) in run.spectra.iter().zip(1..) {
        let assessment = &spectrum.assessment;
        // Without a decoy to compete with, it would lower the estimated error.
        // A match of another mass has good features, and would be accepted although it is wrong.
        if assessment.winner.is_none() {
            continue;
        }
        let (id, precursor_mz) = (spectrum.id.as_str(), spectrum.scan.precursor_mz);
        for (found, is_decoy) in [(&assessment.target, false), (&assessment.decoy, true)] {
            rows.extend(found.iter().map(|found| Row {
                number,
                id,
                precursor_mz,
                found,
                is_decoy,
            }));
        }
    }
    let length = |row: &Row| Composition::of(&row.found.peptide).map_or(0, |it| it.sequence.len());
    // A decoy's match is a real peptide, which must not be taken for the same as a target's.
    let mark = |row: &Row| if row.is_decoy { "[Decoy]" } else { "" };
    let columns: &[Column<Row>] = &[
        ("SpecId", &|row| format!("{}{}", word(row.id), if row.is_decoy { "_decoy" } else { "" })),
        ("Label", &|row| if row.is_decoy { "-1" } else { "1" }.to_owned()),
        ("ScanNr", &|row| row.number.to_string()),
        ("ExpMass", &|row| format!("{:.5}", neutral_mass(row.precursor_mz, row.found.charge))),
        ("CalcMass", &|row| {
            format!("{:.5}", neutral_mass(row.found.calculated_mz, row.found.charge))
        }),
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
        ("Peptide", &|row| format!("-.{}{}.-", word(&inert(&row.found.peptide)), mark(row))),
        ("Proteins", &|row| match run.proteins_of(&row.found.peptide) {
            _ if row.is_decoy => "decoy_".to_owned(),
            proteins if proteins.is_empty() => "unknown".to_owned(),
            proteins => Vec::from_iter(proteins.into_iter().map(word)).join("\t"),
        }),
    ];
    table(out, ["", ""], columns, rows)
}

//! Which labs hold which parts of some proteins: as text, TSV, Parquet, JSON and a picture.

mod picture;
mod text;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use api::{Digest, DigestedPeptide, DigestedProtein, LabCount};
use serde_json::json;

use crate::SequenceRun;
use crate::contexts::shares_cell;
use crate::report::parquet_file::Parquet;
use crate::tables::Fill::{Plain, Text, Whole};
use crate::tables::{Sheet, TsvSheet, TypedColumn, fill};

/// A digest, and the look-up of all its sequences.
pub struct ProteinReport {
    pub digest: Digest,
    pub run: SequenceRun,
}

/// What one lab holds of one protein. The counts leave out what the background has too.
#[derive(Default)]
struct Share<'a> {
    lab: &'a str,
    peptides: Vec<&'a DigestedPeptide>,
    sequences: usize,
    background_sequences: usize,
    spectra: u64,
    residues: usize,
    by_context: BTreeMap<&'a String, u64>,
}

impl ProteinReport {
    fn labs_of(&self, peptide: &DigestedPeptide) -> &[LabCount] {
        self.run.labs.get(&peptide.sequence).map_or(&[], Vec::as_slice)
    }

    fn contact_of(&self, lab: &str) -> &str {
        self.run.summary.contacts.get(lab).map_or("", String::as_str)
    }

    /// The lab that holds most of the protein comes first.
    fn shares_of<'a>(&'a self, protein: &'a DigestedProtein) -> Vec<Share<'a>> {
        let (mut shares, mut counted) = (BTreeMap::<_, Share>::new(), BTreeSet::new());
        for peptide in &protein.peptides {
            let is_a_repeat = !counted.insert(peptide.sequence.replace('I', "L"));
            for LabCount { lab, spectra, by_context, .. } in self.labs_of(peptide) {
                let share = shares.entry(lab).or_insert_with(|| Share { lab, ..Share::default() });
                share.peptides.push(peptide);
                match (is_a_repeat, &peptide.background) {
                    (true, _) => {}
                    (false, Some(_)) => share.background_sequences += 1,
                    (false, None) => {
                        share.sequences += 1;
                        share.spectra = share.spectra.saturating_add(*spectra);
                        for (deposit, spectra) in by_context {
                            let sum = share.by_context.entry(deposit).or_default();
                            *sum = sum.saturating_add(*spectra);
                        }
                    }
                }
            }
        }
        let mut shares = Vec::from_iter(shares.into_values());
        for share in &mut shares {
            let mut reached = 0;
            for peptide in share.peptides.iter().filter(|it| it.background.is_none()) {
                share.residues += peptide.end.saturating_sub(reached.max(peptide.start - 1));
                reached = peptide.end.max(reached);
            }
        }
        shares.sort_by_key(|share| std::cmp::Reverse(share.residues));
        shares
    }

    pub fn write_tsv(&self, out: &mut dyn Write) -> io::Result<()> {
        self.fill(&mut TsvSheet::new(out))
    }

    pub fn write_parquet(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut sheet = Parquet::new()?;
        self.fill(&mut sheet)?;
        sheet.finish(&json!(self.run.summary), out)
    }

    /// A row for each form at each lab, and one for each peptide that no covered lab holds. As in
    /// a search's table, the first row spells out the whole coverage.
    fn fill(&self, sheet: &mut dyn Sheet) -> io::Result<()> {
        struct Row<'a> {
            protein: &'a DigestedProtein,
            peptide: &'a DigestedPeptide,
            /// A lab, one of its forms, and that form's spectra.
            held: Option<(&'a LabCount, &'a String, u64)>,
        }
        let summary = &self.run.summary;
        let whole = Cell::new(serde_json::to_string(&summary.coverage)?);
        let of_lab = |row: &Row, text: &dyn Fn(&LabCount) -> String| {
            row.held.map(|it| text(it.0)).unwrap_or_default()
        };
        let columns: &[TypedColumn<Row>] = &[
            ("protein", Text(&|it| it.protein.accession.clone())),
            ("start", Whole(&|it| it.peptide.start as i64)),
            ("end", Whole(&|it| it.peptide.end as i64)),
            ("sequence", Plain(&|it| it.peptide.sequence.clone())),
            ("background", Text(&|it| it.peptide.background.clone().unwrap_or_default())),
            ("lab", Text(&|it| of_lab(it, &|it| it.lab.clone()))),
            ("peptide", Text(&|it| it.held.map(|it| it.1.clone()).unwrap_or_default())),
            ("spectra", Whole(&|it| it.held.map_or(0, |it| it.2.try_into().unwrap_or(i64::MAX)))),
            ("contact", Text(&|it| of_lab(it, &|it| self.contact_of(&it.lab).to_owned()))),
            ("status", Plain(&|_| summary.status.as_str().to_owned())),
            ("missing_lab_count", Whole(&|_| summary.coverage.missing.len() as i64)),
            ("coverage", Plain(&|_| whole.take())),
            (
                "sequence_contexts",
                Text(&|it| of_lab(it, &|it| shares_cell(it, &self.run.deposits))),
            ),
        ];
        let proteins = self.digest.proteins.iter();
        let peptides =
            proteins.flat_map(|protein| protein.peptides.iter().map(move |it| (protein, it)));
        let rows = peptides.flat_map(|(protein, peptide)| {
            let labs = self.labs_of(peptide);
            let held = labs
                .iter()
                .flat_map(|lab| lab.forms.iter().map(move |it| Some((lab, it.0, *it.1))));
            held.chain(labs.is_empty().then_some(None)).map(move |held| Row {
                protein,
                peptide,
                held,
            })
        });
        fill(sheet, (columns, &[]), rows)
    }

    /// One line. Each protein has its labs, and those of its peptides that some lab holds.
    pub fn write_json(&self, out: &mut dyn Write) -> io::Result<()> {
        let describe = |protein: &DigestedProtein| {
            let labs = Vec::from_iter(self.shares_of(protein).iter().map(|share| {
                json!({"lab": share.lab, "sequences": share.sequences, "spectra": share.spectra,
                    "residues": share.residues, "background_sequences": share.background_sequences,
                    "by_context": share.by_context})
            }));
            let held = protein.peptides.iter().filter(|it| !self.labs_of(it).is_empty());
            let peptides = Vec::from_iter(held.map(|peptide| {
                let mut described = json!(peptide);
                described["labs"] = json!(self.labs_of(peptide));
                described
            }));
            let DigestedProtein { accession, description, length, .. } = protein;
            json!({"accession": accession, "description": description, "length": length,
                "labs": labs, "peptides": peptides})
        };
        let summary = &self.run.summary;
        let report = json!({"status": summary.status, "coverage": summary.coverage,
            "uneven_coverage": summary.uneven_coverage, "contacts": summary.contacts,
            "sequences": summary.spectra, "deposits": self.run.deposits,
            "proteins": Vec::from_iter(self.digest.proteins.iter().map(describe))});
        writeln!(out, "{report}")
    }
}

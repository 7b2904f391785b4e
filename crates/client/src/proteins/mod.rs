//! Which labs hold which parts of some proteins: as text, TSV, JSON and a picture.

mod picture;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};

use api::{Digest, DigestedPeptide, DigestedProtein, LabCount};
use serde_json::json;

use crate::SequenceRun;
use crate::contexts::shares_cell;
use crate::tables::cell;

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

    /// A row for each form at each lab, and one for each peptide that no covered lab holds. As in
    /// a search's table, the first row spells out the whole coverage.
    pub fn write_tsv(&self, out: &mut dyn Write) -> io::Result<()> {
        let summary = &self.run.summary;
        let columns = "protein start end sequence background lab peptide spectra contact status \
                       missing_lab_count coverage sequence_contexts";
        writeln!(out, "{}", columns.replace(' ', "\t"))?;
        let brief = format!("{}\t{}", summary.status.as_str(), summary.coverage.missing.len());
        let mut whole = serde_json::to_string(&summary.coverage)?;
        for protein in &self.digest.proteins {
            for peptide in &protein.peptides {
                let DigestedPeptide { sequence, start, end, background } = peptide;
                let names = [&*protein.accession, background.as_deref().unwrap_or_default()];
                let [accession, background] = names.map(cell);
                let mut row = |held: &str, contexts: &str| {
                    let whole = std::mem::take(&mut whole);
                    writeln!(
                        out,
                        "{accession}\t{start}\t{end}\t{sequence}\t{background}\t{held}\t{brief}\t{whole}\t{contexts}"
                    )
                };
                if self.labs_of(peptide).is_empty() {
                    row("\t\t0\t", "")?;
                }
                for count @ LabCount { lab, forms, .. } in self.labs_of(peptide) {
                    let contexts = cell(&shares_cell(count, &self.run.deposits));
                    let contact = cell(self.contact_of(lab));
                    for (form, spectra) in forms {
                        row(
                            &format!("{}\t{}\t{spectra}\t{contact}", cell(lab), cell(form)),
                            &contexts,
                        )?;
                    }
                }
            }
        }
        Ok(())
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

//! Runs whose spectra have their peptides' true precursors and ions, and what a table makes of them.

use std::io::Cursor;

use spectramesh_formats::{Composition, Identifications, LibraryItem, TableRules};

const WATER: f64 = 18.010_565;
const PROTON: f64 = 1.007_276;

fn residues_of(peptide: &str) -> Vec<f64> {
    Composition::of(peptide).unwrap().residue_masses().into_iter().flatten().collect()
}

pub fn mass(peptide: &str) -> f64 {
    residues_of(peptide).iter().sum::<f64>() + WATER
}

/// At charge 2.
pub fn mz(peptide: &str) -> f64 {
    mass(peptide) / 2.0 + PROTON
}

/// `head` has the lines that name it. A `PEPMASS` among them replaces the true one.
pub fn spectrum(head: &str, peptide: &str) -> String {
    let residues = residues_of(peptide);
    let peaks = String::from_iter((1..residues.len()).map(|cut| {
        let b = residues[..cut].iter().sum::<f64>();
        format!("{:.4} 50\n{:.4} 80\n", b + PROTON, mass(peptide) - b + PROTON)
    }));
    format!("BEGIN IONS\n{head}\nPEPMASS={}\nCHARGE=2+\n{peaks}END IONS\n", mz(peptide))
}

/// Its scans count from 1.
pub fn run_of(peptides: &[impl AsRef<str>]) -> String {
    let scans = peptides.iter().zip(1..);
    scans.map(|(peptide, scan)| spectrum(&format!("SCANS={scan}"), peptide.as_ref())).collect()
}

/// A tryptic peptide, always the same for one number.
pub fn peptide_number(number: u64) -> String {
    use rand::prelude::*;
    let mut random = StdRng::seed_from_u64(number);
    let length = random.random_range(8..20);
    let residues =
        (0..length).map(|_| char::from(*b"GASPVTLNDQEMHFYW".choose(&mut random).unwrap()));
    residues.chain(['K']).collect()
}

pub fn with_columns(choices: &[&str]) -> TableRules {
    let columns = choices.iter().map(|choice| choice.parse().unwrap()).collect();
    TableRules { columns, ..TableRules::default() }
}

#[derive(Debug, Default)]
pub struct Outcome {
    /// `decoy` stands for one.
    pub peptides: Vec<String>,
    pub indexes: Vec<u32>,
    pub precursors: Vec<f64>,
    /// What `--skip-invalid` would leave out.
    pub problems: Vec<String>,
    pub left_out: Vec<String>,
    pub refusal: Option<String>,
}

/// In a table that is text, `~` stands for a tab.
pub fn deposit(table: &str, run: &str) -> Outcome {
    deposit_with(table, run, "run.mgf", TableRules::default())
}

pub fn deposit_with(table: &str, run: &str, path: &str, rules: TableRules) -> Outcome {
    let table = Identifications::read_with(table.replace('~', "\t").as_bytes(), "table", rules);
    let mut outcome = Outcome::default();
    let mut items = match table.and_then(|table| table.annotate(Cursor::new(run), path)) {
        Ok(items) => items,
        Err(error) => return Outcome { refusal: Some(error.to_string()), ..outcome },
    };
    for item in &mut items {
        match item {
            Ok(LibraryItem::Entry(entry)) => {
                outcome.peptides.push(entry.peptide);
                outcome.indexes.push(entry.index);
                outcome.precursors.push(entry.spectrum.precursor_mz);
            }
            Ok(LibraryItem::Decoy { .. }) => outcome.peptides.push("decoy".into()),
            Ok(LibraryItem::Unidentified { .. }) => panic!("none was asked for"),
            Err(problem) => outcome.problems.push(problem.to_string()),
        }
    }
    outcome.left_out = items.left_out.listed.iter().map(ToString::to_string).collect();
    Outcome { refusal: items.check_table_is_of_run().err().map(|it| it.to_string()), ..outcome }
}

impl Outcome {
    /// Without `--skip-invalid`.
    #[track_caller]
    pub fn saves(&self, peptides: &[impl AsRef<str>]) {
        assert!(self.problems.is_empty() && self.refusal.is_none(), "{self:?}");
        assert_eq!(self.peptides, Vec::from_iter(peptides.iter().map(AsRef::as_ref)), "{self:?}");
    }

    /// It saves nothing, even with `--skip-invalid`, and says this.
    #[track_caller]
    pub fn fails(&self, words: &str) {
        assert!(self.peptides.is_empty() || self.refusal.is_some(), "{self:?}");
        let mut messages = self.problems.iter().chain(&self.refusal).chain(&self.left_out);
        assert!(messages.any(|message| message.contains(words)), "{self:?} lacks \"{words}\"");
    }
}

//! The first-ranked matches of a search, whatever file they came from.

use std::collections::BTreeSet;
use std::path::Path;

use super::confidence::{self, Confidence};
use super::role::Role;
use super::row::Match;
use super::{TableRules, runs};
use crate::numbered_names::NameSurvey;
use crate::reference::Reference;

/// The rows stay in memory while the run streams by. This is room for about two million.
const MAX_KEPT_BYTES: usize = 1 << 30;
const MAX_RUNS: usize = 100_000;

/// What a file of identifications holds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Summary {
    /// `mztab`, `tsv`, `pin`, `pepxml` or `mzidentml`.
    pub format: &'static str,
    /// As [`run_stem`](crate::run_stem) gives them. It is empty where the file names none.
    pub runs: BTreeSet<String>,
    pub confidence: Confidence,
    /// First-ranked matches, decoys included.
    pub matches: u64,
    /// The targets among them that pass the cut.
    pub passing: u64,
    /// Those that pass the cut, but that the file itself rejects.
    pub rejected: u64,
    /// Of any target.
    pub lowest_q: Option<f64>,
}

#[derive(Clone, Default)]
pub(super) struct Table {
    pub summary: Summary,
    max_q: Option<f64>,
    ignores_masses: bool,
    ignores_shifts: bool,
    run_paths: BTreeSet<String>,
    /// Declared more than once: as two searches of one run, or as two runs that share a name.
    repeated_runs: BTreeSet<String>,
    names: NameSurvey,
    matches: Vec<Match>,
    kept_bytes: usize,
}

/// The passing rows of one run.
pub(super) struct RunRows {
    pub matches: Vec<Match>,
    /// Some of the rows may then be of another run of the same name.
    pub is_declared_twice: bool,
}

impl Table {
    pub fn new(format: &'static str, rules: &TableRules) -> Self {
        let [ignores_masses, ignores_shifts] =
            [Role::CalculatedMass, Role::DeltaMass].map(|role| {
                rules
                    .columns
                    .iter()
                    .any(|choice| choice.name.is_none() && choice.roles.contains(&role))
            });
        let summary = Summary { format, ..Summary::default() };
        Self { summary, max_q: rules.max_q, ignores_masses, ignores_shifts, ..Self::default() }
    }

    /// Accounts for memory that a reader keeps until the end of the file.
    pub fn reserve(&mut self, bytes: usize) -> Result<(), String> {
        self.kept_bytes += bytes;
        if self.kept_bytes > MAX_KEPT_BYTES || self.run_paths.len() > MAX_RUNS {
            return Err("the table is too large; split it by run".into());
        }
        Ok(())
    }

    /// For a file that names the run in each row.
    pub fn add_run(&mut self, run: &str) -> Result<(), String> {
        if run.is_empty() || self.run_paths.contains(run) {
            return Ok(());
        }
        self.run_paths.insert(run.to_owned());
        self.summary.runs.insert(runs::stem_of(run).to_owned());
        self.reserve(3 * run.len())
    }

    /// For a file that declares each of its runs once.
    pub fn declare_run(&mut self, run: &str) -> Result<(), String> {
        if self.run_paths.contains(run) {
            self.repeated_runs.insert(run.to_owned());
        }
        self.add_run(run)
    }

    pub fn add(&mut self, mut row: Match) -> Result<(), String> {
        self.summary.matches += 1;
        row.calculated_mass.take_if(|_| self.ignores_masses);
        row.delta_mass.take_if(|_| self.ignores_shifts);
        for reference in &row.references {
            match reference {
                Reference::PerhapsScan(name) => self.names.add(*name, row.charge),
                Reference::Title(title) => self.names.add_if_unnumbered(title),
                _ => {}
            }
        }
        if let Some(q_value) = row.q_value {
            self.summary.confidence = Confidence::Stated;
            self.summary.note_q_value(&row);
            if self.max_q.is_some_and(|max_q| q_value > max_q) {
                return Ok(());
            }
        }
        let remarks = row.remark.iter().chain(&row.fault).chain(&row.observed_shift);
        let remarks: usize = remarks.map(String::len).sum();
        let texts = remarks + row.run.len() + 3 * (row.spectrum.len() + row.notation.len());
        self.matches.push(row);
        self.reserve(size_of::<Match>() + 2 * size_of::<Reference>() + texts)
    }

    /// Makes the cut, once every row is known.
    pub fn finish(mut self) -> Result<Self, String> {
        if self.summary.confidence == Confidence::Unknown {
            super::least_margin::reject_weak_matches(&mut self.matches);
        }
        if let Some(max_q) = self.max_q {
            if self.summary.confidence == Confidence::Unknown && !self.matches.is_empty() {
                self.summary.confidence = confidence::estimate(&mut self.matches)?;
                if self.summary.confidence == Confidence::Unknown {
                    return Err("there are no q-values, and no probabilities or scored decoys \
                        to estimate them from; search again with decoys, or pass --prefiltered if \
                        the file holds only accepted matches"
                        .into());
                }
                self.matches.iter().for_each(|row| self.summary.note_q_value(row));
            }
            self.matches.retain(|row| row.q_value.is_some_and(|q_value| q_value <= max_q));
        }
        for reference in self.matches.iter_mut().flat_map(|row| &mut row.references) {
            if let Reference::PerhapsScan(name) = reference
                && let Some(scan) = self.names.scan(*name)
            {
                *reference = Reference::Scan(scan);
            }
        }
        self.summary.rejected = self.matches.extract_if(.., |row| row.rejected).count() as u64;
        self.summary.passing = self.matches.iter().filter(|row| !row.decoy).count() as u64;
        Ok(self)
    }

    /// A table of a single run fits a file of any name.
    pub fn into_run(mut self, file: &Path) -> Result<RunRows, String> {
        if self.run_paths.len() > 1 {
            let run = runs::choose(&self.run_paths, file)?;
            if let Some(row) = self.matches.iter().find(|row| row.run.is_empty() && !row.decoy) {
                let line = row.line.map(|line| format!("line {line}: ")).unwrap_or_default();
                return Err(format!(
                    "{line}the match of \"{:.60}\" names no run, so it may be of \"{run:.120}\" or of \
                     another; name the run of every match",
                    row.notation
                ));
            }
            self.matches.retain(|row| row.run == run);
            self.repeated_runs.retain(|repeated| repeated == run);
        }
        super::checks::remove_bias(&mut self.matches);
        Ok(RunRows { matches: self.matches, is_declared_twice: !self.repeated_runs.is_empty() })
    }
}

impl Summary {
    fn note_q_value(&mut self, row: &Match) {
        if let Some(q_value) = row.q_value.filter(|_| !row.decoy && !row.rejected) {
            self.lowest_q = Some(self.lowest_q.map_or(q_value, |lowest| lowest.min(q_value)));
        }
    }
}

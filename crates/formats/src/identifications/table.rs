//! The first-ranked matches of a search, whatever file they came from.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::Path;

use super::confidence::{self, Confidence};
use super::ranks::{Rank, Ranks};
use super::role::Role;
use super::row::Match;
use super::{ColumnChoice, TableRules, runs};
use crate::numbered_names::NameSurvey;
use crate::readers::Readers;
use crate::reference::Reference;

/// The rows stay in memory while the run streams by. This is room for about two million.
const MAX_KEPT_BYTES: usize = 1 << 30;
const MAX_RUNS: usize = 100_000;
/// These can be left unread in any format.
const IGNORABLE: [Role; 2] = [Role::CalculatedMass, Role::DeltaMass];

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
    /// The decoys that pass it too.
    pub passing_decoys: u64,
    /// Those that pass the cut, but that the file itself rejects.
    pub rejected: u64,
    /// Of any target.
    pub lowest_q: Option<f64>,
}

#[derive(Clone, Default)]
pub(super) struct Table {
    pub summary: Summary,
    pub readers: Readers,
    /// The rows' differences in mass are not the engine's own, but were worked out.
    pub has_implied_differences: bool,
    max_q: Option<f64>,
    ignores_masses: bool,
    ignores_shifts: bool,
    run_paths: BTreeSet<String>,
    /// Declared more than once: as two searches of one run, or as two runs that share a name.
    repeated_runs: BTreeSet<String>,
    names: NameSurvey,
    matches: Vec<Match>,
    ranks: Ranks,
    /// By run, the counts of the rows of rank 1, which is the second where ranks count from 0.
    of_rank_one: BTreeMap<String, Summary>,
    /// Rows that [need their titles](Match::needs_its_title), unless a better rank follows.
    held: Vec<Match>,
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
            IGNORABLE.map(|role| rules.columns.iter().any(|choice| choice.leaves_out(role)));
        let summary = Summary { format, ..Summary::default() };
        let (readers, max_q) = (rules.peptides.readers, rules.max_q);
        Self { summary, readers, max_q, ignores_masses, ignores_shifts, ..Self::default() }
    }

    pub fn obeys(choice: &ColumnChoice) -> bool {
        IGNORABLE.iter().any(|&role| choice.leaves_out(role))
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

    /// Whether a match of this rank is worth adding. It must be asked of each one.
    pub fn may_be_first(&mut self, run: &str, rank: Rank) -> Result<bool, String> {
        if rank.is_later() && (!rank.is_in_id || self.ranks.has_better(rank)) {
            return Ok(false);
        }
        let bytes = self.ranks.note(run, rank);
        self.reserve(bytes).map(|()| true)
    }

    pub fn add(&mut self, row: Match) -> Result<(), String> {
        if !row.needs_its_title() {
            return self.count_and_keep(row);
        }
        self.reserve(bytes_of(&row))?;
        self.held.push(row);
        Ok(())
    }

    fn count_and_keep(&mut self, mut row: Match) -> Result<(), String> {
        if let Some(fault) = row.unreadable_q_value.take()
            && self.max_q.is_some()
            && self.readers > Readers::Of040
        {
            return Err(fault.to_string());
        }
        let counts = match has_rank_one(&row) {
            true => self.of_rank_one.entry(row.run.clone()).or_default(),
            false => &mut self.summary,
        };
        counts.matches += 1;
        counts.note_q_value(&row);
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
            if self.max_q.is_some_and(|max_q| q_value > max_q) {
                return Ok(());
            }
        }
        self.reserve(bytes_of(&row))?;
        self.matches.push(row);
        Ok(())
    }

    /// For after the last row.
    pub fn settle_ranks(&mut self) -> Result<(), String> {
        let ranks = std::mem::take(&mut self.ranks);
        ranks.check_first_is_clear()?;
        for row in self.held.extract_if(.., |row| row.rank.is_some_and(|it| ranks.has_better(it))) {
            self.kept_bytes -= bytes_of(&row);
        }
        self.matches.retain(|row| !has_rank_one(row) || !ranks.count_from_zero_in(&row.run));
        for (run, counts) in std::mem::take(&mut self.of_rank_one) {
            if !ranks.count_from_zero_in(&run) {
                self.summary.matches += counts.matches;
                self.summary.lower_q_to(counts.lowest_q);
            }
        }
        Ok(())
    }

    /// Whether the cut must wait for the titles of the run.
    pub fn needs_titles(&self) -> bool {
        !self.held.is_empty()
    }

    /// What can be said without the run. Held rows count only if the others make no table.
    pub fn summary_without_titles(&self) -> Result<Summary, String> {
        match self.clone().cut(|_| false) {
            Ok(table) if table.summary.matches > 0 => Ok(table.summary),
            _ => Ok(self.clone().cut(|_| true)?.summary),
        }
    }

    /// A held row is a later rank, unless its id is one of `titles`.
    pub fn cut_with_titles(self, titles: &HashSet<String>) -> Result<Self, String> {
        let is_title = |it: &Reference| matches!(it, Reference::Title(id) if titles.contains(id));
        let has_title = |row: &Match| row.references.iter().any(is_title);
        // Where ids are titles, those of decoys may bear a mark, and end in no rank either.
        let are_titles = self.readers > Readers::Of040 && self.held.iter().any(has_title);
        self.cut(|row| has_title(row) || are_titles && row.decoy)
    }

    /// Makes the cut, once the ranks are settled. `is_first` is asked of each held row.
    pub fn cut(mut self, is_first: impl Fn(&Match) -> bool) -> Result<Self, String> {
        for row in std::mem::take(&mut self.held) {
            self.kept_bytes -= bytes_of(&row);
            if is_first(&row) {
                self.count_and_keep(row)?;
            }
        }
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
        self.summary.passing_decoys = self.matches.len() as u64 - self.summary.passing;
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
        if self.has_implied_differences {
            super::checks::forget_differences_of_windows(&mut self.matches);
        }
        super::checks::remove_bias(&mut self.matches);
        Ok(RunRows { matches: self.matches, is_declared_twice: !self.repeated_runs.is_empty() })
    }
}

fn has_rank_one(row: &Match) -> bool {
    row.rank.is_some_and(|rank| rank.number == 1.0)
}

fn bytes_of(row: &Match) -> usize {
    let remarks = row.remark.iter().chain(&row.fault).chain(&row.observed_shift);
    let remarks: usize = remarks.map(String::len).sum();
    let texts = remarks + row.run.len() + 3 * (row.spectrum.len() + row.notation.len());
    size_of::<Match>() + 2 * size_of::<Reference>() + texts
}

impl Summary {
    fn note_q_value(&mut self, row: &Match) {
        self.lower_q_to(row.q_value.filter(|_| !row.decoy && !row.rejected));
    }

    fn lower_q_to(&mut self, q_value: Option<f64>) {
        if let Some(q_value) = q_value {
            self.lowest_q = Some(self.lowest_q.map_or(q_value, |lowest| lowest.min(q_value)));
        }
    }
}

//! Which identifications belong to which run, and why the other files are left.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use formats::{Format, Summary, TableRules};

use super::folder::{
    Content, File, Stamp, is_named_like_a_table, is_named_like_spectra, plain_name,
};
use super::marks::{Digest, run_of};

/// In order of preference, where a run is there in several.
const RUN_FORMATS: [Format; 3] = [Format::MzMl, Format::MzXml, Format::Mgf];
/// What tools put between a run's name and their own ending.
const AFTER_THE_RUN: [&str; 6] = [".", "_percolator", "_psm", "_msgfplus", "_edited.", "_target"];

pub const NO_TABLE: &str = "no identifications of this run are here yet";

/// What would make one deposit. A file that has changed is another candidate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Candidate {
    pub spectra: PathBuf,
    pub identifications: Option<PathBuf>,
    /// Of the spectra, and then of the table, as are the digests of their `contents`.
    pub stamps: Vec<Stamp>,
    pub contents: Vec<Digest>,
}

impl Candidate {
    fn of(files: &BTreeMap<PathBuf, File>, spectra: &Path, table: Option<&Path>) -> Self {
        let both = [spectra].into_iter().chain(table).map(|path| &files[path]);
        let (stamps, contents) = both.map(|file| (file.stamp, file.digest.clone())).unzip();
        let identifications = table.map(Path::to_owned);
        Self { spectra: spectra.to_owned(), identifications, stamps, contents }
    }

    /// Whether its files are still as they were when they had settled.
    pub fn is_unchanged(&self) -> bool {
        let files = [&self.spectra].into_iter().chain(&self.identifications);
        files.map(|file| Stamp::of(file)).eq(self.stamps.iter().copied())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Deposit(Candidate),
    Leave { file: PathBuf, stamp: Stamp, reason: String, fate: Fate },
}

/// Of a file that is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// Nothing is known to be amiss.
    Unused,
    Failed,
    Held,
}

/// Every settled file is in a step, unless its run is deposited or waits for a growing file.
/// `sources` has the files from which runs were deposited, which are preferred to any others.
pub fn plan(
    files: &BTreeMap<PathBuf, File>,
    sources: &HashMap<String, Candidate>,
    rules: &TableRules,
) -> Vec<Step> {
    let (is_prefiltered, keeps_unidentified) =
        (rules.max_q.is_none(), rules.peptides.keeps_unidentified);
    let mut runs = runs_without_tables(files);
    let latin_1_names = latin_1_names(&runs);
    let awaited_table = is_prefiltered.then(|| awaited_table(files)).flatten();
    let mut plan =
        Plan { files, is_prefiltered, keeps_unidentified, awaited_table, steps: Vec::new() };
    let mut faulty_tables = Vec::new();
    for (path, file) in files {
        match &file.content {
            Content::Spectra(format) if RUN_FORMATS.contains(format) => {}
            Content::Spectra(_) => plan.deposit(path, None),
            Content::Other(reason) => plan.leave(path, reason.clone()),
            Content::Faulty(reason) if is_named_like_a_table(path) => {
                faulty_tables.push((path, reason))
            }
            Content::Faulty(reason) => plan.leave_as(Fate::Failed, path, reason.clone()),
            Content::Unsettled | Content::Unreadable(_) => {
                if let Content::Unreadable(reason) = &file.content {
                    plan.leave(path, reason.clone());
                }
                let name = match is_named_like_spectra(path) {
                    // It may show that the run was deposited or withdrawn under another name.
                    true => Some(run_of(path)),
                    false => run_in_name(path, &runs).filter(|_| is_named_like_a_table(path)),
                };
                match (name.and_then(|name| runs.get_mut(&name)), &file.content) {
                    (Some(run), Content::Unsettled) => run.waits = true,
                    (Some(run), _) => run.unreadable = Some(path),
                    (None, _) => {}
                }
            }
            Content::Identifications(summary) => {
                let names = runs_of_table(path, summary, &runs, &latin_1_names);
                if names.is_empty() {
                    plan.leave(path, missing_runs(summary));
                }
                for name in names {
                    runs.entry(name).or_default().tables.push((path, summary));
                }
            }
        }
    }
    // An engine also writes tables that are of no use here. Such a fault matters if a run lacks its table.
    let is_mgf = |run: &Run| run.spectra.iter().all(|it| it.1 == Format::Mgf);
    let awaits_table = |run: &Run| run.tables.is_empty() && !keeps_unidentified && !is_mgf(run);
    for (table, reason) in faulty_tables {
        let is_missed = match run_in_name(table, &runs) {
            Some(name) => runs[&name].tables.is_empty(),
            None => runs.values().any(awaits_table),
        };
        plan.leave_as(if is_missed { Fate::Failed } else { Fate::Unused }, table, reason.clone());
    }
    let mut spare = BTreeMap::new();
    for (name, run) in runs.into_iter().filter(|(_, run)| !run.waits) {
        spare.extend(plan.add_run(run, sources.get(&name)));
    }
    for (table, reason) in spare {
        if !plan.uses(table) {
            plan.leave(table, reason);
        }
    }
    plan.steps
}

/// How many of its files are left with this fate.
pub fn count(plan: &[Step], wanted: Fate) -> usize {
    plan.iter().filter(|step| matches!(step, Step::Leave { fate, .. } if *fate == wanted)).count()
}

fn runs_without_tables(files: &BTreeMap<PathBuf, File>) -> BTreeMap<String, Run<'_>> {
    let mut runs: BTreeMap<String, Run<'_>> = BTreeMap::new();
    for (path, file) in files {
        if let Content::Spectra(format) = file.content
            && RUN_FORMATS.contains(&format)
        {
            runs.entry(run_of(path)).or_default().spectra.push((path, format));
        }
    }
    runs
}

/// A table that has not been read and is named after no run, such as `psm.tsv`, may be of any.
fn awaited_table(files: &BTreeMap<PathBuf, File>) -> Option<&Path> {
    let spectra = files.keys().filter(|path| is_named_like_spectra(path));
    let runs = spectra.map(|path| (run_of(path), Run::default())).collect();
    let is_unread = |it: &File| matches!(it.content, Content::Unsettled | Content::Unreadable(_));
    let mut unread = files.iter().filter(|(_, file)| is_unread(file)).map(|(path, _)| &**path);
    unread.find(|path| is_named_like_a_table(path) && run_in_name(path, &runs).is_none())
}

#[derive(Default)]
struct Run<'a> {
    spectra: Vec<(&'a Path, Format)>,
    tables: Vec<(&'a Path, &'a Summary)>,
    waits: bool,
    unreadable: Option<&'a Path>,
}

impl Run<'_> {
    /// Why none of its files can be chosen.
    fn obstacle(&self, plan: &Plan<'_>, used_table: Option<&Path>) -> Option<(Fate, String)> {
        if let Some(other) = self.unreadable {
            return Some((
                Fate::Unused,
                format!("its run waits until {} can be read, or is removed", other.display()),
            ));
        }
        if !plan.is_prefiltered || self.tables.iter().any(|&(path, _)| Some(path) == used_table) {
            return None;
        }
        // Without a cut, the longer table may be the engine's raw output, or the shorter a summary.
        let has_only_decoys = |it: &Summary| it.matches > 0 && it.passing + it.rejected == 0;
        let mut tables = self.tables.iter().filter(|(_, it)| !has_only_decoys(it));
        let (one, first) = tables.next()?;
        let Some((other, second)) = tables.find(|(_, it)| it.passing != first.passing) else {
            return Some((
                Fate::Unused,
                format!(
                    "its run waits until {} has settled and been read, or is removed, since that may \
                 have its accepted matches",
                    plan.awaited_table?.display()
                ),
            ));
        };
        Some((
            Fate::Held,
            format!(
                "its run is held, since {} has {} matches and {} has {}, and --prefiltered does not say \
             which are the accepted ones. Leave only that table in the folder",
                one.display(),
                first.passing,
                other.display(),
                second.passing
            ),
        ))
    }
}

/// From what a table calls a run whose file's name is not UTF-8, to its name in `runs`.
fn latin_1_names(runs: &BTreeMap<String, Run<'_>>) -> HashMap<String, String> {
    let paths = runs.values().flat_map(|run| &run.spectra).map(|&(path, _)| path);
    let names = |path| (formats::run_stem(&formats::path_as_text(path)), run_of(path));
    paths.filter(|path| path.to_str().is_none()).map(names).collect()
}

/// The runs that a table names. One that names a single run may have been renamed along with it.
fn runs_of_table(
    path: &Path,
    summary: &Summary,
    runs: &BTreeMap<String, Run<'_>>,
    latin_1_names: &HashMap<String, String>,
) -> BTreeSet<String> {
    let named = summary.runs.iter().filter(|run| runs.contains_key(*run));
    let named_in_latin_1 = summary.runs.iter().filter_map(|run| latin_1_names.get(run));
    let mut names = BTreeSet::from_iter(named.chain(named_in_latin_1).cloned());
    if names.is_empty() && summary.runs.len() <= 1 {
        names.extend(run_in_name(path, runs));
    }
    names
}

/// `run7` in `run7.comet.txt` or `interact-run7.pep.xml`, but not in `run7_b.tsv`.
fn run_in_name(table: &Path, runs: &BTreeMap<String, Run<'_>>) -> Option<String> {
    let name = plain_name(table);
    let name = name.strip_prefix("interact-").unwrap_or(&name);
    let splits = name.rmatch_indices(['.', '_']).map(|(at, _)| name.split_at(at));
    let mut splits = splits.filter(|(_, rest)| AFTER_THE_RUN.iter().any(|it| rest.starts_with(it)));
    splits.find_map(|(run, _)| match run.is_ascii() {
        true => runs.contains_key(run).then(|| run.to_owned()),
        // A run's name keeps its capitals beyond ASCII. If two differ only in those, neither is sure.
        false => {
            let mut alike = runs.keys().filter(|name| name.to_lowercase() == run);
            alike.next().filter(|_| alike.next().is_none()).cloned()
        }
    })
}

fn missing_runs(summary: &Summary) -> String {
    match summary.runs.first() {
        Some(run) => {
            format!("none of its runs, such as \"{run}\", is here yet as mzML, mzXML or MGF")
        }
        None => "it names no run; name it after its run, as run7.tsv for run7.mzML".into(),
    }
}

struct Plan<'a> {
    files: &'a BTreeMap<PathBuf, File>,
    is_prefiltered: bool,
    keeps_unidentified: bool,
    awaited_table: Option<&'a Path>,
    steps: Vec<Step>,
}

impl Plan<'_> {
    /// Gives the tables that this run does not use, each with the reason.
    fn add_run<'a>(
        &mut self,
        mut run: Run<'a>,
        source: Option<&Candidate>,
    ) -> Vec<(&'a Path, String)> {
        let used_spectra = source.map(|source| &*source.spectra);
        let used_table = source.and_then(|source| source.identifications.as_deref());
        if let Some((fate, reason)) = run.obstacle(self, used_table) {
            run.spectra.iter().for_each(|&(path, _)| self.leave_as(fate, path, reason.clone()));
            return run.tables.iter().map(|&(path, _)| (path, reason.clone())).collect();
        }
        run.spectra.sort_by_key(|&(path, format)| {
            (Some(path) != used_spectra, RUN_FORMATS.iter().position(|&it| it == format))
        });
        // A PIN lacks the fixed modifications. Percolator's lists of decoys and peptides are shorter.
        run.tables.sort_by_key(|&(path, table)| {
            let worth = (table.passing == 0, table.confidence, table.format == "pin");
            (Some(path) != used_table, worth, Reverse(table.passing))
        });
        let Some((&(spectra, _), copies)) = run.spectra.split_first() else { return Vec::new() };
        let Some((&(table, _), spare)) = run.tables.split_first() else {
            // Sage writes each search's table over the last one.
            let files = self.files;
            let used_stamp = source.and_then(|source| source.stamps.first());
            let is_new = |path: &Path| used_stamp.is_some_and(|used| *used != files[path].stamp);
            let is_done =
                |path| used_table.is_some() && Some(path) == used_spectra && !is_new(path);
            for &(path, format) in run.spectra.iter().filter(|&&(path, _)| !is_done(path)) {
                match format {
                    _ if self.keeps_unidentified && path != spectra => {
                        self.leave(path, format!("its run is taken from {}", spectra.display()));
                    }
                    _ if self.keeps_unidentified => self.deposit(path, None),
                    Format::Mgf => self.deposit(path, None),
                    _ => self.leave(path, NO_TABLE.into()),
                }
            }
            return Vec::new();
        };
        let reason =
            format!("its run is taken from {} with {}", spectra.display(), table.display());
        copies.iter().for_each(|&(copy, _)| self.leave(copy, reason.clone()));
        self.deposit(spectra, Some(table));
        spare.iter().map(|&(path, _)| (path, reason.clone())).collect()
    }

    fn deposit(&mut self, spectra: &Path, table: Option<&Path>) {
        self.steps.push(Step::Deposit(Candidate::of(self.files, spectra, table)));
    }

    fn leave(&mut self, file: &Path, reason: String) {
        self.leave_as(Fate::Unused, file, reason);
    }

    fn leave_as(&mut self, fate: Fate, file: &Path, reason: String) {
        let stamp = self.files[file].stamp;
        self.steps.push(Step::Leave { file: file.to_owned(), stamp, reason, fate });
    }

    fn uses(&self, table: &Path) -> bool {
        let has_table = |it: &Candidate| it.identifications.as_deref() == Some(table);
        self.steps.iter().any(|step| matches!(step, Step::Deposit(it) if has_table(it)))
    }
}

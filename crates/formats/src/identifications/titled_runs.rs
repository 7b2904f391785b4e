//! The runs that are named only in titles, and which of them a file is.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use super::agreement::Agreement;
use super::row::Match;
use super::runs::{choose, run_path, stem_of};
use crate::reference::{PercolatorId, Reference, SCAN_LABELS};

/// No run's name has more, and it bounds the work for a long title.
const MAX_WORDS: usize = 32;

/// What stands before the scan in `run 7.17.17.2`, `run7 scan=17` or `mzspec:PXD1:run7:scan:17`.
pub fn run_in(title: &str) -> Option<&str> {
    let word_ends = title.match_indices(' ').map(|(end, _)| end).chain([title.len()]);
    let dotted = word_ends.map(|end| before_dotted_scan(&title[..end]));
    dotted.take(MAX_WORDS).flatten().next().or_else(|| beside_labelled_scan(title))
}

fn before_dotted_scan(name: &str) -> Option<&str> {
    let mut parts = name.strip_suffix(".dta").unwrap_or(name).rsplitn(4, '.');
    let (_charge, last, first) = (parts.next()?, parts.next()?, parts.next()?);
    parts.next().filter(|_| first.parse::<u64>().is_ok() && last.parse::<u64>().is_ok())
}

/// The other keys of a native id, such as `controllerType=0`, are no part of the run.
fn beside_labelled_scan(title: &str) -> Option<&str> {
    let (before, after) = SCAN_LABELS.iter().find_map(|label| title.split_once(label))?;
    if let Some(quoted) = before.strip_prefix("File:\"") {
        return quoted.split('"').next().filter(|run| !run.is_empty());
    }
    let before = before.strip_prefix("mzspec=").unwrap_or(before);
    let before = match before.split_once('=') {
        Some((to_first_key, _)) => to_first_key.trim_end_matches(char::is_alphabetic),
        None => before,
    };
    let before = before.trim_end_matches([' ', '.', ',', ':', ';', '_', '"']);
    // OpenMS has the m/z and the time there, and the run at the end: `500.2_61.5_scan=17_run7`.
    let is_mz_and_time = before.split_once('_').is_some_and(|(mz, time)| {
        mz.contains('.') && mz.parse::<f64>().is_ok() && time.parse::<f64>().is_ok()
    });
    let at_end = after.trim_start_matches(|it: char| it.is_ascii_digit()).strip_prefix('_');
    Some(at_end.filter(|_| is_mz_and_time).unwrap_or(before)).filter(|run| !run.is_empty())
}

pub(super) fn titled_run(row: &Match) -> Option<&str> {
    // Beside a run that the table states, `run_17_2_1` names the searched file, which may merge several runs.
    let reads_ids = row.run.is_empty();
    row.references.iter().find_map(|reference| match reference {
        Reference::Title(title) => {
            run_in(title).or_else(|| PercolatorId::parse(title).filter(|_| reads_ids)?.run)
        }
        _ => None,
    })
}

/// A USI's collection is as a folder.
fn as_path(run: &str) -> String {
    match run.strip_prefix("mzspec:") {
        Some(in_usi) => run_path(&in_usi.replacen(':', "/", 1)),
        None => run_path(run),
    }
}

/// The path of each of `runs`. `run`, `run.raw` and `PXD1/run` are one run and get the longest,
/// unless another of that name has other folders. A USI's collection differs only from another USI's.
fn paths_of(runs: HashSet<&str>) -> HashMap<&str, String> {
    let mut by_stem = HashMap::<String, Vec<(&str, String)>>::new();
    for run in runs {
        let path = as_path(run);
        by_stem.entry(stem_of(&path).to_owned()).or_default().push((run, path));
    }
    for namesakes in by_stem.values_mut() {
        namesakes.sort_by_key(|(_, path)| Reverse(path.len()));
        let longest = namesakes[0].1.clone();
        let (usis, others): (Vec<_>, Vec<_>) =
            namesakes.iter().partition(|(run, _)| run.starts_with("mzspec:"));
        let agree = |paths: &[&(&str, String)]| {
            paths.iter().all(|(_, path)| Path::new(&paths[0].1).ends_with(path))
        };
        if agree(&usis) && agree(&others) {
            namesakes.iter_mut().for_each(|(_, path)| path.clone_from(&longest));
        }
    }
    by_stem.into_values().flatten().collect()
}

/// Compares the runs in a table's titles with those in a file's.
pub(super) struct TitledRuns<'a> {
    /// As the titles write them, each with its path.
    in_table: HashMap<&'a str, String>,
    /// Those paths by their last part.
    namesakes: HashMap<String, HashSet<String>>,
    in_both: HashSet<&'a str>,
    /// Whether a title of the file has one of the table's runs, in whatever form.
    shares_a_run: bool,
    /// At most two, which is enough to tell whether the file is a single run.
    in_file: BTreeSet<String>,
    /// The table's run that the file is, as a path.
    chosen: Option<String>,
}

impl<'a> TitledRuns<'a> {
    pub fn of(rows: &'a [Match]) -> Self {
        let in_table = paths_of(rows.iter().filter_map(|row| titled_run(row)).collect());
        let mut namesakes = HashMap::<_, HashSet<_>>::new();
        for path in in_table.values() {
            namesakes.entry(stem_of(path).to_owned()).or_default().insert(path.clone());
        }
        let (in_both, in_file) = Default::default();
        Self { in_table, namesakes, in_both, shares_a_run: false, in_file, chosen: None }
    }

    pub fn add_title_of_file(&mut self, title: &str) {
        let Some(run) = run_in(title) else { return };
        self.in_both.extend(self.in_table.get_key_value(run).map(|(run, _)| *run));
        self.shares_a_run =
            self.shares_a_run || !self.in_both.is_empty() || self.alike_in_table(run).is_some();
        if self.in_file.len() < 2 && !self.in_file.contains(run) {
            self.in_file.insert(run.to_owned());
        }
    }

    /// The path of the table's run that this is another form of, if it can be no other.
    fn alike_in_table(&self, run: &str) -> Option<&String> {
        let theirs = as_path(run);
        let ours =
            self.namesakes.get(stem_of(&theirs)).filter(|it| it.len() == 1)?.iter().next()?;
        (Path::new(ours).ends_with(&theirs) || Path::new(&theirs).ends_with(ours)).then_some(ours)
    }

    /// For after the last title. The file's path may tell which run it is, or else the one run
    /// that its titles write in another way.
    pub fn choose(&mut self, file: &Path) -> Result<(), String> {
        let runs = BTreeSet::from_iter(self.in_table.values().cloned());
        let only_run = self.in_file.first().filter(|_| self.in_file.len() == 1);
        let mut names =
            [run_path(&file.to_string_lossy())].into_iter().chain(only_run.map(|run| as_path(run)));
        if let Some(name) = names.find(|name| runs.iter().any(|run| stem_of(run) == stem_of(name)))
        {
            match choose(&runs, Path::new(&name)) {
                Err(reason) if !self.shares_a_run => return Err(reason),
                chosen => self.chosen = chosen.ok().map(String::from),
            }
        }
        Ok(())
    }

    /// If the file's titles have one of the table's runs, another run's scan does not stand in for
    /// this row's. If the file has the row's run written just so, its namesakes are other runs.
    pub fn allow(&self, row: &Match, fit: Agreement) -> bool {
        titled_run(row).is_none_or(|run| match &self.chosen {
            _ if self.shares_a_run && (fit.has_run || !self.in_both.is_empty()) => {
                fit.title || fit.run || (fit.run_in_any_form && !self.in_both.contains(run))
            }
            chosen => chosen.is_none() || self.in_table.get(run) == chosen.as_ref(),
        })
    }

    /// Whether this title's run is the row's, and can be no other of the table's.
    pub fn is_same_run(&self, row: &Match, title: Option<&str>) -> bool {
        let ours = titled_run(row).and_then(|run| self.in_table.get(run));
        let theirs = title.and_then(|title| run_in(title));
        let (Some(ours), Some(theirs)) = (ours, theirs) else { return false };
        self.in_table.get(theirs).or_else(|| self.alike_in_table(theirs)) == Some(ours)
    }
}

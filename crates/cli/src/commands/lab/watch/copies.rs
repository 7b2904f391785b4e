//! Noting which files are one run in several formats, while their names still show it.

use std::collections::HashMap;
use std::path::Path;

use anyhow::ensure;

use super::folder::{Content, Folder, Stamp};
use super::pairing::Step;
use super::precursors::Precursors;
use super::source::{Source, run_of};
use super::state::State;

/// For the steps of one plan.
pub struct Copies<'a> {
    /// The files of spectra that are not noted yet, by the name of their run.
    runs: HashMap<String, Vec<(&'a Path, Stamp)>>,
    has_reloaded: bool,
}

impl<'a> Copies<'a> {
    pub fn in_folder(folder: &'a Folder) -> Self {
        let mut runs = HashMap::<_, Vec<_>>::new();
        for (path, file) in &folder.files {
            if matches!(file.content, Content::Spectra(_)) {
                runs.entry(run_of(path)).or_default().push((path.as_path(), file.stamp));
            }
        }
        Self { runs, has_reloaded: false }
    }

    /// Must succeed before the step is taken. Even a lone run that waits for its table is read,
    /// since it may be an old one under a new name.
    pub fn note(&mut self, step: &Step, state: &mut State) -> anyhow::Result<()> {
        let (file, is_left) = match step {
            Step::Leave { file, .. } => (file, true),
            Step::Deposit(candidate) => (&candidate.spectra, false),
        };
        let run = run_of(file);
        let files = self.runs.get(&run).filter(|all| all.iter().any(|(path, _)| path == file));
        let Some(files) = files.filter(|files| files.len() > 1 || is_left) else { return Ok(()) };
        if !self.has_reloaded {
            state.reload()?;
            self.has_reloaded = true;
        }
        let read = files.iter().map(|&(path, stamp)| read_unchanged(path, stamp, files.len() > 1));
        let read = read.collect::<anyhow::Result<Vec<_>>>()?;
        for (_, ours) in &read {
            let alike = read.iter().filter(|(_, theirs)| !ours.contradict(theirs));
            state.note_side_by_side(&Vec::from_iter(alike.map(|(file, _)| file.clone())))?;
        }
        self.runs.remove(&run);
        Ok(())
    }
}

/// A file that has taken the name since the folder was looked at may be another run's.
fn read_unchanged(
    path: &Path,
    stamp: Stamp,
    has_neighbours: bool,
) -> anyhow::Result<(Source, Precursors)> {
    let source = Source::of(path, None)?;
    let precursors = if has_neighbours { Precursors::of(path)? } else { Precursors::default() };
    ensure!(Stamp::of(path) == stamp, "{} has changed, and will be read again", path.display());
    Ok((source, precursors))
}

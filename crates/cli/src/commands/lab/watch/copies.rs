//! Noting which files are one run in several formats, while their names still show it.

use std::collections::HashMap;
use std::path::Path;

use anyhow::ensure;

use super::fingerprint::Fingerprint;
use super::folder::{Content, Folder, Stamp};
use super::pairing::Step;
use super::precursors::Precursors;
use super::source::{Source, run_of, spectra_in};
use super::state::State;
use crate::output::warn;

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

    /// Notes the files of the steps up to the next deposit, and saves the state once for them all.
    /// Gives each of those steps, and whether it is noted, as it must be before it is taken.
    pub fn note_next(
        &mut self,
        steps: &mut impl Iterator<Item = Step>,
        state: &mut State,
        is_late: impl Fn() -> bool,
    ) -> Vec<(Step, bool)> {
        let succeeds = |result: anyhow::Result<()>| {
            result.inspect_err(|error| warn(format_args!("error: {error:#}"))).is_ok()
        };
        let mut next = Vec::new();
        for step in steps {
            let is_noted = succeeds(self.note(&step, state));
            let is_last = !is_noted || matches!(step, Step::Deposit(_)) || is_late();
            next.push((step, is_noted));
            if is_last {
                break;
            }
        }
        let is_saved = succeeds(state.save_notes());
        Vec::from_iter(next.into_iter().map(|(step, is_noted)| (step, is_noted && is_saved)))
    }

    /// Even a lone run that waits for its table is read, since it may be an old one under a new name.
    fn note(&mut self, step: &Step, state: &mut State) -> anyhow::Result<()> {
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
        for (file, ours) in &read {
            let alike = read.iter().filter(|(_, theirs)| !ours.show_another_run_than(theirs));
            state.note_side_by_side(&Vec::from_iter(alike.map(|(file, _)| file.clone())));
            state.note_fingerprint(file, &ours.peaks);
        }
        self.runs.remove(&run);
        Ok(())
    }
}

/// What a file's spectra say about its run.
#[derive(Default)]
struct Signs {
    peaks: Fingerprint,
    precursors: Precursors,
}

impl Signs {
    fn of(path: &Path) -> anyhow::Result<Self> {
        let (mut peaks, mut precursors) = (Fingerprint::default(), Vec::new());
        for entry in spectra_in(path)? {
            let entry = entry?;
            peaks.add(&entry.spectrum);
            precursors.push((entry.scan, entry.spectrum.precursor_mz));
        }
        Ok(Self { peaks, precursors: Precursors::from_iter(precursors) })
    }

    /// The same peaks prove one run. Other peaks do not prove two, since a converter may have
    /// computed them anew, as from profiles.
    fn show_another_run_than(&self, other: &Self) -> bool {
        !self.peaks.overlaps(&other.peaks) && self.precursors.contradict(&other.precursors)
    }
}

/// A file that has taken the name since the folder was looked at may be another run's.
fn read_unchanged(
    path: &Path,
    stamp: Stamp,
    has_neighbours: bool,
) -> anyhow::Result<(Source, Signs)> {
    let source = Source::of(path, None)?;
    let signs = if has_neighbours { Signs::of(path)? } else { Signs::default() };
    ensure!(Stamp::of(path) == stamp, "{} has changed, and will be read again", path.display());
    Ok((source, signs))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::{Duration, Instant};

    use super::super::pairing::plan;
    use super::*;

    #[test]
    fn runs_that_wait_for_their_tables_are_saved_together() {
        let (place, elsewhere) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        for scan in 1..=3 {
            let run = format!(
                r#"<mzXML><scan num="{scan}" msLevel="2"><precursorMz>235.634</precursorMz>
                <peaks precision="32">Q0gAAECgAAA=</peaks></scan></mzXML>"#
            );
            fs::write(place.path().join(format!("{scan}.mzXML")), run).unwrap();
        }
        let mut folder = Folder::new(Duration::ZERO, None);
        folder.look(place.path(), Instant::now()).unwrap();
        let path = elsewhere.path().join("state");
        let mut state = State::open(path.clone()).unwrap();
        let saved_runs = || fs::read_to_string(&path).unwrap().matches(r#""run":"#).count();

        let mut steps = plan(&folder.files, &HashMap::new()).into_iter();
        let noted = Copies::in_folder(&folder).note_next(&mut steps, &mut state, || {
            assert_eq!(saved_runs(), 0, "it was saved between two runs");
            false
        });
        assert!(matches!(noted[..], [(_, true), (_, true), (_, true)]));
        assert_eq!(saved_runs(), 3);
    }

    /// Of two spectra, whose peaks are the same in each file of one `injection`.
    fn signs(injection: u32, headers: [&str; 2]) -> Signs {
        let peak = |it: u32| format!("{} {}\n", 100 + 20 * it, 1 + it * it * injection % 83);
        let peaks = String::from_iter((1..13).map(peak));
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, headers.map(|it| format!("BEGIN IONS\n{it}\n{peaks}END IONS\n")).concat())
            .unwrap();
        Signs::of(file.path()).unwrap()
    }

    const FIRST: [&str; 2] = ["SCANS=1\nPEPMASS=400", "SCANS=2\nPEPMASS=500"];

    #[test]
    fn the_same_peaks_show_one_run_whatever_the_scans_and_precursors() {
        let altered = ["SCANS=1\nPEPMASS=500.001", "SCANS=2\nPEPMASS=400.001"];
        assert!(!signs(7, FIRST).show_another_run_than(&signs(7, altered)));
        assert!(signs(7, FIRST).show_another_run_than(&signs(8, altered)));
    }

    #[test]
    fn a_copy_without_scan_numbers_stays_its_run_whatever_else_has_changed() {
        let is_other = |headers| signs(7, FIRST).show_another_run_than(&signs(8, headers));
        assert!(!is_other(["PEPMASS=400", "PEPMASS=500"]), "its peaks were computed anew");
        assert!(!is_other(["PEPMASS=500.0015", "PEPMASS=400.0012"]), "and calibrated");
        assert!(!is_other(["PEPMASS=499.5", "PEPMASS=399.5"]), "and moved to another isotope");
    }
}

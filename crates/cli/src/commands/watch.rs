//! `spectramesh watch`: deposit the files that appear in a folder.
//!
//! It polls, because instruments write to network shares, where change notices are not reliable.
//! It keeps no state on disk: after a restart it sends everything again, which adds nothing.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;

use crate::depositor::{LabChoice, Selection, announce, blames_the_file};

const LIBRARY_ENDINGS: [&str; 4] = [".mgf", ".msp", ".sptxt", ".mzspeclib.txt"];

#[derive(clap::Args)]
pub struct Arguments {
    /// Its MGF, MSP, sptxt and mzSpecLib files are deposited. So is each mzML or MGF run that has
    /// identifications beside it, as run7.mzML has in run7.mztab or run7.tsv.
    folder: PathBuf,
    /// For how long a file must stay unchanged before it counts as finished.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    settle: u64,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = arguments.lab.connect()?;
    let name = runtime.block_on(lab.deposits())?.lab;
    let look = || {
        candidates(&arguments.folder)
            .with_context(|| format!("cannot read {}", arguments.folder.display()))
    };
    look()?;
    println!("Watching {} for {name}. Stop with Ctrl-C.", arguments.folder.display());

    let mut sightings = Sightings::default();
    loop {
        let found = look().unwrap_or_else(|error| {
            eprintln!("error: {error:#}");
            Vec::new()
        });
        for candidate in
            sightings.settled(found, Instant::now(), Duration::from_secs(arguments.settle))
        {
            let Candidate { spectra, identifications, .. } = &candidate;
            match runtime.block_on(arguments.selection.deposit(
                &lab,
                spectra,
                identifications.as_deref(),
            )) {
                Ok(receipt) => announce(spectra, &receipt),
                Err(error) if blames_the_file(&error) => {
                    eprintln!("error: {error:#}\n{} is left until it changes.", spectra.display());
                }
                Err(error) => {
                    eprintln!("error: {error:#}\n{} will be tried again.", spectra.display());
                    break;
                }
            }
            sightings.finish(&candidate);
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// What would make one deposit. A file that has changed is another candidate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Candidate {
    spectra: PathBuf,
    identifications: Option<PathBuf>,
    /// Each file's length and time of change.
    stamps: Vec<(u64, SystemTime)>,
}

/// In order of name. Hidden files, and runs that still lack identifications, are passed over.
fn candidates(folder: &Path) -> std::io::Result<Vec<Candidate>> {
    let mut files = BTreeMap::new();
    for entry in folder.read_dir()? {
        let path = entry?.path();
        // It may have been renamed since it was listed.
        if let Some(metadata) = path.metadata().ok().filter(|metadata| metadata.is_file()) {
            files.insert(path, (metadata.len(), metadata.modified()?));
        }
    }
    let plain_name = |path: &Path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        name.trim_end_matches(".gz").to_owned()
    };
    let by_name: HashMap<_, _> = files.keys().map(|path| (plain_name(path), path)).collect();
    let candidate = |path: &PathBuf| {
        let name = plain_name(path);
        let run = name.strip_suffix(".mzml").or(name.strip_suffix(".mgf"));
        let table = run.and_then(|run| {
            ["mztab", "tsv"].iter().find_map(|end| by_name.get(&format!("{run}.{end}")).copied())
        });
        let is_library = LIBRARY_ENDINGS.iter().any(|ending| name.ends_with(ending));
        (!name.starts_with('.') && (is_library || table.is_some())).then(|| Candidate {
            spectra: path.clone(),
            identifications: table.cloned(),
            stamps: [path].into_iter().chain(table).map(|file| files[file]).collect(),
        })
    };
    Ok(files.keys().filter_map(candidate).collect())
}

/// When each candidate in the folder was first seen, or `None` once it has been dealt with.
#[derive(Default)]
struct Sightings(HashMap<Candidate, Option<Instant>>);

impl Sightings {
    fn settled(
        &mut self,
        mut found: Vec<Candidate>,
        now: Instant,
        settle: Duration,
    ) -> Vec<Candidate> {
        let since = |candidate: &Candidate| self.0.get(candidate).copied().unwrap_or(Some(now));
        self.0 = found.iter().map(|candidate| (candidate.clone(), since(candidate))).collect();
        found.retain(|candidate| self.0[candidate].is_some_and(|since| now - since >= settle));
        found
    }

    fn finish(&mut self, candidate: &Candidate) {
        self.0.insert(candidate.clone(), None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_waits_for_its_identifications_and_strays_are_passed_over() {
        let folder = tempfile::tempdir().unwrap();
        for name in ["a.MSP.gz", "b.mzML", "b.mzTab", "c.mzML", ".d.mgf", "e.mgf.part", "f.tsv"] {
            std::fs::write(folder.path().join(name), "").unwrap();
        }
        let found = candidates(folder.path()).unwrap();
        let found: Vec<_> =
            found.into_iter().map(|each| (each.spectra, each.identifications)).collect();
        let path = |name| folder.path().join(name);
        assert_eq!(found, [(path("a.MSP.gz"), None), (path("b.mzML"), Some(path("b.mzTab")))]);
    }

    #[test]
    fn a_file_is_offered_once_it_stops_growing_and_until_it_is_dealt_with() {
        let of_length = |length| Candidate {
            spectra: "a.mgf".into(),
            identifications: None,
            stamps: vec![(length, SystemTime::UNIX_EPOCH)],
        };
        let (start, settle) = (Instant::now(), Duration::from_secs(10));
        let mut sightings = Sightings::default();
        let offered = |sightings: &mut Sightings, length, second| {
            !sightings
                .settled(vec![of_length(length)], start + Duration::from_secs(second), settle)
                .is_empty()
        };
        let offers = [(1, 0), (2, 9), (2, 18), (2, 19), (2, 20)]
            .map(|(length, at)| offered(&mut sightings, length, at));
        assert_eq!(offers, [false, false, false, true, true]);
        sightings.finish(&of_length(2));
        assert!(!offered(&mut sightings, 2, 60));
    }
}

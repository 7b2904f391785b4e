//! `spectramesh watch`: deposit the files that appear in a folder.
//!
//! It polls, because instruments write to network shares, where change notices are not reliable.
//! It keeps no state on disk: after a restart it sends everything again, which adds nothing.

mod folder;
mod pairing;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use client::report::printable;

use self::folder::Folder;
use self::pairing::{Candidate, Step};
use crate::depositor::{LabChoice, Selection, announce, blames_the_file};

#[derive(clap::Args)]
pub struct Arguments {
    /// Its MGF, MSP, sptxt, mzSpecLib and blib libraries are deposited. So is each mzML, mzXML or
    /// MGF run that has a search engine's identifications beside it. Every other file is named.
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
    let Arguments { folder: path, settle, selection, lab } = arguments;
    let max_q = selection.max_q()?;
    let (runtime, lab) = lab.connect()?;
    let name = runtime.block_on(lab.deposits())?.lab;
    let mut folder = Folder::new(Duration::from_secs(settle), max_q);
    let look = |folder: &mut Folder| {
        folder
            .look(&path, Instant::now())
            .with_context(|| format!("cannot read {}", path.display()))
    };
    look(&mut folder)?;
    println!("Watching {} for {name}. Stop with Ctrl-C.", path.display());

    let mut history = History::default();
    loop {
        for step in history.news(pairing::plan(&folder.files, &history.sources)) {
            match &step {
                Step::Leave { file, reason, .. } => {
                    println!("{}", printable(&format!("{} is left: {reason}", file.display())));
                }
                Step::Deposit(candidate @ Candidate { spectra, identifications, .. }) => {
                    let table = identifications.as_deref();
                    match runtime.block_on(selection.deposit(&lab, spectra, table)) {
                        Ok(receipt) => {
                            announce(spectra, &receipt);
                            history.sources.insert(run_of(spectra), candidate.clone());
                        }
                        Err(error) if blames_the_file(&error) => {
                            let file = spectra.display();
                            eprintln!(
                                "error: {error:#}\n{file} is left until it changes. Correct the \
                                 file, and it will be tried again."
                            );
                        }
                        Err(error) => {
                            let file = spectra.display();
                            eprintln!("error: {error:#}\n{file} will be tried again.");
                            break;
                        }
                    }
                }
            }
            history.done.insert(step);
        }
        std::thread::sleep(Duration::from_secs(1));
        if let Err(error) = look(&mut folder) {
            eprintln!("error: {error:#}");
        }
    }
}

fn run_of(spectra: &Path) -> String {
    formats::run_stem(&spectra.to_string_lossy())
}

#[derive(Default)]
struct History {
    /// A step holds its files' stamps, so it is taken again when they change.
    done: HashSet<Step>,
    /// The files from which each run was deposited.
    sources: HashMap<String, Candidate>,
}

impl History {
    fn news(&mut self, mut plan: Vec<Step>) -> Vec<Step> {
        let current: HashSet<&Step> = plan.iter().collect();
        self.done.retain(|step| current.contains(step));
        plan.retain(|step| !self.done.contains(step));
        plan
    }
}

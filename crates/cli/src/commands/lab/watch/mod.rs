//! `spectramesh lab watch`: deposit the files that appear in a folder.
//!
//! It polls, because instruments write to network shares, where change notices are not reliable.
//! After a restart it sends everything again, which adds nothing, but for runs that were withdrawn.

mod folder;
mod pairing;
mod state;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use api::DepositReceipt;
use client::Lab;
use client::report::printable;

use self::folder::Folder;
use self::pairing::{Candidate, Step};
use self::state::{FILE_PREFIX, RunIdentity, State};
use crate::depositor::{LabChoice, Selection, announce, blames_the_file};

const WITHDRAWN: &str = "a deposit of a run with this name or these bytes was withdrawn. To \
                         publish it all the same, use `spectramesh deposit`.";

#[derive(clap::Args)]
pub struct Arguments {
    /// Its MGF, MSP, sptxt, mzSpecLib and blib libraries are deposited. So is each mzML, mzXML or
    /// MGF run that has a search engine's identifications beside it. Every other file is named.
    folder: PathBuf,
    /// For how long a file must stay unchanged before it counts as finished.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    settle: u64,
    /// Where to remember what was deposited, so that a withdrawn run is not deposited again; by
    /// default a hidden file in FOLDER.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { folder: path, settle, state, selection, lab } = arguments;
    let max_q = selection.max_q()?;
    let (runtime, lab) = lab.connect()?;
    let list = runtime.block_on(lab.deposits())?;
    let name = printable(&list.lab);
    let mut folder = Folder::new(Duration::from_secs(settle), max_q);
    let look = |folder: &mut Folder| {
        folder
            .look(&path, Instant::now())
            .with_context(|| format!("cannot read {}", path.display()))
    };
    look(&mut folder)?;
    let mut state =
        State::open(state.unwrap_or_else(|| path.join(format!("{FILE_PREFIX}{name}"))))?;
    state.note_withdrawals(&list)?;
    println!("Watching {} for {name}. Stop with Ctrl-C.", path.display());

    let mut history = History::default();
    loop {
        for step in history.news(pairing::plan(&folder.files, &history.sources)) {
            match &step {
                Step::Leave { file, reason, .. } => {
                    println!("{}", printable(&format!("{} is left: {reason}", file.display())));
                }
                Step::Deposit(candidate) => {
                    let (spectra, file) = (&candidate.spectra, candidate.spectra.display());
                    match runtime.block_on(deposit(candidate, &selection, &lab, &mut state)) {
                        Ok(receipt) => {
                            match receipt {
                                Some(receipt) => announce(spectra, &receipt),
                                None => println!("{file} is left: {WITHDRAWN}"),
                            }
                            history.sources.insert(run_of(spectra), candidate.clone());
                        }
                        Err(Failure::OfTheFile(error)) => eprintln!(
                            "error: {error:#}\n{file} is left until it changes. Correct the file, \
                             and it will be tried again."
                        ),
                        Err(Failure::Passing(error)) => {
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

enum Failure {
    OfTheFile(anyhow::Error),
    /// Of the lab or of the state's file, so the same step is taken again.
    Passing(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        if blames_the_file(&error) { Self::OfTheFile(error) } else { Self::Passing(error) }
    }
}

/// Gives no receipt, and sends nothing, if an earlier deposit of the run was withdrawn.
async fn deposit(
    Candidate { spectra, identifications, .. }: &Candidate,
    selection: &Selection,
    lab: &Lab,
    state: &mut State,
) -> Result<Option<DepositReceipt>, Failure> {
    let run = RunIdentity::of(spectra)?;
    let prepared = selection.prepare(spectra, identifications.as_deref())?;
    let digest = state::digest_of(spectra, &prepared.file)?;
    // The very same bytes need no check, because the lab would refuse them.
    if state.was_sent_otherwise(&run, &digest) {
        let list =
            lab.confirmed_deposits().await.map_err(|error| Failure::Passing(error.into()))?;
        state.note_withdrawals(&list).map_err(Failure::Passing)?;
    }
    state.note_sending(&run, &digest).map_err(Failure::Passing)?;
    if state.is_withdrawn(&run) {
        return Ok(None);
    }
    Ok(Some(prepared.send(lab).await?))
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

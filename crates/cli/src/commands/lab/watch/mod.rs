//! `spectramesh lab watch`: deposit the files that appear in a folder.
//!
//! It polls, because instruments write to network shares, where change notices are not reliable.
//! After a restart it sends everything again, which adds nothing, but for runs that were withdrawn.

mod agenda;
mod copies;
mod fingerprint;
mod folder;
mod pairing;
mod precursors;
mod sending;
mod source;
mod state;

use std::collections::HashMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use api::DepositList;
use client::Lab;
use client::report::printable;
use tokio::runtime::Runtime;

use self::agenda::Agenda;
use self::copies::Copies;
use self::folder::Folder;
use self::pairing::{Candidate, Step};
use self::sending::{Failure, Outcome};
use self::source::run_of;
use self::state::{Earlier, FILE_PREFIX, State};
use crate::depositor::{LabChoice, Selection, describe};
use crate::output::{say, warn};

/// The pause between two looks at the folder, and for how long the plan of one look is followed.
const POLL: Duration = Duration::from_secs(1);
const TO_PUBLISH: &str = "To publish it all the same, use `spectramesh deposit`.";

#[derive(clap::Args)]
pub struct Arguments {
    /// Its MGF, MSP, sptxt, mzSpecLib and blib libraries are deposited. So is each mzML, mzXML or
    /// MGF run that has a search engine's identifications beside it. Every other file is named.
    folder: PathBuf,
    /// For how long a file must stay unchanged before it counts as finished.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    settle: u64,
    /// Where to remember what was deposited, so that no run is deposited twice or after it was
    /// withdrawn; by default a hidden file in FOLDER.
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
    let list = runtime.block_on(await_lab(&lab))?;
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
    say(format_args!("Watching {} for {name}. Stop with Ctrl-C.", path.display()));

    let (agenda, sources) = Default::default();
    let mut watcher = Watcher { runtime, lab, selection, state, agenda, sources };
    loop {
        if watcher.follow_plan(&folder) {
            std::thread::sleep(POLL);
        }
        if let Err(error) = look(&mut folder) {
            warn(format_args!("error: {error:#}"));
        }
    }
}

/// After a power cut, the lab may well start later than this command. A wrong token still ends it.
async fn await_lab(lab: &Lab) -> Result<DepositList, client::Error> {
    loop {
        match lab.deposits().await {
            Err(client::Error::GaveUp { last, .. }) => {
                warn(format_args!("still waiting for the lab: {last}"));
                tokio::time::sleep(POLL).await;
            }
            answered => return answered,
        }
    }
}

struct Watcher {
    runtime: Runtime,
    lab: Lab,
    selection: Selection,
    state: State,
    agenda: Agenda,
    /// The files from which each run was deposited.
    sources: HashMap<String, Candidate>,
}

impl Watcher {
    /// Returns whether to pause before the next look, which it need not if the plan has grown old.
    fn follow_plan(&mut self, folder: &Folder) -> bool {
        let plan = pairing::plan(&folder.files, &self.sources);
        let planned_at = Instant::now();
        let mut copies = Copies::in_folder(folder);
        let is_old = || planned_at.elapsed() > POLL;
        let mut steps = self.agenda.due(plan, planned_at).into_iter().peekable();
        while steps.peek().is_some() {
            for (step, is_noted) in copies.note_next(&mut steps, &mut self.state, is_old) {
                let is_dealt_with = match &step {
                    Step::Leave { file, reason, .. } => {
                        say(printable(&format!("{} is left: {reason}", file.display())));
                        is_noted
                    }
                    Step::Deposit(candidate) => is_noted && self.deposit(candidate, folder),
                };
                if !is_dealt_with {
                    self.agenda.postpone(step, Instant::now());
                    return true;
                }
                self.agenda.finish(step);
            }
            if is_old() {
                return false;
            }
        }
        true
    }

    /// Returns whether the candidate is dealt with.
    fn deposit(&mut self, candidate: &Candidate, folder: &Folder) -> bool {
        let outcome = self.send(candidate);
        if !matches!(outcome, Ok(Outcome::Repeated(Earlier::Unanswered))) {
            return self.report(candidate, outcome);
        }
        // Only sending the earlier files again can settle whether the lab has the run.
        let mut others = pairing::all_candidates(&folder.files, &run_of(&candidate.spectra));
        others.retain(|other| other != candidate);
        let unanswered = match sending::unanswered(others, &self.state) {
            Ok(unanswered) if unanswered.is_empty() => return self.report(candidate, outcome),
            Ok(unanswered) => unanswered,
            Err(failure) => return self.report(candidate, Err(failure)),
        };
        for earlier in unanswered {
            match self.send(&earlier) {
                // The candidate's own outcome says all that matters of these.
                Ok(Outcome::Repeated(_)) | Err(Failure::OfTheFile(_)) => {}
                outcome => {
                    if !self.report(&earlier, outcome) {
                        return false;
                    }
                    self.agenda.finish(Step::Deposit(earlier));
                }
            }
        }
        let outcome = self.send(candidate);
        self.report(candidate, outcome)
    }

    fn send(&mut self, candidate: &Candidate) -> Result<Outcome, Failure> {
        let sending = sending::deposit(candidate, &self.selection, &self.lab, &mut self.state);
        self.runtime.block_on(sending)
    }

    /// Says how it went, and returns whether the candidate is dealt with.
    fn report(&mut self, candidate: &Candidate, outcome: Result<Outcome, Failure>) -> bool {
        let (spectra, file) = (&candidate.spectra, candidate.spectra.display());
        match outcome {
            Ok(Outcome::Saved(receipt)) => {
                say(describe(spectra, &receipt));
                self.sources.insert(run_of(spectra), candidate.clone());
            }
            Ok(Outcome::Withdrawn) => say(format_args!(
                "{file} is left: a deposit of a run with this name or these spectra was withdrawn \
                 or retired. {TO_PUBLISH}"
            )),
            Ok(Outcome::Forgotten) => say(format_args!(
                "{file} is left: the lab has forgotten a deposit of this run, as after going back \
                 to a backup, so it may have been withdrawn. {TO_PUBLISH}"
            )),
            Ok(Outcome::Repeated(Earlier::Saved(number))) => say(format_args!(
                "{file} is left: its run is deposit {number} already, which was made with other \
                 files or flags. {TO_PUBLISH}"
            )),
            Ok(Outcome::Repeated(Earlier::Unanswered)) => say(format_args!(
                "{file} is left: its run was sent with other files or flags and got no answer, so \
                 the lab may yet save that. Go back to those, and it is sent again. {TO_PUBLISH}"
            )),
            Ok(Outcome::Changed) => return false,
            Err(Failure::OfTheFile(error)) => warn(format_args!(
                "error: {error:#}\n{file} is left until it changes. Correct the file, and it will \
                 be tried again."
            )),
            Err(Failure::Passing(error)) => {
                warn(format_args!("error: {error:#}\n{file} will be tried again."));
                return false;
            }
        }
        true
    }
}

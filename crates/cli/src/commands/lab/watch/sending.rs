//! Depositing one run: whole, only once, and not after it was withdrawn.

use std::io::{self, Seek};

use anyhow::Context;
use api::DepositReceipt;
use client::Lab;

use super::fingerprint::Fingerprint;
use super::pairing::Candidate;
use super::source::{Digest, Source};
use super::state::{Earlier, State};
use crate::depositor::{Prepared, Selection, blames_the_file, is_of_disk};

pub enum Outcome {
    Saved(DepositReceipt),
    /// An earlier deposit of the run was withdrawn.
    Withdrawn,
    /// The lab no longer lists an earlier deposit of the run, so that may have been withdrawn.
    Forgotten,
    Repeated(Earlier),
    /// One of its files is being written again.
    Changed,
}

pub enum Failure {
    OfTheFile(anyhow::Error),
    /// Of the lab or of this machine, so the same step is taken again.
    Passing(anyhow::Error),
}

impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        match blames_the_file(&error) && !is_of_disk(&error) {
            true => Self::OfTheFile(error),
            false => Self::Passing(error),
        }
    }
}

pub async fn deposit(
    candidate: &Candidate,
    selection: &Selection,
    lab: &Lab,
    state: &mut State,
) -> Result<Outcome, Failure> {
    let read = candidate.is_unchanged().then(|| read(candidate, selection));
    let Some(read) = read.filter(|_| candidate.is_unchanged()) else {
        return Ok(Outcome::Changed);
    };
    let (run, fingerprint, prepared) = read?;
    let digest = prepared.digest()?;
    state.reload().map_err(Failure::Passing)?;
    state.note_fingerprint(&run, &fingerprint);
    let (mut earlier, mut is_forgotten) = (None, false);
    // The very same bytes need no other check, so long as the lab still knows them.
    if state.was_sent_otherwise(&run, &digest) || seems_forgotten(&run, &digest, lab, state).await?
    {
        let list =
            lab.confirmed_deposits().await.map_err(|error| Failure::Passing(error.into()))?;
        state.note_withdrawals(&list).map_err(Failure::Passing)?;
        earlier = state.deposited_otherwise(&run, &digest, &list);
        is_forgotten = state.is_forgotten(&run, &digest, &list);
    }
    state.note_sending(&run, &digest).map_err(Failure::Passing)?;
    Ok(match earlier {
        _ if state.is_withdrawn(&run) => Outcome::Withdrawn,
        Some(earlier) => Outcome::Repeated(earlier),
        None if is_forgotten => Outcome::Forgotten,
        None => Outcome::Saved(send(prepared, &digest, lab, state).await?),
    })
}

/// Each start asks this for every run, so it takes one node's word, which needs no directory.
async fn seems_forgotten(
    run: &Source,
    digest: &Digest,
    lab: &Lab,
    state: &State,
) -> Result<bool, Failure> {
    if !state.was_saved(run) {
        return Ok(false);
    }
    let list = lab.deposits().await.map_err(|error| Failure::Passing(error.into()))?;
    Ok(state.is_forgotten(run, digest, &list))
}

/// Those of the candidates that were sent, and have had no answer.
pub fn unanswered(candidates: Vec<Candidate>, state: &State) -> Result<Vec<Candidate>, Failure> {
    let mut unanswered = Vec::new();
    for candidate in candidates {
        let files = Source::of(&candidate.spectra, candidate.identifications.as_deref());
        if state.awaits_answer(&files.map_err(Failure::Passing)?) {
            unanswered.push(candidate);
        }
    }
    Ok(unanswered)
}

async fn send(
    prepared: Prepared,
    digest: &Digest,
    lab: &Lab,
    state: &mut State,
) -> Result<DepositReceipt, Failure> {
    state.note_unanswered(digest, true).map_err(Failure::Passing)?;
    let answer = prepared.send(lab, &Default::default()).await.map_err(Failure::from);
    if let Ok(receipt) = &answer {
        state.note_saved(&receipt.lab, digest);
    }
    if !matches!(answer, Err(Failure::Passing(_))) {
        state.note_unanswered(digest, false).map_err(Failure::Passing)?;
    }
    answer
}

/// Nothing is read from the folder after this, however long the lab makes the upload wait.
fn read(
    candidate: &Candidate,
    selection: &Selection,
) -> anyhow::Result<(Source, Fingerprint, Prepared)> {
    let (spectra, table) = (&candidate.spectra, candidate.identifications.as_deref());
    let mut prepared = selection.prepare(spectra, table)?;
    // A run with a table has been rewritten into a temporary file already.
    if table.is_none() {
        let file = &mut prepared.file;
        let mut copy = || {
            let mut copy = tempfile::tempfile()?;
            io::copy(file, &mut copy)?;
            copy.rewind().map(|()| copy)
        };
        *file = copy().with_context(|| {
            format!("cannot copy {} to the folder that TMPDIR names", spectra.display())
        })?;
    }
    Ok((Source::of(spectra, table)?, Fingerprint::of(spectra)?, prepared))
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::time::{Duration, Instant};

    use clap::{Args, FromArgMatches};

    use super::super::folder::Folder;
    use super::super::pairing::{Step, plan};
    use super::*;

    #[tokio::test]
    async fn a_file_that_has_changed_since_the_plan_was_made_is_not_sent() {
        let place = tempfile::tempdir().unwrap();
        let path = place.path().join("a.mgf");
        std::fs::write(&path, "BEGIN IONS\nEND IONS\n".repeat(2)).unwrap();
        let mut folder = Folder::new(Duration::ZERO, None);
        folder.look(place.path(), Instant::now()).unwrap();
        let [Step::Deposit(candidate)] = &plan(&folder.files, &HashMap::new())[..] else {
            panic!()
        };
        std::fs::write(&path, "BEGIN IONS\nEND IONS\n").unwrap();

        let no_flags = Selection::augment_args(clap::Command::new("watch")).get_matches_from([""]);
        let selection = Selection::from_arg_matches(&no_flags).unwrap();
        let mut nobody = client::Credentials::new(vec!["http://127.0.0.1:1".to_owned()], "token");
        nobody.time_limit = Duration::ZERO;
        let mut state = State::open(place.path().join("state")).unwrap();
        let outcome = deposit(candidate, &selection, &Lab::new(nobody).unwrap(), &mut state).await;
        assert!(matches!(outcome, Ok(Outcome::Changed)));
    }
}

//! Numbers the files that the node [has an order to adopt](super::unnumbered). A curator gives that
//! order, or a generator for its deposits.

use std::collections::VecDeque;
use std::time::Instant;

use directory::NewDeposit;

use super::inventory::Inventory;
use super::marks::{Mark, name_with_link};
use super::protocol::{Action, DescribeReason, FileDescription};
use super::refusal::Refusal;
use super::requests::commit::Commit;
use super::services::Services;
use super::submission::Submission;
use super::turn::{RETRY, Turn};

#[derive(Default)]
pub struct Adopter {
    is_describing: bool,
    /// In the order in which they should be numbered, so the first holds up the others.
    queue: VecDeque<NewDeposit>,
    /// Of the first in the queue.
    pub commit: Option<Commit>,
    pause_until: Option<Instant>,
    is_open: bool,
}

impl Adopter {
    /// Whether the order with which the node started has been carried out. New deposits wait for
    /// that, since a prefilled index expects its deposits to get the first numbers.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn step(&mut self, services: &mut Services, turn: &mut Turn) {
        if self.is_describing || !self.work_off_queue(services, turn) {
            return;
        }
        let to_adopt = services.inventory.unnumbered.to_adopt();
        self.is_open |= to_adopt.is_empty();
        if !to_adopt.is_empty() && !self.is_pausing(turn) {
            self.is_describing = true;
            turn.act(Action::Describe(
                DescribeReason::Adopting,
                to_adopt.iter().copied().collect(),
            ));
        }
    }

    pub fn on_described(
        &mut self,
        mut files: Vec<FileDescription>,
        inventory: &mut Inventory,
        turn: &Turn,
    ) {
        assert!(std::mem::take(&mut self.is_describing), "only what was asked for is described");
        if files.is_empty() && !inventory.unnumbered.to_adopt().is_empty() {
            self.fail(Refusal::Unreadable, inventory, turn);
        }
        inventory.sort_for_recording(&mut files);
        self.queue.extend(files.into_iter().map(|file| file.deposit));
    }

    fn is_pausing(&self, turn: &mut Turn) -> bool {
        self.pause_until.is_some_and(|time| !turn.has_reached(time))
    }

    /// Says whether the queue is empty.
    fn work_off_queue(&mut self, services: &mut Services, turn: &mut Turn) -> bool {
        while let Some(first) = self.queue.front() {
            if !services.inventory.unnumbered.to_adopt().contains(&first.digest) {
                self.commit = None;
                self.queue.pop_front();
                continue;
            }
            if self.is_pausing(turn) {
                return false;
            }
            let digest = first.digest;
            let commit = self.commit.get_or_insert_with(|| commit_of(first, &services.inventory));
            match commit.step(services, turn) {
                Some(Err(Refusal::Outdated)) => self.commit = None,
                None => return false,
                Some(Ok(deposit)) => tracing::info!(deposit, "adopted a file"),
                Some(Err(refusal))
                    if services.inventory.unnumbered.to_adopt().contains(&digest) =>
                {
                    self.fail(refusal, &mut services.inventory, turn)
                }
                Some(Err(refusal)) => tracing::warn!(%refusal, "a file stays set aside"),
            }
        }
        true
    }

    fn fail(&mut self, refusal: Refusal, inventory: &mut Inventory, turn: &Turn) {
        if inventory.unnumbered.failure.as_ref().is_none_or(|(last, _)| *last != refusal) {
            tracing::warn!(%refusal, "cannot adopt a file yet");
        }
        // The file for which that number is kept must be let in.
        self.is_open |= matches!(&refusal, Refusal::Directory(it) if it.is_for_lost_number());
        inventory.unnumbered.note_failure(refusal);
        (self.commit, self.pause_until) = (None, Some(turn.after(RETRY)));
    }
}

fn commit_of(file: &NewDeposit, inventory: &Inventory) -> Commit {
    // Under the number that it has lost, it may have withdrawn what it replaces.
    let name = name_with_link(&file.digest, file.reading.provenance.replaces);
    let revives = inventory.ledger().marks().has(Mark::Displaced(name));
    let mut submission = Submission { revives, ..Submission::of(file.clone()) };
    if let Some(terms) = inventory.unnumbered.terms_of(&file.digest) {
        submission.removals = Some(terms.removals);
        submission.proviso.open.clone_from(&terms.open);
    }
    Commit::new(submission, false)
}

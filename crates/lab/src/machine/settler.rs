//! Finishes the deposits that are on this disk and have no known record: those that an earlier run
//! left, and those whose request gave up, here or at a peer.

use std::collections::VecDeque;
use std::time::Instant;

use directory::NewDeposit;

use super::inventory::Inventory;
use super::protocol::{Action, DescribeReason, FileDescription};
use super::requests::commit::Commit;
use super::services::Services;
use super::turn::{RETRY, Turn};

#[derive(Default)]
pub struct Settler {
    is_describing: bool,
    /// In the order in which they should be numbered. What stops one would stop the next.
    queue: VecDeque<NewDeposit>,
    /// Of the first in the queue.
    pub commit: Option<Commit>,
    pause_until: Option<Instant>,
    has_begun: bool,
    is_open: bool,
}

impl Settler {
    /// Whether what earlier runs left has been settled. New deposits wait for that, since a
    /// prefilled index expects its deposits to get the first numbers.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn step(&mut self, services: &mut Services, turn: &mut Turn) {
        if self.is_describing || !self.work_off_queue(services, turn) {
            return;
        }
        self.is_open |= self.has_begun;
        let uncommitted = services.inventory.uncommitted();
        let due = uncommitted.iter().filter(|(_, due)| turn.has_reached(**due));
        let due = Vec::from_iter(due.map(|(digest, _)| *digest));
        (self.has_begun, self.is_open) = (true, self.is_open || due.is_empty());
        if !due.is_empty() && !self.is_pausing(turn) {
            self.is_describing = true;
            turn.act(Action::Describe(DescribeReason::Settling, due));
        }
    }

    pub fn on_described(
        &mut self,
        mut files: Vec<FileDescription>,
        inventory: &Inventory,
        turn: &Turn,
    ) {
        assert!(std::mem::take(&mut self.is_describing), "only what was asked for is described");
        inventory.sort_for_recording(&mut files);
        // A file that cannot be read is still due, and must not be tried without a pause.
        self.pause_until = files.is_empty().then(|| turn.after(RETRY));
        self.queue = files.into_iter().map(|file| file.deposit).collect();
    }

    fn is_pausing(&self, turn: &mut Turn) -> bool {
        self.pause_until.is_some_and(|time| !turn.has_reached(time))
    }

    /// Says whether the queue is empty.
    fn work_off_queue(&mut self, services: &mut Services, turn: &mut Turn) -> bool {
        while let Some(first) = self.queue.front() {
            if services.inventory.uncommitted().contains_key(&first.digest) {
                if self.is_pausing(turn) {
                    return false;
                }
                let commit = self.commit.get_or_insert_with(|| Commit::new(first.clone(), false));
                match commit.step(services, turn) {
                    None => return false,
                    Some(Ok(deposit)) => tracing::info!(deposit, "settled a deposit"),
                    Some(Err(refusal)) => {
                        let digest = library::hex(&first.digest);
                        tracing::warn!(digest, %refusal, "a deposit stays unsettled");
                        (self.commit, self.pause_until) = (None, Some(turn.after(RETRY)));
                        continue;
                    }
                }
            }
            self.commit = None;
            self.queue.pop_front();
        }
        true
    }
}

//! Erases files that are [set aside](super::set_aside), and leaves their digests free.

use std::time::Instant;

use library::Digest;

use super::protocol::Action;
use super::rounds::Ticket;
use super::services::Services;
use super::turn::{RETRY, Turn};

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// A file's record may be on its way, and only the end of its link keeps that from being searched.
    SavingMarks(Ticket),
    Erasing,
    Pausing(Instant),
}

#[derive(Default)]
pub struct Discarder {
    files: Vec<Digest>,
    stage: Stage,
}

impl Discarder {
    /// Only while it is idle.
    pub fn add(&mut self, digest: Digest) {
        self.files.push(digest);
    }

    pub fn has(&self, digest: &Digest) -> bool {
        self.files.contains(digest)
    }

    /// Says whether it is idle. A file that it has not erased is still set aside.
    pub fn step(&mut self, services: &mut Services, turn: &mut Turn) -> bool {
        let Services { inventory, saver, .. } = services;
        loop {
            self.stage = match self.stage {
                Stage::Idle if self.files.is_empty() => return true,
                Stage::Idle => Stage::SavingMarks(saver.ticket(inventory.ledger())),
                Stage::SavingMarks(ticket) => match saver.outcome(ticket) {
                    None => return false,
                    Some(false) => self.give_up(turn),
                    Some(true) => {
                        self.files.retain(|it| inventory.unnumbered.set_aside().contains(it));
                        if self.files.is_empty() {
                            Stage::Idle
                        } else {
                            inventory.unnumbered.erasing = self.files.clone();
                            turn.act(Action::Discard(self.files.clone()));
                            Stage::Erasing
                        }
                    }
                },
                Stage::Pausing(until) if turn.has_reached(until) => Stage::Idle,
                Stage::Erasing | Stage::Pausing(_) => return false,
            };
        }
    }

    pub fn on_discarded(&mut self, outcome: Result<(), String>, turn: &Turn) {
        if let Err(reason) = outcome {
            tracing::error!(reason, "cannot erase an unfinished upload");
            self.stage = self.give_up(turn);
        } else {
            tracing::info!(files = self.files.len(), "erased unfinished uploads");
            *self = Discarder::default();
        }
    }

    fn give_up(&mut self, turn: &Turn) -> Stage {
        self.files.clear();
        Stage::Pausing(turn.after(RETRY))
    }
}

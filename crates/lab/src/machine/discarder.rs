//! Erases the files whose [fate](super::lines::Fate) that is.
//!
//! A revival at a node of 0.3.0 looks the same, and that node may count on this copy for its receipt.
//! So a file stays until each such peer has said that it is saving nothing.

use std::time::{Duration, Instant};

use library::Digest;

use super::line_marks::LineMark;
use super::protocol::Action;
use super::rounds::Ticket;
use super::services::Services;
use super::turn::{RETRY, Turn};

const PEERS_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_PEERS_AGAIN_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// A file's record may be on its way, and only the mark of its line keeps that from being published.
    SavingMarks(Ticket),
    HearingPeers(Ticket, Instant),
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

    /// Says whether it is idle. A file that it has not erased is still due to be settled.
    pub fn step(&mut self, services: &mut Services, turn: &mut Turn) -> bool {
        let Services { inventory, saver, peers, .. } = services;
        loop {
            self.stage = match self.stage {
                Stage::Idle if self.files.is_empty() => return true,
                Stage::Idle => Stage::SavingMarks(saver.ticket(inventory.ledger())),
                Stage::SavingMarks(ticket) => match saver.outcome(ticket) {
                    None => return false,
                    Some(false) => self.give_up(turn),
                    Some(true) => Stage::HearingPeers(peers.ask_all(), turn.after(PEERS_TIMEOUT)),
                },
                Stage::HearingPeers(ticket, deadline) => {
                    if peers.is_one_of_030_unsettled(ticket, true)
                        && peers.is_any_awaited(ticket)
                        && !turn.has_reached(deadline)
                    {
                        return false;
                    }
                    self.files.retain(|&digest| {
                        let meant = LineMark::Meant(digest, Default::default());
                        let is_from_030 = !inventory.ledger().has_mark_like(meant);
                        let stays = peers.is_one_of_030_unsettled(ticket, is_from_030);
                        if stays {
                            inventory.put_aside(digest, turn.after(ASK_PEERS_AGAIN_AFTER), turn);
                        }
                        !stays && inventory.ledger().number_of(&digest).is_none()
                    });
                    if self.files.is_empty() {
                        Stage::Idle
                    } else {
                        turn.act(Action::Discard(self.files.clone()));
                        Stage::Erasing
                    }
                }
                Stage::Pausing(until) if turn.has_reached(until) => Stage::Idle,
                Stage::Erasing | Stage::Pausing(_) => return false,
            };
        }
    }

    pub fn on_discarded(&mut self, outcome: Result<(), String>, turn: &Turn) {
        if let Err(reason) = outcome {
            tracing::error!(reason, "cannot erase an unfinished replacement");
            self.stage = self.give_up(turn);
        } else {
            tracing::info!(files = self.files.len(), "erased unfinished replacements");
            *self = Discarder::default();
        }
    }

    fn give_up(&mut self, turn: &Turn) -> Stage {
        self.files.clear();
        Stage::Pausing(turn.after(RETRY))
    }
}

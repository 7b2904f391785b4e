//! How a node of two knows that its peer has not gone on without it.
//!
//! It [vouches alone](super::lease), since no change is confirmed without it. That ends if the peer is
//! started again with other `peers`. So it keeps making sure of its contexts: from the peer, or else
//! from the directory, which it need only ask for them if some node has started unheard.
//!
//! A node that has run all along and reaches neither goes on, as searches must without a directory.
//! One that was paused first needs the word of either.

use std::time::{Duration, Instant};

use net::DualClockInstant;

use super::context_mirror::ContextMirror;
use super::directory_reconciler::DirectoryReconciler;
use super::peers::Peers;
use super::rounds::Ticket;
use super::turn::Turn;

/// A correction must be in force after ten.
const SURE_FOR: Duration = Duration::from_secs(9);
/// A peer is asked once a second, so its word is up to two seconds old.
const WAIT_FOR_PEER: Duration = Duration::from_secs(3);
const WAIT_FOR_DIRECTORY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
enum Stage {
    Starts(Ticket, Instant),
    Contexts(Ticket),
}

#[derive(Default)]
pub struct SilentPeer {
    /// The comparison that is awaited, and the check at the directory, each with when it began.
    asked: Option<(DualClockInstant, Ticket)>,
    check: Option<(DualClockInstant, Stage)>,
    sure_as_of: Option<DualClockInstant>,
    /// The count of starts that this node knew when the peer last asked it something.
    listed_at: Option<u64>,
    is_unsure: bool,
}

impl SilentPeer {
    /// Whether the node may have missed a correction that must be in force.
    pub fn is_unsure(&self) -> bool {
        self.is_unsure
    }

    /// A peer asks only the nodes that it counts on.
    pub fn on_asked(&mut self, reconciler: &DirectoryReconciler) {
        self.listed_at = Some(reconciler.starts());
    }

    pub fn step(
        &mut self,
        peers: &mut Peers,
        reconciler: &mut DirectoryReconciler,
        mirror: &mut ContextMirror,
        turn: &mut Turn,
    ) {
        if peers.count() != 1 || !mirror.has_read() {
            return;
        }
        let now = turn.now;
        let mut sure_as_of = self.sure_as_of.unwrap_or(now);
        let (asked_at, round) = *self.asked.get_or_insert_with(|| (now, peers.next_round()));
        if peers.have_given_contexts(round) == Some(true) {
            (sure_as_of, self.asked) =
                (later(sure_as_of, asked_at), Some((now, peers.next_round())));
        }
        loop {
            let Some((began, stage)) = &mut self.check else {
                if has_passed(WAIT_FOR_PEER, sure_as_of, turn) {
                    let deadline = turn.after(WAIT_FOR_DIRECTORY);
                    self.check = Some((now, Stage::Starts(reconciler.ticket(), deadline)));
                    continue;
                }
                break;
            };
            let has_succeeded = match *stage {
                Stage::Starts(read, deadline) => match reconciler.outcome(read, deadline, turn) {
                    None => break,
                    Some(Ok(())) if self.listed_at != Some(reconciler.starts()) => {
                        *stage = Stage::Contexts(mirror.read_again());
                        continue;
                    }
                    Some(outcome) => outcome.is_ok(),
                },
                Stage::Contexts(read) if mirror.has_read_for(read) => true,
                Stage::Contexts(_) if mirror.has_failed_since(began.monotonic) => false,
                Stage::Contexts(_) => break,
            };
            if has_succeeded {
                sure_as_of = later(sure_as_of, *began);
            } else if !has_passed(SURE_FOR, sure_as_of, turn) {
                sure_as_of = now;
            }
            self.check = None;
        }
        self.sure_as_of = Some(sure_as_of);
        self.is_unsure = has_passed(SURE_FOR, sure_as_of, turn);
    }
}

fn later(one: DualClockInstant, other: DualClockInstant) -> DualClockInstant {
    std::cmp::max_by_key(one, other, |it| it.monotonic)
}

/// By either clock, since the monotonic one stands still in a machine that is suspended.
fn has_passed(time: Duration, since: DualClockInstant, turn: &mut Turn) -> bool {
    turn.has_reached(since.monotonic + time) || turn.now.since(since) >= time
}

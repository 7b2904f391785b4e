//! An upload needs the digest of an earlier one that has no number, and is another reading of the
//! same files. That must not get a number for the later one's sake, since its context is gone.

use std::time::{Duration, Instant};

use library::Digest;

use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// A client waits 15 s for a word.
const PATIENCE: Duration = Duration::from_secs(8);

pub struct Discarding {
    digest: Digest,
    deadline: Instant,
    /// The read of the directory that shows whether it has got a number unnoticed.
    read: Option<Ticket>,
}

impl Discarding {
    pub fn begin(digest: Digest, turn: &Turn) -> Discarding {
        Discarding { digest, deadline: turn.after(PATIENCE), read: None }
    }

    /// It ends when the file has got its number after all, or has been set aside and erased.
    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<(), Refusal>> {
        let (unnumbered, reconciler) =
            (&mut services.inventory.unnumbered, &mut services.reconciler);
        if !unnumbered.contains(&self.digest) && !unnumbered.erasing.contains(&self.digest) {
            return Some(Ok(()));
        }
        let is_at_rest = unnumbered.is_at_rest(&self.digest, turn);
        self.read = is_at_rest.then(|| self.read.unwrap_or_else(|| reconciler.ticket()));
        match self.read.and_then(|it| reconciler.outcome(it, self.deadline, turn)) {
            Some(Ok(())) => unnumbered.order_erasure(self.digest, turn),
            Some(Err(error)) => return Some(Err(Refusal::NotChecked(error))),
            None => {}
        }
        turn.has_reached(self.deadline).then_some(Err(Refusal::EarlierUpload))
    }
}

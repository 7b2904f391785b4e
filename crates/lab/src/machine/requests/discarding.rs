//! An upload needs the digest of an earlier one that has no number, and is another reading of the
//! same files. That must not get a number for the later one's sake, since its context is gone.

use std::time::{Duration, Instant};

use library::Digest;

use crate::machine::refusal::Refusal;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// A client waits 15 s for a word.
const PATIENCE: Duration = Duration::from_secs(8);

pub struct Discarding {
    digest: Digest,
    deadline: Instant,
}

impl Discarding {
    pub fn begin(digest: Digest, turn: &Turn) -> Discarding {
        Discarding { digest, deadline: turn.after(PATIENCE) }
    }

    /// It ends when the file has got its number after all, or has been set aside and erased.
    pub fn step(&self, services: &mut Services, turn: &mut Turn) -> Option<Result<(), Refusal>> {
        let unnumbered = &mut services.inventory.unnumbered;
        if !unnumbered.contains(&self.digest) {
            return Some(Ok(()));
        }
        unnumbered.order_erasure(self.digest, turn);
        turn.has_reached(self.deadline).then_some(Err(Refusal::EarlierUpload))
    }
}

//! The calls about numbers that are in doubt after a restart.

use std::ops::Range;

use spectra::LabId;

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::{DirectoryError, Era};

impl DirectoryClient {
    /// This node's lab has lost no number `since` one era, up to this `era`.
    pub async fn vouch(&self, since: Era, era: Era, lab: LabId) -> Result<(), DirectoryError> {
        self.call(Request::Vouch { since, era, labs: vec![lab] }).await.map(drop)
    }

    /// For a lab: from its first number in doubt to the first that has not been given.
    pub async fn numbers_in_doubt(&self) -> Result<Option<Range<u32>>, DirectoryError> {
        match self.call(Request::NumbersInDoubt).await? {
            Reply::NumbersInDoubt(numbers) => Ok(numbers),
            _ => Err(out_of_turn()),
        }
    }
}

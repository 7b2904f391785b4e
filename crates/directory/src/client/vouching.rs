//! The calls about numbers that are in doubt after a restart.

use std::ops::Range;

use spectra::LabId;

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::state::MAX_MEMBERS_AT_ONCE;
use crate::{DirectoryError, Era};

impl DirectoryClient {
    /// This node has run `since` one era, and finds in this `era` all that it has seen of these labs.
    pub async fn vouch(&self, since: Era, era: Era, labs: &[LabId]) -> Result<(), DirectoryError> {
        for some in labs.chunks(MAX_MEMBERS_AT_ONCE) {
            self.call(Request::Vouch { since, era, labs: some.to_vec() }).await?;
        }
        Ok(())
    }

    /// For a lab: from its first number in doubt to the first that has not been given.
    pub async fn numbers_in_doubt(&self) -> Result<Option<Range<u32>>, DirectoryError> {
        match self.call(Request::NumbersInDoubt).await? {
            Reply::NumbersInDoubt(numbers) => Ok(numbers),
            _ => Err(out_of_turn()),
        }
    }
}

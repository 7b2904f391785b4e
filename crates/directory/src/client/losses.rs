//! The calls by which a lab's [losses](crate::Loss) are found, mended and accepted.

use spectra::LabId;

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::state::MAX_MEMBERS_AT_ONCE;
use crate::{Command, DirectoryError, Loss, LossMark, Losses};

impl DirectoryClient {
    /// Has these judged. Returns every record of their labs, and the suspicions that got no verdict.
    pub(crate) async fn review_losses(
        &self,
        asked: &[(Loss, LossMark)],
    ) -> Result<Vec<(Loss, LossMark)>, DirectoryError> {
        let mut all = Vec::new();
        for some in asked.chunks(MAX_MEMBERS_AT_ONCE) {
            let records = some.iter().map(|(loss, mark)| loss.record(*mark)).collect();
            match self.call(Request::Administer(Command::RevokeAgain(records))).await? {
                Reply::Delta(delta) => all.extend(Loss::among(&delta.revocations)),
                _ => return Err(out_of_turn()),
            }
        }
        Ok(all)
    }

    /// A lab's losses, once those that it has made good are closed. For that lab and administrators.
    pub async fn losses_of(&self, lab: LabId) -> Result<Losses, DirectoryError> {
        match self.recorded_losses(lab).await? {
            all if all.open().next().is_none() => Ok(all),
            all => self.mark_open(&all, LossMark::Found).await,
        }
    }

    /// All that the lab has ever lost, as it stands on record. Likewise.
    pub async fn recorded_losses(&self, lab: LabId) -> Result<Losses, DirectoryError> {
        self.review_losses(&[Loss::enquiry(lab)]).await.map(Losses::from_iter)
    }

    /// Lets the lab go on without all that it is known to have lost, and returns that. Likewise.
    pub async fn accept_losses(&self, lab: LabId) -> Result<Losses, DirectoryError> {
        self.accept(self.losses_of(lab).await?).await
    }

    /// The same for just these.
    pub async fn accept(&self, losses: Losses) -> Result<Losses, DirectoryError> {
        self.mark_open(&losses, LossMark::Accepted).await.map(|_| losses)
    }

    async fn mark_open(&self, losses: &Losses, mark: LossMark) -> Result<Losses, DirectoryError> {
        let asked = Vec::from_iter(losses.open().map(|loss| (loss, mark)));
        self.review_losses(&asked).await.map(Losses::from_iter)
    }
}

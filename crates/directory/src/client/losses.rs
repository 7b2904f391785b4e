//! The calls by which a lab's [losses](crate::Loss) are found, mended and accepted.

use spectra::LabId;

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::state::MAX_MEMBERS_AT_ONCE;
use crate::{Command, DirectoryError, Era, Loss, LossMark, Losses, Sighting};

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

    /// For a lab's node that has `seen` these, and finds that the lab lacks them. Its word counts while
    /// the lab is `unconfirmed_in` that era. Returns all the lab's losses.
    pub async fn report_own_losses(
        &self,
        lab: LabId,
        unconfirmed_in: Option<Era>,
        seen: &[Sighting],
    ) -> Result<Losses, DirectoryError> {
        let era = unconfirmed_in.unwrap_or_default();
        let asked = seen.iter().map(|&what| (Loss { lab, era, what }, LossMark::Suspected));
        match self.review_losses(&Vec::from_iter(asked)).await {
            Ok(all) if all.iter().any(|(_, mark)| *mark == LossMark::Suspected) => {
                Err(DirectoryError::unavailable("the lab's records cannot be compared yet"))
            }
            // The lab has too many on record.
            Err(DirectoryError::Forbidden(_)) => {
                tracing::error!(?seen, "the directory does not record what the lab has lost");
                self.recorded_losses(lab).await
            }
            all => all.map(Losses::from_iter),
        }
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

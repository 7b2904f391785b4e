//! The calls by which a lab has its withdrawn digests kept.

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::state::{LabChange, MAX_BARS_AT_ONCE};
use crate::{DirectoryError, Era, HeldRevocations};

impl Request {
    /// Whether a replica of 0.3.0 could not read it.
    pub(super) fn concerns_bars(&self) -> bool {
        matches!(self, Request::Bars { .. } | Request::ForLab(_, LabChange::Bar(_)))
    }
}

impl DirectoryClient {
    /// Says no if the directory keeps none, as below level 16, or no more.
    pub async fn bar(&self, digests: &[[u8; 32]]) -> Result<bool, DirectoryError> {
        for some in digests.chunks(MAX_BARS_AT_ONCE) {
            match self.change_lab(LabChange::Bar(some.to_vec())).await {
                Err(DirectoryError::Invalid(_)) => return Ok(false),
                outcome => outcome?,
            };
        }
        Ok(true)
    }

    /// Likewise, but a directory that has only lost its level in a restore is first given that back.
    pub async fn bar_at_known_level(
        &self,
        digests: &[[u8; 32]],
        held: &HeldRevocations,
    ) -> Result<bool, DirectoryError> {
        let (is_kept, levels) = (self.bar(digests).await?, held.levels());
        if is_kept || levels.is_empty() {
            return Ok(is_kept);
        }
        match self.give_back(&levels).await {
            Err(DirectoryError::Invalid(_)) => Ok(false),
            Err(error) => Err(error),
            Ok(()) => self.bar(digests).await,
        }
    }

    /// All of the certificate's lab, with the era in which the directory has them.
    pub async fn bars(&self) -> Result<(Option<Era>, Vec<[u8; 32]>), DirectoryError> {
        let (mut all, mut era) = (Vec::new(), None);
        loop {
            let (present, page) =
                match self.call(Request::Bars { after: all.last().copied() }).await {
                    Ok(Reply::Bars(present, page)) => (present, page),
                    Ok(_) => return Err(out_of_turn()),
                    Err(DirectoryError::Invalid(_)) => return Ok((None, Vec::new())),
                    Err(error) => return Err(error),
                };
            if era.replace(present).is_some_and(|earlier| earlier != present) {
                return Err(DirectoryError::NewEra);
            }
            all.extend(&page);
            if page.len() < MAX_BARS_AT_ONCE {
                return Ok((era, all));
            }
        }
    }
}

//! The calls by which a lab has its withdrawn digests kept.

use super::{DirectoryClient, out_of_turn};
use crate::protocol::{Reply, Request};
use crate::state::{LabChange, MAX_BARS_AT_ONCE};
use crate::{DirectoryError, Era};

impl DirectoryClient {
    /// Says no if the directory keeps no more.
    pub async fn bar(&self, digests: &[[u8; 32]]) -> Result<bool, DirectoryError> {
        for some in digests.chunks(MAX_BARS_AT_ONCE) {
            match self.change_lab(LabChange::Bar(some.to_vec())).await {
                Err(DirectoryError::Invalid(_)) => return Ok(false),
                outcome => outcome?,
            };
        }
        Ok(true)
    }

    /// All of the certificate's lab, with the era in which the directory has them.
    pub async fn bars(&self) -> Result<(Option<Era>, Vec<[u8; 32]>), DirectoryError> {
        self.rest_of_bars(None, Vec::new()).await
    }

    /// Likewise, if those so far were read in that `era`.
    pub(super) async fn rest_of_bars(
        &self,
        mut era: Option<Era>,
        mut all: Vec<[u8; 32]>,
    ) -> Result<(Option<Era>, Vec<[u8; 32]>), DirectoryError> {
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

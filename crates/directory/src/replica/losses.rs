//! Holding what gateways have seen against the labs' records, and accepting a [loss](crate::Loss).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use net::{Identity, Role};
use tokio::time::timeout;

use super::Core;
use crate::state::Comparison;
use crate::{Delta, DirectoryError, Loss, LossMark, Revocation};

/// One lab's missing file holds up the verdicts on the others for no longer than this.
const WAIT_FOR_A_VOLUME: Duration = Duration::from_secs(2);

impl Core {
    /// The reply has every record of the labs that were asked about, and the suspicions that cannot
    /// be judged yet.
    pub async fn review_losses(
        self: &Arc<Core>,
        caller: &Identity,
        asked: &[Revocation],
    ) -> Result<Delta, DirectoryError> {
        let has_room =
            caller.lab_id().is_some_and(|lab| self.machine.read().state.takes_own_losses_of(lab));
        let may_ask = |(loss, mark): &(Loss, LossMark)| match (caller.role, mark) {
            (Role::Admin, _) | (Role::Gateway, LossMark::Suspected | LossMark::Found) => true,
            (Role::Lab, _) if caller.lab_id() != Some(loss.lab) => false,
            (Role::Lab, LossMark::Suspected) => {
                (*loss, *mark) == Loss::enquiry(loss.lab) || has_room
            }
            (Role::Lab, _) => self.machine.read().state.has_found(*loss),
            _ => false,
        };
        let asked = asked.iter().map(|record| Loss::read(record).filter(may_ask));
        let forbidden = || DirectoryError::Forbidden("report or accept that loss".into());
        let asked = asked.collect::<Option<Vec<_>>>().ok_or_else(forbidden)?;
        let unjudged = self.judge(&asked, caller.role == Role::Lab).await?;
        let (labs, state) =
            (BTreeSet::from_iter(asked.iter().map(|it| it.0.lab)), &self.machine.read().state);
        let all = labs.into_iter().flat_map(|lab| state.losses_of(lab)).chain(unjudged);
        let revocations = all.filter_map(|(loss, mark)| state.sealed(&loss.record(mark))).collect();
        Ok(Delta { revocations, ..Delta::default() })
    }

    /// Records the verdicts, and returns the suspicions that got none.
    async fn judge(
        self: &Arc<Core>,
        asked: &[(Loss, LossMark)],
        are_own: bool,
    ) -> Result<Vec<(Loss, LossMark)>, DirectoryError> {
        self.ensure_seal_key().await?;
        self.catch_up().await?;
        let findings = asked.iter().map(|it| timeout(WAIT_FOR_A_VOLUME, self.is_lacking(it.0)));
        let findings = join_all(findings).await;
        let (mut records, mut unjudged) = (BTreeSet::new(), Vec::new());
        for (&(loss, mark), finding) in asked.iter().zip(findings) {
            let state = &self.machine.read().state;
            match (mark, finding) {
                (LossMark::Accepted, _) => records.extend(state.verdict_on((loss, mark), true)),
                (LossMark::Suspected, _) if are_own && state.takes_word_for(loss) => {
                    records.extend(state.verdict_on((loss, mark), true))
                }
                (_, Ok(Ok(is_lacking))) => {
                    records.extend(state.verdict_on((loss, mark), is_lacking))
                }
                (LossMark::Suspected, _) => unjudged.push((loss, mark)),
                _ => {}
            }
        }
        if !records.is_empty() {
            self.revoke_again(records.into_iter().collect()).await?;
            self.catch_up().await?;
        }
        Ok(unjudged)
    }

    async fn is_lacking(&self, loss: Loss) -> Result<bool, DirectoryError> {
        let comparison = self.machine.read().state.compare_sighting(loss.lab, loss.what)?;
        match comparison {
            Comparison::Known { has_lost } => Ok(has_lost),
            Comparison::InVolume(seen, id, bounds) => {
                Ok(bounds.history_within(&self.volume(id).await?, seen.deposits) != seen)
            }
        }
    }
}

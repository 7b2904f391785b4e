//! Replicas compare the states that the same entries have led them to.
//!
//! States differ only by a fault, such as the one by which 0.3.0 could skip a withdrawal. The majority
//! may then be the wrong side, so nothing is overwritten. A replica whose state is *in doubt* goes on
//! storing the log and voting, but answers nothing from its state, sends it to no other replica, and
//! does not stay the leader.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Core;
use super::findings::{Finding, Verdict};
use super::peers::{PEER_TIMEOUT, StateReport};
use crate::raft::Incarnation;
use crate::storage::blocking;
use crate::{DirectoryError, Phase};

const COMPARE_EVERY: Duration = Duration::from_secs(1);
const UNTIL_COMPARED: Duration = Duration::from_millis(40);

impl Core {
    pub fn verdict(&self) -> Verdict {
        self.network.findings.borrow().verdict()
    }

    /// For operators.
    pub fn doubt(&self) -> Option<String> {
        match self.verdict() {
            Verdict::Sound => None,
            Verdict::Uncompared => {
                Some("the other replicas, to compare its state with theirs".into())
            }
            Verdict::InDoubt => Some(format!(
                "the operator, since its state differs from that of {}; either may be right, so keep \
                 every `data_dir`, and follow \"When the replicas differ\" in docs/design/directory.md",
                self.network.findings.borrow().describe()
            )),
        }
    }

    pub fn require_no_doubt(&self) -> Result<(), DirectoryError> {
        match self.verdict() {
            Verdict::InDoubt => Err(DirectoryError::unavailable(
                "the replicas' states differ; the administrator should run `spectramesh status`",
            )),
            _ => Ok(()),
        }
    }

    /// A replica that has just been admitted holds the call for the round trip that comparing takes.
    pub async fn require_sound(&self) -> Result<(), DirectoryError> {
        if self.verdict() == Verdict::Sound {
            return Ok(());
        }
        self.require_ready()?;
        let mut findings = self.network.findings.subscribe();
        let compared = findings.wait_for(|it| it.verdict() != Verdict::Uncompared);
        if timeout(PEER_TIMEOUT, compared).await.is_err() {
            return Err(DirectoryError::unavailable("the replica has not compared its state yet"));
        }
        self.require_no_doubt()
    }

    pub fn state_report(&self) -> StateReport {
        let checkpoints = self.machine.read().checkpoints.clone();
        StateReport { checkpoints, is_in_doubt: self.verdict() == Verdict::InDoubt }
    }

    /// The slots whose states are not known to equal this replica's.
    pub async fn slots_not_in_agreement(&self) -> Vec<usize> {
        join_all(self.other_slots().map(|slot| self.compare_with(slot))).await;
        let findings = self.network.findings.borrow();
        self.other_slots().filter(|slot| !findings.agrees(*slot)).collect()
    }

    /// Never returns.
    pub async fn compare_states(self: &Arc<Core>) {
        let with_each = join_all(self.other_slots().map(|slot| async move {
            loop {
                self.admission().await;
                self.compare_with(slot).await;
                let is_urgent = self.verdict() == Verdict::Uncompared;
                sleep(if is_urgent { UNTIL_COMPARED } else { COMPARE_EVERY }).await;
            }
        }));
        tokio::join!(self.save_rivals(), with_each, self.take_checkpoints_at_rest());
    }

    async fn save_rivals(&self) {
        let mut findings = self.network.findings.subscribe();
        let mut saved = findings.borrow().rivals();
        while findings.wait_for(|now| now.rivals() != saved).await.is_ok() {
            let (rivals, folder) = (findings.borrow().rivals(), self.folder.clone());
            match blocking(move || rivals.save(&folder).map(|()| rivals)).await {
                Ok(rivals) => saved = rivals,
                Err(error) => tracing::error!(%error, "cannot save that the states differ"),
            }
            sleep(COMPARE_EVERY).await;
        }
    }

    fn other_slots(&self) -> impl Iterator<Item = usize> {
        (0..self.peers.slots()).filter(|slot| *slot != self.slot)
    }

    async fn compare_with(&self, slot: usize) {
        let Some((status, report)) = self.peers.report_of(slot).await else { return };
        let pair = self.machine.read().checkpoints.beside(&report.checkpoints);
        let Some((own, theirs)) = pair else { return };
        let finding =
            if own == theirs { Finding::Agrees } else { Finding::Differs { own, theirs } };
        self.network.findings.send_modify(|findings| {
            if findings.note(slot, finding) {
                tracing::error!(
                    "this replica's state differs from that of {}",
                    findings.describe()
                );
            }
        });
        if !report.is_in_doubt {
            self.hand_over_if_in_doubt(status.id).await;
        }
    }

    async fn hand_over_if_in_doubt(&self, heir: Incarnation) {
        let is_voter = self.metrics(|all| all.membership_config.voter_ids().any(|id| id == heir));
        if is_voter && self.verdict() == Verdict::InDoubt && self.phase() == Phase::Leading {
            let _ = self.instance().raft.trigger().transfer_leader(heir).await;
        }
    }

    /// A replica that has got a snapshot lacks the others' checkpoints, and an idle log brings no new one.
    async fn take_checkpoints_at_rest(&self) {
        loop {
            let last = self.machine.read().meta.last_log_id;
            sleep(COMPARE_EVERY / 2).await;
            last.inspect(|entry| self.machine.checkpoint_at_rest(*entry));
        }
    }
}

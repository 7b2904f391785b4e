//! Replicas compare the states that the same entries have led them to.
//!
//! States differ only by a fault, such as the one by which 0.3.0 could skip a withdrawal. The majority
//! may then be the wrong side, so nothing is overwritten. A replica whose state is *in doubt* goes on
//! storing the log and voting, but answers nothing from its state, and does not stay the leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Core;
use super::peers::{PEER_TIMEOUT, StateReport};
use crate::raft::Incarnation;
use crate::state::Fingerprint;
use crate::{DirectoryError, Phase};

const COMPARE_EVERY: Duration = Duration::from_secs(1);
const UNTIL_COMPARED: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Finding {
    /// Or its release cannot tell.
    Agrees,
    Differs {
        own: Fingerprint,
        theirs: Fingerprint,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// Too few of the others have been heard since this replica started.
    Uncompared,
    Sound,
    InDoubt,
}

/// The latest finding for each other slot. It stands while that slot is silent.
#[derive(Default)]
pub struct Findings(BTreeMap<usize, Finding>);

pub type Comparisons = watch::Sender<Findings>;

impl Findings {
    /// A state is sound if a majority has it, and no other is known to hold more.
    fn verdict(&self, slots: usize) -> Verdict {
        let holders = 1 + self.0.values().filter(|it| **it == Finding::Agrees).count();
        let is_outdone = self.differences().any(|(_, own, theirs)| theirs.has_more_than(own));
        match self.differences().next() {
            _ if 2 * holders > slots && !is_outdone => Verdict::Sound,
            Some(_) => Verdict::InDoubt,
            None => Verdict::Uncompared,
        }
    }

    fn differences(&self) -> impl Iterator<Item = (usize, &Fingerprint, &Fingerprint)> {
        self.0.iter().filter_map(|(slot, finding)| match finding {
            Finding::Differs { own, theirs } => Some((*slot, own, theirs)),
            Finding::Agrees => None,
        })
    }

    fn describe(&self) -> String {
        let each = self.differences().map(|(slot, own, theirs)| {
            format!("slot {slot} (revision {} here, {} there)", own.revision, theirs.revision)
        });
        Vec::from_iter(each).join(" and ")
    }
}

impl Core {
    pub fn verdict(&self) -> Verdict {
        self.comparisons.borrow().verdict(self.peers.slots())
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
                self.comparisons.borrow().describe()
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
        let (mut findings, slots) = (self.comparisons.subscribe(), self.peers.slots());
        let compared = findings.wait_for(|it| it.verdict(slots) != Verdict::Uncompared);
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
        let findings = self.comparisons.borrow();
        self.other_slots().filter(|slot| findings.0.get(slot) != Some(&Finding::Agrees)).collect()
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
        tokio::join!(with_each, self.take_checkpoints_at_rest());
    }

    fn other_slots(&self) -> impl Iterator<Item = usize> {
        (0..self.peers.slots()).filter(|slot| *slot != self.slot)
    }

    async fn compare_with(&self, slot: usize) {
        let Some((status, report)) = self.peers.report_of(slot).await else { return };
        let pair = |it: &StateReport| self.machine.read().checkpoints.beside(&it.checkpoints);
        let finding = match report.as_ref().map(pair) {
            Some(None) => return,
            Some(Some((own, theirs))) if own != theirs => Finding::Differs { own, theirs },
            _ => Finding::Agrees,
        };
        self.comparisons.send_modify(|findings| {
            let before = findings.0.insert(slot, finding).unwrap_or(Finding::Agrees);
            if before == Finding::Agrees && finding != Finding::Agrees {
                tracing::error!(
                    "this replica's state differs from that of {}",
                    findings.describe()
                );
            }
        });
        if !report.is_some_and(|it| it.is_in_doubt) {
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict of the first of these replicas, each of which has a revision and a digest.
    fn verdict(slots: usize, states: &[(u64, u8)]) -> Verdict {
        let of = |(revision, digit)| Fingerprint { revision, revocations: 0, digest: [digit; 16] };
        let finding = |state: &(u64, u8)| match *state == states[0] {
            true => Finding::Agrees,
            false => Finding::Differs { own: of(states[0]), theirs: of(*state) },
        };
        Findings(states.iter().map(finding).enumerate().skip(1).collect()).verdict(slots)
    }

    #[test]
    fn a_state_needs_a_majority_and_no_rival_that_holds_more() {
        let (whole, short, reordered) = ((9, 1), (8, 2), (9, 3));
        assert_eq!(verdict(1, &[whole]), Verdict::Sound);
        assert_eq!(verdict(3, &[whole, whole]), Verdict::Sound);
        assert_eq!(verdict(5, &[whole, whole]), Verdict::Uncompared);
        assert_eq!(verdict(3, &[whole, whole, short]), Verdict::Sound);
        assert_eq!(verdict(3, &[whole, whole, reordered]), Verdict::Sound);
        assert_eq!(verdict(3, &[reordered, whole, whole]), Verdict::InDoubt);
        assert_eq!(verdict(3, &[short, short, whole]), Verdict::InDoubt);
        assert_eq!(verdict(3, &[whole, short, short]), Verdict::InDoubt);
    }
}

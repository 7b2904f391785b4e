//! How the leader swaps a slot's new incarnation for its predecessor.
//!
//! The entry that makes the newcomer a learner is also its barrier. It was written after the
//! newcomer was born, and so after all that the predecessor ever acknowledged. Each step follows
//! from the membership alone, so any leader can finish what another began.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::{EntryPayload, Precondition};
use tokio::time::{sleep, timeout};

use super::Core;
use super::peers::{Newcomer, PeerReply, PeerResponse};
use crate::raft::{Incarnation, Membership};
use crate::{DirectoryError, Phase};

/// How long one call works on an admission. The newcomer calls until it is in.
pub const REJOIN_TIMEOUT: Duration = Duration::from_secs(2);
const LOOK_AGAIN: Duration = Duration::from_millis(20);

#[derive(Debug, PartialEq)]
enum Step {
    Propose(Membership),
    AwaitBarrier,
    Done,
}

fn next_step(current: &Membership, newcomer: Incarnation, has_barrier: bool) -> Step {
    let propose = |voters: Vec<BTreeSet<_>>, learners: Vec<_>| {
        Step::Propose(Membership::new_with_defaults(voters, learners))
    };
    let other_slot = |id: &Incarnation| id.slot() != newcomer.slot();
    let learners = || current.non_write_voter_ids();
    match current.get_joint_config().as_slice() {
        [] => Step::AwaitBarrier,
        [_, .., latest] => propose(vec![latest.clone()], learners().collect()),
        [voters] if voters.contains(&newcomer) => Step::Done,
        [voters] if current.get_node(&newcomer).is_none() => {
            propose(vec![voters.clone()], learners().filter(other_slot).chain([newcomer]).collect())
        }
        [_] if !has_barrier => Step::AwaitBarrier,
        [voters] => {
            let swapped = voters.iter().copied().filter(other_slot).chain([newcomer]).collect();
            propose(vec![voters.clone(), swapped], learners().collect())
        }
    }
}

impl Core {
    pub async fn admit(&self, newcomer: Newcomer) -> PeerResponse {
        let Newcomer { id: newcomer, era, settled, cursor } = newcomer;
        if newcomer.slot() >= self.peers.slots() || newcomer.slot() == self.slot {
            let slot = newcomer.slot();
            return Err(DirectoryError::Invalid(format!("slot {slot} cannot be filled from here")));
        }
        let admitted = async {
            // A leader that has just lost its majority would fill an empty disk with a log that
            // may be stale, and so hide from recovery how many disks were lost.
            self.await_applied(self.read_index().await?).await?;
            if self.has_given_up(settled.applied, cursor) {
                return Err(DirectoryError::Rewound);
            }
            while self.phase() == Phase::Leading && self.history().current == era {
                if !self.can_lead(settled) {
                    return Ok(PeerReply::DropLog);
                }
                match self.take_step(newcomer).await {
                    Step::Done => return Ok(PeerReply::Done),
                    _ => sleep(LOOK_AGAIN).await,
                }
            }
            Err(DirectoryError::unavailable("this replica is not the leader"))
        };
        let outcome = timeout(REJOIN_TIMEOUT, admitted).await;
        outcome.map_err(|_| DirectoryError::unavailable("still catching up"))?
    }

    /// A newcomer votes from the middle of its swap, and so may be elected or handed the lead then.
    /// Nobody else would finish that swap.
    pub async fn finish_own_admission(&self) {
        if self.phase() == Phase::Leading && !self.is_admitted() {
            self.take_step(self.instance().id).await;
        }
    }

    /// Leaves the lead to a follower, as if that were halfway through its swap.
    #[cfg(test)]
    pub async fn hand_over_amid_a_swap(&self, heir: Incarnation) {
        let voters = self.metrics(|all| BTreeSet::from_iter(all.membership_config.voter_ids()));
        let others = voters.iter().copied().filter(|id| *id != heir);
        let before = others.chain([Incarnation::fresh(heir.slot())]).collect();
        let (joint, raft) =
            (Membership::new_with_defaults(vec![before, voters], []), self.instance().raft);
        raft.append_membership(joint, EntryPayload::Blank, []).await.unwrap();
        raft.trigger().transfer_leader(heir).await.unwrap();
    }

    async fn take_step(&self, newcomer: Incarnation) -> Step {
        let (current, stored) = self.metrics(|metrics| {
            let stored = metrics.replication.as_ref().and_then(|all| *all.get(&newcomer)?);
            (metrics.membership_config.clone(), stored)
        });
        let step = next_step(current.membership(), newcomer, stored >= *current.log_id());
        if let Step::Propose(next) = &step {
            // A refusal means that another change came first; the next look starts from it.
            let last_membership_log_id = *current.log_id();
            let unchanged = [Precondition::LastMembershipLogId { last_membership_log_id }];
            let raft = self.instance().raft;
            let _ = raft.append_membership(next.clone(), EntryPayload::Blank, unchanged).await;
        }
        step
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(slot: u64, instance: u64) -> Incarnation {
        Incarnation::from(instance << 8 | slot)
    }

    fn founders() -> Membership {
        Membership::new_with_defaults(vec![[id(0, 1), id(1, 1), id(2, 1)].into()], [])
    }

    fn advance(from: Membership, newcomer: Incarnation, has_barrier: bool) -> Membership {
        match next_step(&from, newcomer, has_barrier) {
            Step::Propose(next) => next,
            Step::AwaitBarrier | Step::Done => from,
        }
    }

    #[test]
    fn a_newcomer_without_the_barrier_never_becomes_a_voter() {
        let settled = (0..5).fold(founders(), |from, _| advance(from, id(2, 2), false));
        assert_eq!(settled.get_joint_config(), founders().get_joint_config());
        assert_eq!(settled.non_write_voter_ids().collect::<Vec<_>>(), [id(2, 2)]);
    }

    #[test]
    fn a_swap_that_stops_at_any_step_is_finished_by_the_next_incarnation() {
        for steps in 0..=3 {
            let abandoned = (0..steps).fold(founders(), |from, _| advance(from, id(2, 2), true));
            let settled = (0..5).fold(abandoned, |from, _| advance(from, id(2, 3), true));
            let voters = [id(0, 1), id(1, 1), id(2, 3)];
            assert_eq!(settled, Membership::new_with_defaults(vec![voters.into()], []));
        }
    }
}

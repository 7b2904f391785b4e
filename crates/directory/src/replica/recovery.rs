//! Founding the directory, and refounding it when a majority has restarted and nobody is left to
//! admit anyone. `journal/directory.md` has the argument for why this loses nothing.
//!
//! It is an election in which *every* slot votes. The highest log asks each slot for a pledge: to
//! end its incarnation, store a term above all others, and return as a new one. Having seen them
//! all alive together, it appends one entry that makes them the members. Only a replica that has
//! this entry, and so the whole log before it, can stand for leader.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::RaftLogStorage;

use super::Core;
use super::peers::{Lane, PeerReply, PeerRequest, Pledge, Standing};
use crate::raft::{Entry, Incarnation, LogId, Membership, Vote};
use crate::state::Command;
use crate::{DirectoryError, Era, Phase};

const PLEDGE_PATIENCE: Duration = Duration::from_secs(5);

/// What a directory without a leader should do.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    AwaitSlots(Vec<usize>),
    AwaitElection,
    /// More disks are lost than the directory can make up for.
    Refuse,
    Refound {
        by: usize,
    },
}

/// `lost_slots` is the operator's override. `elections_failed` says that Raft has had its time.
pub fn judge(
    standings: &[Option<Standing>],
    lost_slots: Option<&[usize]>,
    elections_failed: bool,
) -> Verdict {
    let present: Vec<&Standing> = standings.iter().flatten().collect();
    let is_majority = |count: usize| 2 * count > standings.len();
    let has_quorum = |voters: &BTreeSet<Incarnation>| {
        is_majority(present.iter().filter(|other| voters.contains(&other.id)).count())
    };
    let could_win = |one: &&Standing| {
        one.voters.iter().any(|set| set.contains(&one.id)) && one.voters.iter().all(has_quorum)
    };
    if !elections_failed && present.iter().any(could_win) {
        return Verdict::AwaitElection;
    }

    let absent: Vec<usize> = (0..standings.len()).filter(|at| standings[*at].is_none()).collect();
    let given_up = |slot| lost_slots.is_some_and(|lost| lost.contains(slot));
    if !absent.iter().all(given_up) || !is_majority(present.len()) {
        return Verdict::AwaitSlots(absent);
    }
    let empty = present.iter().filter(|one| one.last_log.is_none()).count();
    if is_majority(empty) && present.iter().any(|one| one.holds_commands) && lost_slots.is_none() {
        return Verdict::Refuse;
    }
    let highest = present.iter().max_by_key(|one| (one.last_log, Reverse(one.id.slot())));
    highest.map_or(Verdict::AwaitSlots(absent), |one| Verdict::Refound { by: one.id.slot() })
}

impl Core {
    pub fn standing(&self) -> Standing {
        let (id, membership) = self.metrics(|all| (all.id, all.membership_config.clone()));
        Standing {
            id,
            leading: self.phase() == Phase::Leading,
            term: self.log.term(),
            last_log: self.log.last_log_id(),
            holds_commands: self.log.holds_commands(),
            voters: membership.get_joint_config().clone(),
        }
    }

    /// Run by the slot with the highest log. Whatever fails here, a later attempt starts afresh.
    pub async fn refound(
        self: &Arc<Core>,
        standings: &[Option<Standing>],
    ) -> Result<(), DirectoryError> {
        let present = || standings.iter().flatten();
        let term = present().map(|one| one.term).max().unwrap_or(0) + 1;
        let vote = Vote::new(term, Incarnation::of_recovery());
        let highest_log = standings[self.slot].as_ref().and_then(|own| own.last_log);

        let pledges = present().map(|one| async move {
            let request = PeerRequest::Pledge(Pledge { from: one.id, vote, highest_log });
            match self.ask(one.id.slot(), Lane::Control, &request, PLEDGE_PATIENCE).await? {
                PeerReply::Pledged(id) => Ok(id),
                _ => Err(DirectoryError::unavailable("a pledge was not answered")),
            }
        });
        let pledged = try_join_all(pledges).await?;

        // Without this look, a slot could have pledged, lost the pledge with its disk, and gone
        // back to the old members while we waited for the others.
        try_join_all(pledged.iter().map(|id| async move {
            let same = self.standing_of(id.slot()).await.is_some_and(|now| now.id == *id);
            same.then_some(()).ok_or_else(|| DirectoryError::unavailable("a slot restarted"))
        }))
        .await?;

        let life = self.life();
        if !pledged.contains(&life.id) {
            return Err(DirectoryError::unavailable("another recovery overtook this one"));
        }
        // A slot that was given up keeps a seat, which its replacement will take.
        let absent = (0..standings.len()).filter(|slot| standings[*slot].is_none());
        let voters = pledged.into_iter().chain(absent.map(Incarnation::fresh)).collect();
        // In this order, so that no log has the new members without their era.
        let payloads = [
            EntryPayload::Normal(Command::BeginEra(Era::fresh())),
            EntryPayload::Membership(Membership::new_with_defaults(vec![voters], [])),
        ];
        let entries = (highest_log.map_or(0, |last| last.index + 1)..)
            .zip(payloads)
            .map(|(index, payload)| Entry { log_id: LogId::new(vote.leader_id, index), payload });
        let append = AppendEntriesRequest {
            vote: Vote { committed: true, ..vote },
            prev_log_id: highest_log,
            entries: entries.collect(),
            leader_commit: None,
        };
        let appended = life.raft.append_entries(append).await;
        appended.map_err(DirectoryError::unavailable)?.map_err(DirectoryError::unavailable)?;
        tracing::info!(term, "every slot has pledged; the directory starts from this log");
        life.raft.trigger().elect(false).await.map_err(DirectoryError::unavailable)
    }

    /// Ends this incarnation and returns the next, which has never voted and never will for a
    /// lower term.
    pub async fn pledge(self: &Arc<Core>, pledge: Pledge) -> Result<Incarnation, DirectoryError> {
        // In a task of its own: a caller that hangs up must not leave the slot between two lives.
        let core = self.clone();
        let reborn = tokio::spawn(async move { core.be_reborn(pledge).await });
        reborn.await.map_err(DirectoryError::unavailable)?
    }

    async fn be_reborn(&self, pledge: Pledge) -> Result<Incarnation, DirectoryError> {
        let _alone = self.rebirth.lock().await;
        let outranks_us = || {
            self.log.term() < pledge.vote.leader_id.term
                && self.log.last_log_id() <= pledge.highest_log
        };
        let refusal = || {
            DirectoryError::unavailable("the replica's state has changed since this recovery began")
        };
        let old = self.life();
        if old.id != pledge.from || self.phase() == Phase::Leading || !outranks_us() {
            return Err(refusal());
        }
        let _ = old.raft.shutdown().await;
        // Only now has the log stopped moving.
        let granted = outranks_us();
        if granted {
            self.log.clone().save_vote(&pledge.vote).await.map_err(DirectoryError::unavailable)?;
        }
        let id = self.begin_next_life().await.map_err(DirectoryError::unavailable)?;
        granted.then_some(id).ok_or_else(refusal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica that has just booted, with a log that ends at (term, index).
    fn booted(slot: usize, end: Option<(u64, u64)>) -> Option<Standing> {
        let log_id = |(term, index)| LogId::new(Vote::new(term, 0.into()).leader_id, index);
        let (id, last_log) = (Incarnation::fresh(slot), end.map(log_id));
        Some(Standing { id, last_log, holds_commands: end.is_some(), ..Standing::default() })
    }

    #[test]
    fn the_highest_term_wins_over_the_longest_log() {
        let all = [booted(0, Some((2, 90))), booted(1, Some((3, 40))), booted(2, None)];
        assert_eq!(judge(&all, None, false), Verdict::Refound { by: 1 });
    }

    #[test]
    fn an_absent_slot_is_awaited_unless_the_operator_gives_it_up() {
        let two = [booted(0, Some((2, 9))), booted(1, Some((2, 9))), None];
        assert_eq!(judge(&two, None, true), Verdict::AwaitSlots(vec![2]));
        assert_eq!(judge(&two, Some(&[1]), true), Verdict::AwaitSlots(vec![2]));
        assert_eq!(judge(&two, Some(&[2]), true), Verdict::Refound { by: 0 });
        let one = [booted(0, Some((2, 9))), None, None];
        assert_eq!(judge(&one, Some(&[1, 2]), true), Verdict::AwaitSlots(vec![1, 2]));
    }

    #[test]
    fn a_majority_of_empty_disks_is_refused_unless_the_mesh_is_new() {
        let wiped = [booted(0, None), booted(1, None), booted(2, Some((2, 9)))];
        assert_eq!(judge(&wiped, None, true), Verdict::Refuse);
        assert_eq!(judge(&wiped, Some(&[]), true), Verdict::Refound { by: 2 });
        let new = [booted(0, None), booted(1, None), booted(2, None)];
        assert_eq!(judge(&new, None, false), Verdict::Refound { by: 0 });
    }

    #[test]
    fn living_members_get_their_election_first() {
        let mut all = [booted(0, Some((2, 9))), booted(1, Some((2, 9))), booted(2, Some((2, 9)))];
        let living = all.iter().flatten().take(2).map(|one| one.id);
        let voters = living.chain([Incarnation::fresh(2)]).collect();
        all[0].as_mut().unwrap().voters = vec![voters];
        assert_eq!(judge(&all, None, false), Verdict::AwaitElection);
        assert_eq!(judge(&all, None, true), Verdict::Refound { by: 0 });
    }
}

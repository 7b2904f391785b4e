//! Founding the directory, and recovering it when a majority has restarted and nobody is left to
//! admit anyone. `docs/design/directory.md` has the argument for why this loses nothing.
//!
//! It is an election in which *every* slot votes. The highest log asks each slot for a promise: to
//! end its incarnation, store a term above all others, and return as a new one. Having seen them
//! all alive together, it appends one entry that makes them the members. Only a replica that has
//! this entry, and so the whole log before it, can stand for leader.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use openraft::storage::RaftLogStorage;

use super::Core;
use super::history::{most_recent, not_outvoted};
use super::peers::{Lane, PeerReply, PeerRequest, PeerStatus, Prepare};
use crate::raft::{Entry, Incarnation, LogId, Membership, Vote};
use crate::state::Command;
use crate::{DirectoryError, Era, Phase};

const PREPARE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a directory without a leader should do.
#[derive(Debug, PartialEq)]
pub enum Action {
    AwaitSlots(Vec<usize>),
    AwaitElection,
    /// More disks are lost than the directory can make up for.
    Refuse,
    /// The best disk has lost its log, so the latest records are gone.
    AwaitWholeLog,
    /// Two histories may each have the latest records, and neither has a majority.
    Undecided,
    /// These slots have settled what the winner lacks, and the rest are no majority.
    AwaitEmptying(Vec<usize>),
    Recover {
        by: usize,
    },
}

/// Why a recovery may take the slots that pledge for enough.
#[derive(Clone, Copy, PartialEq)]
pub enum Warrant {
    /// They are all, or the operator has given up the rest. Some may have old disks.
    EverySlot,
    /// None of them has [forgotten anything](super::witnessed_recovery).
    Witnesses,
}

/// `lost_slots` is the operator's override. `elections_failed` says that Raft has had its time.
pub fn next_action(
    peer_statuses: &[Option<PeerStatus>],
    lost_slots: Option<&[usize]>,
    elections_failed: bool,
) -> Action {
    let present: Vec<&PeerStatus> = peer_statuses.iter().flatten().collect();
    let is_majority = |count: usize| 2 * count > peer_statuses.len();
    let has_quorum = |voters: &BTreeSet<Incarnation>| {
        is_majority(present.iter().filter(|other| voters.contains(&other.id)).count())
    };
    let could_win = |one: &&PeerStatus| {
        one.voters.iter().any(|set| set.contains(&one.id)) && one.voters.iter().all(has_quorum)
    };
    if !elections_failed && present.iter().any(could_win) {
        return Action::AwaitElection;
    }

    let absent: Vec<usize> =
        (0..peer_statuses.len()).filter(|at| peer_statuses[*at].is_none()).collect();
    let given_up = |slot| lost_slots.is_some_and(|lost| lost.contains(slot));
    if !absent.iter().all(given_up) || !is_majority(present.len()) {
        return Action::AwaitSlots(absent);
    }
    let empty = present.iter().filter(|one| one.last_log.is_none()).count();
    if is_majority(empty) && present.iter().any(|one| one.holds_commands) && lost_slots.is_none() {
        return Action::Refuse;
    }
    // Terms say which log is the later only within one history.
    let rivals = not_outvoted(&present, peer_statuses.len());
    let mut finalists = most_recent(&rivals);
    if finalists.is_empty() && lost_slots.is_some() {
        finalists = rivals;
    }
    let highest = finalists.iter().max_by_key(|one| (one.last_log, Reverse(one.id.slot())));
    highest.map_or(Action::Undecided, |one| Action::Recover { by: one.id.slot() })
}

impl Core {
    pub fn peer_status(&self) -> PeerStatus {
        let (id, membership) = self.metrics(|all| (all.id, all.membership_config.clone()));
        // In this order, or a leader that has just raised the level could seem to serve below it.
        let (settled, level) = (self.settled(), self.machine.read().state.level());
        PeerStatus {
            id,
            build: self.endpoint.build(),
            level,
            leading: self.phase() == Phase::Leading,
            term: self.log.term(),
            last_log: self.log.last_log_id(),
            settled,
            history: self.history(),
            holds_commands: self.log.holds_commands(),
            reaches: self.peers.reached_lately(),
            voters: membership.get_joint_config().clone(),
        }
    }

    /// Only the winner can tell which slots its log continues.
    pub fn unless_too_few_can_follow(&self, action: Action, all: &[Option<PeerStatus>]) -> Action {
        let (able, unable): (Vec<_>, Vec<_>) =
            all.iter().flatten().partition(|one| self.can_lead(one.settled));
        if action == (Action::Recover { by: self.slot }) && 2 * able.len() <= all.len() {
            return Action::AwaitEmptying(unable.iter().map(|one| one.id.slot()).collect());
        }
        action
    }

    /// The winner's log must be all that its disk had. Nor may a majority have had later entries
    /// behind damage, for those may have been committed.
    pub async fn unless_log_was_dropped(
        self: &Arc<Core>,
        action: Action,
        all: &[Option<PeerStatus>],
        is_forced: bool,
    ) -> Action {
        if is_forced || action != (Action::Recover { by: self.slot }) {
            return action;
        }
        let slots = all.iter().flatten().map(|it| it.id.slot()).filter(|slot| *slot != self.slot);
        let request = PeerRequest::LastCutOff;
        let ask = |slot| self.ask(slot, Lane::Control, &request, super::peers::PEER_TIMEOUT);
        let replies = futures::future::join_all(slots.map(ask)).await;
        let own = self.log.last_log_id();
        let had_more = replies
            .iter()
            .filter(|it| matches!(it, Ok(PeerReply::LastCutOff(last)) if *last > own));
        if self.log.was_dropped() || 2 * had_more.count() > all.len() {
            Action::AwaitWholeLog
        } else {
            action
        }
    }

    /// Run by the slot with the highest log. Whatever fails here, a later attempt starts afresh.
    pub async fn recover(
        self: &Arc<Core>,
        peer_statuses: &[Option<PeerStatus>],
        warrant: Warrant,
    ) -> Result<(), DirectoryError> {
        let present = || peer_statuses.iter().flatten();
        let term = present().map(|one| one.term).max().unwrap_or(0) + 1;
        let (vote, era) = (Vote::new(term, Incarnation::of_recovery()), Era::fresh());
        let highest_log = peer_statuses[self.slot].as_ref().and_then(|own| own.last_log);

        let promises = present().map(|one| async move {
            let prepare = Prepare { from: one.id, vote, last_log: one.last_log, era };
            let request = match warrant {
                Warrant::EverySlot => PeerRequest::Prepare(prepare),
                Warrant::Witnesses => PeerRequest::PrepareWitnessed(prepare),
            };
            match self.ask(one.id.slot(), Lane::Control, &request, PREPARE_TIMEOUT).await? {
                PeerReply::Promised(id) => Ok(id),
                _ => Err(DirectoryError::unavailable("a pledge was not answered")),
            }
        });
        let promised = try_join_all(promises).await?;

        // Without this look, a slot could have promised, lost the promise with its disk, and gone
        // back to the old members while we waited for the others.
        let pledged = try_join_all(promised.iter().map(|id| async move {
            let same = self.status_of(id.slot()).await.filter(|now| now.id == *id);
            same.ok_or_else(|| DirectoryError::unavailable("a slot restarted"))
        }))
        .await?;

        let instance = self.instance();
        if !promised.contains(&instance.id) {
            return Err(DirectoryError::unavailable("another recovery overtook this one"));
        }
        // A slot that was given up, or is of another history, leaves its seat to a replacement.
        let seat = |slot| {
            let own =
                pledged.iter().find(|one| one.id.slot() == slot && self.can_lead(one.settled));
            own.map_or_else(|| Incarnation::fresh(slot), |one| one.id)
        };
        let voters = (0..peer_statuses.len()).map(seat).collect();
        let raising = self.raising_commands(peer_statuses, highest_log.is_none());
        // In this order, so that no log has the new members without their era.
        let payloads = raising.into_iter().map(EntryPayload::Normal).chain([
            EntryPayload::Normal(Command::BeginEra(era)),
            EntryPayload::Membership(Membership::new_with_defaults(vec![voters], [])),
        ]);
        let entries = (highest_log.map_or(0, |last| last.index + 1)..)
            .zip(payloads)
            .map(|(index, payload)| Entry { log_id: LogId::new(vote.leader_id, index), payload });
        let append = AppendEntriesRequest {
            vote: Vote { committed: true, ..vote },
            prev_log_id: highest_log,
            entries: entries.collect(),
            leader_commit: None,
        };
        let appended = instance.raft.append_entries(append).await;
        appended.map_err(DirectoryError::unavailable)?.map_err(DirectoryError::unavailable)?;
        tracing::info!(
            term,
            slots = promised.len(),
            "enough slots have pledged; the directory starts from this log"
        );
        instance.raft.trigger().elect(false).await.map_err(DirectoryError::unavailable)
    }

    /// Ends this incarnation and returns the next, which has never voted and never will for a
    /// lower term.
    pub async fn promise(
        self: &Arc<Core>,
        promise: Prepare,
        warrant: Warrant,
    ) -> Result<Incarnation, DirectoryError> {
        // In a task of its own: a caller that hangs up must not leave the slot between two instances.
        let core = self.clone();
        let restarted = tokio::spawn(async move { core.restart(promise, warrant).await });
        restarted.await.map_err(DirectoryError::unavailable)?
    }

    async fn restart(
        &self,
        promise: Prepare,
        warrant: Warrant,
    ) -> Result<Incarnation, DirectoryError> {
        let _alone = self.restart_lock.lock().await;
        let outranks_us = || {
            self.log.term() < promise.vote.leader_id.term
                && self.log.last_log_id() == promise.last_log
        };
        let refusal = || {
            DirectoryError::unavailable("the replica's state has changed since this recovery began")
        };
        let old = self.instance();
        if old.id != promise.from || self.phase() == Phase::Leading || !outranks_us() {
            return Err(refusal());
        }
        let _ = old.raft.shutdown().await;
        // Only now has the log stopped moving.
        let granted = outranks_us();
        // The new members may then go on without this slot, and without any that keeps an old name.
        if granted && warrant == Warrant::EverySlot {
            self.log.witness().disown().map_err(DirectoryError::unavailable)?;
        }
        if granted {
            self.log.clone().save_vote(&promise.vote).await.map_err(DirectoryError::unavailable)?;
        }
        let next = self.start_next_instance(granted.then_some(promise.era));
        let id = next.await.map_err(DirectoryError::unavailable)?;
        if granted {
            self.probation.note_pledge(promise.era, Instant::now());
        }
        granted.then_some(id).ok_or_else(refusal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica that has just booted, with a log that ends at (term, index).
    fn booted(slot: usize, end: Option<(u64, u64)>) -> Option<PeerStatus> {
        let log_id = |(term, index)| LogId::new(Vote::new(term, 0.into()).leader_id, index);
        let (id, last_log) = (Incarnation::fresh(slot), end.map(log_id));
        Some(PeerStatus { id, last_log, holds_commands: end.is_some(), ..PeerStatus::default() })
    }

    #[test]
    fn the_highest_term_wins_over_the_longest_log() {
        let all = [booted(0, Some((2, 90))), booted(1, Some((3, 40))), booted(2, None)];
        assert_eq!(next_action(&all, None, false), Action::Recover { by: 1 });
    }

    /// As [`booted`], after these eras. Each has a command if `is_used`.
    fn after(slot: usize, term: u64, eras: &[u64], is_used: bool) -> Option<PeerStatus> {
        let mut status = booted(slot, Some((term, 9)))?;
        for era in eras {
            status.history.add(&Command::BeginEra(Era::numbered(*era)));
            if is_used {
                status.history.add(&Command::NoteLoss(String::new()));
            }
        }
        Some(status)
    }

    #[test]
    fn a_later_era_wins_over_a_higher_term_even_on_one_disk() {
        let all = [after(0, 9, &[1], true), after(1, 3, &[1, 2], true), after(2, 2, &[1], true)];
        assert_eq!(next_action(&all, None, false), Action::Recover { by: 1 });
    }

    #[test]
    fn two_histories_without_a_majority_take_the_operators_word() {
        let mut all = [after(0, 9, &[1], true), after(1, 3, &[2], true), after(2, 2, &[], true)];
        assert_eq!(next_action(&all, None, false), Action::Undecided);
        assert_eq!(next_action(&all, Some(&[]), false), Action::Recover { by: 0 });
        all[0] = after(0, 9, &[1], false);
        assert_eq!(next_action(&all, None, false), Action::Recover { by: 1 });
    }

    #[test]
    fn an_absent_slot_is_awaited_unless_the_operator_gives_it_up() {
        let two = [booted(0, Some((2, 9))), booted(1, Some((2, 9))), None];
        assert_eq!(next_action(&two, None, true), Action::AwaitSlots(vec![2]));
        assert_eq!(next_action(&two, Some(&[1]), true), Action::AwaitSlots(vec![2]));
        assert_eq!(next_action(&two, Some(&[2]), true), Action::Recover { by: 0 });
        let one = [booted(0, Some((2, 9))), None, None];
        assert_eq!(next_action(&one, Some(&[1, 2]), true), Action::AwaitSlots(vec![1, 2]));
    }

    #[test]
    fn a_majority_of_empty_disks_is_refused_unless_the_mesh_is_new() {
        let wiped = [booted(0, None), booted(1, None), booted(2, Some((2, 9)))];
        assert_eq!(next_action(&wiped, None, true), Action::Refuse);
        assert_eq!(next_action(&wiped, Some(&[]), true), Action::Recover { by: 2 });
        let new = [booted(0, None), booted(1, None), booted(2, None)];
        assert_eq!(next_action(&new, None, false), Action::Recover { by: 0 });
    }

    #[test]
    fn living_members_get_their_election_first() {
        let mut all = [booted(0, Some((2, 9))), booted(1, Some((2, 9))), booted(2, Some((2, 9)))];
        let living = all.iter().flatten().take(2).map(|one| one.id);
        let voters = living.chain([Incarnation::fresh(2)]).collect();
        all[0].as_mut().unwrap().voters = vec![voters];
        assert_eq!(next_action(&all, None, false), Action::AwaitElection);
        assert_eq!(next_action(&all, None, true), Action::Recover { by: 0 });
    }
}

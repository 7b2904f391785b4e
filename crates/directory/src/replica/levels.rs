//! How a replica keeps to the mesh's level.

use std::sync::Arc;

use futures::future::join_all;
use net::{Identity, Level, Role};

use super::Core;
use super::peers::PeerStatus;
use crate::DirectoryError;
use crate::protocol::Request;
use crate::revocation::SealKey;
use crate::state::Command;

impl Core {
    /// What a recovery logs before its era begins. A new mesh gets the newest level that its authority
    /// and all its replicas know. A log from before this release's oldest level gets that one, so that
    /// its era ends under that level's rules. A level is a revocation, and so needs the key that seals those.
    pub fn raising_commands(&self, all: &[Option<PeerStatus>], is_new: bool) -> Vec<Command> {
        let newest = all.iter().flatten().map(|one| one.build.versions.newest);
        let founding = is_new.then(|| newest.fold(self.endpoint.founding_level(), u16::min));
        let level = founding.unwrap_or(Level::FIRST).max(self.endpoint.build().versions.oldest);
        let is_raised = |it| matches!(it, Command::RaiseLevel(logged) if logged >= level);
        if self.machine.read().state.level() >= level || self.log.commands().any(is_raised) {
            return Vec::new();
        }
        vec![Command::SetSealKey(SealKey::fresh()), Command::RaiseLevel(level)]
    }

    /// Whether this release can serve beside these replicas. If not, its node is told to stop.
    pub fn check_levels(&self, all: &[Option<PeerStatus>]) -> bool {
        let (build, level) = (self.endpoint.build(), self.endpoint.level());
        for one in all.iter().flatten() {
            // Until a leader has applied an entry of its own term, its level may be out of date.
            let applied_term = one.settled.applied.map(|last| last.leader_id.term);
            if !build.supports(one.level) {
                level.hear(one.level);
                return false;
            }
            if one.leading && applied_term == Some(one.term) && one.level < build.versions.oldest {
                level.find_dropped();
                return false;
            }
        }
        true
    }

    /// A gateway that is too old could overlook what a later level takes away from researchers. So it
    /// reads no records, and may only hear the news that stops it.
    pub fn check_version(
        &self,
        caller: &Identity,
        version: u16,
        request: &Request,
    ) -> Result<(), DirectoryError> {
        let is_for_news =
            matches!(request, Request::CheckIn { .. } | Request::Revoked | Request::Status);
        if caller.role == Role::Gateway
            && !is_for_news
            && version < self.machine.read().state.level()
        {
            return Err(DirectoryError::unavailable(
                "this gateway is too old for the mesh's level",
            ));
        }
        Ok(())
    }

    /// At the leader, before the command goes into the log.
    pub async fn check_level_of(self: &Arc<Core>, command: &Command) -> Result<(), DirectoryError> {
        let check = || self.machine.read().state.check_level_of(command);
        if check().is_err() {
            // A leader that has only just been elected may not have applied its log.
            self.catch_up().await?;
            return check();
        }
        let present = self.machine.read().state.level();
        match *command {
            Command::RaiseLevel(level) if level > present => self.check_all_support(level).await,
            _ => Ok(()),
        }
    }

    /// The administrator's command has looked too, but a mistake here would stop every replica.
    async fn check_all_support(self: &Arc<Core>, level: u16) -> Result<(), DirectoryError> {
        let all = join_all((0..self.peers.slots()).map(|slot| self.status_of(slot))).await;
        let is_lacking =
            |slot: &usize| !all[*slot].as_ref().is_some_and(|it| it.build.supports(level));
        match Vec::from_iter((0..all.len()).filter(is_lacking)) {
            slots if slots.is_empty() => self.check_all_agree().await,
            slots => Err(DirectoryError::Invalid(format!(
                "the replicas of slots {slots:?} are silent, or do not support level {level}"
            ))),
        }
    }

    async fn check_all_agree(&self) -> Result<(), DirectoryError> {
        match self.slots_not_in_agreement().await {
            slots if slots.is_empty() => Ok(()),
            slots => Err(DirectoryError::Invalid(format!(
                "the replicas of slots {slots:?} are not known to have the leader's state; see what \
                 `spectramesh status` says of them"
            ))),
        }
    }
}

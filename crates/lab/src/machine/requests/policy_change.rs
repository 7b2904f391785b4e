//! A curator's change of the policy. The node hears from its peers first, so that the change
//! is held against what they have decided, and tells the curator afterwards which of them lack it.

use std::time::{Duration, Instant};

use directory::DirectoryError;
use search::{Permission, PolicyEdit, PolicyVersion};

use crate::machine::protocol::PeerId;
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

const HEARING_TIMEOUT: Duration = Duration::from_millis(1500);
const TELLING_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that has not confirmed a change is asked so often, in a way that does not wait for its ledger.
const HURRY_EVERY: Duration = Duration::from_millis(400);
const RECORDING_TIMEOUT: Duration = Duration::from_secs(5);

/// Takes in the policy of each peer that answers soon. A node does this when it starts, too.
pub struct PolicyCatchUp {
    ticket: Ticket,
    deadline: Instant,
}

impl PolicyCatchUp {
    pub fn begin(services: &mut Services, turn: &Turn) -> PolicyCatchUp {
        PolicyCatchUp { ticket: services.peers.ask_all(), deadline: turn.after(HEARING_TIMEOUT) }
    }

    pub fn is_over(&self, services: &Services, turn: &mut Turn) -> bool {
        (services.peers.are_all_tried(self.ticket) || turn.has_reached(self.deadline))
            && !services.policy.is_saving()
    }
}

/// Waits until the directory has the [marks](crate::machine::policy_marks) of the saved changes.
pub struct PolicyRecording(Ticket, Instant);

impl PolicyRecording {
    pub fn begin(services: &mut Services, turn: &Turn) -> PolicyRecording {
        PolicyRecording(services.bars.ticket(), turn.after(RECORDING_TIMEOUT))
    }

    pub fn step(&self, services: &Services, turn: &mut Turn) -> Option<Result<(), Refusal>> {
        if services.bars.outcome(self.0) == Some(true) {
            return Some(Ok(()));
        }
        let silence = || DirectoryError::Unavailable("it has not answered in time".into());
        turn.has_reached(self.1).then(|| Err(Refusal::NotRecorded(silence())))
    }
}

enum Stage {
    Hearing(PolicyCatchUp),
    Saving(Ticket),
    Telling { version: PolicyVersion, ticket: Ticket, hurry_at: Instant, deadline: Instant },
}

pub struct PolicyChange {
    edit: PolicyEdit,
    stage: Stage,
}

impl PolicyChange {
    pub fn begin(edit: PolicyEdit, services: &mut Services, turn: &Turn) -> PolicyChange {
        PolicyChange { edit, stage: Stage::Hearing(PolicyCatchUp::begin(services, turn)) }
    }

    /// Returns the peers that do not have the new policy, in the end.
    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<Vec<PeerId>, Refusal>> {
        loop {
            self.stage = match &mut self.stage {
                Stage::Hearing(catch_up) if !catch_up.is_over(services, turn) => return None,
                Stage::Hearing(_) => {
                    match services.policy.edit(&self.edit, services.peers.policies()) {
                        Ok(ticket) => Stage::Saving(ticket),
                        Err(refusal) => return Some(Err(refusal)),
                    }
                }
                Stage::Saving(ticket) => {
                    if let Err(refusal) = services.policy.outcome(*ticket)? {
                        return Some(Err(refusal));
                    }
                    let version = services.policy.saved().version().clone();
                    let (hurry_at, deadline) =
                        (turn.after(HURRY_EVERY), turn.after(TELLING_TIMEOUT));
                    Stage::Telling { version, ticket: services.peers.ask_all(), hurry_at, deadline }
                }
                Stage::Telling { version, ticket, hurry_at, deadline } => {
                    let lacking = services.peers.lacking(version, *ticket);
                    let is_awaiting = lacking.iter().any(|(_, has_failed)| !has_failed);
                    while is_awaiting && turn.has_reached(*hurry_at) {
                        *hurry_at = turn.after(HURRY_EVERY);
                        services.peers.want_policies();
                    }
                    if is_awaiting && !turn.has_reached(*deadline) || services.policy.is_saving() {
                        return None;
                    }
                    // A stricter decision that this one had not seen outweighs it.
                    let policy = services.policy.in_force().policy(Permission::default());
                    if !self.edit.holds_in(&policy) {
                        return Some(Err(Refusal::PolicyConflict));
                    }
                    return Some(Ok(lacking.into_iter().map(|(peer, _)| peer).collect()));
                }
            };
        }
    }
}

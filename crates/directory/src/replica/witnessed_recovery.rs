//! A [recovery](super::recovery) without every slot, by a majority that has forgotten nothing.
//!
//! A slot *stands for* the incarnations that its [witness](crate::storage::volatile_witness) names. If a
//! majority stand for the voters of the highest log among them, they could have elected its holder. So
//! that log has all that was committed, as in any election, and their pledges end the old majority.
//! They begin an era all the same, so that even a majority of false witnesses is only a restore.

use std::sync::Arc;

use futures::future::join_all;

use super::Core;
use super::peers::{Lane, PEER_TIMEOUT, PeerReply, PeerRequest, PeerStatus};
use super::recovery::{Action, next_action};
use crate::Phase;
use crate::raft::Incarnation;

/// The slots with which `own` may recover, if it may. `names` are by slot.
fn quorum_of(
    own: usize,
    all: &[Option<PeerStatus>],
    names: &[Vec<Incarnation>],
) -> Option<Vec<Option<PeerStatus>>> {
    let voters = &all[own].as_ref().filter(|it| !it.voters.is_empty())?.voters;
    let stands_for_a_voter = |one: &PeerStatus| {
        voters.iter().all(|set| names[one.id.slot()].iter().any(|name| set.contains(name)))
    };
    let proven = Vec::from_iter(all.iter().map(|one| one.clone().filter(stands_for_a_voter)));
    let others = Vec::from_iter((0..all.len()).filter(|slot| proven[*slot].is_none()));
    (next_action(&proven, Some(&others), true) == Action::Recover { by: own }).then_some(proven)
}

impl Core {
    /// One that hears from a leader needs no recovery, and helps with none.
    pub fn stands_for(&self) -> Vec<Incarnation> {
        if self.phase() == Phase::Following { Vec::new() } else { self.log.witness().names() }
    }

    /// The slots with which this one may recover, although `all` lacks some.
    pub async fn witnessed_quorum(
        self: &Arc<Core>,
        all: &[Option<PeerStatus>],
    ) -> Option<Vec<Option<PeerStatus>>> {
        let names_of = async |one: &Option<PeerStatus>| {
            let one = one.as_ref()?;
            let request = PeerRequest::StandsFor;
            match self.ask(one.id.slot(), Lane::Control, &request, PEER_TIMEOUT).await {
                // The pledge is asked of that very incarnation.
                Ok(PeerReply::Names(names)) if names.last() == Some(&one.id) => Some(names),
                _ => None,
            }
        };
        let names = join_all(all.iter().map(names_of)).await;
        quorum_of(self.slot, all, &Vec::from_iter(names.into_iter().map(Option::unwrap_or_default)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::{LogId, Vote};

    fn id(slot: u64, instance: u64) -> Incarnation {
        Incarnation::from(instance << 8 | slot)
    }

    /// Which of slots 0 and 1 recovers, if their logs end there and name these instances of slot 1.
    fn winner(logs: [(u64, &[u64]); 2], names_of_second: &[u64]) -> Option<usize> {
        let status = |slot: usize| {
            let (index, seats) = logs[slot];
            let voters = seats.iter().map(|it| [id(0, 1), id(1, *it), id(2, 1)].into()).collect();
            let last_log = Some(LogId::new(Vote::new(1, 0.into()).leader_id, index));
            Some(PeerStatus { id: id(slot as u64, 9), last_log, voters, ..PeerStatus::default() })
        };
        let all = [status(0), status(1), None];
        let names = [vec![id(0, 1)], names_of_second.iter().map(|it| id(1, *it)).collect(), vec![]];
        (0..2).find(|own| quorum_of(*own, &all, &names).is_some())
    }

    #[test]
    fn the_highest_log_recovers_if_a_majority_stand_for_its_voters() {
        assert_eq!(winner([(5, &[1]), (7, &[1])], &[1]), Some(1));
        assert_eq!(winner([(5, &[1]), (7, &[1])], &[9]), None, "it has rebooted");
        assert_eq!(winner([(7, &[2]), (5, &[1])], &[1]), None, "it has since run elsewhere");
        assert_eq!(winner([(7, &[1, 2]), (5, &[1])], &[1, 2]), Some(0));
        assert_eq!(winner([(7, &[1, 2]), (6, &[1])], &[2]), None, "only its successor is there");
    }
}

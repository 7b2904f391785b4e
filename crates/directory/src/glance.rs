//! Reads that take one round trip, since the reader itself hears from a majority.
//!
//! An ordinary read goes to one replica, from there to the leader, and on to its followers. A
//! gateway reads for every batch, and cannot spare that time. No clock has a part in either.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::raft::{Incarnation, LeaderId};
use crate::state::{Amendment, LabChange, RecordsChange};
use crate::{Admission, Command, Cursor, Delta, Exclusion, Revocation, State};

/// A replica that has more researchers to name does not agree at all.
const MOST_EXCEPTIONS: usize = 64;

/// What one replica says when all are asked for the latest changes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Glance {
    pub replica: Incarnation,
    /// It has voted for no later leader than this.
    pub follows: Option<LeaderId>,
    /// Only from one that takes itself for that leader.
    pub lead: Option<Lead>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Lead {
    /// It leads only while a majority of each of these follows it.
    pub voters: Vec<BTreeSet<Incarnation>>,
    /// With all that it has committed.
    pub page: Delta,
}

/// How many labs had ever joined, as of a cursor. That only grows, unless a restore loses some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    pub cursor: Cursor,
    pub labs: usize,
}

impl Census {
    /// Whether a replica of the same history knows of no other lab. What it has not applied may
    /// have been acknowledged.
    pub(crate) fn is_whole(
        self,
        state: &State,
        mut unapplied: impl Iterator<Item = Command>,
    ) -> bool {
        state.lab_count() <= self.labs
            && !unapplied.any(|it| matches!(it, Command::AddLabs(_) | Command::AddNewLab(_)))
    }

    /// Whether it knows of no later removal or reinstatement either, but for the
    /// [researchers that have changed](Self::changed_researchers). All else that a search depends on
    /// is a lab's own doing, and the lab can vouch for it.
    pub(crate) fn is_current(
        self,
        state: &State,
        mut unapplied: impl Iterator<Item = Command>,
    ) -> bool {
        state.lab_count() <= self.labs
            && state.revocations_after(self.cursor.revision).all(|it| it.touches_only().is_some())
            && unapplied.all(|command| command.touches_only().is_some())
    }

    /// Those whose own searches may fare otherwise by now. Even joining a group can take labs
    /// away, since a lab may block it. Nothing if they are too many to name.
    pub(crate) fn changed_researchers(
        self,
        state: &State,
        unapplied: &[Command],
    ) -> Option<BTreeSet<String>> {
        let made = state.revocations_after(self.cursor.revision).map(Revocation::touches_only);
        let mut names = made.chain(unapplied.iter().map(Command::touches_only)).flatten().flatten();
        names.try_fold(BTreeSet::new(), |mut all, name| {
            all.insert(name.clone());
            (all.len() <= MOST_EXCEPTIONS).then_some(all)
        })
    }
}

impl Revocation {
    /// The researchers to whose searches it can matter. Nothing if that may be anybody's.
    fn touches_only(&self) -> Option<Vec<&String>> {
        match self {
            Revocation::TakenName(researcher)
            | Revocation::Lifted(Exclusion::FromGroup { researcher, .. }, _) => {
                Some(vec![researcher])
            }
            // It is recorded before its token, so a gateway that lacks it lacks the token too.
            Revocation::Expiry(..) => Some(Vec::new()),
            // A gateway that lacks it only ends the token sooner.
            Revocation::Extension(..) => Some(Vec::new()),
            Revocation::Panels(..) | Revocation::Opened(_) => Some(Vec::new()),
            // The labs are counted.
            Revocation::Member(..) => Some(Vec::new()),
            _ => None,
        }
    }
}

impl Command {
    /// Likewise.
    fn touches_only(&self) -> Option<Vec<&String>> {
        match self {
            Command::ForLab { change, .. }
            | Command::ChangeRecords { change: RecordsChange::ByLab(_, change), .. } => {
                (*change != LabChange::Leave).then(Vec::new)
            }
            Command::BeginEra(_) | Command::NoteLoss(_) | Command::Vouch { .. } => Some(Vec::new()),
            Command::RevokeAgain(all) => {
                let each: Option<Vec<_>> = all.iter().map(Revocation::touches_only).collect();
                Some(each?.concat())
            }
            Command::Amend { amendment, .. } => match amendment {
                Amendment::SetGroup { researchers, is_member: true, .. } => {
                    Some(researchers.iter().collect())
                }
                Amendment::AdmitResearcher(one) => Some(vec![one.newcomer()?]),
                Amendment::AdmitResearchers(all) => {
                    all.iter().map(|one| one.admission.newcomer()).collect()
                }
                _ => None,
            },
            _ => None,
        }
    }
}

impl Admission {
    /// Its researcher, unless it may replace a token.
    fn newcomer(&self) -> Option<&String> {
        (!self.is_same_person).then_some(&self.researcher.name)
    }
}

/// One replica's word that a census still holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Agreement {
    pub slot: usize,
    /// The reader may have the addresses of only some.
    pub slots: usize,
    /// It does not hold for the searches of these researchers.
    pub except: BTreeSet<String>,
}

/// The page of a leader that a majority followed after the read began. No later leader can have
/// committed anything before that, so the page holds all that was acknowledged by then.
pub fn take_confirmed_page(glances: &mut [Glance]) -> Option<Delta> {
    let is_confirmed = |leader: &Glance| {
        let follows = |voter: &&Incarnation| {
            glances.iter().any(|one| one.replica == **voter && one.follows == leader.follows)
        };
        let has_majority = |all: &BTreeSet<_>| 2 * all.iter().filter(follows).count() > all.len();
        leader.lead.as_ref().is_some_and(|lead| lead.voters.iter().all(has_majority))
    };
    let place = glances.iter().position(is_confirmed)?;
    glances[place].lead.take().map(|lead| lead.page)
}

#[cfg(test)]
mod tests {
    use spectra::LabId;

    use super::*;
    use crate::NewLab;

    /// Of a replica that follows the leader of a term. A leader names its `voters`.
    fn glance(replica: u64, (term, leader): (u64, u64), voters: &[&[u64]]) -> Glance {
        let voters =
            Vec::from_iter(voters.iter().map(|all| all.iter().map(|&one| one.into()).collect()));
        Glance {
            replica: replica.into(),
            follows: Some(LeaderId { term, node_id: leader.into() }),
            lead: (!voters.is_empty()).then(|| Lead { voters, page: Delta::default() }),
        }
    }

    #[test]
    fn a_replica_that_has_yet_to_apply_some_labs_may_have_more_than_a_census() {
        let (state, census) = (State::default(), Census { labs: 1, ..Census::default() });
        let lab = |id| NewLab { id: LabId(id), name: format!("lab-{id}"), contact: String::new() };
        assert!(census.is_whole(&state, std::iter::empty()));
        assert!(!census.is_whole(&state, [Command::AddLabs(vec![lab(0), lab(1)])].into_iter()));
    }

    #[test]
    fn a_replica_that_has_yet_to_apply_a_removal_does_not_call_a_census_current() {
        let is_current =
            |command| Census::default().is_current(&State::default(), [command].into_iter());
        let by_lab = |change| Command::ForLab { lab: LabId(0), era: None, change };
        assert!(is_current(by_lab(LabChange::Publish(1))));
        assert!(!is_current(by_lab(LabChange::Leave)));
        assert!(!is_current(Command::RetireDeposit { lab: "lab-0".into(), number: 1 }));
    }

    #[test]
    fn a_leaders_page_counts_only_if_a_majority_of_its_voters_still_follows_it() {
        let is_taken = |voters: &[&[u64]], replica, follows| {
            let mut glances = [glance(0, (5, 0), voters), glance(replica, follows, &[])];
            take_confirmed_page(&mut glances).is_some()
        };
        assert!(is_taken(&[&[0, 1, 2]], 1, (5, 0)));
        assert!(!is_taken(&[&[0, 1, 2]], 1, (6, 2)), "there is a later leader");
        assert!(!is_taken(&[&[0, 1, 2]], 1, (5, 2)), "or another of the same term");
        assert!(!is_taken(&[&[0, 1, 2]], 257, (5, 0)), "the replica is in another life");
        assert!(!is_taken(&[&[0, 1, 2], &[0, 257, 2]], 1, (5, 0)), "it is being replaced");
        assert!(!is_taken(&[&[0, 1, 2]], 0, (5, 0)), "the leader answers at two addresses");
        assert!(!is_taken(&[&[0, 1, 2, 3, 4]], 1, (5, 0)));
    }
}

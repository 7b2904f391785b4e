//! How a replica gets its seat back, when too few others run to admit it.
//!
//! It cannot trust its disk, but it can trust a *witness* that no backup sets back. If the disk is as
//! the witness says, the incarnation has forgotten nothing, and goes on as if it had only been paused.
//!
//! The witness is [its machine's memory](crate::storage::volatile_witness). If that is about to be lost,
//! a replica that stops cleanly tells the leader instead: its name, its vote and where its log ends.
//! The leader gives that *farewell* back once, and only while its own incarnation lasts.
//! `journal/witnesses-for-restarts.md` has the argument.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use openraft::storage::RaftLogStorage;

use super::peers::{Farewell, Lane, PEER_TIMEOUT, PeerReply, PeerRequest, PeerStatus};
use super::{Core, RaftInstance, ReplicaError};
use crate::Era;
use crate::raft::Incarnation;

pub struct Farewells {
    /// The incarnation with which this process began. It alone has certainly pledged nothing.
    first: Incarnation,
    /// By slot, each with the incarnation that heard it.
    heard: Mutex<BTreeMap<usize, (Farewell, Incarnation)>>,
    witness_outlasts_a_stop: Option<fn() -> bool>,
}

impl Farewells {
    pub fn new(first: Incarnation, witness_outlasts_a_stop: Option<fn() -> bool>) -> Farewells {
        Farewells { first, heard: Mutex::default(), witness_outlasts_a_stop }
    }

    fn heard(&self) -> MutexGuard<'_, BTreeMap<usize, (Farewell, Incarnation)>> {
        self.heard.lock().expect("noting a farewell does not panic")
    }
}

impl Core {
    /// Raft has stopped. It never leaves two witnesses, since each could give the name back.
    pub async fn say_farewell(&self) -> Option<()> {
        let is_lasting = self.farewells.witness_outlasts_a_stop.is_some_and(|asks| asks());
        (!is_lasting || !self.log.witness().keep_in_place()).then_some(())?;
        let RaftInstance { id, era, .. } = self.instance();
        let farewell = Farewell { id, era: *era.get()?, end: self.log.end()? };
        let witness = self.leader()?.slot();
        (witness != self.slot && self.is_admitted()).then_some(())?;
        // This waits for every earlier write too.
        self.log.clone().save_vote(&farewell.end.vote).await.ok()?;
        self.log.witness().disown().ok()?;
        let request = PeerRequest::Farewell(farewell);
        self.peers.call(witness, Lane::Control, &request, PEER_TIMEOUT).await.ok().map(drop)
    }

    pub fn hear_farewell(&self, farewell: Farewell) {
        let RaftInstance { id, era, .. } = self.instance();
        if era.get() == Some(&farewell.era) {
            self.farewells.heard().insert(farewell.id.slot(), (farewell, id));
        }
    }

    pub fn give_farewell_back(&self, slot: usize) -> Option<Farewell> {
        let (farewell, witness) = self.farewells.heard().remove(&slot)?;
        (witness == self.instance().id).then_some(farewell)
    }

    /// For a replica that finds no leader, and too few slots for a recovery.
    pub async fn try_to_resume(
        self: &Arc<Core>,
        all: &[Option<PeerStatus>],
    ) -> Result<(), ReplicaError> {
        let may_resume = || self.instance().id == self.farewells.first && !self.is_admitted();
        if let Some(name) = self.seat_left_by_witness(all) {
            let _alone = self.restart_lock.lock().await;
            if may_resume() {
                let _ = self.instance().raft.shutdown().await;
                return self.take_seat(name, self.history().current).await;
            }
        }
        let request = PeerRequest::FarewellOf(self.slot);
        for peer in all.iter().flatten() {
            if may_resume()
                && let Ok(PeerReply::Farewell(Some(farewell))) =
                    self.ask(peer.id.slot(), Lane::Control, &request, PEER_TIMEOUT).await
            {
                let _alone = self.restart_lock.lock().await;
                if may_resume() {
                    return self.resume(farewell).await;
                }
            }
        }
        Ok(())
    }

    /// Only beside a member that still runs, which shows that no recovery of every slot has ended the era.
    fn seat_left_by_witness(&self, all: &[Option<PeerStatus>]) -> Option<Incarnation> {
        let own = all[self.slot].as_ref()?;
        let is_voter = |at: &PeerStatus, id: &Incarnation| {
            !at.voters.is_empty() && at.voters.iter().all(|set| set.contains(id))
        };
        let name = self.log.witness().names().into_iter().find(|it| is_voter(own, it))?;
        let counts_on_it = |one: &PeerStatus| {
            one.history.current == own.history.current
                && is_voter(one, &one.id)
                && is_voter(one, &name)
        };
        (name != own.id && all.iter().flatten().any(counts_on_it)).then_some(name)
    }

    async fn resume(&self, Farewell { id, era, end }: Farewell) -> Result<(), ReplicaError> {
        // First, so that the log cannot change after the comparison.
        let _ = self.instance().raft.shutdown().await;
        if self.log.end() != Some(end) {
            tracing::warn!("the disk is not as this replica left it, so it stays a newcomer");
            return self.start_next_instance(None).await.map(drop);
        }
        self.take_seat(id, era).await
    }

    async fn take_seat(&self, id: Incarnation, era: Era) -> Result<(), ReplicaError> {
        tracing::info!("the disk is as this replica left it, so it takes its seat again");
        self.note_out_of_date();
        self.start_instance(id, Some(era)).await
    }
}

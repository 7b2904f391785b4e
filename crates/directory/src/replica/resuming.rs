//! How a replica that was stopped cleanly gets its seat back, when too few others run to admit it.
//!
//! It cannot trust its disk, but it can trust another replica's memory. So as it stops, it tells one
//! *witness* its name, its vote and where its log ends. If the next start finds just that on the disk,
//! the incarnation has forgotten nothing, and goes on as if it had only been paused. The witness gives
//! the name back once, and only while its own incarnation lasts.
//! `journal/bugs/K44-one-restart-stops-the-directory.md` has the argument.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use openraft::storage::RaftLogStorage;

use super::peers::{Farewell, Lane, LogEnd, PEER_TIMEOUT, PeerReply, PeerRequest, PeerStatus};
use super::{Core, RaftInstance, ReplicaError};
use crate::raft::Incarnation;

pub struct Farewells {
    /// The incarnation with which this process began. It alone has certainly pledged nothing.
    first: Incarnation,
    /// By slot, each with the incarnation that heard it.
    heard: Mutex<BTreeMap<usize, (Farewell, Incarnation)>>,
}

impl Farewells {
    pub fn new(first: Incarnation) -> Farewells {
        Farewells { first, heard: Mutex::default() }
    }

    fn heard(&self) -> MutexGuard<'_, BTreeMap<usize, (Farewell, Incarnation)>> {
        self.heard.lock().expect("noting a farewell does not panic")
    }
}

impl Core {
    /// Raft has stopped. It never tries a second witness, since each could give the name back.
    pub async fn say_farewell(&self) -> Option<()> {
        let RaftInstance { id, era, .. } = self.instance();
        let farewell = Farewell { id, era: *era.get()?, end: self.log_end()? };
        let witness = self.leader()?.slot();
        (witness != self.slot && self.is_admitted()).then_some(())?;
        // This waits for every earlier write too.
        self.log.clone().save_vote(&farewell.end.vote).await.ok()?;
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

    async fn resume(&self, Farewell { id, era, end }: Farewell) -> Result<(), ReplicaError> {
        // First, so that the log cannot change after the comparison.
        let _ = self.instance().raft.shutdown().await;
        if self.log_end() != Some(end) {
            tracing::warn!("the disk is not as this replica left it, so it stays a newcomer");
            return self.start_next_instance(None).await.map(drop);
        }
        tracing::info!("the disk is as this replica left it, so it takes its seat again");
        self.note_out_of_date();
        self.start_instance(id, Some(era)).await
    }

    fn log_end(&self) -> Option<LogEnd> {
        Some(LogEnd { vote: self.log.vote()?, last: self.log.last_log_id()? })
    }
}

//! What replicas say to each other, and the links that carry it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use net::{Address, Build, Endpoint, Service};
use openraft::raft::{
    AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::runtime::Handle;

use super::history::{History, Settled};
use crate::keepers::{Awaited, KeeperCall};
use crate::raft::{Incarnation, LogEnd, LogId, SnapshotMeta, Types, Vote};
use crate::state::{Command, VolumeId};
use crate::storage::Checkpoints;
use crate::{Cursor, DirectoryError, Era, OwnAddresses, RecordedDeposit, ReplicaConfig};
use net::rpc::Client;

pub const MAX_PEER_FRAME: usize = 16 << 20;
/// Four of the longest round trips, and a sync on a busy disk.
pub const PEER_TIMEOUT: Duration = Duration::from_millis(1500);
/// Replicas that are started together may begin to listen a moment apart.
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const PING_EVERY: Duration = Duration::from_millis(500);
/// Long, since a ping may queue behind a snapshot's chunk, and giving up can close the link.
const PING_TIMEOUT: Duration = Duration::from_secs(60);
/// A slot that has answered no call for this long is out of reach.
const LATELY: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub enum PeerRequest {
    /// Addressed to one incarnation; its successor in the slot must not answer for it.
    Raft(Incarnation, RaftMessage),
    PeerStatus,
    Prepare(Prepare),
    /// To the leader, from here on.
    Admit(Newcomer),
    ReadIndex,
    Propose(Command),
    /// To any replica.
    Volume(VolumeId),
    Whereabouts(Whereabouts),
    Farewell(Farewell),
    /// By slot.
    FarewellOf(usize),
    /// To the leader.
    Keepers(KeeperCall),
    /// To any replica.
    LastCutOff,
    /// For a witnessed recovery, since level 17.
    StandsFor,
    PrepareWitnessed(Prepare),
}

/// Where a replica is, and where those are that answer its calls now. It passes on nothing older, so
/// an old address cannot come back, from a backup or from a replica that was cut off.
#[derive(Clone, Serialize, Deserialize)]
pub struct Whereabouts {
    pub slot: usize,
    pub known: OwnAddresses,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum RaftMessage {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    SnapshotChunk { transfer: u64, offset: usize, bytes: Bytes },
    InstallSnapshot { transfer: u64, vote: Vote, meta: SnapshotMeta },
}

#[derive(Serialize, Deserialize)]
pub enum PeerReply {
    Done,
    Appended(Option<LogId>),
    /// With samples of the follower's log, which spare the leader a search of a dozen round trips.
    Conflict {
        log_id: LogId,
        samples: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
    Voted(VoteResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
    Installed(Vote),
    PeerStatus(PeerStatus),
    Promised(Incarnation),
    ReadIndex(LogId),
    Number(u32),
    /// The newcomer's state is sound, but the rest of its log is of an abandoned history.
    DropLog,
    /// Nothing if the replica has no sound copy.
    Volume(Option<Vec<RecordedDeposit>>),
    /// The snapshot is not installed yet, for the replica is fetching the files that it needs.
    StillFetching,
    Whereabouts(Whereabouts),
    Farewell(Option<Farewell>),
    Awaited(Awaited),
    /// See [`Log::last_cut_off`](crate::storage::Log::last_cut_off).
    LastCutOff(Option<LogId>),
    Names(Vec<Incarnation>),
}

/// What a replica tells the others about itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeerStatus {
    pub id: Incarnation,
    pub leading: bool,
    pub term: u64,
    pub last_log: Option<LogId>,
    pub settled: Settled,
    pub history: History,
    pub holds_commands: bool,
    /// The slots that have lately answered its calls.
    pub reaches: BTreeSet<usize>,
    /// Two sets in the middle of a swap.
    pub voters: Vec<BTreeSet<Incarnation>>,
    pub build: Build,
    /// A replica that is too old for it may be unable to read the log or the snapshot that says so.
    pub level: u16,
}

/// What a replica adds to its [`PeerStatus`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StateReport {
    pub checkpoints: Checkpoints,
    pub is_in_doubt: bool,
}

impl AsRef<History> for PeerStatus {
    fn as_ref(&self) -> &History {
        &self.history
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Prepare {
    pub from: Incarnation,
    pub vote: Vote,
    /// Where the slot's log ended when the recovery chose among the logs.
    pub last_log: Option<LogId>,
    pub era: Era,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Newcomer {
    pub id: Incarnation,
    /// The only era that this incarnation will ever be a member in.
    pub era: Era,
    pub settled: Settled,
    pub cursor: Cursor,
}

/// What an incarnation leaves with another as it stops, so that it can [resume](super::resuming).
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Farewell {
    pub id: Incarnation,
    pub era: Era,
    pub end: LogEnd,
}

pub type PeerResponse = Result<PeerReply, DirectoryError>;
type PeerLink = Client<PeerRequest, PeerAnswer>;

/// A response as it travels. Without a report, it has the bytes of the response alone.
#[derive(Serialize, Deserialize)]
pub struct PeerAnswer {
    pub response: PeerResponse,
    /// Only after a [`PeerStatus`].
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "unless_at_the_end")]
    pub report: Option<StateReport>,
}

fn unless_at_the_end<'de, D: Deserializer<'de>>(from: D) -> Result<Option<StateReport>, D::Error> {
    Ok(Option::deserialize(from).unwrap_or(None))
}

#[derive(Clone)]
pub struct Peers(Arc<[Route]>, Arc<ReplicaConfig>);

struct Route {
    /// Two connections, so that a heartbeat never waits behind megabytes of bins.
    lanes: [PeerLink; 2],
    last_answer: Mutex<Option<Instant>>,
    /// What the replica that answers there gives as its address.
    own_address: Mutex<Option<String>>,
    /// The replica that answers there has another slot, and may have moved to this one's old address.
    is_misled: AtomicBool,
}

impl Route {
    fn own_address(&self) -> MutexGuard<'_, Option<String>> {
        self.own_address.lock().expect("noting an address does not panic")
    }

    fn last_answer(&self) -> MutexGuard<'_, Option<Instant>> {
        self.last_answer.lock().expect("noting a time does not panic")
    }
}

#[derive(Clone, Copy)]
pub enum Lane {
    Control,
    Bulk,
}

impl Peers {
    pub fn new(endpoint: &Endpoint, config: &ReplicaConfig) -> Peers {
        let link = |to| {
            Client::on_threads(
                config.raft_threads.clone(),
                endpoint.clone(),
                to,
                Service::Raft,
                1 << 20,
            )
        };
        let route = |to: Address| {
            let (last_answer, own_address, is_misled) = Default::default();
            Route { lanes: [link(to.clone()), link(to)], last_answer, own_address, is_misled }
        };
        Peers(
            config.replicas.slots().take(config.slots).map(route).collect(),
            Arc::new(config.clone()),
        )
    }

    /// Where Raft and the links between replicas run.
    pub fn threads(&self) -> Handle {
        self.1.raft_threads.clone().unwrap_or_else(Handle::current)
    }

    pub fn own_address(&self) -> Option<&str> {
        self.1.address.as_deref()
    }

    pub fn whereabouts(&self) -> Whereabouts {
        let mut known = vec![None; self.slots()];
        for slot in self.reached_lately() {
            known[slot].clone_from(&self.0[slot].own_address());
        }
        known[self.1.slot].clone_from(&self.1.address);
        Whereabouts { slot: self.1.slot, known }
    }

    /// A slot that answers keeps its address, so a replica with a wrong `slot` displaces nobody.
    pub fn hear(&self, theirs: &Whereabouts) {
        let (mut known, reached) = (self.whereabouts().known, self.reached_lately());
        for (slot, (own, told)) in known.iter_mut().zip(&theirs.known).enumerate() {
            if slot != self.1.slot && !reached.contains(&slot) {
                own.clone_from(told);
            }
        }
        self.1.replicas.learn(&known);
    }

    pub fn slots(&self) -> usize {
        self.0.len()
    }

    pub fn reached_lately(&self) -> BTreeSet<usize> {
        let is_recent = |then: Instant| then.elapsed() < LATELY;
        (0..self.slots())
            .filter(|slot| self.0[*slot].last_answer().is_some_and(is_recent))
            .filter(|slot| !self.0[*slot].is_misled.load(Relaxed))
            .collect()
    }

    /// Never returns. Without it, an election and a first append would each wait for a handshake.
    pub async fn keep_connected(&self) {
        let others = (0..self.slots()).filter(|slot| *slot != self.1.slot);
        let links = others.flat_map(|slot| [(slot, Lane::Control), (slot, Lane::Bulk)]);
        let pings = links.map(|(slot, lane)| async move {
            let mut pause = FIRST_PAUSE;
            loop {
                let ping = PeerRequest::Whereabouts(self.whereabouts());
                let reply = self.call(slot, lane, &ping, PING_TIMEOUT).await;
                if let Ok(PeerReply::Whereabouts(theirs)) = reply {
                    let own = theirs.known.get(slot).filter(|_| theirs.slot == slot);
                    *self.0[slot].own_address() = own.cloned().flatten();
                    self.0[slot].is_misled.store(theirs.slot != slot, Relaxed);
                    self.hear(&theirs);
                    if theirs.slot != slot {
                        self.0[slot].lanes[lane as usize].hang_up().await;
                    }
                }
                tokio::time::sleep(pause).await;
                pause = (2 * pause).min(PING_EVERY);
            }
        });
        futures::future::join_all(pings).await;
        std::future::pending().await
    }

    pub async fn call(
        &self,
        slot: usize,
        lane: Lane,
        request: &PeerRequest,
        time_limit: Duration,
    ) -> PeerResponse {
        self.exchange(slot, lane, request, time_limit).await?.response
    }

    pub async fn report_of(&self, slot: usize) -> Option<(PeerStatus, StateReport)> {
        let answer = self.exchange(slot, Lane::Control, &PeerRequest::PeerStatus, PEER_TIMEOUT);
        match answer.await.ok()? {
            PeerAnswer { response: Ok(PeerReply::PeerStatus(status)), report } => {
                (status.id.slot() == slot).then_some((status, report?))
            }
            _ => None,
        }
    }

    async fn exchange(
        &self,
        slot: usize,
        lane: Lane,
        request: &PeerRequest,
        time_limit: Duration,
    ) -> Result<PeerAnswer, DirectoryError> {
        let route = self.0.get(slot).ok_or_else(|| DirectoryError::unavailable("no such slot"))?;
        let answer = route.lanes[lane as usize].call(request, time_limit).await?;
        *route.last_answer() = Some(Instant::now());
        Ok(answer)
    }
}

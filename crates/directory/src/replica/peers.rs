//! What replicas say to each other, and the links that carry it.

use std::collections::BTreeSet;
use std::future::Future;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use net::{Endpoint, Service};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::{Deserialize, Serialize};

use super::history::{History, Settled};
use crate::raft::{Incarnation, LogId, Snapshot, SnapshotMeta, Types, Vote, weight};
use crate::state::Command;
use crate::{Cursor, DirectoryError, Era};
use net::rpc::Client;

pub const MAX_PEER_FRAME: usize = 16 << 20;
/// Four of the longest round trips, and a sync on a busy disk.
pub const PEER_TIMEOUT: Duration = Duration::from_millis(1500);
/// A link slower than this is taken for dead.
const SLOWEST_BYTES_PER_SECOND: f64 = 250e3;
const SNAPSHOT_CHUNK: usize = 8 << 20;
const PING_EVERY: Duration = Duration::from_millis(500);
/// Long, since a ping may queue behind a snapshot's chunk, and giving up can close the link.
const PING_TIMEOUT: Duration = Duration::from_secs(60);
/// A slot that has answered no call for this long is out of reach.
const LATELY: Duration = Duration::from_secs(2);
const INSTALL_TIMEOUT: Duration = Duration::from_secs(60);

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

pub type PeerResponse = Result<PeerReply, DirectoryError>;
type PeerLink = Client<PeerRequest, PeerResponse>;

#[derive(Clone)]
pub struct Peers(Arc<[Route]>);

struct Route {
    /// Two connections, so that a heartbeat never waits behind megabytes of bins.
    lanes: [PeerLink; 2],
    last_answer: Mutex<Option<Instant>>,
}

impl Route {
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
    pub fn new(endpoint: &Endpoint, addresses: &[String]) -> Peers {
        let link = |to: &String| Client::new(endpoint.clone(), to.clone(), Service::Raft, 1 << 20);
        let route = |to| Route { lanes: [link(to), link(to)], last_answer: Mutex::default() };
        Peers(addresses.iter().map(route).collect())
    }

    pub fn slots(&self) -> usize {
        self.0.len()
    }

    pub fn reached_lately(&self) -> BTreeSet<usize> {
        let is_recent = |then: Instant| then.elapsed() < LATELY;
        (0..self.slots())
            .filter(|slot| self.0[*slot].last_answer().is_some_and(is_recent))
            .collect()
    }

    /// Never returns. Without it, an election and a first append would each wait for a handshake.
    pub async fn keep_connected(&self, own_slot: usize) {
        let others = (0..self.slots()).filter(|slot| *slot != own_slot);
        let links = others.flat_map(|slot| [(slot, Lane::Control), (slot, Lane::Bulk)]);
        let pings = links.map(|(slot, lane)| async move {
            loop {
                let _ = self.call(slot, lane, &PeerRequest::PeerStatus, PING_TIMEOUT).await;
                tokio::time::sleep(PING_EVERY).await;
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
        let route = self.0.get(slot).ok_or_else(|| DirectoryError::unavailable("no such slot"))?;
        let response = route.lanes[lane as usize].call(request, time_limit).await?;
        *route.last_answer() = Some(Instant::now());
        response
    }
}

impl RaftNetworkFactory<Types> for Peers {
    type Network = Peer;

    async fn new_client(&mut self, target: Incarnation, _: &EmptyNode) -> Peer {
        Peer { peers: self.clone(), target }
    }
}

pub struct Peer {
    peers: Peers,
    target: Incarnation,
}

impl Peer {
    async fn send(&self, message: RaftMessage) -> Result<PeerReply, Unreachable<Types>> {
        let in_bulk = |bytes: usize| {
            let transfer = Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
            (Lane::Bulk, 2 * PEER_TIMEOUT + transfer)
        };
        let (lane, time_limit) = match &message {
            RaftMessage::Append(append) if !append.entries.is_empty() => {
                in_bulk(append.entries.iter().map(weight).sum())
            }
            RaftMessage::SnapshotChunk { bytes, .. } => in_bulk(bytes.len()),
            RaftMessage::InstallSnapshot { .. } => (Lane::Bulk, INSTALL_TIMEOUT),
            _ => (Lane::Control, PEER_TIMEOUT),
        };
        let request = PeerRequest::Raft(self.target, message);
        let response = self.peers.call(self.target.slot(), lane, &request, time_limit).await;
        response.map_err(|error| Unreachable::new(&error))
    }

    async fn ask_vote(&self, message: RaftMessage) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.send(message).await? {
            PeerReply::Voted(response) => Ok(response),
            _ => Err(out_of_turn().into()),
        }
    }

    async fn send_snapshot(&self, vote: Vote, whole: Snapshot) -> Result<Vote, Unreachable<Types>> {
        let (transfer, Snapshot { meta, snapshot }) = (rand::random(), whole);
        for offset in (0..snapshot.len()).step_by(SNAPSHOT_CHUNK) {
            let bytes = snapshot.slice(offset..snapshot.len().min(offset + SNAPSHOT_CHUNK));
            self.send(RaftMessage::SnapshotChunk { transfer, offset, bytes }).await?;
        }
        match self.send(RaftMessage::InstallSnapshot { transfer, vote, meta }).await? {
            PeerReply::Installed(vote) => Ok(vote),
            _ => Err(out_of_turn()),
        }
    }
}

fn out_of_turn() -> Unreachable<Types> {
    Unreachable::from_string("a replica's reply does not match the request")
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        match self.send(RaftMessage::Append(request)).await? {
            PeerReply::Appended(last) => Ok(Ok(last)),
            PeerReply::Conflict { log_id, samples } => {
                Ok(Err(AppendError::Conflict { log_id, hint: samples.map(ConflictHint::new) }))
            }
            PeerReply::HigherVote(vote) => Ok(Err(AppendError::HigherVote(vote))),
            _ => Err(out_of_turn().into()),
        }
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(RaftMessage::PreVote(request)).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.ask_vote(RaftMessage::Vote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.send(RaftMessage::TransferLeader(request)).await? {
            PeerReply::Transferred(response) => Ok(response),
            _ => Err(out_of_turn().into()),
        }
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancelled => Err(closed.into()),
            vote = self.send_snapshot(vote, snapshot) => Ok(SnapshotResponse::new(vote?)),
        }
    }
}

//! Carries Raft's messages to one incarnation.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use tokio::sync::watch;

use super::compaction::Stragglers;
use super::findings::{Findings, Verdict};
use super::peers::{Lane, PEER_TIMEOUT, PeerReply, PeerRequest, Peers, RaftMessage};
use crate::raft::{Incarnation, Snapshot, Types, Vote, weight};

/// A link slower than this is taken for dead.
const SLOWEST_BYTES_PER_SECOND: f64 = 250e3;
const SNAPSHOT_CHUNK: usize = 8 << 20;
const INSTALL_TIMEOUT: Duration = Duration::from_secs(60);
/// Messages from this size on are worth a round trip to see that their target still lives.
const LARGE: usize = 64 << 10;

#[derive(Clone)]
pub struct Network {
    pub peers: Peers,
    pub stragglers: Arc<Stragglers>,
    pub findings: watch::Sender<Findings>,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    async fn new_client(&mut self, target: Incarnation, _: &EmptyNode) -> Peer {
        Peer { network: self.clone(), target, has_answered: false }
    }
}

pub struct Peer {
    network: Network,
    target: Incarnation,
    /// Whether the last message was answered.
    has_answered: bool,
}

impl Peer {
    async fn send(&mut self, message: RaftMessage) -> Result<PeerReply, Unreachable<Types>> {
        let in_bulk = |bytes: usize| {
            let transfer = Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND);
            (Lane::Bulk, 2 * PEER_TIMEOUT + transfer)
        };
        let (lane, time_limit) = match &message {
            RaftMessage::Append(append) if !append.entries.is_empty() => {
                let bytes = append.entries.iter().map(weight).sum();
                if bytes >= LARGE && !self.has_answered {
                    self.require_alive().await?;
                }
                in_bulk(bytes)
            }
            RaftMessage::SnapshotChunk { .. } => in_bulk(SNAPSHOT_CHUNK),
            RaftMessage::InstallSnapshot { .. } => (Lane::Bulk, INSTALL_TIMEOUT),
            _ => (Lane::Control, PEER_TIMEOUT),
        };
        let request = PeerRequest::Raft(self.target, message);
        let response =
            self.network.peers.call(self.target.slot(), lane, &request, time_limit).await;
        self.has_answered = response.is_ok();
        response.map_err(|error| Unreachable::new(&error))
    }

    /// Raft goes on sending to an incarnation that has ended until its successor has caught up, and
    /// both share one connection.
    async fn require_alive(&self) -> Result<(), Unreachable<Types>> {
        let (peers, slot) = (&self.network.peers, self.target.slot());
        match peers.call(slot, Lane::Control, &PeerRequest::PeerStatus, PEER_TIMEOUT).await {
            Ok(PeerReply::PeerStatus(status)) if status.id == self.target => Ok(()),
            _ => Err(Unreachable::from_string(format!("{} is not there", self.target))),
        }
    }

    async fn ask_vote(
        &mut self,
        message: RaftMessage,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        match self.send(message).await? {
            PeerReply::Voted(response) => Ok(response),
            _ => Err(out_of_turn().into()),
        }
    }

    async fn send_snapshot(
        &mut self,
        vote: Vote,
        whole: Snapshot,
    ) -> Result<Vote, Unreachable<Types>> {
        let (transfer, Snapshot { meta, snapshot }) = (rand::random(), whole);
        self.require_alive().await?;
        if self.network.findings.borrow().verdict() == Verdict::InDoubt {
            return Err(Unreachable::from_string("this leader's state is in doubt"));
        }
        let (stragglers, target) = (self.network.stragglers.clone(), self.target);
        let end = meta.last_log_id.map_or(0, |last| last.index);
        stragglers.keep_log_after(target, end);
        for offset in (0..snapshot.len()).step_by(SNAPSHOT_CHUNK) {
            let bytes = snapshot.slice(offset..snapshot.len().min(offset + SNAPSHOT_CHUNK));
            self.send(RaftMessage::SnapshotChunk { transfer, offset, bytes }).await?;
            stragglers.keep_log_after(target, end);
        }
        let install = RaftMessage::InstallSnapshot { transfer, vote, meta };
        loop {
            let reply = self.send(install.clone()).await?;
            stragglers.keep_log_after(target, end);
            match reply {
                PeerReply::Installed(vote) => return Ok(vote),
                PeerReply::StillFetching => {}
                _ => return Err(out_of_turn()),
            }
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
        let (has_entries, committed) = (!request.entries.is_empty(), request.leader_commit);
        match self.send(RaftMessage::Append(request)).await? {
            PeerReply::Appended(last) => {
                if let Some(stored) = last.filter(|_| has_entries) {
                    self.network.stragglers.advance(self.target, stored.index, last >= committed);
                }
                Ok(Ok(last))
            }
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

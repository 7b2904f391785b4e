//! A replica's answers to the other replicas.

use std::sync::Arc;

use openraft::raft::AppendError;

use super::peers::{PeerReply, PeerRequest, PeerResponse, RaftMessage};
use super::recovery::Warrant;
use super::{Core, RaftInstance};
use crate::DirectoryError;
use crate::raft::{Incarnation, Snapshot};

impl Core {
    pub async fn answer_peer(self: &Arc<Core>, request: PeerRequest) -> PeerResponse {
        match request {
            PeerRequest::Raft(target, message) => self.deliver(target, message).await,
            PeerRequest::PeerStatus => Ok(PeerReply::PeerStatus(self.peer_status())),
            PeerRequest::Prepare(promise) => {
                self.promise(promise, Warrant::EverySlot).await.map(PeerReply::Promised)
            }
            PeerRequest::PrepareWitnessed(promise) => {
                self.promise(promise, Warrant::Witnesses).await.map(PeerReply::Promised)
            }
            PeerRequest::StandsFor => Ok(PeerReply::Names(self.stands_for())),
            PeerRequest::Admit(newcomer) => self.admit(newcomer).await,
            PeerRequest::Volume(id) => {
                Ok(PeerReply::Volume(self.own_volume(id).await.map(|volume| volume.to_vec())))
            }
            PeerRequest::Whereabouts(theirs) => {
                self.peers.hear(&theirs);
                Ok(PeerReply::Whereabouts(self.peers.whereabouts()))
            }
            PeerRequest::Farewell(farewell) => {
                self.hear_farewell(farewell);
                Ok(PeerReply::Done)
            }
            PeerRequest::LastCutOff => Ok(PeerReply::LastCutOff(self.log.last_cut_off())),
            PeerRequest::FarewellOf(slot) => Ok(PeerReply::Farewell(self.give_farewell_back(slot))),
            PeerRequest::Keepers(call) => self.hear_of_keepers(call).await.map(PeerReply::Awaited),
            PeerRequest::ReadIndex => self.read_index().await.map(PeerReply::ReadIndex),
            PeerRequest::Propose(command) => self.propose(command).await.map(PeerReply::Number),
        }
    }

    async fn deliver(&self, target: Incarnation, message: RaftMessage) -> PeerResponse {
        let RaftInstance { id, raft, .. } = self.instance();
        if target != id {
            return Err(DirectoryError::unavailable(format_args!("{target} has ended")));
        }
        Ok(match message {
            RaftMessage::Append(request) => {
                match raft.append_entries(request).await.map_err(stopped)? {
                    Ok(last) => PeerReply::Appended(last),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        PeerReply::Conflict { log_id, samples: hint.map(|hint| hint.log_ids) }
                    }
                    Err(AppendError::HigherVote(vote)) => PeerReply::HigherVote(vote),
                }
            }
            RaftMessage::PreVote(request) => {
                PeerReply::Voted(raft.pre_vote(request).await.map_err(stopped)?)
            }
            RaftMessage::Vote(request) => {
                PeerReply::Voted(raft.vote(request).await.map_err(stopped)?)
            }
            RaftMessage::TransferLeader(request) => {
                PeerReply::Transferred(raft.handle_transfer_leader(request).await.map_err(stopped)?)
            }
            RaftMessage::SnapshotChunk { transfer, offset, bytes } => {
                self.receive_chunk(transfer, offset, &bytes)?;
                PeerReply::Done
            }
            RaftMessage::InstallSnapshot { transfer, vote, meta } => {
                let Some(snapshot) = self.complete_snapshot(transfer).await? else {
                    return Ok(PeerReply::StillFetching);
                };
                self.log.witness().require(meta.last_log_id).map_err(stopped)?;
                let installed = raft.install_full_snapshot(vote, Snapshot { meta, snapshot });
                PeerReply::Installed(installed.await.map_err(stopped)?.vote)
            }
        })
    }
}

fn stopped(error: impl std::error::Error) -> DirectoryError {
    DirectoryError::unavailable(error)
}

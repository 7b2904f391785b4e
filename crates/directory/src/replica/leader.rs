//! Reads and writes: what the leader does, and how a follower has it done.

use std::sync::Arc;
use std::time::Duration;

use openraft::{LinearizerOption, ReadPolicy};
use tokio::time::{Instant, sleep, timeout};

use super::Core;
use super::peers::{Lane, PEER_TIMEOUT, PeerReply, PeerRequest, PeerResponse};
use crate::protocol::TIMEOUT;
use crate::raft::LogId;
use crate::state::{Command, Outcome, RecordsChange};
use crate::{DirectoryError, Phase};

/// The most that may be proposed and not yet committed, and likewise the most on its way to the
/// leader. When 2,000 labs start at once, the rest wait their turn or are told to try again.
pub const BYTES_IN_FLIGHT: usize = 16 << 20;
const LOOK_AGAIN: Duration = Duration::from_millis(50);

impl Core {
    /// Returns once the local state holds everything that was committed before the call.
    pub async fn catch_up(self: &Arc<Core>) -> Result<(), DirectoryError> {
        let began = Instant::now();
        let caught_up = async {
            let reply = self.ask_leader(Lane::Control, PeerRequest::ReadIndex);
            let PeerReply::ReadIndex(id) = reply.await? else { return Err(no_majority()) };
            self.await_applied(id).await
        };
        timeout(TIMEOUT, caught_up).await.map_err(|_| no_majority())??;
        self.note_current_as_of(began);
        Ok(())
    }

    /// A count is not enough: a replica that was given up may have applied more, of another history.
    pub async fn await_applied(&self, id: LogId) -> Result<(), DirectoryError> {
        let _ = self.machine.progress().wait_for(|applied| *applied > id.index).await;
        let is_applied = self.machine.read().includes(id);
        is_applied
            .then_some(())
            .ok_or_else(|| DirectoryError::unavailable("the replica was given up"))
    }

    /// Returns once a majority has the command on disk.
    pub async fn write(self: &Arc<Core>, command: Command) -> Outcome {
        command.validate()?;
        self.keep_secret_from_revoked(&command).await?;
        let written = async {
            let _turn = self.relayed.acquire_many(command.weight() as u32).await;
            match self.ask_leader(Lane::Bulk, PeerRequest::Propose(command)).await? {
                PeerReply::Number(number) => Ok(number),
                _ => Err(no_majority()),
            }
        };
        timeout(TIMEOUT, written).await.map_err(|_| no_majority())?
    }

    /// A replica's links otherwise outlast its revocation by a moment, in which it would get the key.
    async fn keep_secret_from_revoked(
        self: &Arc<Core>,
        command: &Command,
    ) -> Result<(), DirectoryError> {
        if let Command::AddSealKey(_) = command {
            self.catch_up().await?;
            self.endpoint.shut_out(self.machine.read().state.shut_out());
            self.check_caller(self.endpoint.identity())?;
        }
        Ok(())
    }

    /// Asks whoever leads, and again when that changes, for as long as this replica is in touch.
    pub async fn ask_leader(self: &Arc<Core>, lane: Lane, request: PeerRequest) -> PeerResponse {
        loop {
            self.require_ready()?;
            if let Some(leader) = self.leader() {
                let deposed = async {
                    while self.leader() == Some(leader) && self.require_ready().is_ok() {
                        sleep(LOOK_AGAIN).await;
                    }
                };
                tokio::select! {
                    response = self.ask(leader.slot(), lane, &request, TIMEOUT) => match response {
                        Err(error) if error.is_transient() => {}
                        settled => return settled,
                    },
                    () = deposed => continue,
                }
            }
            sleep(LOOK_AGAIN).await;
        }
    }

    /// A majority confirms the leadership anew for every read: no lease, so no trust in clocks.
    pub async fn read_index(&self) -> Result<LogId, DirectoryError> {
        let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(PEER_TIMEOUT);
        let read = self.instance().raft.get_read_log_id(option).await;
        Ok(*read.map_err(DirectoryError::unavailable)?.0.log_id())
    }

    pub async fn propose(self: &Arc<Core>, mut command: Command) -> Outcome {
        self.require_no_doubt()?;
        self.check_level_of(&command).await?;
        self.keep_secret_from_revoked(&command).await?;
        let turn = self.proposed.clone().acquire_many_owned(command.weight() as u32);
        let turn = timeout(TIMEOUT / 2, turn).await;
        let turn = turn.map_err(|_| DirectoryError::unavailable("the leader is busy"))?;
        if let Command::ChangeRecords { lab, change: RecordsChange::ByLab(era, change), .. } =
            &mut command
            && let Some(number) = self.machine.read().state.trim(*lab, *era, change)
        {
            return Ok(number);
        }
        // Even an entry that does not commit now may do so after a restore.
        if self.machine.read().state.may_misread(&command) {
            self.read_index().await?;
        }
        if self.phase() != Phase::Leading {
            return Err(no_majority());
        }
        // The turn lasts until the entry is settled, even if the caller has given up by then.
        let raft = self.instance().raft;
        let settled = tokio::spawn(async move {
            let _turn = turn;
            raft.client_write(command).await.map_err(DirectoryError::unavailable)?.data
        });
        let outcome = timeout(TIMEOUT, settled).await.map_err(|_| no_majority())?;
        outcome.map_err(DirectoryError::unavailable)?
    }
}

fn no_majority() -> DirectoryError {
    DirectoryError::unavailable("no majority of replicas answered in time")
}

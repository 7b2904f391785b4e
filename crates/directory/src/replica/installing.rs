//! Receiving a leader's snapshot. It names the older records without holding them, so it takes the
//! place of what this replica has only once their files are here. Otherwise a record could end up
//! on fewer disks than acknowledged it.

use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::Core;
use super::volumes::{FETCH_AGAIN, FETCHES_AT_ONCE};
use crate::DirectoryError;
use crate::state::{State, VolumeId};
use crate::storage::{blocking, state_in};

/// After so long the leader is told that the work goes on, and asks again.
const TURN: Duration = Duration::from_secs(5);

/// The snapshot on its way here. A newer transfer displaces it, and keeps the files fetched so far.
#[derive(Default)]
pub struct IncomingSnapshot {
    transfer: u64,
    bytes: Vec<u8>,
    needs: Option<Needs>,
}

/// A snapshot's state, and those of its volumes that this replica has yet to see to.
struct Needs {
    state: Arc<State>,
    volumes: Vec<VolumeId>,
}

impl Core {
    pub fn receive_chunk(
        &self,
        transfer: u64,
        offset: usize,
        chunk: &[u8],
    ) -> Result<(), DirectoryError> {
        let mut incoming = self.incoming();
        if offset == 0 {
            *incoming = IncomingSnapshot { transfer, ..IncomingSnapshot::default() };
        }
        if (transfer, offset) != (incoming.transfer, incoming.bytes.len()) {
            return Err(DirectoryError::unavailable("a chunk of a snapshot arrived out of order"));
        }
        incoming.bytes.extend_from_slice(chunk);
        Ok(())
    }

    /// Returns the snapshot once it can be installed, and nothing while files are still to come.
    pub async fn complete_snapshot(&self, transfer: u64) -> Result<Option<Bytes>, DirectoryError> {
        let IncomingSnapshot { bytes, needs, .. } = {
            let mut incoming = self.incoming();
            if incoming.transfer != transfer {
                return Err(DirectoryError::unavailable("another snapshot has displaced this one"));
            }
            std::mem::take(&mut *incoming)
        };
        let (began, bytes) = (Instant::now(), Bytes::from(bytes));
        let mut needs = match needs {
            Some(needs) => needs,
            None => self.needs_of(bytes.clone()).await?,
        };
        while !needs.volumes.is_empty() && began.elapsed() < TURN {
            let left = needs.volumes.len().saturating_sub(FETCHES_AT_ONCE);
            let some = needs.volumes[left..].iter().map(|id| self.see_to(*id, &needs.state));
            match try_join_all(some).await {
                Ok(_) => needs.volumes.truncate(left),
                Err(error) => {
                    tracing::warn!(%error, "cannot get a file of records yet");
                    sleep(FETCH_AGAIN).await;
                }
            }
        }
        if needs.volumes.is_empty() {
            return Ok(Some(bytes));
        }
        let mut incoming = self.incoming();
        if incoming.bytes.is_empty() {
            *incoming = IncomingSnapshot { transfer, bytes: bytes.into(), needs: Some(needs) };
        }
        Ok(None)
    }

    async fn needs_of(&self, snapshot: Bytes) -> Result<Needs, DirectoryError> {
        let machine = self.machine.clone();
        let needs = blocking(move || {
            let damaged = || std::io::Error::other("a snapshot arrived damaged");
            let state = Arc::new(state_in(&snapshot).ok_or_else(damaged)?);
            // Now, so that the files to come are written without those names.
            machine.archive.erase_names(&state)?;
            let own = machine.read().state.clone();
            let is_new =
                |id: &VolumeId| own.bounds(*id).is_none() || own.recent_volume(*id).is_some();
            let volumes = state.filed_volumes().filter(is_new).collect();
            Ok(Needs { state, volumes })
        });
        needs.await.map_err(DirectoryError::unavailable)
    }

    async fn see_to(&self, id: VolumeId, state: &State) -> Result<(), DirectoryError> {
        let bounds = state.bounds(id).expect("the state has listed it");
        if self.is_sound(id, bounds).await {
            return Ok(());
        }
        match self.replacement(id, bounds).await? {
            Some(volume) => self.store(id, volume).await.map_err(DirectoryError::unavailable)?,
            // To wait would keep this replica out, and bring nothing back.
            None => drop(self.volumes.lacking().insert(id)),
        }
        Ok(())
    }

    fn incoming(&self) -> MutexGuard<'_, IncomingSnapshot> {
        self.incoming.lock().expect("copying a chunk does not panic")
    }
}

//! Keeps this replica's files of sealed records complete: it writes them, checks them, and fetches
//! from the other replicas those that it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use spectra::LabId;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::Core;
use super::peers::{Lane, PeerReply, PeerRequest};
use crate::DirectoryError;
use crate::state::{Bounds, Volume, VolumeId};
use crate::storage::{Archive, blocking};

const LOOK_EVERY: Duration = Duration::from_millis(if cfg!(test) { 20 } else { 500 });
/// A volume stays in the snapshots for so many revisions after its file was written: over an hour
/// at 2,000 deposits a minute. So the copy of a running replica's folder lacks no file that its
/// snapshot needs, in whatever order it was made.
const OVERLAP: u64 = if cfg!(test) { 16 } else { 1 << 18 };
/// A replica that starts does not know the revisions at which it wrote its files, and goes by their
/// age. Otherwise one that is often restarted would keep every volume in memory.
const OVERLAP_BEFORE_A_START: Duration = Duration::from_secs(6 * 60 * 60);
const CHECK_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
/// A check rests this many times as long as it works.
const REST: u32 = 4;
pub const FETCH_AGAIN: Duration = Duration::from_secs(1);
pub const FETCHES_AT_ONCE: usize = 8;
/// For all those fetches together, on the slowest link.
const FETCH_TIMEOUT: Duration = Duration::from_secs(15);
const READS_AT_ONCE: usize = 4;

pub struct Volumes {
    /// Those whose files were found missing or damaged.
    lacking: Mutex<BTreeSet<VolumeId>>,
    /// Those of them that no other replica has either. Only the lab can give them back.
    lost: Mutex<BTreeSet<VolumeId>>,
    /// Callers take turns, so that one long search holds up no other lab.
    reads: Semaphore,
    /// All of a lab's own searches together look through one volume at a time.
    turns: Mutex<BTreeMap<LabId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Volumes {
    pub fn new(lacking: BTreeSet<VolumeId>) -> Volumes {
        Volumes {
            lacking: Mutex::new(lacking),
            lost: Mutex::default(),
            reads: Semaphore::new(READS_AT_ONCE),
            turns: Mutex::default(),
        }
    }

    pub fn turns_of(&self, lab: LabId) -> Arc<tokio::sync::Mutex<()>> {
        self.turns.lock().expect("noting a lab does not panic").entry(lab).or_default().clone()
    }

    /// For operators.
    pub fn waiting_for(&self) -> Option<String> {
        let lacking = self.lacking();
        let VolumeId { lab, index } = lacking.first()?;
        Some(format!(
            "{} missing or damaged files, such as records/{}/{index}, from another replica or its lab",
            lacking.len(),
            lab.0
        ))
    }

    pub fn lost_of(&self, lab: LabId) -> Vec<u32> {
        let of_lab = VolumeId { lab, index: 0 }..=VolumeId { lab, index: u32::MAX };
        self.lost().range(of_lab).map(|id| id.index).collect()
    }

    fn lost(&self) -> MutexGuard<'_, BTreeSet<VolumeId>> {
        self.lost.lock().expect("noting a volume does not panic")
    }

    pub fn lacking(&self) -> MutexGuard<'_, BTreeSet<VolumeId>> {
        self.lacking.lock().expect("noting a volume does not panic")
    }
}

impl Core {
    /// One of the state's volumes, from wherever it can be had.
    pub async fn volume(&self, id: VolumeId) -> Result<Volume, DirectoryError> {
        if let Some(volume) = self.own_volume(id).await {
            return Ok(volume);
        }
        let lost = || {
            DirectoryError::unavailable(format_args!(
                "the replicas have lost the file records/{}/{}, which a node of that lab can give back",
                id.lab.0, id.index
            ))
        };
        let bounds = self.machine.read().state.bounds(id).ok_or_else(lost)?;
        self.replacement(id, bounds).await?.ok_or_else(lost)
    }

    /// Nothing if this replica has no sound copy.
    pub async fn own_volume(&self, id: VolumeId) -> Option<Volume> {
        let bounds = {
            let state = &self.machine.read().state;
            match state.recent_volume(id) {
                Some(volume) => return Some(volume),
                None => state.bounds(id)?,
            }
        };
        let _turn = self.volumes.reads.acquire().await;
        let volume = self.in_archive(move |archive| archive.read(id, bounds)).await.ok().flatten();
        if volume.is_none() {
            self.volumes.lacking().insert(id);
        }
        volume
    }

    /// Returns only when the disk fails a write.
    pub async fn keep_volumes(&self) -> io::Error {
        tokio::select! {
            Err(error) = self.file_recent_volumes() => error,
            Err(error) = self.repair_files() => error,
            () = self.check_files() => unreachable!("the checks never end"),
        }
    }

    async fn file_recent_volumes(&self) -> io::Result<()> {
        let mut written_at = BTreeMap::<VolumeId, (u64, Bounds)>::new();
        loop {
            sleep(LOOK_EVERY).await;
            let recent: BTreeSet<_> = self.machine.read().state.recent_volumes().collect();
            written_at.retain(|id, _| recent.contains(id));
            for id in recent {
                let (volume, bounds) = {
                    let state = &self.machine.read().state;
                    let is_kept = |&(then, written): &(u64, Bounds)| {
                        state.bounds(id) == Some(written) && state.revision() < then + OVERLAP
                    };
                    if written_at.get(&id).is_some_and(is_kept) {
                        continue;
                    }
                    (state.recent_volume(id), state.bounds(id))
                };
                let Some((volume, bounds)) = volume.zip(bounds) else { continue };
                // A volume that was opened again is sealed with other records.
                match written_at.get(&id).filter(|(_, written)| *written == bounds) {
                    Some(_) if self.is_sound(id, bounds).await => self.machine.leave_to_file(id),
                    None if self.was_filed_long_ago(id, volume.clone()).await => {
                        self.machine.leave_to_file(id);
                    }
                    _ => {
                        self.store(id, volume).await?;
                        written_at.insert(id, (self.machine.read().state.revision(), bounds));
                    }
                }
            }
        }
    }

    async fn was_filed_long_ago(&self, id: VolumeId, volume: Volume) -> bool {
        let age = self.in_archive(move |archive| archive.age_of_copy(id, &volume)).await;
        age.is_ok_and(|age| age > Some(OVERLAP_BEFORE_A_START))
    }

    async fn repair_files(&self) -> io::Result<()> {
        loop {
            let lacking = self.volumes.lacking().clone();
            let repairs =
                stream::iter(lacking).map(|id| self.repair(id)).buffer_unordered(FETCHES_AT_ONCE);
            repairs.try_collect::<()>().await?;
            sleep(FETCH_AGAIN).await;
        }
    }

    async fn repair(&self, id: VolumeId) -> io::Result<()> {
        let bounds = self.machine.read().state.bounds(id);
        if let Some(bounds) = bounds
            && !self.is_sound(id, bounds).await
        {
            match self.replacement(id, bounds).await {
                Ok(Some(volume)) => {
                    self.store(id, volume).await?;
                    tracing::warn!(?id, "replaced a missing or damaged file of records");
                }
                Ok(None) if !self.machine.read().state.is_read(id) => {}
                Ok(None) => {
                    self.volumes.lost().insert(id);
                    return Ok(());
                }
                Err(_) => return Ok(()),
            }
        }
        self.volumes.lacking().remove(&id);
        self.volumes.lost().remove(&id);
        Ok(())
    }

    /// Never returns.
    async fn check_files(&self) {
        loop {
            let filed: Vec<_> = self.machine.read().state.filed_volumes().collect();
            for id in filed {
                let (began, bounds) = (Instant::now(), self.machine.read().state.bounds(id));
                if let Some(bounds) = bounds
                    && !self.is_sound(id, bounds).await
                {
                    self.volumes.lacking().insert(id);
                }
                sleep(began.elapsed() * REST).await;
            }
            sleep(CHECK_EVERY).await;
        }
    }

    /// For a file that is not sound. Nothing if a majority of the replicas have none, and the others
    /// are silent: to wait for those would let one replica that is down keep another out.
    pub async fn replacement(
        &self,
        id: VolumeId,
        bounds: Bounds,
    ) -> Result<Option<Volume>, DirectoryError> {
        let own = self.machine.read().state.recent_volume(id);
        if own.as_ref().is_some_and(|volume| bounds.fit(volume)) {
            return Ok(own);
        }
        let (request, mut failures) = (PeerRequest::Volume(id), Vec::new());
        let (leader, reached) = (self.leader().map(|one| one.slot()), self.peers.reached_lately());
        let mut slots: Vec<_> = (0..self.peers.slots()).filter(|slot| *slot != self.slot).collect();
        slots.sort_by_key(|slot| (!reached.contains(slot), Some(*slot) != leader));
        for slot in slots {
            match self.peers.call(slot, Lane::Bulk, &request, FETCH_TIMEOUT).await {
                Ok(PeerReply::Volume(Some(records))) if bounds.fit(&records) => {
                    return Ok(Some(records.into()));
                }
                Ok(_) => {}
                Err(error) => failures.push(error),
            }
        }
        if 2 * failures.len() < self.peers.slots() { Ok(None) } else { Err(failures.remove(0)) }
    }

    pub async fn is_sound(&self, id: VolumeId, bounds: Bounds) -> bool {
        self.in_archive(move |archive| archive.check(id, bounds)).await.unwrap_or(false)
    }

    pub async fn store(&self, id: VolumeId, volume: Volume) -> io::Result<()> {
        self.in_archive(move |archive| archive.write(id, &volume)).await
    }

    async fn in_archive<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Archive) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let machine = self.machine.clone();
        blocking(move || work(&machine.archive)).await
    }
}

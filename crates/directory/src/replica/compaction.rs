//! When the log is shortened. Raft's own policy is off, for two reasons. It counts only entries, and
//! one can be 200 times another's size. And it drops the entries that follow a snapshot while that is
//! still on its way to a replica, which then needs the next snapshot, for ever.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::Core;
use crate::raft::Incarnation;
use crate::storage::SpareRoom;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Well above a usual entry, so that the count decides while no member sends large ones.
const BYTES_PER_ENTRY: usize = 6_000;
/// A straggler that makes no progress for this long is forgotten. No single message may take longer.
const PATIENCE: Duration = Duration::from_secs(65);

/// The replicas that were sent a snapshot and have not caught up since: the last entry that each
/// has or is being sent, and when it last made progress.
#[derive(Default)]
pub struct Stragglers(Mutex<BTreeMap<Incarnation, (u64, Instant)>>);

impl Stragglers {
    pub fn keep_log_after(&self, id: Incarnation, index: u64) {
        self.all().insert(id, (index, Instant::now()));
    }

    pub fn advance(&self, id: Incarnation, index: u64, has_caught_up: bool) {
        let mut all = self.all();
        if all.remove(&id).is_some() && !has_caught_up {
            all.insert(id, (index, Instant::now()));
        }
    }

    fn last_index_that_all_have(&self) -> u64 {
        let mut all = self.all();
        all.retain(|_, (_, progressed)| progressed.elapsed() < PATIENCE);
        all.values().map(|(index, _)| *index).min().unwrap_or(u64::MAX)
    }

    fn all(&self) -> MutexGuard<'_, BTreeMap<Incarnation, (u64, Instant)>> {
        self.0.lock().expect("noting an index does not panic")
    }
}

impl Core {
    /// Never returns.
    pub async fn compact_log(&self) {
        // They count towards the limit of bytes, and must stay well within its older half.
        let (entries, bytes) = (self.snapshot_every as usize, self.most_bytes() / 4);
        self.log.make_room_for_spare_entries(SpareRoom { entries, bytes });
        let never_sent = self.end_of_what_0_3_0_may_have_misapplied();
        loop {
            let raft = self.instance().raft;
            let snapshot = self.metrics(|metrics| metrics.snapshot);
            // A replica that was briefly away catches up from the log, and not from a whole snapshot.
            let by_count = snapshot.and_then(|end| end.index.checked_sub(self.snapshot_every / 4));
            let stragglers_have = self.network.stragglers.last_index_that_all_have();
            let by_count = by_count.map(|last| last.min(stragglers_have));
            if let Some(last) = by_count.max(self.last_index_of_older_half()).max(never_sent) {
                if snapshot.is_none_or(|end| end.index < last) {
                    let _ = raft.trigger().snapshot().await;
                }
                // Raft purges only what a finished snapshot holds. The next round does the rest.
                let _ = raft.trigger().purge_log(last).await;
            }
            let wait = raft.wait(Some(LOOK_EVERY));
            let next_snapshot = wait.metrics(|metrics| metrics.snapshot != snapshot, "a snapshot");
            let _ = tokio::join!(next_snapshot, sleep(LOOK_EVERY / 50));
        }
    }

    /// If all replicas of 0.3.0 skipped a withdrawal alike, they agree. One that replayed those entries
    /// now would not, so it must get the snapshot that they led to.
    fn end_of_what_0_3_0_may_have_misapplied(&self) -> Option<u64> {
        let is_at_risk =
            self.log.commands().any(|command| command.has_lost_a_sealed_records_name());
        self.machine.saved_through().filter(|_| is_at_risk).map(|end| end.index)
    }

    fn most_bytes(&self) -> usize {
        (self.snapshot_every as usize).saturating_mul(BYTES_PER_ENTRY)
    }

    /// Nothing unless the log is full. That limit holds even against a straggler.
    fn last_index_of_older_half(&self) -> Option<u64> {
        let most_bytes = self.most_bytes();
        self.log
            .last_index_beyond(most_bytes)
            .and_then(|_| self.log.last_index_beyond(most_bytes / 2))
    }
}

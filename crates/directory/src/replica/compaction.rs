//! Bounds the log by its bytes. Raft counts only entries, and one can be 200 times another's size.

use std::time::Duration;

use tokio::time::sleep;

use super::Core;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Well above a usual entry, so that the count decides while no member sends large ones.
const BYTES_PER_ENTRY: usize = 6_000;

pub fn most_log_bytes(snapshot_every: u64) -> usize {
    (snapshot_every as usize).saturating_mul(BYTES_PER_ENTRY)
}

impl Core {
    /// Keeps the later half of a full log, for a replica that was briefly away. Never returns.
    pub async fn compact_log(&self) {
        loop {
            sleep(LOOK_EVERY).await;
            if self.log.last_index_beyond(self.most_log_bytes).is_some()
                && let Some(last) = self.log.last_index_beyond(self.most_log_bytes / 2)
            {
                let raft = self.instance().raft;
                if self.metrics(|metrics| metrics.snapshot.is_none_or(|end| end.index < last)) {
                    let _ = raft.trigger().snapshot().await;
                }
                // Raft purges only what a finished snapshot holds. The next round does the rest.
                let _ = raft.trigger().purge_log(last).await;
            }
        }
    }
}

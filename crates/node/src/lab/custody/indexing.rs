//! Keeps the index equal to the recorded deposits, and merged.

use std::sync::Arc;
use std::time::Duration;

use directory::RecordedDeposit;
use index::Snapshot;
use library::{Error, Library};
use tokio::sync::MutexGuard;

use super::Custody;

const PAUSE_AFTER_FAILED_MERGE: Duration = Duration::from_secs(30);

impl Custody {
    /// Makes a recorded deposit that the log holds searchable, from the next `publish` on.
    pub(super) async fn install(self: &Arc<Self>, record: &RecordedDeposit) -> Result<(), Error> {
        let RecordedDeposit { number, digest, .. } = *record;
        if self.state().ledger.is_retired(number) {
            self.library.unstage(&digest);
            return Ok(());
        }
        // A rebuild may take long, and other deposits must not wait for it.
        self.on_disk(move |library| library.prepare(&digest, number)).await?;

        let installing = self.installing.lock().await;
        let confirmed = self.on_disk(move |library| library.confirm(&digest, number)).await;
        if let Err(Error::Renumbered(_)) = confirmed {
            tracing::warn!(deposit = number, "the index disagrees with the directory; rebuilding");
            self.rebuild_index(&installing).await;
        }
        confirmed?;
        self.refresh_snapshot(&installing).await;
        let mut state = self.state();
        if self.library.holds(&digest) {
            state.ledger.mark_searchable(record);
        }
        self.has_merges.notify_one();
        Ok(())
    }

    async fn rebuild_index(self: &Arc<Self>, installing: &MutexGuard<'_, ()>) {
        // First, so that no holdings pair the emptied index with the old count.
        {
            let mut state = self.state();
            state.ledger.mark_all_unsearchable();
            state.has_caught_up = false;
        }
        self.publish();
        self.on_disk(Library::clear_index).await;
        self.refresh_snapshot(installing).await;
        self.has_gaps.notify_one();
    }

    /// Takes up the index's latest snapshot, and returns the one before. The index holds its lock
    /// while it renames files, so even this is work for the disk.
    async fn refresh_snapshot(self: &Arc<Self>, _installing: &MutexGuard<'_, ()>) -> Arc<Snapshot> {
        let snapshot = self.on_disk(|library| library.index().snapshot()).await;
        std::mem::replace(&mut self.state().snapshot, snapshot)
    }
}

pub async fn merge_forever(custody: Arc<Custody>) {
    loop {
        match custody.on_disk(|library| library.index().merge_step()).await {
            Ok(true) => {
                let before = custody.refresh_snapshot(&custody.installing.lock().await).await;
                custody.publish();
                // The last reference to the merged segments may free gigabytes.
                custody.on_disk(move |_| drop(before)).await;
            }
            Ok(false) => custody.has_merges.notified().await,
            Err(error @ index::Error::Damaged { .. }) => {
                tracing::warn!(%error, "rebuilding the index from the log");
                custody.rebuild_index(&custody.installing.lock().await).await;
                tokio::time::sleep(PAUSE_AFTER_FAILED_MERGE).await;
            }
            Err(error) => {
                tracing::warn!(%error, "a merge failed; searches go on over the old segments");
                tokio::time::sleep(PAUSE_AFTER_FAILED_MERGE).await;
            }
        }
    }
}

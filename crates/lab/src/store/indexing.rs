//! Keeps the index equal to the recorded deposits, merged, and free of damage.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use directory::RecordedDeposit;
use index::Snapshot;
use library::{Digest, Error, Library};
use tokio::sync::MutexGuard;

use super::DepositStore;

const PAUSE_AFTER_FAILED_MERGE: Duration = Duration::from_secs(30);
const DEFAULT_SCRUB_EVERY_S: u64 = 3600;
/// After each segment the scrub rests this many times as long as it worked.
const SCRUB_REST: u32 = 3;

#[derive(Clone, Copy, Default)]
pub struct Scrubs {
    pub passes: u64,
    pub repaired_files: u64,
    pub rebuilds: u64,
}

impl DepositStore {
    /// Makes a recorded deposit that the log holds searchable, from the next `publish` on.
    pub(crate) async fn install(self: &Arc<Self>, record: &RecordedDeposit) -> Result<(), Error> {
        let RecordedDeposit { number, digest, .. } = *record;
        if self.state().ledger.is_retired(number) {
            self.library.unstage(&digest);
            return Ok(());
        }
        // A rebuild may take long, and other deposits must not wait for it.
        self.blocking(move |library| library.prepare(&digest, number)).await?;

        let installing = self.installing.lock().await;
        let installed = self.blocking(move |library| library.install(&digest, number)).await;
        if let Err(Error::Renumbered(_)) = installed {
            tracing::warn!(deposit = number, "the index disagrees with the directory; rebuilding");
            self.rebuild_index(&installing).await;
        }
        installed?;
        self.refresh_snapshot(&installing).await;
        let mut state = self.state();
        if self.library.holds(&digest) {
            state.ledger.mark_searchable(record);
        }
        self.wakeups.merge.notify_one();
        Ok(())
    }

    /// Indexes together those of these deposits that the index lacks, so that installing each is
    /// then quick. One by one, a whole lab would take many times as long and more memory.
    pub(crate) async fn index_together(self: &Arc<Self>, records: &[RecordedDeposit]) {
        let deposits: Vec<_> = records.iter().map(|one| (one.number, one.digest)).collect();
        let rebuilding =
            self.blocking(move |library| library.rebuild_all(&deposits, crate::cores()));
        if let Err(error) = rebuilding.await {
            tracing::warn!(%error, "cannot build the index in one piece");
        }
    }

    /// Rewrites the index without these deposits, while the others stay searchable. After that, no
    /// file of the index holds anything of them. It costs nothing if none did.
    pub(crate) async fn purge_index(
        self: &Arc<Self>,
        digests: HashSet<Digest>,
    ) -> index::Result<()> {
        let digests = Arc::new(digests);
        loop {
            let digests = digests.clone();
            if !self.blocking(move |library| library.index().purge_step(&digests)).await? {
                return Ok(());
            }
            self.take_up_merge().await;
        }
    }

    /// Lets go of the segments that a step of a merge has replaced.
    async fn take_up_merge(self: &Arc<Self>) {
        let before = self.refresh_snapshot(&self.installing.lock().await).await;
        self.publish();
        // Handing memory back to the system takes milliseconds.
        self.blocking(move |_| drop(before)).await;
    }

    async fn rebuild_index(self: &Arc<Self>, installing: &MutexGuard<'_, ()>) {
        // First, so that no search pairs the emptied index with the old count.
        {
            let mut state = self.state();
            state.ledger.mark_all_unsearchable();
            state.has_caught_up = false;
        }
        self.publish();
        self.blocking(Library::clear_index).await;
        self.refresh_snapshot(installing).await;
        // The old index must leave the memory before the new one is built.
        self.publish();
        self.wakeups.catch_up.notify_one();
    }

    /// Takes up the index's latest snapshot, and returns the one before. The index holds its lock
    /// while it writes a file, so even this is work for the disk.
    async fn refresh_snapshot(self: &Arc<Self>, _installing: &MutexGuard<'_, ()>) -> Arc<Snapshot> {
        let snapshot = self.blocking(|library| library.index().snapshot()).await;
        std::mem::replace(&mut self.state().snapshot, snapshot)
    }
}

pub async fn merge_forever(store: Arc<DepositStore>) {
    let listener = Arc::downgrade(&store);
    store.library.index().on_damage(move || {
        listener.upgrade().inspect(|store| store.wakeups.merge.notify_one());
    });
    loop {
        match store.blocking(|library| library.index().merge_step()).await {
            Ok(true) => store.take_up_merge().await,
            Ok(false) => store.wakeups.merge.notified().await,
            Err(error @ index::Error::Damaged(_)) => {
                tracing::warn!(%error, "rebuilding the index from the log");
                store.state().scrubs.rebuilds += 1;
                store.rebuild_index(&store.installing.lock().await).await;
                tokio::time::sleep(PAUSE_AFTER_FAILED_MERGE).await;
            }
            Err(error) => {
                tracing::warn!(%error, "a merge failed; searches go on over the old segments");
                tokio::time::sleep(PAUSE_AFTER_FAILED_MERGE).await;
            }
        }
    }
}

/// Damage in memory raises the index's alarm, and so is left to [`merge_forever`].
pub async fn scrub_forever(store: Arc<DepositStore>, every_s: Option<u64>) {
    let interval = Duration::from_secs(every_s.unwrap_or(DEFAULT_SCRUB_EVERY_S));
    let mut last_began = Instant::now();
    loop {
        tokio::time::sleep(interval.saturating_sub(last_began.elapsed())).await;
        last_began = Instant::now();
        let scrub = |library: &Library| {
            let mut since = Instant::now();
            library.index().scrub(|| {
                // Capped, for the scrub may have waited for a merge, or the process been paused.
                std::thread::sleep((since.elapsed() * SCRUB_REST).min(Duration::from_secs(1)));
                since = Instant::now();
            })
        };
        match store.blocking(scrub).await {
            Ok(scrubbed) => {
                let scrubs = &mut store.state().scrubs;
                scrubs.passes += 1;
                scrubs.repaired_files += scrubbed.repaired_files;
            }
            Err(error) => tracing::warn!(%error, "the index failed its check"),
        }
    }
}

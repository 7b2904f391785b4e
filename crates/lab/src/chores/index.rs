//! Keeps the index merged, in huge pages, and free of damage.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use index::{Index, MergeBudget};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::driver::Driver;
use crate::niceness::thread_cpu_time;
use crate::storage::Storage;

const PAUSE_AFTER_FAILED_MERGE: Duration = Duration::from_secs(30);
const PAUSE_FOR_MEMORY: Duration = Duration::from_secs(5);
/// The node may be given more while it runs.
const LOOK_FOR_MEMORY_EVERY: Duration = Duration::from_secs(10);
const FIRST_PAUSE_FOR_PAGES: Duration = Duration::from_secs(5);
/// A try that fails has had the system look through its memory.
const LAST_PAUSE_FOR_PAGES: Duration = Duration::from_secs(600);
const DEFAULT_SCRUB_EVERY_S: u64 = 3600;
/// After each segment the scrub rests this many times as long as it worked.
const SCRUB_REST: u32 = 3;

#[derive(Default)]
pub struct ScrubCounts {
    pub passes: AtomicU64,
    pub repaired_files: AtomicU64,
    pub rebuilds: AtomicU64,
}

pub async fn merge_forever(driver: Arc<Driver>, counts: Arc<ScrubCounts>) {
    let (storage, mut searchable) = (driver.storage(), driver.searchable());
    let damage = Arc::new(Notify::new());
    let alarm = damage.clone();
    storage.library.index().on_damage(move || alarm.notify_one());
    let has_sheets = || driver.searchable().borrow().snapshot.has_sheets();
    let is_outgrown = || driver.searchable().borrow().snapshot.is_outgrown();
    let (start, mut budget) = (Instant::now(), MergeBudget::default());
    loop {
        searchable.mark_unchanged();
        let now = start.elapsed();
        let (wait, rest) = (budget.wait(now), budget.rest(now));
        if !rest.is_zero() && searchable.borrow().snapshot.merging_may_wait() {
            tokio::select! {
                _ = searchable.changed() => {}
                () = damage.notified() => {}
                () = sleep(rest) => {}
            }
            continue;
        }
        let step = if wait.is_zero() { Index::eager_merge_step } else { Index::merge_step };
        // It has a new thread, whose clock starts at zero.
        let timed =
            storage.in_background(move |disk| (step(disk.library.index()), thread_cpu_time()));
        let (outcome, cpu) = timed.await;
        match outcome {
            Ok(true) => {
                budget.spend(cpu, now);
                driver.note_index().await;
            }
            Ok(false) => tokio::select! {
                _ = searchable.changed() => {}
                () = damage.notified() => {}
                () = sleep(wait), if !wait.is_zero() && has_sheets() => {}
                () = sleep(wait.max(LOOK_FOR_MEMORY_EVERY)), if is_outgrown() => {}
            },
            // The machine installs again whatever the index lacks.
            Err(error @ index::Error::Damaged(_)) => {
                tracing::warn!(%error, "rebuilding the index from the log");
                counts.rebuilds.fetch_add(1, Relaxed);
                storage.blocking(|disk| disk.library.clear_index()).await;
                driver.note_index().await;
                sleep(PAUSE_AFTER_FAILED_MERGE).await;
            }
            // The allocator hands back what a burst of deposits has left within a few seconds.
            Err(error @ index::Error::NoRoom(_)) => {
                tracing::info!(%error, "a merge waits for memory");
                sleep(PAUSE_FOR_MEMORY).await;
            }
            Err(error) => {
                tracing::warn!(%error, "a merge failed; searches go on over the old segments");
                sleep(PAUSE_AFTER_FAILED_MERGE).await;
            }
        }
    }
}

/// A build needs twice the memory for a while, so the system may have had no huge pages for it.
pub async fn gather_pages_forever(driver: Arc<Driver>) {
    let (mut searchable, mut pause) = (driver.searchable(), FIRST_PAUSE_FOR_PAGES);
    while searchable.wait_for(|it| it.snapshot.may_lack_huge_pages()).await.is_ok() {
        sleep(pause).await;
        let gather = |disk: &Storage| disk.library.index().snapshot().gather_huge_pages();
        pause = match driver.storage().in_background(gather).await {
            true => FIRST_PAUSE_FOR_PAGES,
            false => LAST_PAUSE_FOR_PAGES.min(2 * pause),
        };
    }
}

/// Damage in memory raises the index's alarm, and so is left to [`merge_forever`].
pub async fn scrub_forever(storage: Arc<Storage>, counts: Arc<ScrubCounts>, every_s: Option<u64>) {
    let interval = Duration::from_secs(every_s.unwrap_or(DEFAULT_SCRUB_EVERY_S));
    let mut last_began = Instant::now();
    loop {
        sleep(interval.saturating_sub(last_began.elapsed())).await;
        last_began = Instant::now();
        let scrub = |disk: &Storage| {
            let mut since = Instant::now();
            disk.library.index().scrub(|| {
                // Capped, for the scrub may have waited for a merge, or the process been paused.
                std::thread::sleep((since.elapsed() * SCRUB_REST).min(Duration::from_secs(1)));
                since = Instant::now();
            })
        };
        match storage.in_background(scrub).await {
            Ok(scrubbed) => {
                counts.passes.fetch_add(1, Relaxed);
                counts.repaired_files.fetch_add(scrubbed.repaired_files, Relaxed);
            }
            Err(error) => tracing::warn!(%error, "the index failed its check"),
        }
    }
}

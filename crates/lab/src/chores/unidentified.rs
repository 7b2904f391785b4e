//! Keeps the index of unidentified spectra whole and merged.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use crate::driver::Driver;
use crate::storage::Storage;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// A merge that fails on a full disk fills that for a moment.
const LAST_PAUSE: Duration = Duration::from_secs(300);

/// After a failure only merges back off. Sightings wait for a deposit that the index lacks, so that
/// is tried again as soon as the time of the last try is made up for.
pub async fn tend_forever(driver: Arc<Driver>) {
    let (storage, mut searchable) = (driver.storage(), driver.searchable());
    let (damage, mut merge_pause, mut merge_from) =
        (Arc::new(Notify::new()), FIRST_PAUSE, Instant::now());
    let alarm = damage.clone();
    storage.library.unidentified().on_damage(move || alarm.notify_one());
    loop {
        let is_idle = searchable.borrow_and_update().snapshot.unidentified() == 0
            && storage.library.unidentified().size().files == 0
            && storage.library.unidentified_failure().is_none();
        let began = Instant::now();
        let may_merge = merge_from <= began;
        let tend = move |disk: &Storage| {
            let mut failed = None;
            (disk.library.tend_unidentified(may_merge, |digest| failed = Some(digest)), failed)
        };
        let (outcome, failed) =
            if is_idle { (Ok(false), None) } else { storage.in_background(tend).await };
        failed.inspect(|&digest| driver.note_file(digest));
        match outcome {
            Ok(true) => (merge_pause, merge_from) = (FIRST_PAUSE, began),
            Ok(false) => tokio::select! {
                _ = searchable.changed() => {}
                () = damage.notified() => {}
                () = sleep_until(merge_from), if !may_merge => {}
            },
            Err(error) if may_merge => {
                tracing::warn!(%error, "cannot index or merge unidentified spectra");
                merge_from = Instant::now() + merge_pause;
                merge_pause = LAST_PAUSE.min(2 * merge_pause);
            }
            Err(_) => sleep(FIRST_PAUSE + began.elapsed()).await,
        }
    }
}

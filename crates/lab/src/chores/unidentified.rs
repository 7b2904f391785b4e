//! Keeps the index of unidentified spectra whole and merged.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;

use crate::driver::Driver;
use crate::storage::Storage;

const FIRST_PAUSE: Duration = Duration::from_secs(1);
/// A merge that fails on a full disk fills that for a moment.
const LAST_PAUSE: Duration = Duration::from_secs(300);

pub async fn tend_forever(driver: Arc<Driver>) {
    let (storage, mut searchable) = (driver.storage(), driver.searchable());
    let (damage, mut pause) = (Arc::new(Notify::new()), FIRST_PAUSE);
    let alarm = damage.clone();
    storage.library.unidentified().on_damage(move || alarm.notify_one());
    loop {
        let is_idle = searchable.borrow_and_update().snapshot.unidentified() == 0
            && storage.library.unidentified().size().files == 0;
        let tend = |disk: &Storage| {
            let mut failed = None;
            (disk.library.tend_unidentified(|digest| failed = Some(digest)), failed)
        };
        let (outcome, failed) =
            if is_idle { (Ok(false), None) } else { storage.in_background(tend).await };
        failed.inspect(|&digest| driver.note_file(digest));
        match outcome {
            Ok(true) => pause = FIRST_PAUSE,
            Ok(false) => tokio::select! {
                _ = searchable.changed() => {}
                () = damage.notified() => {}
            },
            Err(error) => {
                tracing::warn!(%error, "cannot index or merge unidentified spectra");
                let _ = tokio::time::timeout(pause, damage.notified()).await;
                pause = LAST_PAUSE.min(2 * pause);
            }
        }
    }
}

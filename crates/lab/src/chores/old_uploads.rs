//! Finds out, once for each disk, that no node of the lab still holds an upload of an earlier
//! release without a record. Until then, a converted run cannot be told from such an upload.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use crate::driver::Driver;

/// In `data_dir`. It is empty, and if it is lost, the node finds out again.
const MARKER: &str = "old-uploads-settled";
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The value turns true, and stays so.
pub fn watch(driver: Arc<Driver>, data_dir: &Path) -> watch::Receiver<bool> {
    let marker = data_dir.join(MARKER);
    let (sender, are_settled) = watch::channel(marker.exists());
    tokio::spawn(async move {
        if *sender.borrow() {
            return;
        }
        while !driver.query(|machine| machine.has_seen_all_settled()) {
            sleep(LOOK_EVERY).await;
        }
        sender.send_replace(true);
        if let Err(error) = driver.storage().blocking(|_| std::fs::write(marker, "")).await {
            tracing::warn!(%error, "cannot write {MARKER}");
        }
    });
    are_settled
}

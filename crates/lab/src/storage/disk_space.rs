//! How much room a node's disk has left.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use library::{INDEX_FOLDER, LOG_FOLDER};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

const WARN_BELOW_BYTES: u64 = 1_000_000_000;
const MEASURE_EVERY: Duration = Duration::from_secs(60);

/// The bytes that the node's user may still write.
#[derive(Clone, Copy)]
pub struct FreeSpace(pub u64);

impl FreeSpace {
    /// The least among the node's folders, which may lie on different disks. Blocks.
    pub fn in_folder(data_dir: &Path) -> Option<FreeSpace> {
        let disks = ["", LOG_FOLDER, INDEX_FOLDER].map(|it| rustix::fs::statvfs(data_dir.join(it)));
        // Some network file systems give no size at all.
        let known = disks.into_iter().flatten().filter(|disk| disk.f_blocks > 0);
        known.map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize)).min().map(FreeSpace)
    }

    pub fn warning(self) -> Option<String> {
        let megabytes = self.0 / 1_000_000;
        (self.0 < WARN_BELOW_BYTES).then(|| {
            format!(
                "its disk has only {megabytes} MB free, and it refuses deposits that do not fit"
            )
        })
    }
}

#[derive(Default)]
pub struct SpaceWatch(Mutex<Option<FreeSpace>>);

impl SpaceWatch {
    pub fn latest(&self) -> Option<FreeSpace> {
        *self.0.lock()
    }

    /// Away from the node's one async thread, since even this call waits for a disk that hangs.
    pub async fn measure_forever(self: Arc<Self>, data_dir: PathBuf) {
        loop {
            let folder = data_dir.clone();
            let free = spawn_blocking(move || FreeSpace::in_folder(&folder)).await;
            *self.0.lock() = free.ok().flatten();
            tokio::time::sleep(MEASURE_EVERY).await;
        }
    }
}

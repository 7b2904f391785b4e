//! The file in which a node keeps the day's use of the budgets.
//!
//! A search never waits for it. It is written at once when some researcher has spent another
//! hundredth of a budget, and otherwise within a minute, so a crash forgets less than that.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use search::Usage;

use super::AccessStore;

const VERSION: u8 = 1;
const LONGEST_DELAY: Duration = Duration::from_secs(60);

/// A file that is absent or damaged gives no usage. The lab's other nodes may still have it.
pub fn read(path: &Path) -> Usage {
    let Ok(bytes) = fs::read(path) else { return Usage::default() };
    let body = (bytes.split_first_chunk::<32>())
        .and_then(|(checksum, body)| (blake3::hash(body) == *checksum).then_some(body));
    match body.map(postcard::from_bytes) {
        Some(Ok((VERSION, usage))) => usage,
        _ => {
            tracing::warn!(?path, "the day's budgets are corrupt or not of format {VERSION}");
            Usage::default()
        }
    }
}

fn write(path: &Path, usage: &Usage) -> io::Result<()> {
    let body = postcard::to_stdvec(&(VERSION, usage)).map_err(io::Error::other)?;
    let temp_file = path.with_extension("draft");
    let mut file = File::create(&temp_file)?;
    file.write_all(&[blake3::hash(&body).as_bytes(), &body[..]].concat())?;
    // A power cut must leave the old file or the new one, and not an empty one.
    file.sync_data()?;
    fs::rename(temp_file, path)
}

impl AccessStore {
    /// The delay is random: one batch reaches all labs together, and thousands that then saved
    /// together would stall the machines that they share.
    pub async fn save_budgets_forever(self: Arc<Self>) {
        let mut urgent = self.urgent_revision.subscribe();
        loop {
            self.has_unsaved_usage.notified().await;
            let delay = LONGEST_DELAY.mul_f64(rand::random_range(0.5..1.0));
            let _ = tokio::time::timeout(delay, urgent.changed()).await;
            let store = self.clone();
            let _ = tokio::task::spawn_blocking(move || store.save_budgets()).await;
        }
    }

    /// Blocks.
    pub fn save_budgets(&self) {
        let mut saved = self.saved_revision.lock();
        let usage = self.with(|access| access.budgets.usage_since(0, usize::MAX));
        if usage.revision == *saved {
            return;
        }
        match write(&self.budget_path, &usage) {
            Ok(()) => *saved = usage.revision,
            Err(error) => tracing::warn!(%error, "cannot save the day's budgets"),
        }
    }
}

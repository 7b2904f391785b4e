//! The file in which a node keeps the day's use of the budgets.
//!
//! A search never waits for it. It is written at once when some researcher has spent another
//! hundredth of a budget, and otherwise within a minute, so a crash forgets less than that.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use search::{Usage, UsageOfOneDay};

use super::AccessStore;
use crate::synced_file;

const VERSION: u8 = 2;
const LONGEST_DELAY: Duration = Duration::from_secs(60);

/// A file that is absent or damaged gives no usage. The lab's other nodes may still have it.
pub fn read(path: &Path) -> Usage {
    let Ok(bytes) = fs::read(path) else { return Usage::default() };
    let body = (bytes.split_first_chunk::<32>())
        .and_then(|(checksum, body)| (blake3::hash(body) == *checksum).then_some(body));
    let usage = match body.and_then(<[u8]>::split_first) {
        Some((&VERSION, usage)) => postcard::from_bytes(usage).ok(),
        Some((1, usage)) => postcard::from_bytes::<UsageOfOneDay>(usage).ok().map(Usage::from),
        _ => None,
    };
    usage.unwrap_or_else(|| {
        tracing::warn!(?path, "the day's budgets are corrupt or of a later format");
        Usage::default()
    })
}

fn write(path: &Path, usage: &Usage) -> io::Result<()> {
    let body = postcard::to_stdvec(&(VERSION, usage)).map_err(io::Error::other)?;
    let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    synced_file::replace(path, &path.with_extension("draft"), &bytes)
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

#[cfg(test)]
mod tests {
    use search::Budgets;

    use super::*;

    #[test]
    fn a_file_of_format_1_is_read_and_saved_again() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("budgets");
        // On day 7, node 2 has charged ada for 40 spectra.
        let body = b"\x01\x01\x00\x02\x07\x01\x03ada\x01\x02\x28\x00\x00";
        fs::write(&path, [blake3::hash(body).as_bytes(), &body[..]].concat()).unwrap();
        for _ in 0..2 {
            let mut budgets = Budgets::new(100, 2, 7);
            budgets.merge(read(&path));
            assert_eq!(budgets.used("ada"), 40);
            write(&path, &budgets.usage_since(0, usize::MAX)).unwrap();
        }
    }
}

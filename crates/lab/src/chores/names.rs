//! Adds the digest of the entries to the name of each deposit that was recorded without one, while
//! the node still has the log.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, RecordedDeposit, SealedName};
use tokio::time::sleep;

use crate::driver::Driver;
use crate::machine::{Event, Health};
use crate::storage::Storage;

const RETRY: Duration = Duration::from_secs(1);
/// Each is read whole, and what has been noted is not read again after a restart.
const FILES_AT_ONCE: usize = 32;

/// Once for each start.
pub async fn run(driver: Arc<Driver>, directory: DirectoryClient) {
    // By then the peers have been tried, which have the keys to the names that they sealed.
    driver.until(|status| status.has_names && status.is_open && status.may_serve).await;
    driver.until(|status| status.health != Health::CatchingUp).await;
    note_entries(&driver, &directory).await;
}

async fn note_entries(driver: &Arc<Driver>, directory: &DirectoryClient) {
    let old = driver.query(|machine| machine.live_records_without_entries());
    let mut count = 0;
    for records in old.chunks(FILES_AT_ONCE).map(<[_]>::to_vec) {
        let reading = driver.storage().in_background(move |disk| {
            Vec::from_iter(records.into_iter().filter_map(|record| with_entries(disk, record)))
        });
        let records = reading.await;
        // Without their contexts, which may have been corrected since they were read.
        let bare =
            |it: &RecordedDeposit| (it.digest, SealedName::of_parts(it.name.parts().0, None));
        let names = Vec::from_iter(records.iter().map(bare));
        while let Err(error) = directory.name_deposits(&names).await {
            if !error.is_transient() {
                return tracing::warn!(%error, "cannot record the digests of old deposits' entries");
            }
            sleep(RETRY).await;
        }
        count += records.len();
        driver.send(Event::Names(records));
    }
    if count > 0 {
        tracing::info!(count, "recorded the digests of old deposits' entries");
    }
}

/// Nothing if the name has the digest already, or the recorded reading is not here.
fn with_entries(disk: &Storage, record: RecordedDeposit) -> Option<RecordedDeposit> {
    if disk.names.noted_entries(&record).is_some() || !disk.library.holds(&record.digest) {
        return None;
    }
    let (manifest, entries) = disk.library.digest_entries(&record.digest).ok()?;
    let name = disk.names.open(&record).unwrap_or(manifest.name);
    let name = disk.names.seal_with_entries(&record.digest, &name, entries);
    let name = SealedName::of_parts(&name.0, record.name.parts().1);
    (manifest.provenance == record.reading.provenance).then_some(RecordedDeposit { name, ..record })
}

//! The names of deposits, which the ledger's file lacks and no search needs.
//!
//! The machine reads them from the directory while the node already serves. Then the node gives the directory those
//! that it lacks, or that this node cannot read: release 0.1's were removed for being plain text,
//! and a node with a new private key cannot read those of the old. Last, it adds the digest of the
//! entries to the name of each deposit that was recorded without one, while it still has the log.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, RecordedDeposit, SealedName};
use tokio::time::sleep;

use crate::driver::Driver;
use crate::machine::Event;
use crate::storage::Storage;

const RETRY: Duration = Duration::from_secs(1);
/// Searches wait while the machine is asked, so it is asked for this many records at a time.
const RECORDS_AT_ONCE: usize = 4096;
/// Each is read whole, and what has been noted is not read again after a restart.
const FILES_AT_ONCE: usize = 32;

/// Once for each start.
pub async fn run(driver: Arc<Driver>, directory: DirectoryClient) {
    // By then the peers have been tried, which have the keys to the names that they sealed.
    driver.until(|status| status.has_names && status.is_open && status.may_serve).await;
    backfill(&driver, &directory).await;
    note_entries(&driver, &directory).await;
}

async fn backfill(driver: &Driver, directory: &DirectoryClient) {
    let mut names = Vec::new();
    for after in (0..).step_by(RECORDS_AT_ONCE) {
        let records = driver.query(|machine| {
            Vec::from_iter(machine.records_after(after).take(RECORDS_AT_ONCE).cloned())
        });
        if records.is_empty() {
            break;
        }
        let naming = driver.storage().blocking(move |disk| {
            let unreadable = records.iter().filter(|record| disk.names.open(record).is_none());
            let named = unreadable.filter_map(|record| {
                let from_file = || disk.library.verify(&record.digest).ok().map(|file| file.name);
                let name = disk.library.name_of(&record.digest).or_else(from_file)?;
                Some((record.digest, renamed(record, disk.names.seal(&record.digest, &name))))
            });
            named.collect::<Vec<_>>()
        });
        names.extend(naming.await);
    }
    while directory.name_deposits(&names).await.is_err_and(|error| error.is_transient()) {
        sleep(RETRY).await;
    }
}

async fn note_entries(driver: &Arc<Driver>, directory: &DirectoryClient) {
    let old = driver.query(|machine| machine.to_compare(false)).recorded;
    let old = Vec::from_iter(old.into_iter().filter(|it| !it.is_retired).map(|it| it.record));
    let mut count = 0;
    for records in old.chunks(FILES_AT_ONCE).map(<[_]>::to_vec) {
        let reading = driver.storage().in_background(move |disk| {
            Vec::from_iter(records.into_iter().filter_map(|record| with_entries(disk, record)))
        });
        let records = reading.await;
        let names = Vec::from_iter(records.iter().map(|it| (it.digest, it.name.clone())));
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
    let name = renamed(&record, disk.names.seal_with_entries(&record.digest, &name, entries));
    (manifest.provenance == record.reading.provenance).then_some(RecordedDeposit { name, ..record })
}

/// It keeps the record's context.
fn renamed(record: &RecordedDeposit, name: SealedName) -> SealedName {
    SealedName::of_parts(&name.0, record.name.parts().1)
}

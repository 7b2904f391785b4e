//! The names of deposits, which the ledger's file lacks and no search needs.
//!
//! A node reads them from the directory while it already serves. Then it gives the directory those
//! that it lacks, or that this node cannot read: release 0.1's were removed for being plain text,
//! and a node with a new private key cannot read those of the old.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryClient, DirectoryError};
use tokio::time::sleep;

use crate::driver::Driver;
use crate::machine::Event;

const RETRY: Duration = Duration::from_secs(1);
/// Searches wait while the machine is asked, so it is asked for this many records at a time.
const RECORDS_AT_ONCE: usize = 4096;

/// Once for each start.
pub async fn run(driver: Arc<Driver>, directory: DirectoryClient) {
    driver.until(|status| status.is_ready).await;
    if fetch(&driver, &directory).await.is_err() {
        return;
    }
    driver.has_names().send_replace(true);
    // By then the peers have been tried, which have the keys to the names that they sealed.
    driver.until(|status| status.is_open && status.may_serve).await;
    backfill(&driver, &directory).await;
}

/// It fails only if the lab has left.
async fn fetch(driver: &Arc<Driver>, directory: &DirectoryClient) -> Result<(), DirectoryError> {
    let mut after = 0;
    loop {
        let page = match directory.ledger_page(after).await {
            Ok(page) => page,
            Err(DirectoryError::Left) => return Err(DirectoryError::Left),
            Err(_) => {
                sleep(RETRY).await;
                continue;
            }
        };
        after = page.deposits.last().map_or(page.count, |last| last.number);
        driver.send(Event::Names(page.deposits));
        if after >= page.count {
            return Ok(());
        }
    }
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
                Some((record.digest, disk.names.seal(&record.digest, &name)))
            });
            named.collect::<Vec<_>>()
        });
        names.extend(naming.await);
    }
    while directory.name_deposits(&names).await.is_err_and(|error| error.is_transient()) {
        sleep(RETRY).await;
    }
}

//! Gives the directory the names that it lacks, or that this node cannot read: release 0.1's were
//! removed for being plain text, and a node with a new private key cannot read those of the old.

use std::sync::Arc;
use std::time::Duration;

use directory::DirectoryClient;
use tokio::time::sleep;

use crate::driver::Driver;

const RETRY: Duration = Duration::from_secs(1);

/// Once for each start.
pub async fn run(driver: Arc<Driver>, directory: DirectoryClient) {
    // By then the peers have been tried, which have the keys to the names that they sealed.
    driver.until(|status| status.is_open && status.may_serve).await;
    let records = driver.query(|machine| Vec::from_iter(machine.records().cloned()));
    let naming = driver.storage().blocking(move |disk| {
        let unreadable = records.iter().filter(|record| disk.names.open(record).is_none());
        let named = unreadable.filter_map(|record| {
            let from_file = || disk.library.verify(&record.digest).ok().map(|file| file.name);
            let name = disk.library.name_of(&record.digest).or_else(from_file)?;
            Some((record.digest, disk.names.seal(&record.digest, &name)))
        });
        named.collect::<Vec<_>>()
    });
    let names = naming.await;
    while directory.name_deposits(&names).await.is_err_and(|error| error.is_transient()) {
        sleep(RETRY).await;
    }
}

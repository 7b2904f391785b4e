//! Gives the directory the names that it lacks, or that this node cannot read: release 0.1's were
//! removed for being plain text, and a node with a new private key cannot read those of the old.

use std::sync::Arc;

use tokio::time::sleep;

use super::{DepositStore, RETRY};
use crate::replication;

/// Once for each boot.
pub async fn run(store: Arc<DepositStore>) {
    // Peers have the keys to the names that they sealed.
    replication::hear_from(&store, 0).await;
    let records: Vec<_> = store.state().ledger.records_after(0).cloned().collect();
    let own = store.clone();
    let naming = store.blocking(move |library| {
        let unreadable = records.iter().filter(|record| own.names.open(record).is_none());
        let named = unreadable.filter_map(|record| {
            let from_file = || library.verify(&record.digest).ok().map(|manifest| manifest.name);
            let name = library.name_of(&record.digest).or_else(from_file)?;
            Some((record.digest, own.names.seal(&record.digest, &name)))
        });
        named.collect::<Vec<_>>()
    });
    let names = naming.await;
    while store.directory.name_deposits(&names).await.is_err_and(|error| error.is_transient()) {
        sleep(RETRY).await;
    }
}

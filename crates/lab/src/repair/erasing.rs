//! Removes withdrawn deposits from this node's log and index.
//!
//! It looks again after every change to either, so a copy that was on its way when the deposit was
//! withdrawn is removed too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use library::{Digest, Error};
use tokio::time::sleep;

use super::DepositStore;

/// A gateway's batches count a deposit until it hears of the retirement, or its view expires after
/// 8 s. The lab keeps the deposit for that long, so that it is not `behind` for them.
const TIME_FOR_GATEWAYS: Duration = Duration::from_secs(9);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// Apart from [`run`], which a large index can keep busy for minutes.
pub async fn stop_serving_retired(store: Arc<DepositStore>) {
    let mut searchable = store.searchable();
    loop {
        let retired = searchable.borrow_and_update().retired.len();
        if store.state().retired_at_least < retired {
            sleep(TIME_FOR_GATEWAYS).await;
            store.state().retired_at_least = retired;
            store.publish();
        } else if searchable.changed().await.is_err() {
            return;
        }
    }
}

pub async fn run(store: Arc<DepositStore>) {
    let mut searchable = store.searchable();
    loop {
        if !erase(&store).await {
            sleep(PAUSE_AFTER_FAILURE).await;
            continue;
        }
        tokio::select! {
            _ = searchable.changed() => {}
            () = store.wakeups.erase.notified() => {}
        }
    }
}

/// For a node that answers no search yet, and so need not wait for gateways.
pub async fn erase_before_answering(store: &Arc<DepositStore>) {
    {
        let mut state = store.state();
        state.retired_at_least = state.ledger.retired().len();
    }
    erase(store).await;
}

/// Says whether all that is due is gone.
async fn erase(store: &Arc<DepositStore>) -> bool {
    let due = {
        let state = store.state();
        state.ledger.erasable(state.retired_at_least)
    };
    let outcome = remove(store, due).await;
    if let Err(error) = &outcome {
        tracing::error!(%error, "cannot erase a withdrawn deposit");
    }
    store.state().cannot_erase = outcome.as_ref().err().map(ToString::to_string);
    outcome.is_ok()
}

/// Each deposit comes with its number, if the ledger has one.
async fn remove(store: &Arc<DepositStore>, due: HashMap<Digest, Option<u32>>) -> Result<(), Error> {
    if due.is_empty() {
        return Ok(());
    }
    // An old index may hold it under a number that the ledger does not know yet.
    let mut indexed = store.state().snapshot.deposits();
    indexed.retain(|(_, digest)| due.contains_key(digest));
    let digests = due.keys().copied().collect();
    store.blocking(move |library| due.keys().try_for_each(|one| library.erase(one))).await?;
    store.purge_index(digests).await?;
    for (deposit, _) in indexed {
        tracing::info!(deposit, "erased a withdrawn deposit");
    }
    Ok(())
}

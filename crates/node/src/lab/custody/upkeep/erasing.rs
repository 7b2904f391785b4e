//! Removes withdrawn deposits from this node's log and index.
//!
//! It looks again after every change to either, so a copy that was on its way when the deposit was
//! withdrawn is removed too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use library::{Digest, Error};
use tokio::time::sleep;

use super::Custody;

/// A gateway's batches count a deposit until it hears of the retirement, or its view expires after
/// 8 s. The lab keeps the deposit for that long, so that it is not `behind` for them.
const TIME_FOR_GATEWAYS: Duration = Duration::from_secs(9);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// Apart from [`run`], which a large index can keep busy for minutes.
pub async fn stop_serving_retired(custody: Arc<Custody>) {
    let mut holdings = custody.holdings();
    loop {
        let retired = holdings.borrow_and_update().retired.len();
        if custody.state().retired_at_least < retired {
            sleep(TIME_FOR_GATEWAYS).await;
            custody.state().retired_at_least = retired;
            custody.publish();
        } else if holdings.changed().await.is_err() {
            return;
        }
    }
}

pub async fn run(custody: Arc<Custody>) {
    let mut holdings = custody.holdings();
    loop {
        if !erase(&custody).await {
            sleep(PAUSE_AFTER_FAILURE).await;
            continue;
        }
        tokio::select! {
            _ = holdings.changed() => {}
            () = custody.has_erasures.notified() => {}
        }
    }
}

/// For a node that answers no search yet, and so need not wait for gateways.
pub async fn erase_before_answering(custody: &Arc<Custody>) {
    {
        let mut state = custody.state();
        state.retired_at_least = state.ledger.retired().len();
    }
    erase(custody).await;
}

/// Says whether all that is due is gone.
async fn erase(custody: &Arc<Custody>) -> bool {
    let due = {
        let state = custody.state();
        state.ledger.erasable(state.retired_at_least)
    };
    let outcome = remove(custody, due).await;
    if let Err(error) = &outcome {
        tracing::error!(%error, "cannot erase a withdrawn deposit");
    }
    custody.state().cannot_erase = outcome.as_ref().err().map(ToString::to_string);
    outcome.is_ok()
}

/// Each deposit comes with its number, if the ledger has one.
async fn remove(custody: &Arc<Custody>, due: HashMap<Digest, Option<u32>>) -> Result<(), Error> {
    if due.is_empty() {
        return Ok(());
    }
    // An old index may hold it under a number that the ledger does not know yet.
    let mut indexed = custody.state().snapshot.deposits();
    indexed.retain(|(_, digest)| due.contains_key(digest));
    let digests = due.keys().copied().collect();
    custody.on_disk(move |library| due.keys().try_for_each(|one| library.erase(one))).await?;
    custody.purge_index(digests).await?;
    for (deposit, _) in indexed {
        tracing::info!(deposit, "erased a withdrawn deposit");
    }
    Ok(())
}

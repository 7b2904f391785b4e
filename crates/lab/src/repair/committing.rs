//! Finishes the deposits that are on this disk and have no known record.

use std::sync::Arc;

use library::Digest;
use tokio::time::{sleep, sleep_until};

use super::{DepositStore, RETRY};
use crate::deposits::error::DepositError;
use crate::ledger::Ledger;

/// The files that have no known record, and are not about to be erased.
pub fn unrecorded(store: &DepositStore) -> Vec<Digest> {
    let (mut digests, state) = (store.library.digests(), store.state());
    digests
        .retain(|digest| state.ledger.find(digest).is_none() && !state.ledger.is_withdrawn(digest));
    digests
}

/// Those that an earlier boot left, in the order in which they were staged.
pub async fn commit_inherited(store: &Arc<DepositStore>) {
    let mut digests = unrecorded(store);
    let in_order = store.blocking(|library| {
        digests.sort_by_cached_key(|digest| library.order_of(digest));
        digests
    });
    for digest in in_order.await {
        commit(store, digest).await;
    }
}

/// Those whose request gave up, here or at a peer.
pub async fn when_overdue(store: Arc<DepositStore>) {
    loop {
        let next = store.state().uncommitted.iter().map(|(digest, due)| (*due, *digest)).min();
        match next {
            Some((due, digest)) => {
                sleep_until(due).await;
                commit(&store, digest).await;
            }
            None => store.wakeups.commit.notified().await,
        }
    }
}

/// Tries until it succeeds. What stops one deposit would stop the next.
async fn commit(store: &Arc<DepositStore>, digest: Digest) {
    while let Err(refusal) = try_to_commit(store, digest).await {
        tracing::warn!(digest = library::hex(&digest), %refusal, "a deposit stays unsettled");
        sleep(RETRY).await;
    }
    store.state().uncommitted.remove(&digest);
}

async fn try_to_commit(store: &Arc<DepositStore>, digest: Digest) -> Result<(), DepositError> {
    let is_moot = |ledger: &Ledger| {
        ledger.find(&digest).is_some() || ledger.is_withdrawn(&digest) || ledger.has_left()
    };
    if is_moot(&store.state().ledger) {
        return Ok(());
    }
    match store.blocking(move |library| library.verify_and_sync(&digest)).await {
        // If it has no record, nobody was told that it is saved. If it has, it will be found lost.
        Err(library::Error::Damaged(_)) => store.library.unstage(&digest),
        secured => {
            let record = store.commit(digest, secured?).await?;
            tracing::info!(deposit = record.number, "settled a deposit");
        }
    }
    Ok(())
}

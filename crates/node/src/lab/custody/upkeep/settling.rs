//! Finishes the deposits that are on this disk and have no known record.

use std::sync::Arc;

use library::Digest;
use tokio::time::{sleep, sleep_until};

use super::{Custody, RETRY};
use crate::lab::custody::ledger::Ledger;
use crate::lab::custody::refusal::Refusal;

/// The files that have no known record, and are not about to be erased.
pub fn unrecorded(custody: &Custody) -> Vec<Digest> {
    let (mut digests, state) = (custody.library.digests(), custody.state());
    digests
        .retain(|digest| state.ledger.find(digest).is_none() && !state.ledger.is_withdrawn(digest));
    digests
}

/// Those that an earlier boot left, in the order in which they were staged.
pub async fn settle_inherited(custody: &Arc<Custody>) {
    let mut digests = unrecorded(custody);
    let in_order = custody.on_disk(|library| {
        digests.sort_by_cached_key(|digest| library.order_of(digest));
        digests
    });
    for digest in in_order.await {
        settle(custody, digest).await;
    }
}

/// Those whose request gave up, here or at a peer.
pub async fn when_overdue(custody: Arc<Custody>) {
    loop {
        let next = custody.state().unsettled.iter().map(|(digest, due)| (*due, *digest)).min();
        match next {
            Some((due, digest)) => {
                sleep_until(due).await;
                settle(&custody, digest).await;
            }
            None => custody.has_unsettled.notified().await,
        }
    }
}

/// Tries until it succeeds. What stops one deposit would stop the next.
async fn settle(custody: &Arc<Custody>, digest: Digest) {
    while let Err(refusal) = try_to_settle(custody, digest).await {
        tracing::warn!(digest = library::hex(&digest), %refusal, "a deposit stays unsettled");
        sleep(RETRY).await;
    }
    custody.state().unsettled.remove(&digest);
}

async fn try_to_settle(custody: &Arc<Custody>, digest: Digest) -> Result<(), Refusal> {
    let is_moot = |ledger: &Ledger| {
        ledger.find(&digest).is_some() || ledger.is_withdrawn(&digest) || ledger.has_left()
    };
    if is_moot(&custody.state().ledger) {
        return Ok(());
    }
    match custody.on_disk(move |library| library.secure(&digest)).await {
        // If it has no record, nobody was told that it is saved. If it has, it will be found lost.
        Err(library::Error::Damaged(_)) => custody.library.unstage(&digest),
        secured => {
            let record = custody.settle(digest, secured?).await?;
            tracing::info!(deposit = record.number, "settled a deposit");
        }
    }
    Ok(())
}

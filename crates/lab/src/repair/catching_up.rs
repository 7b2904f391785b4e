//! Makes every recorded deposit searchable: from the index, else the log, else a peer. What none
//! of them has is lost, and only the operator can bring it back.

use std::sync::Arc;

use directory::RecordedDeposit;
use tokio::time::timeout;

use super::{DepositStore, RETRY};
use crate::replication::Sources;

pub async fn run(store: Arc<DepositStore>) {
    loop {
        if catch_up(&store).await {
            store.wakeups.catch_up.notified().await;
        } else if timeout(RETRY, store.wakeups.catch_up.notified()).await.is_err() {
            // What cannot be had may have been retired since.
            store.request_sync();
        }
    }
}

/// Says whether nothing is left to do.
async fn catch_up(store: &Arc<DepositStore>) -> bool {
    let wanted = store.state().ledger.unsearchable();
    let mut sources = Sources::all(store);
    let (mut is_done, mut has_failed) = (true, false);
    let mut note_error = |catch_up_error| {
        has_failed = true;
        store.state().catch_up_error = Some(catch_up_error);
    };
    // The log first: the operator should hear of what is lost before a long rebuild, not after it.
    let mut held = Vec::new();
    for record in wanted {
        // A long refill must not fetch what has been withdrawn since it began.
        if store.state().ledger.is_retired(record.number) {
            continue;
        }
        let is_held = match store.library.holds(&record.digest) {
            true => Ok(true),
            false => sources.fetch(record.digest).await.map_err(&mut note_error),
        };
        // A silent peer is no proof of a loss, and an operator who is told of one may retire the
        // deposit, which cannot be undone.
        note_loss(store, &record, is_held == Ok(false));
        is_done &= is_held == Ok(true);
        held.extend((is_held == Ok(true)).then_some(record));
    }
    held.retain(|record| !store.state().ledger.is_retired(record.number));
    if held.len() > 1 {
        store.index_together(&held).await;
    }
    for record in held {
        if let Err(error) = store.install(&record).await {
            tracing::warn!(deposit = record.number, %error, "cannot index a deposit");
            is_done = false;
            match error {
                library::Error::Damaged(_) => store.take_note_of(record.digest),
                // A full disk, say, which would fail the others too.
                error => {
                    note_error(format!("it cannot index deposit {}: {error}", record.number));
                    break;
                }
            }
        }
    }
    store.state().catch_up_error.take_if(|_| !has_failed);
    store.publish();
    is_done
}

fn note_loss(store: &DepositStore, record: &RecordedDeposit, is_lost: bool) {
    if !store.state().ledger.set_lost(record.number, is_lost) {
        return;
    }
    store.publish();
    if is_lost {
        tracing::error!(
            deposit = record.number,
            reason = %store.library.damage_of(&record.digest),
            "a deposit must be restored: `spectramesh deposits` names the file to deposit again"
        );
    }
}

//! Reads the lab's records from the directory: at boot, and whenever someone knows of more.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::{Custody, RETRY};

/// Bounds what a lab that is nudged by every batch costs the directory.
const PAUSE_BETWEEN_READS: Duration = Duration::from_millis(200);

pub async fn when_nudged(custody: Arc<Custody>) {
    loop {
        custody.is_nudged.notified().await;
        read_directory(&custody).await;
        sleep(PAUSE_BETWEEN_READS).await;
    }
}

/// Tries until it succeeds.
pub async fn read_directory(custody: &Custody) {
    loop {
        let (after, resets) = custody.state().position();
        let page = match custody.directory.ledger(after).await {
            Ok(page) => page,
            Err(error) => {
                tracing::warn!(%error, "cannot read the lab's deposits from the directory");
                sleep(RETRY).await;
                continue;
            }
        };
        custody.learn(page.deposits);
        let mut state = custody.state();
        if state.resets == resets {
            state.ledger.reconcile(page.count, page.retired);
            drop(state);
            return custody.publish();
        }
    }
}

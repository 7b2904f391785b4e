//! Removes withdrawn deposits from this node's log and index.
//!
//! It looks again after every change to either, so a copy that was on its way when the deposit was
//! withdrawn is removed too.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use library::{Digest, Error};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::DepositStore;

/// A gateway's batches count a deposit until it hears of the retirement, or its view expires after
/// 8 s. The lab keeps the deposit for that long, so that it is not `behind` for them.
const TIME_FOR_GATEWAYS: Duration = Duration::from_secs(9);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// An index of no more spectra than this is rewritten in a moment.
const SMALL_INDEX: u64 = 50_000;

/// When each count of retirements has been known for [`TIME_FOR_GATEWAYS`].
#[derive(Default)]
struct GracePeriods {
    highest: usize,
    ends: VecDeque<(Instant, usize)>,
}

impl GracePeriods {
    fn note(&mut self, retired: usize, now: Instant) {
        if retired < self.highest {
            // The ledger has started over.
            self.ends.clear();
        }
        if std::mem::replace(&mut self.highest, retired) != retired {
            self.ends.push_back((now + TIME_FOR_GATEWAYS, retired));
        }
    }
}

/// Apart from [`run`], which a large index can keep busy for minutes.
pub async fn stop_serving_retired(store: Arc<DepositStore>) {
    let (mut searchable, mut periods) = (store.searchable(), GracePeriods::default());
    loop {
        searchable.mark_unchanged();
        periods.note(store.state().ledger.retired().len(), Instant::now());
        let next = periods.ends.front().copied();
        let (end, retired) = next.unwrap_or((Instant::now(), 0));
        tokio::select! {
            _ = searchable.changed() => {}
            () = store.wakeups.retired.notified() => {}
            () = sleep_until(end), if next.is_some() => {
                periods.ends.pop_front();
                store.state().retired_at_least = retired;
                store.publish();
            }
        }
    }
}

pub async fn run(store: Arc<DepositStore>) {
    let mut searchable = store.searchable();
    // Rewriting the index would hold up a node that is starting.
    let _ = timeout(TIME_FOR_GATEWAYS, searchable.wait_for(|now| !now.is_catching_up)).await;
    loop {
        if !erase(&store, true).await {
            sleep(PAUSE_AFTER_FAILURE).await;
            continue;
        }
        tokio::select! {
            _ = searchable.changed() => {}
            () = store.wakeups.erase.notified() => {}
        }
    }
}

/// For a node that answers no search yet, and so need not wait for gateways. Searches leave
/// retired deposits out, so a large index is left to [`run`].
pub async fn erase_before_answering(store: &Arc<DepositStore>) {
    let is_small = {
        let mut state = store.state();
        state.retired_at_least = state.ledger.retired().len();
        state.snapshot.spectra() <= SMALL_INDEX
    };
    erase(store, is_small).await;
}

/// Says whether all that is due is gone.
async fn erase(store: &Arc<DepositStore>, with_index: bool) -> bool {
    let due = {
        let state = store.state();
        state.ledger.erasable(state.retired_at_least)
    };
    let outcome = remove(store, due, with_index).await;
    if let Err(error) = &outcome {
        tracing::error!(%error, "cannot erase a withdrawn deposit");
    }
    store.state().cannot_erase = outcome.as_ref().err().map(ToString::to_string);
    outcome.is_ok()
}

/// Each deposit comes with its number, if the ledger has one.
async fn remove(
    store: &Arc<DepositStore>,
    due: HashMap<Digest, Option<u32>>,
    with_index: bool,
) -> Result<(), Error> {
    if due.is_empty() {
        return Ok(());
    }
    // An old index may hold it under a number that the ledger does not know yet.
    let mut indexed = store.state().snapshot.deposits();
    indexed.retain(|(_, digest)| due.contains_key(digest));
    let digests = due.keys().copied().collect();
    store.blocking(move |library| due.keys().try_for_each(|one| library.erase(one))).await?;
    if !with_index {
        return Ok(());
    }
    store.purge_index(digests).await?;
    for (deposit, _) in indexed {
        tracing::info!(deposit, "erased a withdrawn deposit");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_withdrawal_waits_nine_seconds_from_its_own_time() {
        let (mut periods, start) = (GracePeriods::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (second, retired) in [(0, 1), (1, 2), (2, 2), (3, 4)] {
            periods.note(retired, at(second));
        }
        assert_eq!(periods.ends, [(at(9), 1), (at(10), 2), (at(12), 4)]);
    }
}

//! An aggregator's side of the tree's registry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::LabId;
use tokio::time::{MissedTickBehavior, interval};

use crate::DirectoryClient;
use crate::tree::{Registration, Tree};

const EVERY: Duration = Duration::from_secs(1);
/// By then, no leaf still says that it hears a lab which has died.
const LONG_GONE: Duration = Duration::from_secs(10);

/// `describe` gives all that the tree does not know, and every lab that is gone now. `forget` is
/// told which of those have moved to other leaves.
pub async fn register_forever(
    tree: Arc<Tree>,
    directory: DirectoryClient,
    describe: impl Fn() -> Registration,
    forget: impl Fn(&[LabId]),
) {
    let (mut ticks, mut gone_since) = (interval(EVERY), BTreeMap::new());
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let mut own = describe();
        let since =
            |&lab: &LabId| (lab, gone_since.get(&lab).copied().unwrap_or_else(Instant::now));
        gone_since = own.labs_gone.iter().map(since).collect();
        own.labs_gone.retain(|lab| gone_since[lab].elapsed() >= LONG_GONE);
        tree.fill_in(&mut own);
        for orders in directory.register(own).await {
            orders.drain.inspect(|&drain| tree.set_draining(drain));
            if !orders.labs_elsewhere.is_empty() {
                forget(&orders.labs_elsewhere);
            }
        }
    }
}

//! The tasks that close every gap between the directory, the log and the index.
//!
//! They are separate, so that one which waits for an absent directory or peer holds up no other.
//! While there is no gap they sleep, and only the scrub has a timer.

mod catching_up;
mod committing;
mod erasing;
mod naming;
mod reconciling;
mod recording_again;
mod scrub;

use std::sync::Arc;
use std::time::Duration;

pub use self::reconciling::read_directory;
use crate::store::DepositStore;

const RETRY: Duration = Duration::from_secs(1);

pub async fn run(store: Arc<DepositStore>) {
    // What the ledger file calls withdrawn need not wait for the directory.
    erasing::erase_before_answering(&store).await;
    tokio::spawn(erasing::run(store.clone()));
    scrub::check_at_boot(&store).await;
    reconciling::read_directory(&store).await;
    tokio::spawn(reconciling::when_requested(store.clone()));
    tokio::spawn(reconciling::when_hinted(store.clone()));
    tokio::spawn(erasing::stop_serving_retired(store.clone()));
    tokio::spawn(catching_up::run(store.clone()));

    // Before any new deposit, for a prefilled index expects these to get the first numbers.
    committing::commit_inherited(&store).await;
    store.is_open.send_replace(true);
    tokio::spawn(committing::when_overdue(store.clone()));
    tokio::spawn(naming::run(store.clone()));
    tokio::spawn(scrub::run(store));
}

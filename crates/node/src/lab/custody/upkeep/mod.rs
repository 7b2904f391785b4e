//! The tasks that close every gap between the directory, the log and the index.
//!
//! They are separate, so that one which waits for an absent directory or peer holds up no other.
//! While there is no gap they sleep, and only the scrub has a timer.

mod catching_up;
mod erasing;
mod naming;
mod reconciling;
mod recording_again;
mod scrub;
mod settling;

use std::sync::Arc;
use std::time::Duration;

pub use self::reconciling::read_directory;
use super::Custody;

const RETRY: Duration = Duration::from_secs(1);

pub async fn run(custody: Arc<Custody>) {
    // What the ledger file calls withdrawn need not wait for the directory.
    erasing::erase_before_answering(&custody).await;
    scrub::check_at_boot(&custody).await;
    reconciling::read_directory(&custody).await;
    tokio::spawn(reconciling::when_nudged(custody.clone()));
    tokio::spawn(reconciling::when_hinted(custody.clone()));
    tokio::spawn(erasing::stop_serving_retired(custody.clone()));
    tokio::spawn(erasing::run(custody.clone()));
    tokio::spawn(catching_up::run(custody.clone()));

    // Before any new deposit, for a prefilled index expects these to get the first numbers.
    settling::settle_inherited(&custody).await;
    custody.is_open.send_replace(true);
    tokio::spawn(settling::when_overdue(custody.clone()));
    tokio::spawn(naming::run(custody.clone()));
    tokio::spawn(scrub::run(custody));
}

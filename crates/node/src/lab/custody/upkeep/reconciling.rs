//! Reads the lab's records from the directory: at boot, and whenever someone knows of more. While
//! the directory cannot be reached, a gateway's reminder may stand in for all but the first read.

use std::sync::Arc;
use std::time::Duration;

use directory::RecordedDeposit;
use library::Manifest;
use search::Reminder;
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

pub async fn when_reminded(custody: Arc<Custody>) {
    let mut reminders = custody.reminder.subscribe();
    while reminders.changed().await.is_ok() {
        let Some(Reminder { latest, retired, .. }) = reminders.borrow().clone() else { continue };
        custody.state().ledger.learn_retired(&retired);
        number_files(&custody, &latest).await;
        custody.publish();
    }
}

/// Learns the records of those of the `latest` deposits whose files are here. A file has all that a
/// record has, except its number.
async fn number_files(custody: &Arc<Custody>, latest: &[(u32, [u8; 16])]) {
    let listed = custody.state().ledger.listed();
    if latest.iter().all(|(number, _)| *number <= listed) {
        return;
    }
    let mut unrecorded = custody.library.digests();
    unrecorded.retain(|digest| custody.state().ledger.find(digest).is_none());
    for digest in unrecorded {
        if let Some(&(number, _)) = latest.iter().find(|(_, half)| digest.starts_with(half))
            && let Ok(Manifest { name, spectra, .. }) =
                custody.on_disk(move |library| library.secure(&digest)).await
        {
            custody.learn([RecordedDeposit { number, digest, name, spectra }]);
        }
    }
}

//! The task that closes every gap between the directory, the log and the index. It sleeps, with no
//! timer, while there is none.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryError, RecordedDeposit};
use library::{Condition, Damage, Digest};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::refusal::Refusal;
use super::{Custody, peers, scrub};

/// However often the node is nudged, it reads the directory no more often than this.
const SHORTEST_ROUND: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_secs(1);

pub async fn run(custody: Arc<Custody>) {
    scrub::check_at_boot(&custody).await;
    while let Err(error) = read_directory(&custody).await {
        tracing::warn!(%error, "the lab answers nothing until it has read the directory");
        sleep(RETRY).await;
    }
    let mut inherited = find_unrecorded(&custody).await;
    loop {
        let began = Instant::now();
        let mut is_done = true;
        if custody.wants_directory()
            && let Err(error) = read_directory(&custody).await
        {
            tracing::warn!(%error, "cannot read the directory");
            custody.state().is_nudged = true;
            is_done = false;
        }
        is_done &= catch_up(&custody).await;

        inherited = settle_in_order(&custody, inherited).await;
        // New deposits come after those of an earlier boot, which may be prefilled under numbers.
        custody
            .is_open
            .send_if_modified(|open| std::mem::replace(open, inherited.is_empty()) != *open);
        is_done &=
            inherited.is_empty() && settle_in_order(&custody, overdue(&custody)).await.is_empty();
        custody.publish();

        let next_due = custody.state().unsettled.values().min().copied();
        let wake_at = if is_done { next_due } else { Some(Instant::now() + RETRY) };
        match wake_at {
            Some(wake_at) => drop(timeout_at(wake_at, custody.has_upkeep.notified()).await),
            None => custody.has_upkeep.notified().await,
        }
        sleep_until(began + SHORTEST_ROUND).await;
    }
}

impl Custody {
    fn wants_directory(&self) -> bool {
        let state = self.state();
        let ledger = &state.ledger;
        // A lost deposit may have been retired since.
        let has_doubts = ledger.listed() < ledger.highest() || !ledger.lost().is_empty();
        state.is_nudged || has_doubts || !ledger.is_reconciled()
    }
}

async fn read_directory(custody: &Custody) -> Result<(), DirectoryError> {
    custody.state().is_nudged = false;
    loop {
        let (after, resets) = custody.state().position();
        let page = custody.directory.ledger(after).await?;
        custody.learn(page.deposits);
        let mut state = custody.state();
        if state.resets == resets {
            state.ledger.reconcile(page.count, page.retired);
            if state.ledger.listed() >= page.count {
                return Ok(());
            }
        }
    }
}

/// Makes every recorded deposit searchable if it can, and says whether it could.
async fn catch_up(custody: &Arc<Custody>) -> bool {
    let mut wanted = custody.state().ledger.unsearchable();
    // The operator should hear of what is lost before a long rebuild, not after it.
    wanted.sort_by_key(|record| custody.library.holds(&record.digest));
    let mut sources = peers::Sources::all(custody);
    let mut is_done = true;
    for record in wanted {
        let is_held = custody.library.holds(&record.digest) || sources.fetch(record.digest).await;
        if custody.state().ledger.set_lost(record.number, !is_held) {
            custody.publish();
            if !is_held {
                report_lost(custody, &record);
            }
        }
        if !is_held {
            is_done = false;
        } else if let Err(error) = custody.install(&record).await {
            tracing::warn!(deposit = record.number, %error, "cannot index a deposit");
            is_done = false;
            match error {
                library::Error::Damaged(_) => custody.take_note_of(record.digest),
                // A full disk, say, which would fail the others too.
                _ => break,
            }
        }
    }
    custody.publish();
    is_done
}

fn report_lost(custody: &Custody, record: &RecordedDeposit) {
    tracing::error!(
        deposit = record.number,
        name = record.name,
        reason = %custody.damage_of(&record.digest),
        "a deposit must be restored: deposit the same file again, or have it retired"
    );
}

impl Custody {
    pub(super) fn damage_of(&self, digest: &Digest) -> Damage {
        match self.library.condition(digest) {
            Some(Condition::Damaged(damage)) => damage,
            _ => Damage::Absent,
        }
    }
}

/// The deposits that an earlier boot left without a record, in the order in which they were staged.
async fn find_unrecorded(custody: &Arc<Custody>) -> Vec<Digest> {
    let mut digests = custody.library.digests();
    digests.retain(|digest| custody.state().ledger.find(digest).is_none());
    let sorted = custody.on_disk(|library| {
        digests.sort_by_cached_key(|digest| library.verify(digest).map(|found| found.order).ok());
        digests
    });
    sorted.await
}

fn overdue(custody: &Custody) -> Vec<Digest> {
    let (state, now) = (custody.state(), Instant::now());
    state.unsettled.iter().filter(|(_, due)| **due <= now).map(|(digest, _)| *digest).collect()
}

/// Stops at the first that fails, and returns it and the rest.
async fn settle_in_order(custody: &Arc<Custody>, mut digests: Vec<Digest>) -> Vec<Digest> {
    for (place, &digest) in digests.iter().enumerate() {
        if let Err(refusal) = settle(custody, digest).await {
            tracing::warn!(digest = library::hex(&digest), %refusal, "a deposit stays unsettled");
            return digests.split_off(place);
        }
    }
    Vec::new()
}

async fn settle(custody: &Arc<Custody>, digest: Digest) -> Result<(), Refusal> {
    if custody.state().ledger.find(&digest).is_some() {
        return Ok(());
    }
    match custody.on_disk(move |library| library.secure(&digest)).await {
        // If it has no record, nobody was told that it is saved. If it has, it will be found lost.
        Err(library::Error::Damaged(_)) => {
            custody.library.unstage(&digest);
            custody.take_note_of(digest);
        }
        secured => {
            let record = custody.settle(digest, secured?).await?;
            tracing::info!(deposit = record.number, name = record.name, "settled a deposit");
        }
    }
    Ok(())
}

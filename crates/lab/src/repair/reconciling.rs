//! Reads the lab's records from the directory: at boot, and whenever someone knows of more. While
//! the directory cannot be reached, a gateway's catch-up hint may stand in for all but the first
//! read.
//!
//! After the directory has restarted, it may be a backup. So a node also checks that the directory
//! lacks nothing of its ledger, and only then confirms the lab to it, and takes deposits again.

use std::sync::Arc;
use std::time::Duration;

use directory::{DirectoryError, RecordedDeposit, Restoration};
use library::Manifest;
use search::CatchUpHint;
use tokio::time::sleep;

use super::{DepositStore, RETRY, committing, erasing, recording_again};
use crate::replication;

/// Bounds what a lab costs the directory if every batch requests a sync.
const PAUSE_BETWEEN_READS: Duration = Duration::from_millis(200);

pub async fn when_requested(store: Arc<DepositStore>) {
    loop {
        store.wakeups.sync.notified().await;
        read_directory(&store).await;
        sleep(PAUSE_BETWEEN_READS).await;
    }
}

/// Tries until it succeeds, or finds that the lab has left the mesh.
pub async fn read_directory(store: &Arc<DepositStore>) {
    let _alone = store.reconciling.lock().await;
    loop {
        let outcome = match try_to_reconcile(store).await {
            Err(DirectoryError::NotAMember) if store.state().ledger.has_joined() => {
                report_loss(store);
                store.directory.rejoin().await.map(|()| Progress::ReadAgain)
            }
            outcome => outcome,
        };
        match outcome {
            Ok(Progress::Done) => return,
            Ok(Progress::ReadAgain) | Err(DirectoryError::NewEra) => {}
            Err(DirectoryError::Left) => return store.note_departure().await,
            Err(error) => {
                tracing::warn!(%error, "cannot read the lab's deposits from the directory");
                sleep(RETRY).await;
            }
        }
    }
}

enum Progress {
    Done,
    ReadAgain,
}

/// A read is linearizable, so whatever the ledger knew before it and the reply lacks has been lost.
async fn try_to_reconcile(store: &Arc<DepositStore>) -> Result<Progress, DirectoryError> {
    let (was_reconciled, had_left, known, (listed, resets)) = {
        let state = store.state();
        let ledger = &state.ledger;
        (ledger.is_reconciled(), ledger.has_left(), ledger.extent(), state.position())
    };
    // The first read is of everything, for the ledger file has no names.
    let mut page = store.directory.ledger(if was_reconciled { listed } else { 0 }).await?;
    if had_left {
        report_loss(store);
        return store.directory.leave().await.map(|()| Progress::Done);
    }
    let is_new_era = *store.era.borrow() != Some(page.era);
    if is_new_era {
        store.era.send_replace(None);
    }
    if !store.learn(std::mem::take(&mut page.deposits)) || store.state().resets != resets {
        return Ok(Progress::ReadAgain);
    }
    if is_new_era && !store.state().ledger.agrees_with(&page) {
        store.start_over(page.count);
        report_loss(store);
        return Ok(Progress::ReadAgain);
    }
    let withdrawn = store.state().ledger.digests_of(&page.withdrawn);
    store.learn_retirements(&page.retired, &withdrawn);
    let has_lost = known.exceeds(&page);
    if has_lost {
        report_loss(store);
    }
    // Every receipt was preceded by two nodes knowing its record; `lease` counts the same way.
    // But one node of two may have withdrawn a deposit alone while this one was stopped.
    let peer_leases = match store.peers.len() {
        1 if !was_reconciled => 1,
        peers => peers.saturating_sub(1),
    };
    if !page.is_confirmed && !replication::hear_from(store, peer_leases).await {
        let reason = "too few of the lab's nodes answer to check it";
        return Err(DirectoryError::Unavailable(reason.into()));
    }
    // What came since the read may be lost, or merely new. Only another read can tell.
    if !has_lost && is_new_era && store.state().ledger.extent().exceeds(&page) {
        return Ok(Progress::ReadAgain);
    }
    let mut has_restored = false;
    if has_lost || !page.is_confirmed {
        let lost = recording_again::missing_from(store, &page).await;
        let (has_records, confirms) = (lost.has_records(), !page.is_confirmed);
        if store.state().resets != resets {
            return Ok(Progress::ReadAgain);
        }
        let records = lost.records();
        // Only the directory knows the place of a new retirement among the others.
        let retires_more =
            lost.retired.iter().any(|&number| !store.state().ledger.is_retired(number));
        if has_records || confirms {
            store.directory.in_era(page.era).restore(Restoration { confirms, ..lost }).await?;
        }
        // The numbers were granted as asked. So searches need not wait for one more read, by which
        // time the directory may be gone again.
        if retires_more || !store.learn(records) {
            return Ok(Progress::ReadAgain);
        }
        has_restored = has_records;
    }
    if !was_reconciled {
        erasing::erase_before_answering(store).await;
        committing::unrecorded(store).into_iter().for_each(|digest| store.take_note_of(digest));
    }
    {
        let mut state = store.state();
        if state.resets != resets {
            return Ok(Progress::ReadAgain);
        }
        state.ledger.reconcile(page.count);
        state.hinted_retired = Arc::default();
    }
    if has_restored {
        // Deposits do wait for it, in case a slow peer has since told of more that is lost.
        store.request_sync();
    } else {
        store.era.send_replace(Some(page.era));
    }
    store.publish();
    store.save_ledger().await;
    Ok(Progress::Done)
}

fn report_loss(store: &DepositStore) {
    tracing::error!("{}", directory::WENT_BACK);
    let directory = store.directory.clone();
    tokio::spawn(async move { directory.report_loss().await });
}

/// A hint may be from before a restore, and any aggregator can make one up. So its retirements never
/// enter the ledger. Batches that are pinned to them are answered until the directory is next read.
pub async fn when_hinted(store: Arc<DepositStore>) {
    let mut hints = store.catch_up_hint.subscribe();
    while hints.changed().await.is_ok() {
        let Some(CatchUpHint { latest, retired, .. }) = hints.borrow().clone() else { continue };
        store.request_sync();
        {
            let mut state = store.state();
            let is_of_another_history = |(number, half): &(u32, [u8; 16])| {
                state.ledger.record(*number).is_some_and(|own| !own.digest.starts_with(half))
            };
            if latest.iter().any(is_of_another_history) {
                continue;
            }
            state.hinted_retired = retired;
        }
        number_files(&store, &latest).await;
        store.publish();
    }
}

/// Learns the records of those of the `latest` deposits whose files are here. A file has all that a
/// record has, except its number.
async fn number_files(store: &Arc<DepositStore>, latest: &[(u32, [u8; 16])]) {
    let listed = store.state().ledger.listed();
    if latest.iter().all(|(number, _)| *number <= listed) {
        return;
    }
    let (files, mut latest) = (committing::unrecorded(store), latest.to_vec());
    latest.sort_unstable();
    for (number, half) in latest {
        // After a gap, the numbers in between would be given up as lost.
        if number == store.state().ledger.listed() + 1
            && let Some(&digest) = files.iter().find(|digest| digest.starts_with(&half))
            && let Ok(Manifest { name, spectra, .. }) =
                store.blocking(move |library| library.verify_and_sync(&digest)).await
        {
            let name = store.names.seal(&digest, &name);
            store.learn([RecordedDeposit { number, digest, name, spectra }]);
        }
    }
}

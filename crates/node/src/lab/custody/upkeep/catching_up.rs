//! Makes every recorded deposit searchable: from the index, else the log, else a peer. What none
//! of them has is lost, and only the operator can bring it back.

use std::sync::Arc;

use directory::RecordedDeposit;
use tokio::time::timeout;

use super::{Custody, RETRY};
use crate::lab::custody::peers::Sources;

pub async fn run(custody: Arc<Custody>) {
    loop {
        if catch_up(&custody).await {
            custody.has_gaps.notified().await;
        } else if timeout(RETRY, custody.has_gaps.notified()).await.is_err() {
            // What cannot be had may have been retired since.
            custody.nudge();
        }
    }
}

/// Says whether nothing is left to do.
async fn catch_up(custody: &Arc<Custody>) -> bool {
    let wanted = custody.state().ledger.unsearchable();
    let mut sources = Sources::all(custody);
    let (mut is_done, mut is_hindered) = (true, false);
    let mut hinder = |obstacle| {
        is_hindered = true;
        custody.state().obstacle = Some(obstacle);
    };
    // The log first: the operator should hear of what is lost before a long rebuild, not after it.
    let mut held = Vec::new();
    for record in wanted {
        // A long refill must not fetch what has been withdrawn since it began.
        if custody.state().ledger.is_retired(record.number) {
            continue;
        }
        let is_held = match custody.library.holds(&record.digest) {
            true => Ok(true),
            false => sources.fetch(record.digest).await.map_err(&mut hinder),
        };
        // A silent peer is no proof of a loss, and an operator who is told of one may retire the
        // deposit, which cannot be undone.
        note_loss(custody, &record, is_held == Ok(false));
        is_done &= is_held == Ok(true);
        held.extend((is_held == Ok(true)).then_some(record));
    }
    held.retain(|record| !custody.state().ledger.is_retired(record.number));
    if held.len() > 1 {
        custody.index_together(&held).await;
    }
    for record in held {
        if let Err(error) = custody.install(&record).await {
            tracing::warn!(deposit = record.number, %error, "cannot index a deposit");
            is_done = false;
            match error {
                library::Error::Damaged(_) => custody.take_note_of(record.digest),
                // A full disk, say, which would fail the others too.
                error => {
                    hinder(format!("it cannot index deposit {}: {error}", record.number));
                    break;
                }
            }
        }
    }
    custody.state().obstacle.take_if(|_| !is_hindered);
    custody.publish();
    is_done
}

fn note_loss(custody: &Custody, record: &RecordedDeposit, is_lost: bool) {
    if !custody.state().ledger.set_lost(record.number, is_lost) {
        return;
    }
    custody.publish();
    if is_lost {
        tracing::error!(
            deposit = record.number,
            reason = %custody.library.damage_of(&record.digest),
            "a deposit must be restored: `spectramesh deposits` names the file to deposit again"
        );
    }
}

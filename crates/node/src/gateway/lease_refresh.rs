//! What a gateway learns from the labs themselves while the directory is silent.
//!
//! A lab with a deposit or a retirement that the view lacks cannot vouch for its pin, and says so. If
//! that were first heard from a researcher's batch, every batch then in flight would miss the lab.
//! So the gateway asks before its view expires, with a [`Work::LeaseRefresh`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use search::{Answer, BatchParams, Member, PackedBatch, Reason, Selection, Work};

use super::Gateway;

const EVERY: Duration = Duration::from_secs(1);
/// Enough for the farthest lab, and too little to be split into waves or to steer admission.
const BUDGET: Duration = Duration::from_millis(750);

pub(super) async fn call_when_in_doubt(gateway: Arc<Gateway>) {
    let mut ticks = tokio::time::interval(EVERY);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        if !gateway.directory_cache.read().is_ageing() {
            continue;
        }
        let params =
            BatchParams { work: Work::LeaseRefresh, require_lease: true, ..BatchParams::default() };
        let batch = gateway.directory_cache.read().view.route(
            params,
            PackedBatch::new(&[]),
            &Selection::default(),
        );
        let (_, answer) =
            gateway.driver.handle(|waiters, now| waiters.submit(batch, None, now + BUDGET, now));
        if let Ok(answer) = answer.await {
            follow_up(&gateway, &answer);
            gateway.lease_refreshes.fetch_add(1, Relaxed);
        }
    }
}

/// Sees to it that later batches can cover the labs whose counts differed from their pins.
pub(super) fn follow_up(gateway: &Gateway, answer: &Answer) {
    for (&rank, first) in &answer.first_pinned {
        let last = &answer.roster[usize::from(rank)];
        note_ahead(gateway, first, last.history, &last.retired[first.retired.len()..]);
    }
    for (&rank, &reason) in &answer.missing {
        let member = &answer.roster[usize::from(rank)];
        match reason {
            Reason::Ahead(history) => {
                note_ahead(gateway, member, history, answer.also_retired_by(rank))
            }
            // It may be unable to ask the directory why it is short.
            Reason::Behind | Reason::Damaged => {
                let hint = gateway.directory_cache.read().view.catch_up_hint(member.id);
                if let Some(hint) = hint {
                    gateway.driver.handle(|waiters, now| waiters.hint_catch_up(hint, now));
                }
            }
            _ => {}
        }
    }
}

fn note_ahead(gateway: &Gateway, pinned: &Member, history: spectra::History, next: &[u32]) {
    let mut directory_cache = gateway.directory_cache.write();
    directory_cache.view.note_ahead(pinned, history, next);
    // Any lab may be ahead of a view that is only a moment old.
    if directory_cache.is_ageing() {
        directory_cache.last_ahead = Some(Instant::now());
    }
}

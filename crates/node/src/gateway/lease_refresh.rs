//! Asks the labs themselves while the directory is silent, and follows up on every answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use directory::{Notice, NoticeBoard, SeenHistories};
use net::DualClockInstant;
use search::{AcceptedLoss, Answer, EraId, REFRESH_EVERY};

use super::Gateway;

pub(super) async fn call_when_in_doubt(gateway: Arc<Gateway>) {
    let mut ticks = tokio::time::interval(REFRESH_EVERY);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let refresh = {
            let cache = gateway.directory_cache.read();
            cache.freshness.lease_refresh(&cache.view, DualClockInstant::now())
        };
        let Some((batch, cut_off)) = refresh else { continue };
        let (_, answer) = gateway.driver.handle(|waiters, now| waiters.submit(batch, cut_off, now));
        if let Ok(answer) = answer.await {
            follow_up(&gateway, &answer);
            gateway.lease_refreshes.fetch_add(1, Relaxed);
        }
    }
}

/// Takes in the losses that were accepted in an era which this gateway has not read.
pub(super) async fn follow_acceptances(
    gateway: Arc<Gateway>,
    notices: Arc<NoticeBoard>,
    seen: SeenHistories,
) {
    let mut count = 0;
    loop {
        let posted = notices.next(&mut count).await;
        let Notice::Acceptance(notice) = &posted.notice else { continue };
        let loss = AcceptedLoss {
            lab: notice.lab,
            earlier_eras: notice.earlier_eras.iter().map(|it| EraId(it.number())).collect(),
            lost_deposits: notice.lost_deposits(),
            lost_removals: notice.lost_removals(),
            history: notice.history,
            retired: notice.retired.clone(),
            skipped: notice.skipped,
        };
        gateway.directory_cache.write().view.note_acceptance(&loss);
        seen.on_acceptance(notice, &gateway.revocations).await;
    }
}

/// Sees to it that later batches can cover the labs whose counts differed from their pins.
pub(super) fn follow_up(gateway: &Gateway, answer: &Answer) {
    // Most answers have no such lab, and must not hold up the others' routing.
    if !answer.labs_ahead.is_empty() {
        answer.follow_labs_ahead(&mut gateway.directory_cache.write().view);
    }
    let hints = answer.catch_up_hints(&gateway.directory_cache.read().view);
    for hint in hints {
        gateway.driver.handle(|waiters, now| waiters.hint_catch_up(hint, now));
    }
}

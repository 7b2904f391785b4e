//! Gives [`search::Freshness`] and each batch's [`Pinning`] their clock and the directory. It decides
//! nothing.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use api::Problem;
use directory::Census;
use net::DualClockInstant;
use search::{
    Answer, Batch, BatchId, BatchParams, LateRead, LateStep, Members, PackedBatch, Pinned, Pinning,
    PinningStep, Selection, TICK,
};
use tokio::time::{sleep, timeout, timeout_at};

use super::Gateway;
use super::directory_cache::DirectoryCache;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A first wave that was asked before the view was renewed. Dropping this cancels it.
pub(super) struct HeadStart<'a> {
    gateway: &'a Gateway,
    pub id: Option<BatchId>,
}

/// Returns the census of the view that the batch is pinned to as well.
pub(super) async fn pin_batch<'a>(
    gateway: &'a Gateway,
    params: BatchParams,
    packed: PackedBatch,
    selection: &Selection,
    cut_off: Instant,
) -> Result<(Pinned, Census, HeadStart<'a>), Problem> {
    let mut pinning = Pinning::new(params, packed, cut_off, Instant::now());
    let mut head_start = HeadStart::none(gateway);
    let mut changes = gateway.directory_reads.changes.subscribe();
    loop {
        let (step, census) = {
            let cache = gateway.directory_cache.read();
            let (groups_of, now) = (|name: &str| cache.groups_of(name), DualClockInstant::now());
            (pinning.step(&cache.freshness, &cache.view, selection, groups_of, now), cache.census)
        };
        match step {
            PinningStep::Wait(until) => drop(timeout_at(until.into(), changes.changed()).await),
            PinningStep::WantsRead(first_wave) => {
                gateway.directory_reads.is_awaited.notify_one();
                head_start.id = first_wave.and_then(|batch| {
                    gateway.driver.handle(|waiters, now| waiters.begin(batch, cut_off, now))
                });
            }
            PinningStep::Pinned(pinned) => return Ok((*pinned, census, head_start)),
            PinningStep::Waking => return Err(is_waking()),
        }
    }
}

/// Waits for the read if some labs could not vouch, and returns a batch for those alone.
pub(super) async fn route_unproven(
    gateway: &Gateway,
    mut late_read: LateRead,
    answer: &mut Answer,
) -> Option<Batch> {
    let mut changes = gateway.directory_reads.changes.subscribe();
    loop {
        let step = {
            let cache = gateway.directory_cache.read();
            late_read.step(&cache.freshness.reads, &cache.view, answer, Instant::now())
        };
        match step {
            LateStep::Wait(until) => drop(timeout_at(until.into(), changes.changed()).await),
            LateStep::Ask(batch) => return Some(batch),
            LateStep::Done => return None,
        }
    }
}

/// Waits for `search`, and says too whether the members of the view with this census are fresh.
pub(super) async fn check_members_beside<T>(
    gateway: &Gateway,
    (members, census): (Members, Census),
    search: impl Future<Output = T>,
) -> (T, bool) {
    let Members::InDoubt(give_up) = members else {
        return (search.await, matches!(members, Members::Fresh));
    };
    let agreed = gateway.directory.has_no_labs_or_removals_beyond(census);
    let (mut search, mut agreed) = (pin!(search), pin!(agreed));
    tokio::select! {
        has_agreed = &mut agreed => (search.await, has_agreed),
        found = &mut search => (found, timeout_at(give_up.into(), agreed).await == Ok(true)),
    }
}

/// This also keeps the connections ready for the batches that will ask.
pub(super) async fn look_for_a_majority(gateway: Arc<Gateway>) {
    loop {
        let census = gateway.directory_cache.read().census;
        let has_agreed = gateway.directory.has_no_labs_beyond(census).await;
        gateway.directory_cache.write().freshness.note_agreement(has_agreed, Instant::now());
        sleep(LOOK_EVERY).await;
    }
}

pub(super) async fn count_ticks(gateway: Arc<Gateway>) {
    loop {
        sleep(TICK).await;
        if gateway.directory_cache.write().freshness.tick() {
            gateway.directory_reads.changes.send_replace(());
        }
    }
}

/// Returns at once unless the gateway is waking.
pub(super) async fn await_waking(gateway: &Gateway, patience: Duration) {
    let is_awake = || refuse_if_waking(&gateway.directory_cache.read()).is_ok();
    let _ =
        timeout(patience, gateway.directory_reads.changes.subscribe().wait_for(|()| is_awake()))
            .await;
}

pub(super) fn refuse_if_waking(cache: &DirectoryCache) -> Result<(), Problem> {
    if cache.freshness.is_waking(DualClockInstant::now()) { Err(is_waking()) } else { Ok(()) }
}

fn is_waking() -> Problem {
    Problem::unavailable("this gateway was paused, and has not yet read the directory; try again")
}

impl HeadStart<'_> {
    pub fn none(gateway: &Gateway) -> HeadStart<'_> {
        HeadStart { gateway, id: None }
    }
}

impl Drop for HeadStart<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.gateway.driver.handle(|waiters, now| waiters.cancel(id, now));
        }
    }
}

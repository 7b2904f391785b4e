//! Gives [`search::Freshness`] and each batch's [`Pinning`] their clock and the directory. It decides
//! nothing.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use api::{Problem, Refusal};
use directory::Census;
use net::DualClockInstant;
use search::{Batch, BatchId, Members, Pinned, Pinning, PinningStep, TICK};
use tokio::sync::watch;
use tokio::time::{sleep, timeout, timeout_at};

use super::Gateway;
use super::directory_cache::DirectoryCache;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A batch's [`Pinning`] at work. Dropping this cancels a batch that could have no answer without it.
pub(super) struct Pinner<'a> {
    gateway: &'a Gateway,
    pinning: Pinning,
    changes: watch::Receiver<()>,
    tentative: Option<BatchId>,
}

/// What is known of the view that a batch is pinned to.
#[derive(Clone, Copy)]
pub(super) struct Footing {
    members: Members,
    census: Census,
    is_tentative: bool,
}

impl Pinner<'_> {
    pub fn new(gateway: &Gateway, pinning: Pinning) -> Pinner<'_> {
        let changes = gateway.directory_reads.changes.subscribe();
        Pinner { gateway, pinning, changes, tentative: None }
    }

    /// Never returns once the batch has had its last pins.
    pub async fn next_pins(&mut self) -> Result<(Batch, Footing), Problem> {
        loop {
            let (step, census) = {
                let (cache, now) = (self.gateway.directory_cache.read(), DualClockInstant::now());
                let groups_of = |name: &str| cache.groups_of(name);
                (self.pinning.step(&cache.freshness, &cache.view, groups_of, now), cache.census)
            };
            match step {
                PinningStep::Wait(until) => {
                    _ = timeout_at(until.into(), self.changes.changed()).await
                }
                PinningStep::WantsRead => self.gateway.directory_reads.is_awaited.notify_one(),
                PinningStep::Pinned(pinned) => {
                    let Pinned { batch, members } = *pinned;
                    let is_tentative = batch.params.is_tentative;
                    return Ok((batch, Footing { members, census, is_tentative }));
                }
                PinningStep::Waking => return Err(is_waking()),
                PinningStep::Done => std::future::pending().await,
            }
        }
    }

    /// Renews the pins of a submitted batch until its `answer` comes. Says too whether the answer's
    /// members are fresh.
    pub async fn follow<T>(
        mut self,
        id: BatchId,
        researcher: &str,
        mut footing: Footing,
        answer: impl Future<Output = T>,
    ) -> Result<(T, bool), Problem> {
        let (gateway, mut answer) = (self.gateway, pin!(answer));
        loop {
            self.tentative = footing.is_tentative.then_some(id);
            tokio::select! {
                // A batch that has been answered cannot be renewed, so no answer is dropped here.
                renewed = self.renew(id) => footing = renewed?,
                found = check_members_beside(gateway, researcher, footing, &mut answer) => {
                    return Ok(found);
                }
            }
        }
    }

    async fn renew(&mut self, id: BatchId) -> Result<Footing, Problem> {
        loop {
            let (batch, footing) = self.next_pins().await?;
            if self.gateway.driver.handle(|waiters, now| waiters.renew(id, batch, now)) {
                return Ok(footing);
            }
        }
    }
}

impl Drop for Pinner<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.tentative {
            self.gateway.driver.handle(|waiters, now| waiters.cancel(id, now));
        }
    }
}

/// Waits for `search`, and says too whether the members of the view with this census are fresh.
async fn check_members_beside<T>(
    gateway: &Gateway,
    researcher: &str,
    Footing { members, census, .. }: Footing,
    search: impl Future<Output = T>,
) -> (T, bool) {
    let Members::InDoubt(give_up) = members else {
        return (search.await, matches!(members, Members::Fresh));
    };
    let agreed = gateway.directory.has_no_labs_or_removals_beyond(census, researcher);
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
        .because(Refusal::Directory)
}

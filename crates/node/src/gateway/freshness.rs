//! Pinning a batch to all that was acknowledged before it came.
//!
//! That takes word from the directory, or else from every lab. A clock would not do: to machines
//! that were frozen with their clocks, a request seems to come right after the last receipt.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use api::Problem;
use directory::{Census, DirectoryClient};
use search::{Answer, Batch, BatchId, BatchParams, PackedBatch, Reason, Selection};
use tokio::time::{sleep, timeout_at};

use super::directory_cache::DirectoryCache;
use super::directory_reads::Wanted;
use super::{Gateway, waking};

/// A batch waits for the directory no longer than this, nor for more than two fifths of its time.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a directory that is back may take until it can be read. An expired view is not called
/// fresh for longer, since it may lack new researchers and contacts.
const TIME_TO_RETURN: Duration = Duration::from_secs(6);
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A batch, and what is known of the view that it is pinned to.
pub(super) struct Pinned<'a> {
    pub batch: Batch,
    pub head_start: HeadStart<'a>,
    pub members: Members,
    pub late_read: Option<LateRead>,
}

/// A batch that has gone out without its read of the directory, which may still come.
pub(super) struct LateRead {
    batch: Batch,
    wanted: Wanted,
}

/// Whether a view lists every lab that had joined when a batch came.
#[derive(Clone, Copy)]
pub(super) enum Members {
    Fresh,
    /// It does if the directory agrees by then, or before the labs answer.
    InDoubt(Question, Instant),
    Stale,
}

/// What a majority of the replicas can agree to without a leader.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Question {
    /// Shows only that the directory is back.
    NoLabsBeyond(Census),
    /// Stands in for a read. A view that seems young may be that of a frozen machine, and lack old removals.
    NoLabsOrRemovalsBeyond(Census),
}

/// A first wave that was asked before the view was renewed. Dropping this cancels it.
pub(super) struct HeadStart<'a> {
    gateway: &'a Gateway,
    pub id: Option<BatchId>,
}

/// Waits for a read of the directory. If none comes in time, every lab must vouch for its pin.
pub(super) async fn pin_batch<'a>(
    gateway: &'a Gateway,
    params: BatchParams,
    packed: PackedBatch,
    selection: &Selection,
    cut_off: Instant,
) -> Result<Pinned<'a>, Problem> {
    let spare_time = || cut_off.saturating_duration_since(Instant::now()) * 2 / 5;
    waking::wait(gateway, spare_time()).await;
    let patience = spare_time().min(READ_TIMEOUT);
    let (mut head_start, mut is_renewed) = (HeadStart::none(gateway), false);
    let wanted = gateway.directory_reads.want_one();
    if let Some(renewal) = gateway.directory_reads.renewal(wanted, patience) {
        if gateway.directory_reads.are_slow() && !params.is_costly() {
            let (batch, _) =
                route(&gateway.directory_cache.read(), params.clone(), packed.clone(), selection)?;
            head_start.id =
                gateway.driver.handle(|waiters, now| waiters.begin(batch, cut_off, now));
        }
        is_renewed = renewal.await;
    }
    // After a wait in vain, there is no time to ask a far lab twice.
    let params = BatchParams { require_lease: !is_renewed, may_extend_pins: !is_renewed, ..params };
    let (batch, question) = route(&gateway.directory_cache.read(), params, packed, selection)?;
    let members = match question {
        _ if is_renewed => Members::Fresh,
        Some(question) => {
            // The directory may be far, and not silent.
            let patience = patience.max(2 * gateway.directory_reads.usual_time()).min(READ_TIMEOUT);
            Members::InDoubt(question, cut_off.min(Instant::now() + patience))
        }
        None => Members::Stale,
    };
    let late_read = (!is_renewed).then(|| LateRead { batch: batch.clone(), wanted });
    Ok(Pinned { batch, head_start, members, late_read })
}

/// Returns the question about the same view too.
fn route(
    directory_cache: &DirectoryCache,
    params: BatchParams,
    packed: PackedBatch,
    selection: &Selection,
) -> Result<(Batch, Option<Question>), Problem> {
    // The view decides on groups and suspensions here, and a later read would not undo that.
    waking::refuse_if_so(directory_cache)?;
    let groups = directory_cache.groups_of(&params.researcher);
    let params = BatchParams { groups, ..params };
    let batch = Batch {
        expects_next_try: params.require_lease && directory_cache.is_outpaced(),
        ..directory_cache.view.route(params, packed, selection)
    };
    Ok((batch, Question::about(directory_cache)))
}

impl Question {
    /// There is none if asking would only hold the batch up, or a yes would prove too little.
    fn about(cache: &DirectoryCache) -> Option<Question> {
        let is_back = cache.agreed_since.is_some_and(|then| then.elapsed() < TIME_TO_RETURN);
        let may_be_current = cache.is_fresh() || is_back && !cache.is_mid_read;
        may_be_current.then_some(Question::NoLabsOrRemovalsBeyond(cache.census))
    }

    async fn ask(self, directory: &DirectoryClient) -> bool {
        match self {
            Question::NoLabsBeyond(known) => directory.has_no_labs_beyond(known).await,
            Question::NoLabsOrRemovalsBeyond(known) => {
                directory.has_no_labs_or_removals_beyond(known).await
            }
        }
    }
}

/// A directory that has restarted can say that no lab has joined some seconds before it can be read.
/// This also keeps the connections ready for the batches that will ask.
pub(super) async fn look_for_a_majority(gateway: Arc<Gateway>) {
    loop {
        let census = gateway.directory_cache.read().census;
        let has_agreed = Question::NoLabsBeyond(census).ask(&gateway.directory).await;
        let since = gateway.directory_cache.read().agreed_since;
        if has_agreed != since.is_some() {
            gateway.directory_cache.write().agreed_since = has_agreed.then(Instant::now);
        }
        sleep(LOOK_EVERY).await;
    }
}

impl LateRead {
    /// Waits for the read if some labs could not vouch, and returns a batch for those alone.
    /// If the time runs out first, they are missing for that reason.
    pub async fn route_unproven(
        self,
        gateway: &Gateway,
        answer: &mut Answer,
        cut_off: Instant,
    ) -> Option<Batch> {
        answer.unproven().next()?;
        let route = |answer: &Answer| {
            gateway.directory_cache.read().view.route_unproven(&self.batch, answer)
        };
        let asked = route(answer)?.targets;
        let renewal = gateway.directory_reads.late_renewal(self.wanted);
        let Ok(is_renewed) = timeout_at(cut_off.into(), renewal).await else {
            answer.missing.extend(asked.iter().map(|target| (target.ordinal, Reason::Deadline)));
            return None;
        };
        is_renewed.then(|| route(answer))?
    }
}

impl Members {
    /// Waits for `search`, and says too whether the members are fresh.
    pub async fn check_beside<T>(
        self,
        gateway: &Gateway,
        search: impl Future<Output = T>,
    ) -> (T, bool) {
        let Members::InDoubt(question, give_up) = self else {
            return (search.await, matches!(self, Members::Fresh));
        };
        let (mut search, mut agreed) = (pin!(search), pin!(question.ask(&gateway.directory)));
        tokio::select! {
            has_agreed = &mut agreed => (search.await, has_agreed),
            found = &mut search => (found, timeout_at(give_up.into(), agreed).await == Ok(true)),
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_view_that_seems_young_is_fresh_only_if_nothing_was_removed_since() {
        let mut cache = DirectoryCache::default();
        cache.note_read(net::DualClockInstant::now());
        assert_ne!(Question::about(&cache), Some(Question::NoLabsBeyond(cache.census)));
    }

    #[test]
    fn no_batch_is_routed_by_the_view_of_a_gateway_that_is_waking() {
        let mut cache = DirectoryCache::default();
        cache.grace = waking::Grace::WHOLE;
        let (params, selection) = Default::default();
        assert!(route(&cache, params, PackedBatch::new(&[]), &selection).is_err());
    }

    #[test]
    fn an_expired_view_is_fresh_only_if_it_is_whole_and_nothing_was_removed_since() {
        let mut cache = DirectoryCache::default();
        assert_eq!(Question::about(&cache), None);
        cache.agreed_since = Some(Instant::now() + Duration::from_secs(3600));
        assert_eq!(Question::about(&cache), Some(Question::NoLabsOrRemovalsBeyond(cache.census)));
        cache.is_mid_read = true;
        assert_eq!(Question::about(&cache), None);
    }
}

//! Pinning a batch to all that was acknowledged before it came.
//!
//! That takes word from the directory, or else from every lab. A clock would not do: to machines
//! that were frozen with their clocks, a request seems to come right after the last receipt.

use std::time::{Duration, Instant};

use compact_str::CompactString;

use super::freshness::{Freshness, Moment};
use super::reads::{Reads, Renewal, Wanted};
use crate::{Answer, Batch, BatchParams, PackedBatch, Reason, Selection, View};

/// A batch waits for the directory no longer than this, nor for more than two fifths of its time.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// A batch that has not gone out yet.
pub struct Pinning {
    params: BatchParams,
    packed: PackedBatch,
    cut_off: Instant,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Waking { until: Instant },
    Reading { wanted: Wanted, renewal: Renewal, patience: Duration },
}

/// What the gateway must do for a batch.
pub enum PinningStep {
    /// Step again at this time, or when the [`Freshness`] has changed.
    Wait(Instant),
    /// Have the directory read soon, [begin](crate::Coordinator::begin) this batch if there is
    /// one, and step again.
    WantsRead(Option<Batch>),
    Pinned(Box<Pinned>),
    /// Refuse it, since the gateway [is waking](Freshness::is_waking).
    Waking,
}

/// A batch, and what is known of the view that it is pinned to.
pub struct Pinned {
    pub batch: Batch,
    pub members: Members,
    pub late_read: Option<LateRead>,
}

/// Whether a view lists every lab that had joined when a batch came.
#[derive(Clone, Copy)]
pub enum Members {
    Fresh,
    /// It does if a majority of the replicas knows of no later lab or removal, and says so by then
    /// or before the labs answer. A view that seems young may be that of a frozen machine.
    InDoubt(Instant),
    Stale,
}

/// A batch that has gone out without its read of the directory, which may still come.
pub struct LateRead {
    batch: Batch,
    wanted: Wanted,
    cut_off: Instant,
    /// With the ordinals of the labs that wait for it.
    awaited: Option<(Renewal, Vec<u16>)>,
}

/// What the gateway must do for an answer in which some labs could not vouch.
pub enum LateStep {
    /// As [`PinningStep::Wait`].
    Wait(Instant),
    /// Search this batch, and [fill](Answer::fill_in) its answer in.
    Ask(Batch),
    Done,
}

impl Pinning {
    pub fn new(
        params: BatchParams,
        packed: PackedBatch,
        cut_off: Instant,
        now: Instant,
    ) -> Pinning {
        let stage = Stage::Waking { until: now + spare_time(cut_off, now) };
        Pinning { params, packed, cut_off, stage }
    }

    /// If no read comes in time, every lab must vouch for its pin.
    pub fn step<Time: Moment>(
        &mut self,
        freshness: &Freshness<Time>,
        view: &View,
        selection: &Selection,
        groups_of: impl Fn(&str) -> Vec<CompactString>,
        time: Time,
    ) -> PinningStep {
        let (reads, now, is_waking) = (&freshness.reads, time.into(), freshness.is_waking(time));
        let route = |is_vouched: bool| {
            let params = BatchParams {
                groups: groups_of(&self.params.researcher),
                require_lease: is_vouched,
                // After a wait in vain, there is no time to ask a far lab twice.
                may_extend_pins: is_vouched,
                ..self.params.clone()
            };
            let expects_next_try = is_vouched && freshness.is_outpaced(now);
            // The view decides on groups and suspensions here, and a later read would not undo that.
            (!is_waking).then(|| Batch {
                expects_next_try,
                ..view.route(params, self.packed.clone(), selection)
            })
        };
        match self.stage {
            Stage::Waking { until } if is_waking && now < until => PinningStep::Wait(until),
            Stage::Waking { .. } => {
                let (wanted, patience) =
                    (reads.want_one(), spare_time(self.cut_off, now).min(READ_TIMEOUT));
                let renewal = reads.renewal(wanted, patience, now);
                self.stage = Stage::Reading { wanted, renewal, patience };
                let will_wait = reads.outcome(renewal, now).is_none();
                if !(will_wait && reads.are_slow()) || self.params.is_costly() {
                    return PinningStep::WantsRead(None);
                }
                route(false).map_or(PinningStep::Waking, |it| PinningStep::WantsRead(Some(it)))
            }
            Stage::Reading { wanted, renewal, patience } => {
                let Some(is_renewed) = reads.outcome(renewal, now) else {
                    return PinningStep::Wait(renewal.give_up);
                };
                let Some(batch) = route(!is_renewed) else { return PinningStep::Waking };
                let cut_off = self.cut_off;
                let members = if is_renewed {
                    Members::Fresh
                } else if freshness.may_be_current(time) {
                    // The directory may be far, and not silent.
                    let patience = patience.max(2 * reads.usual_time()).min(READ_TIMEOUT);
                    Members::InDoubt(cut_off.min(now + patience))
                } else {
                    Members::Stale
                };
                let late_read = (!is_renewed).then(|| LateRead {
                    batch: batch.clone(),
                    wanted,
                    cut_off,
                    awaited: None,
                });
                PinningStep::Pinned(Box::new(Pinned { batch, members, late_read }))
            }
        }
    }
}

fn spare_time(cut_off: Instant, now: Instant) -> Duration {
    cut_off.saturating_duration_since(now) * 2 / 5
}

impl LateRead {
    /// Waits for the read as long as a directory that is well may take. If the batch's time runs out
    /// first, the labs are missing for that reason.
    pub fn step(
        &mut self,
        reads: &Reads,
        view: &View,
        answer: &mut Answer,
        now: Instant,
    ) -> LateStep {
        let route = |answer: &Answer| {
            answer.unproven().next()?;
            view.route_unproven(&self.batch, answer)
        };
        if self.awaited.is_none() {
            self.awaited = route(answer).map(|batch| {
                let renewal = reads.renewal(self.wanted, 3 * reads.usual_time(), now);
                (renewal, batch.targets.iter().map(|target| target.ordinal).collect())
            });
        }
        let Some((renewal, asked)) = &self.awaited else { return LateStep::Done };
        match reads.outcome(*renewal, now) {
            Some(true) => route(answer).map_or(LateStep::Done, LateStep::Ask),
            Some(false) => LateStep::Done,
            None if now < self.cut_off => LateStep::Wait(renewal.give_up.min(self.cut_off)),
            None => {
                answer.missing.extend(asked.iter().map(|&ordinal| (ordinal, Reason::Deadline)));
                LateStep::Done
            }
        }
    }
}

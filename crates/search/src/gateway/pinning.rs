//! Pinning a batch to all that was acknowledged before it came.
//!
//! That takes word from the directory, or else from every lab. A clock would not do: to machines
//! that were frozen with their clocks, a request seems to come right after the last receipt.
//!
//! A batch is pinned up to three times. It goes out *tentatively* while the directory is read. If the
//! read does not come in time, every lab must *vouch*. Whenever the *read* comes, its pins are exact.

use std::time::{Duration, Instant};

use compact_str::CompactString;

use super::freshness::{Freshness, Moment};
use super::reads::Wanted;
use crate::{Batch, BatchParams, PackedBatch, Selection, View};

/// A batch waits for the directory no longer than this, nor for more than two fifths of its time.
const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// A batch whose read of the directory has not come yet.
pub struct Pinning {
    params: BatchParams,
    packed: PackedBatch,
    selection: Selection,
    cut_off: Instant,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Waking { until: Instant },
    Reading { wanted: Wanted, give_up: Instant, patience: Duration, has_gone_out: bool },
    Vouching { wanted: Wanted },
    Done,
}

/// What the gateway must do for a batch. It steps again after the first three, unless it has the answer.
pub enum PinningStep {
    /// Wait until this time, or until the [`Freshness`] has changed.
    Wait(Instant),
    /// Have the directory read soon.
    WantsRead,
    /// [Submit](crate::Coordinator::submit) the first of these, and
    /// [renew](crate::Coordinator::renew) the batch with each later one.
    Pinned(Box<Pinned>),
    /// Refuse it, since the gateway [is waking](Freshness::is_waking).
    Waking,
    Done,
}

/// A batch, and what is known of the view that it is pinned to.
pub struct Pinned {
    pub batch: Batch,
    pub members: Members,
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

impl Pinning {
    pub fn new(
        params: BatchParams,
        packed: PackedBatch,
        selection: Selection,
        cut_off: Instant,
        now: Instant,
    ) -> Pinning {
        let stage = Stage::Waking { until: now + spare_time(cut_off, now) };
        Pinning { params, packed, selection, cut_off, stage }
    }

    pub fn step<Time: Moment>(
        &mut self,
        freshness: &Freshness<Time>,
        view: &View,
        groups_of: impl Fn(&str) -> Vec<CompactString>,
        time: Time,
    ) -> PinningStep {
        let (reads, now, is_waking) = (&freshness.reads, time.into(), freshness.is_waking(time));
        let mut read_due = None;
        let members = match self.stage {
            Stage::Waking { until } if is_waking && now < until => return PinningStep::Wait(until),
            Stage::Waking { .. } => {
                let (wanted, patience) =
                    (reads.want_one(), spare_time(self.cut_off, now).min(READ_TIMEOUT));
                let give_up = reads.give_up_at(patience, now);
                self.stage = Stage::Reading { wanted, give_up, patience, has_gone_out: false };
                return PinningStep::WantsRead;
            }
            Stage::Reading { wanted, .. } | Stage::Vouching { wanted }
                if reads.is_in_view(wanted) =>
            {
                self.stage = Stage::Done;
                Members::Fresh
            }
            // Most labs vouch unasked, so giving up before they have answered would only ask them twice.
            Stage::Reading { give_up, has_gone_out: true, .. } if now < give_up => {
                return PinningStep::Wait(give_up);
            }
            Stage::Reading { wanted, give_up, patience, .. } if reads.may_come(give_up, now) => {
                if !reads.are_slow() || self.params.is_costly() {
                    return PinningStep::Wait(give_up);
                }
                self.stage = Stage::Reading { wanted, give_up, patience, has_gone_out: true };
                Members::Stale
            }
            Stage::Reading { wanted, patience, .. } => {
                self.stage = Stage::Vouching { wanted };
                // As long as a directory that is well may take.
                let late = reads.give_up_at(3 * reads.usual_time(), now);
                read_due = reads.may_come(late, now).then_some(late);
                // The directory may be far, and not silent.
                let patience = patience.max(2 * reads.usual_time()).min(READ_TIMEOUT);
                match freshness.may_be_current(time) {
                    true => Members::InDoubt(self.cut_off.min(now + patience)),
                    false => Members::Stale,
                }
            }
            Stage::Vouching { .. } if now < self.cut_off => return PinningStep::Wait(self.cut_off),
            Stage::Vouching { .. } | Stage::Done => return PinningStep::Done,
        };
        // The view decides on groups and suspensions here, and a later read would not undo that.
        if is_waking {
            return PinningStep::Waking;
        }
        let is_vouched = matches!(self.stage, Stage::Vouching { .. });
        let params = BatchParams {
            groups: groups_of(&self.params.researcher),
            is_tentative: matches!(self.stage, Stage::Reading { .. }),
            require_lease: is_vouched,
            ..self.params.clone()
        };
        let batch = Batch { read_due, ..view.route(params, self.packed.clone(), &self.selection) };
        PinningStep::Pinned(Box::new(Pinned { batch, members }))
    }
}

fn spare_time(cut_off: Instant, now: Instant) -> Duration {
    cut_off.saturating_duration_since(now) * 2 / 5
}

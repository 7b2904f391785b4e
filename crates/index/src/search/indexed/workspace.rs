//! The memory that searches work in. It is kept from one to the next.

use spectra::{Peaks, SearchOptions};

use super::admission::Admission;
use super::bounds::{GroupBounds, Sums};
use super::candidates::Candidates;
use super::exact::GroupScorer;
use super::lanes::LaneSums;
use super::pairs::Pairs;
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::shortlist::Shortlist;
use crate::search::cancel_check::CancelCheck;
use crate::sheet::posting::SLOTS;

/// What the queries of one search share.
pub(super) struct Search<'call, 'cancel_check> {
    pub admission: Admission<'call>,
    pub options: &'call SearchOptions,
    pub cancel_check: &'call mut CancelCheck<'cancel_check>,
    pub prefetch_queue: &'call mut PrefetchQueue,
    pub scratch: &'call mut Scratch,
}

/// What one query keeps from step to step.
pub(super) struct Buffers {
    pub peaks: Peaks,
    pub query: Box<QueryRuns>,
    pub plan: Plan,
    /// Only while its range has rounds to come.
    pub kept: Walked,
    pub shortlist: Shortlist,
    pub candidates: Candidates,
}

/// What is used within one step. All queries share it, so that it stays in cache.
pub(super) struct Scratch {
    pub sums: Box<Sums>,
    pub walked: Walked,
    pub heads_by_slot: Box<[u32; SLOTS]>,
    pub lane_sums: LaneSums,
    pub scorer: GroupScorer,
}

/// All the pairs and bounds of one range.
pub(super) struct Walked {
    pub pairs: Pairs,
    pub bounds: Box<GroupBounds>,
}

impl Default for Buffers {
    fn default() -> Buffers {
        let (peaks, plan, kept, shortlist, candidates) = Default::default();
        Buffers { peaks, query: bytemuck::zeroed_box(), plan, kept, shortlist, candidates }
    }
}

impl Default for Scratch {
    fn default() -> Scratch {
        let (walked, lane_sums, scorer) = Default::default();
        let (sums, heads_by_slot) = (bytemuck::zeroed_box(), bytemuck::zeroed_box());
        Scratch { sums, walked, heads_by_slot, lane_sums, scorer }
    }
}

impl Default for Walked {
    fn default() -> Walked {
        Walked { pairs: Pairs::default(), bounds: bytemuck::zeroed_box() }
    }
}

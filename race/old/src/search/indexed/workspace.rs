//! The memory that searches work in. It is kept from one to the next.

use spectra::{Peaks, SearchOptions};

use super::bounds::{GroupBounds, Sums};
use super::exact::GroupScorer;
use super::lanes::{Candidates, LaneSums};
use super::pairs::Pairs;
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_bins::QueryBins;
use super::shortlist::Shortlist;
use crate::Scope;
use crate::search::cancel_check::CancelCheck;

/// What the queries of one search share.
pub(super) struct Search<'call, 'cancel_check> {
    pub scope: Scope<'call>,
    pub options: &'call SearchOptions,
    pub cancel_check: &'call mut CancelCheck<'cancel_check>,
    pub prefetch_queue: &'call mut PrefetchQueue,
    pub scratch: &'call mut Scratch,
}

/// What one query keeps from step to step.
pub(super) struct Buffers {
    pub peaks: Peaks,
    pub query: Box<QueryBins>,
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
    pub chosen_pairs: Pairs,
    pub lane_sums: Box<LaneSums>,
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
        let (walked, chosen_pairs, scorer) = Default::default();
        let (sums, lane_sums) = (bytemuck::zeroed_box(), bytemuck::zeroed_box());
        Scratch { sums, walked, chosen_pairs, lane_sums, scorer }
    }
}

impl Default for Walked {
    fn default() -> Walked {
        Walked { pairs: Pairs::default(), bounds: bytemuck::zeroed_box() }
    }
}

//! The memory that searches work in. It is kept from one to the next.

use spectra::SearchOptions;

use super::admission::Admission;
use super::bounds::{GroupBounds, Sums};
use super::candidates::Candidates;
use super::chosen_pairs::{BySlot, ChosenPairs};
use super::families::Families;
use super::lanes::LaneSums;
use super::pairs::Pairs;
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::shortlist::Shortlist;
use crate::kept_groups::KeptGroups;
use crate::search::cancel_check::CancelCheck;

/// What the queries of one search share.
pub(super) struct Search<'call, 'cancel_check> {
    pub admission: Admission<'call>,
    /// If the scope has a filter.
    pub kept_groups: Option<&'call KeptGroups>,
    pub options: &'call SearchOptions,
    pub cancel_check: &'call mut CancelCheck<'cancel_check>,
    pub prefetch_queue: &'call mut PrefetchQueue,
    pub scratch: &'call mut Scratch,
}

/// What one query keeps from step to step.
pub(super) struct Buffers {
    pub query: Box<QueryRuns>,
    pub plan: Plan,
    /// Only while its range has rounds to come.
    pub kept: Walked,
    pub families: Families,
    pub shortlist: Shortlist,
    pub chosen: ChosenPairs,
    pub candidates: Candidates,
}

/// What is used within one step. All queries share it, so that it stays in cache.
pub(super) struct Scratch {
    pub sums: Box<Sums>,
    pub walked: Walked,
    pub by_slot: Box<BySlot>,
    pub lane_sums: LaneSums,
    pub rivals: Vec<u64>,
}

/// All the pairs and bounds of one range.
pub(super) struct Walked {
    pub pairs: Pairs,
    pub bounds: Box<GroupBounds>,
}

impl Default for Buffers {
    fn default() -> Buffers {
        let (chosen, plan, kept, families, shortlist, candidates) = Default::default();
        Buffers {
            chosen,
            query: bytemuck::zeroed_box(),
            plan,
            kept,
            families,
            shortlist,
            candidates,
        }
    }
}

impl Default for Scratch {
    fn default() -> Scratch {
        let (walked, lane_sums, rivals) = Default::default();
        let (sums, by_slot) = (bytemuck::zeroed_box(), bytemuck::zeroed_box());
        Scratch { sums, walked, by_slot, lane_sums, rivals }
    }
}

impl Default for Walked {
    fn default() -> Walked {
        Walked { pairs: Pairs::default(), bounds: bytemuck::zeroed_box() }
    }
}

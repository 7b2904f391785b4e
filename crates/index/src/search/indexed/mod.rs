//! The search kernel for sheets. `docs/design/kernel.md` explains it and gives its figures.
//!
//! A query, with its threshold, passes through these files, in this order:
//!
//! 1. [`locate`] finds the groups that its window covers, and [`query_runs`] the bins that it
//!    reaches.
//! 2. [`plan`] reads the directory, and lists the dense rows and the postings to read.
//! 3. [`bounds`] reads them, and bounds every group. If many of one peptide pass, [`families`] bounds those again.
//! 4. [`shortlist`] chooses the groups that pass, [`chosen_pairs`] finds their postings again, and
//!    [`lanes`] bounds each of their spectra.
//! 5. [`candidates`] orders the spectra that still pass, and [`rank`] has them scored by [`exact`], the highest bound first.
//!
//! Each step waits for memory that the one before has named. So several queries are under way
//! at once ([`query_state`]) and take turns, and every step asks for a few lines of the
//! [`prefetch_queue`] as it works.
//!
//! The steps are inlined by force into [`Vectors::enable`], which compiles them for each processor.

mod admission;
mod bounds;
mod candidates;
mod chosen_pairs;
mod core_terms;
mod exact;
mod families;
mod hint_choice;
mod lanes;
mod lists;
mod locate;
mod pairs;
mod plan;
mod prefetch_queue;
mod query_runs;
mod query_state;
mod rank;
mod sheet_range;
mod shortlist;
mod vectors;
mod workspace;

use std::collections::VecDeque;

use spectra::SearchOptions;

use admission::Admission;
use locate::Locator;
use prefetch_queue::PrefetchQueue;
use query_state::QueryState;
use vectors::{Cpu, Vectors};
use workspace::{Buffers, Scratch, Search};

use super::cancel_check::CancelCheck;
use super::ranking::Ranking;
use crate::{IndexQuery, Scope, Simd, Snapshot, Stopped};

/// With fewer, pages are touched in smaller batches. With more, the lines that they have asked for
/// crowd each other out of the cache.
const MAX_UNDER_WAY: usize = 8;
/// From so many spectra on a query has more lines, and fewer are under way. That saves a twentieth
/// when all cores search, and costs a lone core about 3%. See `journal/families.md`.
const LARGE_LAB: u64 = 10_000_000;
const MAX_UNDER_WAY_IN_LARGE_LAB: usize = 5;
/// New queries start this many turns apart, so that long and short steps are mixed.
const TURNS_BETWEEN_STARTS: usize = 1;

pub(super) struct Kernel {
    cpu: Cpu,
    buffers: Vec<Buffers>,
    prefetch_queue: PrefetchQueue,
    /// Made at the first search, which a thin lab never has.
    scratch: Option<Scratch>,
}

impl Kernel {
    pub fn up_to(limit: Simd) -> Kernel {
        let (buffers, prefetch_queue, scratch) = Default::default();
        Kernel { cpu: Cpu::up_to(limit), buffers, prefetch_queue, scratch }
    }

    /// Hands a query's place and hits to `finish`, which must empty the list. A query without
    /// candidates may be left out.
    pub fn search<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        index_queries: &[IndexQuery<'_>],
        cancel_check: &mut CancelCheck<'_>,
        finish: &mut dyn FnMut(usize, &mut Ranking<'a>),
    ) -> Result<(), Stopped> {
        let Kernel { cpu, buffers, prefetch_queue, scratch } = self;
        let is_large = snapshot.spectra() >= LARGE_LAB;
        let most = if is_large { MAX_UNDER_WAY_IN_LARGE_LAB } else { MAX_UNDER_WAY };
        let under_way = index_queries.len().min(most);
        buffers.resize_with(buffers.len().max(under_way), Buffers::default);
        let scratch = scratch.get_or_insert_default();
        prefetch_queue.start_near(snapshot.address());
        let kept_groups = scope.only.map(|only| snapshot.filters.get(only));
        let kept_groups = kept_groups.as_deref();
        let search = &mut Search {
            admission: Admission::new(scope),
            kept_groups,
            options,
            cancel_check,
            prefetch_queue,
            scratch,
        };
        let states = &mut buffers[..under_way].iter_mut().map(QueryState::new).collect::<Vec<_>>();
        let queries = (index_queries, Locator::new(snapshot, options, index_queries));
        match *cpu {
            Cpu::Portable(vectors) => take_turns(vectors, search, states, queries, finish),
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx2(vectors) => take_turns(vectors, search, states, queries, finish),
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx512(vectors) => take_turns(vectors, search, states, queries, finish),
        }
    }
}

/// Queries take their turns in the order in which they asked for memory.
fn take_turns<'a, 'call>(
    vectors: impl Vectors,
    search: &mut Search<'_, '_>,
    states: &mut [QueryState<'a, 'call>],
    (index_queries, mut locator): (&[IndexQuery<'call>], Locator<'a, '_>),
    finish: &mut dyn FnMut(usize, &mut Ranking<'a>),
) -> Result<(), Stopped> {
    let mut under_way = VecDeque::with_capacity(states.len());
    let (mut idle, mut turns_to_next_start) = (Vec::from_iter(states), 0);
    loop {
        let may_start = !locator.is_done() && (turns_to_next_start == 0 || under_way.is_empty());
        if let Some(state) = idle.pop_if(|_| may_start) {
            search.cancel_check.spend(1)?;
            let Some(place) = locator.next(index_queries, &mut state.remaining) else {
                idle.push(state);
                continue;
            };
            search.prefetch_queue.review_hint();
            state.start(vectors, search, &index_queries[place]);
            turns_to_next_start = under_way.len().min(TURNS_BETWEEN_STARTS);
            under_way.push_back((place, state, search.prefetch_queue.mark()));
        } else if let Some((place, state, mark)) = under_way.pop_front() {
            turns_to_next_start = turns_to_next_start.saturating_sub(1);
            search.prefetch_queue.prepare(mark);
            state.step(vectors, search)?;
            if state.is_done() {
                finish(place, state.hits());
                idle.push(state);
            } else {
                under_way.push_back((place, state, search.prefetch_queue.mark()));
            }
        } else {
            return Ok(());
        }
    }
}

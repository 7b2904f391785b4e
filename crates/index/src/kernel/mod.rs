//! The search kernel for compact segments. `docs/design/kernel.md` explains it and gives its
//! figures.
//!
//! A query, with its threshold, passes through these files, in this order:
//!
//! 1. [`locate`] finds the blocks that its window covers, and [`lookups`] the bins that it reaches.
//! 2. [`plan`] reads each block's directory, and lists the lines of postings to visit.
//! 3. [`bounds`] walks those lines, and bounds every group.
//! 4. [`shortlist`] chooses the groups that pass, and [`lanes`] bounds each of their spectra.
//! 5. [`rank`] has the spectra that still pass scored by [`exact`], the highest bound first.
//!
//! Each step waits for memory that the one before has named. So several queries are under way
//! at once ([`query_state`]) and take turns, and every step asks for a few lines of the
//! [`prefetch_queue`] as it works.
//!
//! The steps are inlined by force into [`Vectors::enable`], which compiles them for each processor.

mod block_range;
mod bounds;
mod exact;
mod lanes;
mod locate;
mod lookups;
mod pairs;
mod plan;
mod prefetch_queue;
mod query_state;
mod rank;
mod shortlist;
mod vectors;

use std::collections::VecDeque;

use spectra::SearchOptions;

use locate::Locator;
use prefetch_queue::PrefetchQueue;
use query_state::{Buffers, QueryState, Scratch};
use vectors::{Cpu, Vectors};

use crate::cancel_check::CancelCheck;
use crate::ranking::Ranking;
use crate::{IndexQuery, Scope, Simd, Snapshot, Stopped};

/// With more, the lines that they have asked for crowd each other out of the cache.
const MAX_FLIGHTS: usize = 5;
/// The steps that a query usually takes. New queries start this many turns apart, so that long and
/// short steps are mixed.
const USUAL_STEPS: usize = 4;

/// What the queries of one search share.
struct Search<'a, 'call, 'cancel_check> {
    snapshot: &'a Snapshot,
    scope: Scope<'call>,
    options: &'call SearchOptions,
    cancel_check: &'call mut CancelCheck<'cancel_check>,
    prefetch_queue: &'call mut PrefetchQueue,
    scratch: &'call mut Scratch,
}

pub(crate) struct Kernel {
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
        let slots = index_queries.len().min(MAX_FLIGHTS);
        buffers.resize_with(buffers.len().max(slots), Buffers::default);
        let scratch = scratch.get_or_insert_default();
        let search =
            &mut Search { snapshot, scope, options, cancel_check, prefetch_queue, scratch };
        let query_states =
            &mut buffers[..slots].iter_mut().map(QueryState::new).collect::<Vec<_>>();
        match *cpu {
            Cpu::Portable(vectors) => {
                take_turns(vectors, search, query_states, index_queries, finish)
            }
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx2(vectors) => take_turns(vectors, search, query_states, index_queries, finish),
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx512(vectors) => {
                take_turns(vectors, search, query_states, index_queries, finish)
            }
        }
    }
}

/// Flights take their turns in the order in which they asked for memory.
fn take_turns<'a>(
    vectors: impl Vectors,
    search: &mut Search<'a, '_, '_>,
    query_states: &mut [QueryState<'a, '_>],
    index_queries: &[IndexQuery<'_>],
    finish: &mut dyn FnMut(usize, &mut Ranking<'a>),
) -> Result<(), Stopped> {
    let mut flying = VecDeque::with_capacity(query_states.len());
    let mut idle: Vec<_> = query_states.iter_mut().collect();
    let mut waiting = index_queries.iter().enumerate();
    let (mut locator, mut turns_to_next_start) = (Locator::default(), 0);
    loop {
        let may_start = waiting.len() > 0 && (turns_to_next_start == 0 || flying.is_empty());
        if let Some(query_state) = idle.pop_if(|_| may_start)
            && let Some((place, index_query)) = waiting.next()
        {
            search.cancel_check.spend(1)?;
            let covers = locator.covers_of(search.snapshot, search.options, index_queries, place);
            if !query_state.start(vectors, search, index_query, covers) {
                idle.push(query_state);
                continue;
            }
            turns_to_next_start = flying.len().min(USUAL_STEPS - 1);
            flying.push_back((place, query_state, search.prefetch_queue.mark()));
        } else if let Some((place, query_state, mark)) = flying.pop_front() {
            turns_to_next_start = turns_to_next_start.saturating_sub(1);
            search.prefetch_queue.ask_through(mark);
            if query_state.step(vectors, search)? {
                flying.push_back((place, query_state, search.prefetch_queue.mark()));
            } else {
                finish(place, query_state.hits());
                idle.push(query_state);
            }
        } else {
            return Ok(());
        }
    }
}

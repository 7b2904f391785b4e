//! One query's way through the kernel. Each step reads what the step before asked for.

use super::rank::TopHits;
use super::sheet_range::SheetRange;
use super::vectors::Vectors;
use super::workspace::{Buffers, Scratch, Search, Walked};
use crate::search::ranking::Ranking;
use crate::{IndexQuery, Stopped};

/// What a range costs, in the units of a cancel check.
const RANGE_WORK: u32 = 32;

/// Compiles one piece of a step, as a function of its own, for the instructions of `$vectors`.
macro_rules! with {
    ($vectors:expr, $work:expr) => {
        $vectors.enable(
            #[inline(always)]
            || $work,
        )
    };
}

#[derive(Clone, Copy)]
enum Step {
    Plan,
    BoundGroups,
    ReadHeads,
    BoundLanes,
    Rank,
}

pub(super) struct QueryState<'a, 'buffers> {
    /// The ranges that are still to search, the next one last.
    pub remaining: Vec<SheetRange<'a>>,
    current: Option<(SheetRange<'a>, Step)>,
    best: TopHits<'a>,
    buffers: &'buffers mut Buffers,
}

impl<'a, 'buffers> QueryState<'a, 'buffers> {
    pub fn new(buffers: &'buffers mut Buffers) -> Self {
        QueryState { remaining: Vec::new(), current: None, best: TopHits::default(), buffers }
    }

    pub fn hits(&mut self) -> &mut Ranking<'a> {
        &mut self.best.hits
    }

    pub fn is_done(&self) -> bool {
        self.current.is_none()
    }

    /// Its ranges must be in [`Self::remaining`].
    #[inline(always)]
    pub fn start(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
        index_query: &IndexQuery<'_>,
    ) {
        self.best.threshold = index_query.threshold.max(search.options.floor).max(1);
        let Buffers { peaks, query, .. } = self.buffers;
        with!(vectors, {
            search.prefetch_queue.ask::<16>();
            *peaks = index_query.query.peaks();
            search.prefetch_queue.ask::<16>();
            query.load(vectors, peaks, search.options.fragment);
        });
        self.next_range(vectors, search);
    }

    #[inline(always)]
    pub fn step(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
    ) -> Result<(), Stopped> {
        let QueryState { current: Some((range, step)), best, buffers, .. } = self else {
            return Ok(());
        };
        let Buffers { peaks, query, plan, shortlist, candidates, .. } = buffers;
        let (scratch, prefetch_queue) = (&mut *search.scratch, &mut *search.prefetch_queue);
        match step {
            Step::Plan => {
                search.cancel_check.spend(RANGE_WORK)?;
                if with!(vectors, plan.finish(vectors, range, query, prefetch_queue)) {
                    *step = Step::BoundGroups;
                } else {
                    best.scan(search, range, peaks)?;
                    self.next_range(vectors, search);
                }
            }
            Step::BoundGroups => {
                let Scratch { sums, walked: Walked { pairs, bounds }, .. } = scratch;
                with!(vectors, sums.walk(vectors, range, (query, plan), pairs, prefetch_queue))
                    .map_err(|damaged| range.report(damaged))?;
                with!(vectors, sums.add(vectors, pairs, prefetch_queue));
                with!(vectors, sums.collect(vectors, (range, plan), bounds, prefetch_queue));
                shortlist.start(range, search.options);
                self.next_round(vectors, search, true);
            }
            Step::ReadHeads => {
                with!(vectors, shortlist.read_heads(vectors, range, plan, prefetch_queue));
                *step = Step::BoundLanes;
            }
            Step::BoundLanes => {
                let (sums, least) = (&mut *scratch.lane_sums, query.bound_for(best.threshold));
                with!(vectors, sums.add_up(vectors, range, shortlist, prefetch_queue));
                with!(vectors, {
                    let groups = (shortlist.groups(), &*sums);
                    candidates.find(vectors, (range, plan), groups, least, prefetch_queue);
                    let most = 2 * usize::from(search.options.k);
                    candidates.prefetch(vectors, range, most, prefetch_queue);
                });
                *step = Step::Rank;
                if candidates.all().is_empty() {
                    self.after_round(vectors, search);
                }
            }
            Step::Rank => {
                with!(vectors, best.rank(vectors, search, range, buffers))?;
                self.after_round(vectors, search);
            }
        }
        Ok(())
    }

    fn after_round(&mut self, vectors: impl Vectors, search: &mut Search<'_, '_>) {
        match self.buffers.shortlist.has_left_some {
            true => self.next_round(vectors, search, false),
            false => self.next_range(vectors, search),
        }
    }

    fn next_round(&mut self, vectors: impl Vectors, search: &mut Search<'_, '_>, is_first: bool) {
        let Some((range, step)) = &mut self.current else { return };
        let Buffers { query, kept, shortlist, .. } = self.buffers;
        let (Scratch { walked, chosen_pairs, .. }, prefetch_queue) =
            (&mut *search.scratch, &mut *search.prefetch_queue);
        let Walked { pairs, bounds } = if is_first { &*walked } else { &*kept };
        let wanted = (&**query, search.options.distinct, self.best.threshold);
        let chosen =
            with!(vectors, shortlist.choose(vectors, (range, bounds), wanted, prefetch_queue));
        if shortlist.groups().is_empty() {
            return self.next_range(vectors, search);
        }
        let pairs = (pairs, chosen_pairs);
        with!(vectors, shortlist.take_pairs(vectors, (range, &chosen), pairs, prefetch_queue));
        if is_first && shortlist.has_left_some {
            std::mem::swap(kept, walked);
        }
        *step = Step::ReadHeads;
    }

    fn next_range(&mut self, vectors: impl Vectors, search: &mut Search<'_, '_>) {
        self.current = self.remaining.last_mut().map(|rest| (rest.split_off_first(), Step::Plan));
        self.remaining.pop_if(|rest| rest.groups.is_empty());
        let Some((range, _)) = &self.current else { return };
        let Buffers { query, plan, .. } = self.buffers;
        with!(vectors, plan.start(vectors, range, query, search.prefetch_queue));
    }
}

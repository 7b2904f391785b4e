//! One query's way through the kernel. Each step reads what the step before asked for.

use spectra::PackedQuery;

use super::bounds::walk;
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
    Admit,
    Rank,
}

pub(super) struct QueryState<'a, 'call> {
    /// The ranges that are still to search, the next one last.
    pub remaining: Vec<SheetRange<'a>>,
    current: Option<(SheetRange<'a>, Step)>,
    packed: Option<PackedQuery<'call>>,
    best: TopHits<'a, 'call>,
    buffers: &'call mut Buffers,
}

impl<'a, 'call> QueryState<'a, 'call> {
    pub fn new(buffers: &'call mut Buffers) -> Self {
        QueryState {
            remaining: Vec::new(),
            current: None,
            packed: None,
            best: TopHits::default(),
            buffers,
        }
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
        index_query: &IndexQuery<'call>,
    ) {
        self.best.threshold = index_query.threshold.max(search.options.floor).max(1);
        (self.packed, self.best.bars) = (Some(index_query.query), index_query.bars);
        search.prefetch_queue.ask::<16>();
        let (query, tolerance) = (&mut *self.buffers.query, search.options.fragment);
        with!(vectors, query.load(vectors, index_query.query, tolerance));
        self.next_range(vectors, search);
    }

    #[inline(always)]
    pub fn step(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
    ) -> Result<(), Stopped> {
        let QueryState {
            current: Some((range, step)), packed: Some(packed), best, buffers, ..
        } = self
        else {
            return Ok(());
        };
        let Buffers { query, plan, shortlist, chosen, candidates, .. } = buffers;
        let (scratch, prefetch_queue) = (&mut *search.scratch, &mut *search.prefetch_queue);
        match step {
            Step::Plan => {
                search.cancel_check.spend(RANGE_WORK)?;
                if with!(vectors, plan.finish(vectors, range, query, prefetch_queue)) {
                    *step = Step::BoundGroups;
                } else {
                    best.scan(search, range, &packed.peaks())?;
                    self.next_range(vectors, search);
                }
            }
            Step::BoundGroups => {
                let Scratch { sums, walked: Walked { pairs, bounds }, .. } = scratch;
                with!(vectors, walk(vectors, range, (query, plan), pairs, prefetch_queue))
                    .map_err(|damaged| range.report(damaged))?;
                prefetch_queue.ask_again(&mut plan.rows);
                with!(vectors, sums.add(vectors, (range, plan, pairs), prefetch_queue));
                with!(vectors, sums.collect(vectors, (range, plan), bounds, prefetch_queue));
                shortlist.start(range, search.options);
                self.next_round(vectors, search, true);
            }
            Step::ReadHeads => {
                let by_slot = &mut *scratch.by_slot;
                with!(
                    vectors,
                    shortlist.read_heads(vectors, (range, plan), by_slot, prefetch_queue)
                );
                let round = (&*range, shortlist.groups());
                with!(vectors, chosen.find_columns(vectors, round, by_slot, prefetch_queue));
                *step = Step::BoundLanes;
            }
            Step::BoundLanes => {
                let (sums, least) = (&mut scratch.lane_sums, query.bound_for(best.threshold));
                prefetch_queue.ask_again(&mut shortlist.fronts);
                let (round, wanted) =
                    ((&*range, shortlist.groups(), &*chosen), (shortlist.groups(), least));
                with!(vectors, sums.add_up(vectors, round, query.peak_count, prefetch_queue));
                with!(
                    vectors,
                    sums.find(vectors, (range, plan), wanted, candidates, prefetch_queue)
                );
                if search.admission.is_strict() && !candidates.is_empty() {
                    with!(vectors, candidates.prefetch_all_labels(vectors, range, prefetch_queue));
                    *step = Step::Admit;
                } else {
                    self.start_contests(vectors, search);
                }
            }
            Step::Admit => {
                search.cancel_check.spend(shortlist.groups().len() as u32 / 4)?;
                let (least, admission) = (query.bound_for(best.threshold), &mut search.admission);
                with!(vectors, candidates.admit(vectors, range, least, admission, prefetch_queue))
                    .map_err(|damaged| range.report(damaged))?;
                self.start_contests(vectors, search);
            }
            Step::Rank => {
                with!(vectors, best.rank(vectors, search, range, buffers))?;
                self.after_round(vectors, search);
            }
        }
        Ok(())
    }

    fn start_contests(&mut self, vectors: impl Vectors, search: &mut Search<'_, '_>) {
        let (Some((range, step)), candidates) = (&mut self.current, &mut self.buffers.candidates)
        else {
            return;
        };
        if candidates.is_empty() {
            return self.after_round(vectors, search);
        }
        *step = Step::Rank;
        with!(vectors, {
            candidates.form_contests(search.options);
            search.prefetch_queue.ask::<8>();
            let most = usize::from(search.options.k) * 5 / 4 + 2;
            candidates.prefetch(vectors, range, most, search.prefetch_queue);
        });
    }

    fn after_round(&mut self, vectors: impl Vectors, search: &mut Search<'_, '_>) {
        match self.buffers.shortlist.has_left_some {
            true => self.next_round(vectors, search, false),
            false => self.next_range(vectors, search),
        }
    }

    fn next_round(&mut self, vectors: impl Vectors, search: &mut Search<'_, '_>, is_first: bool) {
        let Some((range, step)) = &mut self.current else { return };
        let Buffers { query, kept, shortlist, chosen, .. } = self.buffers;
        if let Some(kept_groups) = search.kept_groups {
            // Reading all labels pays only if the best groups have not given enough hits.
            let may_read = !is_first && self.best.hits.threshold(search.options.k.into()) == 0;
            let keep_only = |tile, groups| shortlist.keep_only(tile, groups);
            // Damage is reported when a round comes to its group.
            let _ =
                kept_groups.visit((range.segment, range.sheet), range.tiles(), may_read, keep_only);
        }
        let (Scratch { walked, .. }, prefetch_queue) =
            (&mut *search.scratch, &mut *search.prefetch_queue);
        let Walked { pairs, bounds } = if is_first { &*walked } else { &*kept };
        let wanted = (&**query, search.options.distinct, self.best.threshold);
        let slots =
            with!(vectors, shortlist.choose(vectors, (range, bounds), wanted, prefetch_queue));
        if shortlist.groups().is_empty() {
            return self.next_range(vectors, search);
        }
        with!(vectors, chosen.take(vectors, slots, pairs, prefetch_queue));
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

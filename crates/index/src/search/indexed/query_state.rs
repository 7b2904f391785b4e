//! One query's way through the kernel. Each step reads what the step before asked for.

use spectra::{Distinct, PackedQuery, SearchOptions};

use super::bounds::{GroupBounds, walk};
use super::families::FEWEST_MEMBERS;
use super::rank::TopHits;
use super::sheet_range::SheetRange;
use super::vectors::{BitSet, Vectors};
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
    MatchCores,
    BoundFamilies,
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
        let Buffers { query, plan, kept, families, shortlist, chosen, candidates } = buffers;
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
                families.clear();
                self.next_round(vectors, search, true)?;
            }
            Step::MatchCores => {
                with!(vectors, families.match_cores(vectors, (range, query, plan), prefetch_queue))
                    .map_err(|damaged| range.report(damaged))?;
                *step = Step::BoundFamilies;
            }
            Step::BoundFamilies => {
                with!(vectors, families.bound(vectors, (range, &mut kept.bounds), prefetch_queue))
                    .map_err(|damaged| range.report(damaged))?;
                let waiting =
                    narrow_families(vectors, (range, best), buffers, search.options, true)?;
                let Buffers { kept, shortlist, .. } = buffers;
                let slots = with!(
                    vectors,
                    shortlist.choose_again(vectors, (range, &kept.bounds), &waiting)
                );
                self.start_round(vectors, search, slots, false)?;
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
                    self.start_contests(vectors, search)?;
                }
            }
            Step::Admit => {
                search.cancel_check.spend(shortlist.groups().len() as u32 / 4)?;
                let (least, admission) = (query.bound_for(best.threshold), &mut search.admission);
                with!(vectors, candidates.admit(vectors, range, least, admission, prefetch_queue))
                    .map_err(|damaged| range.report(damaged))?;
                self.start_contests(vectors, search)?;
            }
            Step::Rank => {
                with!(vectors, best.rank(vectors, search, range, buffers))?;
                self.after_round(vectors, search)?;
            }
        }
        Ok(())
    }

    fn start_contests(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
    ) -> Result<(), Stopped> {
        let (Some((range, step)), candidates) = (&mut self.current, &mut self.buffers.candidates)
        else {
            return Ok(());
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
        Ok(())
    }

    fn after_round(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
    ) -> Result<(), Stopped> {
        if self.buffers.shortlist.has_left_some {
            return self.next_round(vectors, search, false);
        }
        self.next_range(vectors, search);
        Ok(())
    }

    fn next_round(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
        is_first: bool,
    ) -> Result<(), Stopped> {
        let Some((range, step)) = &mut self.current else { return Ok(()) };
        if !is_first {
            narrow_families(vectors, (range, &self.best), self.buffers, search.options, false)?;
        }
        let Buffers { query, kept, families, shortlist, .. } = self.buffers;
        if let Some(kept_groups) = search.kept_groups {
            // Reading all labels pays only if the best groups have not given enough hits.
            let may_read = !is_first && self.best.hits.threshold(search.options.k.into()) == 0;
            let keep_only = |tile, groups| shortlist.keep_only(tile, groups);
            // Damage is reported when a round comes to its group.
            let _ =
                kept_groups.visit((range.segment, range.sheet), range.tiles(), may_read, keep_only);
        }
        let (Scratch { walked, sums, .. }, prefetch_queue) =
            (&mut *search.scratch, &mut *search.prefetch_queue);
        let bounds = if is_first { &walked.bounds } else { &kept.bounds };
        let wanted = (&**query, search.options.distinct, self.best.threshold);
        let (slots, count) =
            with!(vectors, shortlist.choose(vectors, (range, bounds), wanted, prefetch_queue));
        if is_first
            && count >= FEWEST_MEMBERS
            && with!(vectors, families.open(vectors, (range, sums), &slots, prefetch_queue))
        {
            std::mem::swap(kept, walked);
            *step = Step::MatchCores;
            return Ok(());
        }
        self.start_round(vectors, search, (slots, count), is_first)
    }

    /// The range's pairs are in the scratch memory if it `has_just_walked`, and else among the kept ones.
    fn start_round(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'_, '_>,
        (slots, count): (BitSet, u32),
        has_just_walked: bool,
    ) -> Result<(), Stopped> {
        let Some((range, step)) = &mut self.current else { return Ok(()) };
        let Buffers { kept, shortlist, chosen, .. } = self.buffers;
        let (walked, prefetch_queue) = (&mut search.scratch.walked, &mut *search.prefetch_queue);
        if count > 0 {
            let pairs = if has_just_walked { &walked.pairs } else { &kept.pairs };
            with!(vectors, {
                shortlist.list_groups(range, (&slots, count as usize), prefetch_queue);
                chosen.take(vectors, slots, pairs, prefetch_queue);
            });
        }
        if has_just_walked && shortlist.has_left_some {
            std::mem::swap(kept, walked);
        }
        *step = Step::ReadHeads;
        if count == 0 { self.after_round(vectors, search) } else { Ok(()) }
    }

    fn next_range(&mut self, vectors: impl Vectors, search: &mut Search<'_, '_>) {
        self.current = self.remaining.last_mut().map(|rest| (rest.split_off_first(), Step::Plan));
        self.remaining.pop_if(|rest| rest.groups.is_empty());
        let Some((range, _)) = &self.current else { return };
        let Buffers { query, plan, .. } = self.buffers;
        with!(vectors, plan.start(vectors, range, query, search.prefetch_queue));
    }
}

/// See [`Families::narrow`](super::families::Families::narrow).
fn narrow_families(
    vectors: impl Vectors,
    (range, best): (&SheetRange<'_>, &TopHits<'_, '_>),
    Buffers { query, kept, families, shortlist, .. }: &mut Buffers,
    options: &SearchOptions,
    is_first: bool,
) -> Result<BitSet, Stopped> {
    let least_for =
        |peptide: &[u8]| GroupBounds::least_for(query.bound_for(best.needed_by(peptide, options)));
    let round = (&mut shortlist.remaining, is_first && options.distinct == Distinct::Peptide);
    with!(vectors, families.narrow(vectors, (range, &kept.bounds), round, least_for))
        .map_err(|damaged| range.report(damaged))
}

//! One query's way through the kernel. Each step reads what the step before asked for.

use spectra::Peaks;

use super::block_range::BlockRange;
use super::bounds::Sums;
use super::exact::Scorer;
use super::lanes::Contenders;
use super::locate::Cover;
use super::lookups::Lookups;
use super::pairs::Pairs;
use super::plan::{Plan, Slots};
use super::rank::Best;
use super::shortlist::Shortlist;
use super::{Search, Vectors};
use crate::ranking::Ranking;

use crate::{IndexQuery, Stopped};

/// A wide window is searched this many blocks at a time, each *block group* with the threshold of
/// the last.
const MAX_LEG_BLOCKS: usize = 12;

#[derive(Clone, Copy)]
enum Step {
    Plan,
    Bound,
    FindLabels,
    Rank,
}

/// Memory that a flight keeps from search to search.
pub(super) struct Buffers {
    query: Peaks,
    lookups: Box<Lookups>,
    plan: Plan,
    /// All of the block group's, but only while it has rounds to come.
    pairs: Pairs,
    shortlist: Shortlist,
}

impl Default for Buffers {
    fn default() -> Buffers {
        let (query, plan, pairs, shortlist) = Default::default();
        Buffers { query, lookups: bytemuck::zeroed_box(), plan, pairs, shortlist }
    }
}

/// Memory that is used within one step. All flights share it, so that it stays in cache.
pub(super) struct Scratch {
    slots: Box<Slots>,
    sums: Box<Sums>,
    all_pairs: Pairs,
    chosen_pairs: Pairs,
    pub contenders: Contenders,
    pub scorer: Scorer,
}

impl Default for Scratch {
    fn default() -> Scratch {
        let (all_pairs, chosen_pairs, contenders, scorer) = Default::default();
        let (slots, sums) = (bytemuck::zeroed_box(), bytemuck::zeroed_box());
        Scratch { slots, sums, all_pairs, chosen_pairs, contenders, scorer }
    }
}

pub(super) struct QueryState<'a, 'buffers> {
    next_step: Step,
    /// The blocks that no block group has taken yet, the next ones last.
    remaining: Vec<Cover<'a>>,
    block_group: Vec<BlockRange<'a>>,
    best: Best<'a>,
    buffers: &'buffers mut Buffers,
}

impl<'a, 'buffers> QueryState<'a, 'buffers> {
    pub fn new(buffers: &'buffers mut Buffers) -> Self {
        let (remaining, block_group, best) = Default::default();
        QueryState { next_step: Step::Plan, remaining, block_group, best, buffers }
    }

    pub fn hits(&mut self) -> &mut Ranking<'a> {
        &mut self.best.hits
    }

    /// Says whether a step follows.
    pub fn start(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
        index_query: &IndexQuery<'_>,
        covers: &[Cover<'a>],
    ) -> bool {
        if covers.is_empty() {
            return false;
        }
        self.best.threshold = index_query.threshold.max(search.options.floor).max(1);
        self.remaining.extend(covers.iter().rev().cloned());
        let Buffers { query, lookups, .. } = self.buffers;
        vectors.enable(
            #[inline(always)]
            || {
                search.prefetch_queue.ask::<24>();
                *query = index_query.query.peaks();
                search.prefetch_queue.ask::<24>();
                lookups.load(query, search.options.fragment);
            },
        );
        self.next_leg(search)
    }

    /// Says whether another step follows.
    #[inline(always)]
    pub fn step(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
    ) -> Result<bool, Stopped> {
        let QueryState { block_group, best, .. } = self;
        let Buffers { lookups, plan, shortlist, .. } = self.buffers;
        self.next_step = match self.next_step {
            Step::Plan => {
                let (slots, prefetch_queue) =
                    (&mut *search.scratch.slots, &mut *search.prefetch_queue);
                vectors.enable(
                    #[inline(always)]
                    || plan.make(vectors, block_group, lookups, slots, prefetch_queue),
                );
                Step::Bound
            }
            Step::Bound => {
                self.bound(vectors, search)?;
                return Ok(self.next_round(vectors, search, true));
            }
            Step::FindLabels => {
                vectors.enable(
                    #[inline(always)]
                    || shortlist.prefetch_labels(block_group, search.prefetch_queue),
                );
                Step::Rank
            }
            Step::Rank => {
                let (contenders, limits) =
                    (&mut search.scratch.contenders, (lookups.squared_norm, best.threshold));
                vectors.enable(
                    #[inline(always)]
                    || {
                        contenders.find(
                            vectors,
                            (block_group, shortlist),
                            limits,
                            search.prefetch_queue,
                        )
                    },
                )?;
                vectors.enable(
                    #[inline(always)]
                    || best.rank(vectors, search, (block_group, shortlist), lookups),
                )?;
                return Ok(match shortlist.has_left_some {
                    true => self.next_round(vectors, search, false),
                    false => self.next_leg(search),
                });
            }
        };
        Ok(true)
    }

    fn bound(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
    ) -> Result<(), Stopped> {
        let Buffers { query, lookups, plan, shortlist, .. } = self.buffers;
        shortlist.start(search.options);
        search.scratch.all_pairs.clear();
        for block_range in &mut self.block_group {
            search.cancel_check.spend(8)?;
            if block_range.must_be_scanned {
                self.best.scan(search, block_range, query)?;
            }
            let (Scratch { sums, all_pairs, .. }, prefetch_queue) =
                (&mut *search.scratch, &mut *search.prefetch_queue);
            vectors.enable(
                #[inline(always)]
                || sums.bound(vectors, block_range, (lookups, plan), all_pairs, prefetch_queue),
            );
        }
        Ok(())
    }

    fn next_round(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
        is_first: bool,
    ) -> bool {
        let Buffers { pairs: kept_pairs, shortlist, .. } = self.buffers;
        let Scratch { all_pairs, chosen_pairs, .. } = search.scratch;
        let pairs = (if is_first { &*all_pairs } else { &*kept_pairs }, chosen_pairs);
        let (block_group, wanted) =
            (&mut self.block_group, (search.options.distinct, self.best.threshold));
        vectors.enable(
            #[inline(always)]
            || shortlist.choose(vectors, block_group, pairs, wanted, search.prefetch_queue),
        );
        if is_first && shortlist.has_left_some {
            std::mem::swap(kept_pairs, all_pairs);
        }
        self.next_step = Step::FindLabels;
        !shortlist.parts.is_empty() || self.next_leg(search)
    }

    fn next_leg(&mut self, search: &mut Search<'a, '_, '_>) -> bool {
        self.block_group.clear();
        while self.block_group.len() < MAX_LEG_BLOCKS
            && let Some(Cover { segment, keys, blocks, .. }) = self.remaining.last_mut()
        {
            let Some((place, (table, body))) = blocks.next().zip(segment.compact()) else {
                self.remaining.pop();
                continue;
            };
            let block = table.block(place, body);
            if block.entry.first_key <= *keys.end() && block.entry.last_key >= *keys.start() {
                let block_range = BlockRange::new(segment, block, keys);
                block_range.prefetch_directory(&self.buffers.lookups, search.prefetch_queue);
                self.block_group.push(block_range);
            }
        }
        self.next_step = Step::Plan;
        !self.block_group.is_empty()
    }
}

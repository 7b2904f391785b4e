//! One probe's way through the kernel. Each step reads what the step before asked for.

use spectra::Peaks;

use super::bounds::Sums;
use super::exact::Scorer;
use super::lanes::Contenders;
use super::locate::Cover;
use super::lookups::Lookups;
use super::pairs::Pairs;
use super::plan::{Plan, Slots};
use super::rank::Best;
use super::shortlist::Shortlist;
use super::stretch::Stretch;
use super::{Search, Vectors};
use crate::ranking::Ranking;

use crate::{Probe, Stopped};

/// A wide window is searched this many blocks at a time, each *leg* with the threshold of the last.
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
    /// All of the leg's, but only while it has rounds to come.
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

pub(super) struct Flight<'a, 'buffers> {
    next_step: Step,
    /// The blocks that no leg has taken yet, the next ones last.
    remaining: Vec<Cover<'a>>,
    leg: Vec<Stretch<'a>>,
    best: Best<'a>,
    buffers: &'buffers mut Buffers,
}

impl<'a, 'buffers> Flight<'a, 'buffers> {
    pub fn new(buffers: &'buffers mut Buffers) -> Self {
        let (remaining, leg, best) = Default::default();
        Flight { next_step: Step::Plan, remaining, leg, best, buffers }
    }

    pub fn hits(&mut self) -> &mut Ranking<'a> {
        &mut self.best.hits
    }

    /// Says whether a step follows.
    pub fn start(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
        probe: &Probe<'_>,
        covers: &[Cover<'a>],
    ) -> bool {
        if covers.is_empty() {
            return false;
        }
        self.best.threshold = probe.threshold.max(search.options.floor).max(1);
        self.remaining.extend(covers.iter().rev().cloned());
        let Buffers { query, lookups, .. } = self.buffers;
        vectors.enable(
            #[inline(always)]
            || {
                search.backlog.ask::<24>();
                *query = probe.query.peaks();
                search.backlog.ask::<24>();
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
        let Flight { leg, best, .. } = self;
        let Buffers { lookups, plan, shortlist, .. } = self.buffers;
        self.next_step = match self.next_step {
            Step::Plan => {
                let (slots, backlog) = (&mut *search.scratch.slots, &mut *search.backlog);
                vectors.enable(
                    #[inline(always)]
                    || plan.make(vectors, leg, lookups, slots, backlog),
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
                    || shortlist.ask_for_labels(leg, search.backlog),
                );
                Step::Rank
            }
            Step::Rank => {
                let (contenders, limits) =
                    (&mut search.scratch.contenders, (lookups.squared_norm, best.threshold));
                vectors.enable(
                    #[inline(always)]
                    || contenders.find(vectors, (leg, shortlist), limits, search.backlog),
                )?;
                vectors.enable(
                    #[inline(always)]
                    || best.rank(vectors, search, (leg, shortlist), lookups),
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
        for stretch in &mut self.leg {
            search.pace.spend(8)?;
            if stretch.must_be_scanned {
                self.best.scan(search, stretch, query)?;
            }
            let (Scratch { sums, all_pairs, .. }, backlog) =
                (&mut *search.scratch, &mut *search.backlog);
            vectors.enable(
                #[inline(always)]
                || sums.bound(vectors, stretch, (lookups, plan), all_pairs, backlog),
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
        let (leg, wanted) = (&mut self.leg, (search.options.distinct, self.best.threshold));
        vectors.enable(
            #[inline(always)]
            || shortlist.choose(vectors, leg, pairs, wanted, search.backlog),
        );
        if is_first && shortlist.has_left_some {
            std::mem::swap(kept_pairs, all_pairs);
        }
        self.next_step = Step::FindLabels;
        !shortlist.parts.is_empty() || self.next_leg(search)
    }

    fn next_leg(&mut self, search: &mut Search<'a, '_, '_>) -> bool {
        self.leg.clear();
        while self.leg.len() < MAX_LEG_BLOCKS
            && let Some(Cover { segment, keys, blocks, .. }) = self.remaining.last_mut()
        {
            let Some((place, (table, body))) = blocks.next().zip(segment.compact()) else {
                self.remaining.pop();
                continue;
            };
            let block = table.block(place, body);
            if block.entry.first_key <= *keys.end() && block.entry.last_key >= *keys.start() {
                let stretch = Stretch::new(segment, block, keys);
                stretch.ask_for_directory(&self.buffers.lookups, search.backlog);
                self.leg.push(stretch);
            }
        }
        self.next_step = Step::Plan;
        !self.leg.is_empty()
    }
}

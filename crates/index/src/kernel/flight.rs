//! One probe's way through the kernel. Each step reads what the step before asked for.

use std::ops::{Range, RangeInclusive};

use super::bounds::{self, Matches};
use super::lookups::Lookups;
use super::plan::Plan;
use super::rank::Best;
use super::shortlist::{Shortlist, Sorting};
use super::stretch::Stretch;
use super::{Search, Vectors};
use crate::ranking::Ranking;
use crate::segment::Segment;
use crate::window::Windows;
use crate::{Probe, Stopped, prefetch};

/// A wide window is searched this many blocks at a time, each *leg* with the threshold of the last.
const MAX_LEG_BLOCKS: usize = 12;

#[derive(Clone, Copy)]
enum Step {
    Open,
    Plan,
    Bound,
    FindLabels,
    Rank,
}

/// Memory that a flight keeps from search to search.
#[derive(Default)]
pub(super) struct Buffers {
    lookups: Box<Lookups>,
    plan: Plan,
    /// In use only while a leg has rounds to come.
    matches: Matches,
    shortlist: Shortlist,
}

/// Memory that is used within one step. All flights share it, so that it stays in cache.
#[derive(Default)]
pub(super) struct Scratch {
    windows: Windows,
    matches: Matches,
    pub sorting: Sorting,
    pub rivals: Vec<u64>,
}

/// Blocks that a window covers and that no leg has taken yet.
struct Remaining<'a> {
    segment: &'a Segment,
    keys: RangeInclusive<u32>,
    blocks: Range<usize>,
}

pub(super) struct Flight<'a, 'buffers> {
    next_step: Step,
    remaining: Vec<Remaining<'a>>,
    leg: Vec<Stretch<'a>>,
    best: Best<'a>,
    buffers: &'buffers mut Buffers,
}

impl<'a, 'buffers> Flight<'a, 'buffers> {
    pub fn new(buffers: &'buffers mut Buffers) -> Self {
        let (remaining, leg, best) = Default::default();
        Flight { next_step: Step::Open, remaining, leg, best, buffers }
    }

    pub fn hits(&mut self) -> &mut Ranking<'a> {
        &mut self.best.hits
    }

    pub fn start(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
        probe: &Probe<'_>,
    ) {
        let (snapshot, options, query) = (search.snapshot, search.options, probe.query);
        self.next_step = Step::Open;
        self.best.threshold = probe.threshold.max(options.floor).max(1);
        let windows = &mut search.scratch.windows;
        for (charge, keys) in windows.of(options, query.key(), query.charge(), snapshot.charges()) {
            for (segment, keys) in snapshot.compact_segments(charge, &keys) {
                let Some((table, _)) = segment.compact() else { continue };
                let blocks = table.blocks_in(charge, &keys);
                let entries = &table.entries()[blocks.clone()];
                prefetch::whole(&entries[..entries.len().min(MAX_LEG_BLOCKS)]);
                self.remaining.push(Remaining { segment, keys, blocks });
            }
        }
        // The largest layer first, for it gives the others the best threshold.
        self.remaining.reverse();
        self.buffers.lookups.load(vectors, query, options.fragment, search.backlog);
    }

    /// Says whether another step follows.
    #[inline(always)]
    pub fn step(
        &mut self,
        vectors: impl Vectors,
        search: &mut Search<'a, '_, '_>,
    ) -> Result<bool, Stopped> {
        let Flight { leg, best, .. } = self;
        let Buffers { lookups, plan, matches, shortlist } = self.buffers;
        self.next_step = match self.next_step {
            Step::Open => return Ok(self.next_leg(search)),
            Step::Plan => {
                plan.make(vectors, leg, lookups, search.backlog);
                Step::Bound
            }
            Step::Bound => {
                search.pace.spend(8 * leg.len() as u32)?;
                for stretch in leg.iter().filter(|stretch| stretch.must_be_scanned) {
                    best.scan(search, stretch, lookups)?;
                }
                let mut fresh = std::mem::take(&mut search.scratch.matches);
                bounds::find(vectors, leg, lookups, plan, &mut fresh, search.backlog);
                shortlist.start(search.options);
                shortlist.choose(vectors, search, leg, (plan, &fresh), best.threshold);
                if shortlist.has_left_some {
                    std::mem::swap(matches, &mut fresh);
                }
                search.scratch.matches = fresh;
                return Ok(self.next_round(search));
            }
            Step::FindLabels => {
                shortlist.ask_for_labels(leg, search.backlog);
                Step::Rank
            }
            Step::Rank => {
                best.rank(vectors, search, leg, lookups, shortlist)?;
                if !shortlist.has_left_some {
                    return Ok(self.next_leg(search));
                }
                shortlist.choose(vectors, search, leg, (plan, matches), best.threshold);
                return Ok(self.next_round(search));
            }
        };
        Ok(true)
    }

    fn next_round(&mut self, search: &mut Search<'a, '_, '_>) -> bool {
        self.next_step = Step::FindLabels;
        !self.buffers.shortlist.groups().is_empty() || self.next_leg(search)
    }

    fn next_leg(&mut self, search: &mut Search<'a, '_, '_>) -> bool {
        self.leg.clear();
        while self.leg.len() < MAX_LEG_BLOCKS
            && let Some(Remaining { segment, keys, blocks }) = self.remaining.last_mut()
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

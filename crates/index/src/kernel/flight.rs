//! One probe's way through the kernel. Each step reads what the step before asked for.

use std::ops::{Range, RangeInclusive};

use spectra::Peaks;

use super::Search;
use super::lookups::Lookups;
use super::shortlist::Shortlist;
use super::stretch::Stretch;
use crate::matcher::Matcher;
use crate::pace::Pace;
use crate::prefetch::Backlog;
use crate::ranking::Ranking;
use crate::window::Windows;
use crate::{Probe, Stopped};

/// A wide window is searched this many blocks at a time, each leg with the threshold of the last.
pub(super) const MAX_LEG_BLOCKS: usize = 12;

/// From a signpost to the end of a typical window.
const ENTRIES_ASKED_FOR: usize = 20;

#[derive(Clone, Copy)]
enum Step {
    Start,
    ReadBlockTables,
    ReadFences,
    ReadKeys,
    ReadDirectories,
    Bound,
    Nominate,
    Score,
    Rank,
}

/// Blocks that a window covers and that no leg has taken yet.
struct Remaining {
    segment: usize,
    charge: u8,
    keys: RangeInclusive<u32>,
    /// Empty, at a signpost, until the block table has been read.
    blocks: Range<usize>,
}

pub(super) struct Flight {
    next_step: Step,
    windows: Windows,
    remaining: Vec<Remaining>,
    leg: Vec<Stretch>,
    matcher: Matcher,
    lookups: Lookups,
    shortlist: Shortlist,
}

impl Flight {
    pub fn new(matcher: Matcher) -> Flight {
        let (windows, remaining, leg, lookups, shortlist) = Default::default();
        Flight { next_step: Step::Start, windows, remaining, leg, matcher, lookups, shortlist }
    }

    pub fn start(&mut self, search: &Search<'_>, probe: &Probe<'_>, backlog: &mut Backlog) {
        let (options, query) = (search.options, probe.query);
        self.next_step = Step::Start;
        self.shortlist.start(probe.threshold.max(options.floor));
        self.remaining.clear();
        if query.peak_count() == 0 {
            return;
        }
        for (segment, held) in search.snapshot.segments().iter().enumerate() {
            let windows = self.windows.of(options, query.key(), query.charge(), held.charges());
            for (charge, keys) in windows {
                let signpost = held.signpost(charge, *keys.start());
                let entries = &held.block_table()[signpost..];
                backlog.push_scattered(&entries[..entries.len().min(ENTRIES_ASKED_FOR)]);
                self.remaining.push(Remaining {
                    segment,
                    charge,
                    keys,
                    blocks: signpost..signpost,
                });
            }
        }
        self.matcher.load(query, options.fragment);
        let peaks: Peaks = query.peaks();
        search.cpu.load(&mut self.lookups, &peaks, options.fragment);
    }

    /// Whether the next step is the long one, during which other probes' memory can arrive.
    #[inline]
    pub fn is_due_to_bound(&self) -> bool {
        matches!(self.next_step, Step::Bound)
    }

    /// Says whether another step follows.
    #[inline]
    pub fn step<'a>(
        &mut self,
        search: &Search<'a>,
        best: &mut Ranking<'a>,
        backlog: &mut Backlog,
        pace: &mut Pace<'_>,
    ) -> Result<bool, Stopped> {
        let Flight { leg, lookups, matcher, shortlist, .. } = self;
        self.next_step = match self.next_step {
            Step::Start => Step::ReadBlockTables,
            Step::ReadBlockTables => {
                for Remaining { segment, charge, keys, blocks } in &mut self.remaining {
                    let segment = &search.snapshot.segments()[*segment];
                    *blocks = segment.blocks_in(*charge, keys, blocks.start);
                }
                return Ok(self.next_leg(search, backlog));
            }
            Step::ReadFences => {
                leg.iter_mut().for_each(|stretch| stretch.narrow(search, backlog));
                Step::ReadKeys
            }
            Step::ReadKeys => {
                self.read_keys(search, backlog);
                Step::ReadDirectories
            }
            Step::ReadDirectories => {
                shortlist.plan(search, leg, lookups, backlog);
                Step::Bound
            }
            Step::Bound => {
                pace.spend(8 * leg.len() as u32)?;
                shortlist.bound(search, leg, lookups, matcher, backlog);
                Step::Nominate
            }
            Step::Nominate => {
                shortlist.nominate(search, leg, lookups);
                return Ok(self.next_batch(search, backlog));
            }
            Step::Score => {
                pace.spend(4)?;
                shortlist.score(search, leg, matcher, backlog);
                Step::Rank
            }
            Step::Rank => {
                shortlist.rank(search, leg, lookups, best);
                return Ok(self.next_batch(search, backlog));
            }
        };
        Ok(true)
    }

    fn next_leg(&mut self, search: &Search<'_>, backlog: &mut Backlog) -> bool {
        self.leg.clear();
        while self.leg.len() < MAX_LEG_BLOCKS
            && let Some(Remaining { segment, blocks, keys, .. }) = self.remaining.last_mut()
        {
            match blocks.next() {
                Some(block) => self.leg.push(Stretch::new(search, *segment, block, keys, backlog)),
                None => drop(self.remaining.pop()),
            }
        }
        self.next_step = Step::ReadFences;
        !self.leg.is_empty()
    }

    fn read_keys(&mut self, search: &Search<'_>, backlog: &mut Backlog) {
        self.leg.iter_mut().for_each(|stretch| stretch.settle(search));
        self.leg.retain(|stretch| !stretch.rows.is_empty());
        for index in self.leg.iter().filter_map(|stretch| stretch.index(search)) {
            backlog.push_page_tables(index.bytes);
            let lines = self.lookups.directory_lines();
            backlog.push_lines(&index.head.directory, lines, |&line| line.into());
            backlog.mark_due();
        }
    }

    fn next_batch(&mut self, search: &Search<'_>, backlog: &mut Backlog) -> bool {
        self.next_step = Step::Score;
        self.shortlist.next_batch(search, &self.leg, &self.lookups, backlog)
            || self.next_leg(search, backlog)
    }
}

//! A bound for each spectrum of a round's groups: the sum of all its pairs, over its own length.

use std::cmp::Reverse;

use bytemuck::Zeroable;

use super::block_range::BlockRange;
use super::bounds::SAFETY_FACTOR;
use super::pairs::Tag;
use super::prefetch_queue::PrefetchQueue;
use super::shortlist::{Part, Shortlist};
use super::vectors::{Vectors, Words};
use crate::compact::posting::Posting;
use crate::compact::{GROUPS, LANES, Label};
use crate::{Stopped, prefetch};

/// A group's bounds. Each is the bits of a positive float, which order as it does, with the lane's
/// number in the lowest four. A lane outside the window has 0.
#[derive(Clone, Copy)]
pub(super) struct LaneBounds(pub Words);

/// A group of which some lane may be a hit.
#[derive(Clone, Copy)]
pub(super) struct Contender {
    pub highest: u32,
    pub part: u8,
    pub group: u8,
    /// The place of its [`LaneBounds`].
    pub bounds: u16,
}

#[derive(Zeroable)]
#[repr(C, align(64))]
struct LaneSums([Words; GROUPS]);

pub(super) struct Contenders {
    /// The highest bound first.
    pub all: Vec<Contender>,
    pub bounds: Vec<LaneBounds>,
    sums: Box<LaneSums>,
}

impl Default for Contenders {
    fn default() -> Contenders {
        Contenders { all: Vec::new(), bounds: Vec::new(), sums: bytemuck::zeroed_box() }
    }
}

impl Contenders {
    #[inline(always)]
    pub fn find(
        &mut self,
        vectors: impl Vectors,
        (block_group, shortlist): (&[BlockRange<'_>], &Shortlist),
        (squared_norm, threshold): (u32, u32),
        prefetch_queue: &mut PrefetchQueue,
    ) -> Result<(), Stopped> {
        self.all.clear();
        self.bounds.clear();
        let factor = SAFETY_FACTOR * 1e6 / (squared_norm.max(1) as f32).sqrt();
        for (place, part) in shortlist.parts.iter().enumerate() {
            let block_range = &block_group[part.block_range];
            vectors.enable(
                #[inline(always)]
                || self.sums.add_up(vectors, block_range, shortlist, part, prefetch_queue),
            );
            for group in shortlist.groups_of(part) {
                prefetch_queue.ask::<4>();
                let label = block_range
                    .block
                    .label(group)
                    .map_err(|damaged| block_range.report(damaged))?;
                let bounds =
                    LaneBounds::new(&self.sums.0[usize::from(group)], factor, &label, block_range);
                let (highest, number) =
                    (vectors.highest_below(&bounds.0, u32::MAX), self.bounds.len() as u16);
                self.all.push(Contender { highest, part: place as u8, group, bounds: number });
                self.bounds.push(bounds);
            }
        }
        // Apart from the loop above, where a wrong guess would wait for a root and a quotient.
        let mut count = 0;
        for place in 0..self.all.len() {
            self.all[count] = self.all[place];
            count += usize::from(reaches(self.all[place].highest, threshold));
        }
        self.all.truncate(count);
        self.all.sort_unstable_by_key(|contender| Reverse(contender.highest));
        Ok(())
    }
}

impl LaneSums {
    #[inline(always)]
    fn add_up(
        &mut self,
        vectors: impl Vectors,
        block_range: &BlockRange<'_>,
        shortlist: &Shortlist,
        part: &Part,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        const AT_ONCE: usize = 32;
        /// The middle of a usual column.
        const MIDDLE: usize = 8;
        shortlist.groups_of(part).for_each(|group| self.0[usize::from(group)] = [0; LANES]);
        let columns = block_range.block.columns();
        let some_from = |start: usize| {
            shortlist.pairs.iter(start.min(part.columns.end)..part.columns.end.min(start + AT_ONCE))
        };
        // The columns have arrived, but not in the first-level cache.
        let ask_again = |(posting, tag): (Posting, Tag)| {
            prefetch::line(prefetch::address_of(columns.0) + tag.column(posting) as usize + MIDDLE)
        };
        some_from(part.columns.start).for_each(ask_again);
        for start in part.columns.clone().step_by(AT_ONCE) {
            prefetch_queue.ask::<10>();
            some_from(start + AT_ONCE).for_each(ask_again);
            for (posting, tag) in some_from(start) {
                let (column, sums) =
                    (columns.at(tag.column(posting)), &mut self.0[posting.group() as usize]);
                vectors.add_column(column.lanes(), column.weights(), tag.weight(), sums);
            }
        }
        for (posting, tag) in shortlist.pairs.iter(part.singles.clone()) {
            let sum = &mut self.0[posting.group() as usize][posting.single_lane() as usize];
            *sum = sum.wrapping_add(posting.weight() * tag.weight());
        }
    }
}

impl LaneBounds {
    #[inline(always)]
    fn new(
        sums: &Words,
        factor: f32,
        label: &Label<'_>,
        block_range: &BlockRange<'_>,
    ) -> LaneBounds {
        let (mut bounds, facts) = ([0; LANES], label.facts());
        for (lane, bound) in bounds.iter_mut().enumerate() {
            let (key, squared_norm) = label.unpack(facts[lane]);
            let sum = (sums[lane] & i32::MAX as u32) as f32;
            let millionths = sum * factor / (squared_norm.max(1) as f32).sqrt();
            let is_candidate = ((lane as u32) < label.lanes() as u32) & block_range.holds(key);
            *bound = u32::from(is_candidate) * (millionths.to_bits() & !15 | lane as u32);
        }
        LaneBounds(bounds)
    }
}

#[inline(always)]
pub(super) fn lane_of(bound: u32) -> usize {
    bound as usize % LANES
}

/// Whether a lane with this bound may have this score, which is rounded to the nearest millionth.
#[inline(always)]
pub(super) fn reaches(bound: u32, score: u32) -> bool {
    bound >= (score as f32 - 0.5).to_bits()
}

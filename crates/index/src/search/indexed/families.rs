//! Tighter bounds for the groups of a range's [families](crate::sheet::family), if many of them pass.
//!
//! Such a family is *opened*, and its passing groups are its *members*. A member's new bound is its best
//! lane's sum over the core, plus what the first bounds gave it for the *rest* of its peaks.

use std::ops::Range;

use bytemuck::Zeroable;

use super::bounds::{BlockBounds, GroupBounds, Rest, Sums};
use super::core_terms::{CoreTerms, Places};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::{SheetRange, TILES};
use super::vectors::{BitSet, Vectors};
use crate::prefetch::LINE;
use crate::sheet::family::{BLOCK_GROUPS, Family};
use crate::sheet::{Damaged, TILE, ones};

/// With fewer members, their records cost less than the core.
pub(super) const FEWEST_MEMBERS: u32 = 6;
/// A first round takes the members that come within so many hundredths of the family's highest bound. It takes all
/// that could win if the peptide needs at least [`CLOSE`] hundredths of that bound, as it does with a bar.
const MARGIN: u32 = 4;
const CLOSE: u32 = 80;
/// All that a usual core has before its blocks.
const HEADER_LINES: usize = 16;
const BITS: BlockBounds = [1, 2, 4, 8, 16, 32, 64, 128];
const TILE_BLOCKS: usize = TILE / BLOCK_GROUPS;

#[derive(Default)]
pub(super) struct Families {
    opened: Vec<Opened>,
    /// In order of group.
    members: Vec<Members>,
    terms: CoreTerms,
}

struct Opened {
    family: Family,
    members: Range<usize>,
    terms: Places,
    highest: u16,
}

/// Those of one family in one tile.
#[derive(Clone, Copy, Zeroable)]
struct Members {
    tile: usize,
    set: u64,
    rest: Rest,
}

impl Families {
    #[inline(always)]
    pub fn clear(&mut self) {
        self.opened.clear();
    }

    /// Opens those with enough groups among the `passing` slots, and asks for their headers. Says whether there are any.
    #[inline(always)]
    pub fn open(
        &mut self,
        vectors: impl Vectors,
        (range, sums): (&SheetRange<'_>, &Sums),
        passing: &BitSet,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        self.members.clear();
        let all = range.sheet.families();
        let first = all.partition_point(|family| family.groups().end <= range.groups.start);
        for family in all[first..].iter().take_while(|it| it.groups().start < range.groups.end) {
            let tiles = || {
                range
                    .parts_of(family.groups())
                    .map(|(tile, part)| (tile, part & passing[tile % TILES]))
            };
            if tiles().map(|(_, set)| set.count_ones()).sum::<u32>() < FEWEST_MEMBERS {
                continue;
            }
            let start = self.members.len();
            for (tile, set) in tiles().filter(|&(_, set)| set != 0) {
                let members = self.members.push_mut(Members { tile, set, ..Zeroable::zeroed() });
                sums.find_rest(vectors, tile, &mut members.rest);
            }
            let members = start..self.members.len();
            self.opened.push(Opened {
                family: *family,
                members,
                terms: Default::default(),
                highest: 0,
            });
            let (bytes, line) = (range.sheet.bytes(), family.core as usize / LINE);
            prefetch_queue.back_and_pages(bytes, 0, 0).1.push_one(line as u32, true);
            prefetch_queue.push_run(vectors, bytes, line, HEADER_LINES);
        }
        !self.opened.is_empty()
    }

    /// Finds the rows that the query reaches, and asks for their lines in the members' blocks.
    #[inline(always)]
    pub fn match_cores(
        &mut self,
        vectors: impl Vectors,
        (range, query, plan): (&SheetRange<'_>, &QueryRuns, &Plan),
        prefetch_queue: &mut PrefetchQueue,
    ) -> Result<(), Damaged> {
        self.terms.clear();
        for one in &mut self.opened {
            let (core, members) =
                (range.sheet.core(&one.family)?, &mut self.members[one.members.clone()]);
            one.terms = self.terms.add(&core, query, prefetch_queue);
            for members in members {
                let blocks = members.blocks().map(|block| block - one.family.blocks().start);
                self.terms.prefetch(vectors, &core, blocks, prefetch_queue);
                let others = plan.dense_ions & !core.dense_ions;
                members.rest.add_rows(vectors, (range, plan), members.tile, others);
            }
        }
        Ok(())
    }

    /// Lowers the members' bounds.
    #[inline(always)]
    pub fn bound(
        &mut self,
        vectors: impl Vectors,
        (range, bounds): (&SheetRange<'_>, &mut GroupBounds),
        prefetch_queue: &mut PrefetchQueue,
    ) -> Result<(), Damaged> {
        for one in &mut self.opened {
            let (core, mut highest) = (range.sheet.core(&one.family)?, [0; BLOCK_GROUPS]);
            for members @ Members { set, rest, .. } in &self.members[one.members.clone()] {
                for block in members.blocks() {
                    let (terms, nth) = ((&core, &one.terms), block - one.family.blocks().start);
                    let sums = self.terms.add_up(vectors, terms, nth, prefetch_queue);
                    let (own, place) = (bounds.of_block(block), block % TILE_BLOCKS);
                    let classes = sums.iter().zip(&rest.singles);
                    let best = classes.fold([0; _], |best, (&core, singles)| {
                        each(best, each(core, singles[place], u16::saturating_add), u16::max)
                    });
                    let bound = each(best, rest.shared[place], u16::saturating_add);
                    let set = [set.to_le_bytes()[place].into(); _];
                    let mask =
                        each(set, BITS, |set, bit| if set & bit == 0 { 0 } else { u16::MAX });
                    *own = each(*own, each(bound, mask, |bound, mask| bound | !mask), u16::min);
                    highest = each(highest, each(*own, mask, u16::min), u16::max);
                }
            }
            one.highest = highest.into_iter().fold(0, u16::max);
        }
        Ok(())
    }

    /// Takes out of the `remaining` slots the opened families' groups that are below what their peptide
    /// needs. Only a peptide's best spectrum counts, so for a first round it returns those that should
    /// wait until the best few have been scored.
    #[inline(always)]
    pub fn narrow(
        &self,
        vectors: impl Vectors,
        (range, bounds): (&SheetRange<'_>, &GroupBounds),
        (remaining, is_first): (&mut BitSet, bool),
        least_for: impl Fn(&[u8]) -> u16,
    ) -> Result<BitSet, Damaged> {
        let mut waiting = BitSet::default();
        for Opened { family, highest, .. } in &self.opened {
            let least = least_for(range.sheet.core(family)?.peptide);
            let part_of_highest = |hundredths: u32| (u32::from(*highest) * hundredths / 100) as u16;
            let holds_back = is_first && least < part_of_highest(CLOSE);
            let cut = if holds_back { part_of_highest(100 - MARGIN) } else { 0 };
            for (tile, part) in range.parts_of(family.groups()) {
                remaining[tile % TILES] &= !part | bounds.reaching(vectors, tile, least);
                waiting[tile % TILES] |=
                    part & remaining[tile % TILES] & !bounds.reaching(vectors, tile, cut);
            }
        }
        Ok(waiting)
    }
}

/// It becomes one instruction.
#[inline(always)]
fn each(one: BlockBounds, other: BlockBounds, both: impl Fn(u16, u16) -> u16) -> BlockBounds {
    std::array::from_fn(|group| both(one[group], other[group]))
}

impl Members {
    /// Those that have a member, counted from the sheet's first group.
    #[inline(always)]
    fn blocks(&self) -> impl Iterator<Item = usize> + use<> {
        const LOW_BITS: u64 = u64::from_ne_bytes([0x7f; _]);
        let (tile, filled) =
            (self.tile, (((self.set & LOW_BITS) + LOW_BITS) | self.set) & !LOW_BITS);
        ones(filled).map(move |bit| (tile * TILE + bit) / BLOCK_GROUPS)
    }
}

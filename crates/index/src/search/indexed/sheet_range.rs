//! The groups of one sheet that a query searches together.

use std::ops::Range;

use super::vectors::BitSet;
use crate::Stopped;
use crate::segment::Segment;
use crate::sheet::posting::SLOTS;
use crate::sheet::{BLOCK, Damaged, Sheet, TILE};

/// A range spans this many tiles at most, even when it is rounded outwards to the directory's rows. So
/// a group's slot tells it from all others whose postings are read.
pub(super) const TILES: usize = SLOTS / TILE;

#[derive(Clone)]
pub(super) struct SheetRange<'a> {
    pub segment: &'a Segment,
    pub sheet: Sheet<'a>,
    pub lowest_key: u32,
    pub highest_key: u32,
    /// Some of those at its ends lie outside the window.
    pub groups: Range<usize>,
}

impl<'a> SheetRange<'a> {
    /// Takes as many of its first groups as can be searched together.
    #[inline(always)]
    pub fn split_off_first(&mut self) -> SheetRange<'a> {
        let (start, end) = (self.groups.start, self.groups.end.min(self.origin() + SLOTS));
        self.groups.start = end;
        SheetRange { groups: start..end, ..*self }
    }

    #[inline(always)]
    pub fn tiles(&self) -> Range<usize> {
        self.groups.start / TILE..self.groups.end.div_ceil(TILE)
    }

    /// The slots of its groups.
    #[inline(always)]
    pub fn slots(&self) -> BitSet {
        let (mut slots, tiles) = (BitSet::default(), self.tiles());
        tiles.clone().for_each(|tile| slots[tile % TILES] = u64::MAX);
        slots[tiles.start % TILES] <<= self.groups.start % TILE;
        slots[(tiles.end - 1) % TILES] &= u64::MAX >> (tiles.end * TILE - self.groups.end);
        slots
    }

    /// Those of some `groups` that it has, as a set for each tile.
    #[inline(always)]
    pub fn parts_of(&self, groups: Range<usize>) -> impl Iterator<Item = (usize, u64)> + use<> {
        let (start, end) = (groups.start.max(self.groups.start), groups.end.min(self.groups.end));
        (start / TILE..end.div_ceil(TILE)).map(move |tile| {
            let before =
                |group: usize| u64::MAX.unbounded_shl(group.saturating_sub(tile * TILE) as u32);
            (tile, before(start) & !before(end))
        })
    }

    #[inline(always)]
    pub fn holds(&self, key: u32) -> bool {
        (self.lowest_key..=self.highest_key).contains(&key)
    }

    /// No exact answer can come from this segment any more.
    #[cold]
    pub fn report(&self, _: Damaged) -> Stopped {
        self.segment.mark_damaged();
        Stopped
    }

    #[inline(always)]
    fn origin(&self) -> usize {
        self.groups.start / BLOCK * BLOCK
    }
}

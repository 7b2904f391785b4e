//! A segment's sheets, and which of their blocks a precursor window covers.

use std::ops::{Range, RangeInclusive};

use super::decode::{BLOCK, Block};
use super::layout::{Shape, SheetEntry};
use super::{CHUNK, Damaged, Sheet};
use crate::prefetch;

pub(crate) struct Table {
    /// In order of charge, and nearly in order of key.
    shapes: Vec<Shape>,
    /// The number of each sheet's first block, and then of all blocks.
    first_blocks: Vec<usize>,
}

impl Table {
    pub fn new(entries: Vec<SheetEntry>, body_bytes: usize) -> Result<Table, Damaged> {
        let mut table = Table { shapes: Vec::with_capacity(entries.len()), first_blocks: vec![0] };
        for entry in entries {
            if !entry.is_sound(body_bytes) {
                return Err(Damaged);
            }
            table
                .first_blocks
                .push(table.block_count() + usize::from(entry.groups).div_ceil(BLOCK));
            table.shapes.push(Shape { sections: entry.sections(), entry });
        }
        Ok(table)
    }

    pub fn charges(&self) -> impl Iterator<Item = u8> {
        self.shapes.iter().map(|shape| shape.entry.charge)
    }

    /// Asks memory for what [`Self::sheets_in`] reads of a usual table.
    #[inline]
    pub fn prefetch(&self) {
        self.shapes.iter().take(8).for_each(prefetch::start);
    }

    /// The sheets that may hold such keys, each with its place.
    ///
    /// Here and below, `body` starts on a cache line, and has the length that [`Self::new`] was
    /// told.
    #[inline]
    pub fn sheets_in<'a>(
        &'a self,
        charge: u8,
        keys: &RangeInclusive<u32>,
        body: &'a [u8],
    ) -> impl Iterator<Item = (usize, Sheet<'a>)> + use<'a> {
        let (low, high) = (*keys.start(), *keys.end());
        let overlaps = move |&place: &usize| {
            let entry = &self.shapes[place].entry;
            (entry.charge == charge) & (entry.first_key <= high) & (entry.last_key >= low)
        };
        (0..self.shapes.len()).filter(overlaps).map(|place| (place, self.sheet(place, body)))
    }

    pub fn block_count(&self) -> usize {
        self.first_blocks[self.shapes.len()]
    }

    /// The numbers of all blocks that hold such keys, and seldom of one that holds none.
    pub fn blocks_in(&self, charge: u8, keys: &RangeInclusive<u32>, body: &[u8]) -> Range<usize> {
        let in_sheet = |(place, sheet): (usize, Sheet<'_>)| {
            let (limits, first_block) = (sheet.key_limits(), self.first_blocks[place]);
            let first = limits.partition_point(|chunk| chunk.highest_so_far < *keys.start());
            let end = limits.partition_point(|chunk| chunk.lowest_to_come <= *keys.end());
            let blocks = first * CHUNK / BLOCK..(end * CHUNK).div_ceil(BLOCK);
            (first < end).then_some(first_block + blocks.start..first_block + blocks.end)
        };
        let ranges = self.sheets_in(charge, keys, body).filter_map(in_sheet);
        ranges.reduce(|first, last| first.start..last.end).unwrap_or(0..0)
    }

    pub fn block<'a>(&'a self, number: usize, body: &'a [u8]) -> Block<'a> {
        let place = self.first_blocks.partition_point(|&first| first <= number) - 1;
        let (sheet, first) = (self.sheet(place, body), (number - self.first_blocks[place]) * BLOCK);
        Block { sheet, groups: first..usize::from(sheet.entry().groups).min(first + BLOCK) }
    }

    #[inline]
    fn sheet<'a>(&'a self, place: usize, body: &'a [u8]) -> Sheet<'a> {
        let shape = &self.shapes[place];
        Sheet { shape, bytes: &body[shape.entry.offset as usize..][..shape.entry.bytes as usize] }
    }
}

//! The lists of the sheet that is being written. Postings are added in order of group.

use bytemuck::cast_slice;

use super::axis::{LISTS, LONG_LISTS, list_of};
use super::layout::{
    BASES, COARSE_ROW, FINE_ROW, LINE_POSTINGS, LISTS_PER_BASE, MAX_LINES, SheetEntry,
};
use super::posting::Posting;

pub(super) struct ListWriter {
    /// They keep their memory from sheet to sheet.
    lists: Vec<Vec<u32>>,
    /// The lengths that they had after every [`FINE_ROW`] groups.
    lengths: Vec<Vec<u16>>,
    /// The postings of the lists that share a base.
    totals: [u32; BASES],
}

/// A list, and a place in it.
#[derive(Clone, Copy)]
pub(super) struct PostingPlace(usize, usize);

impl Default for ListWriter {
    fn default() -> ListWriter {
        ListWriter { lists: vec![Vec::new(); LISTS as usize], lengths: Vec::new(), totals: [0; _] }
    }
}

impl ListWriter {
    pub fn has_room(&self, postings: usize) -> bool {
        let fullest = self.totals.iter().copied().fold(0, u32::max) as usize;
        fullest + postings <= u16::MAX.into() && self.lines() + postings <= MAX_LINES
    }

    pub fn lines(&self) -> usize {
        (self.totals.iter().sum::<u32>() as usize).div_ceil(LINE_POSTINGS)
    }

    /// All later lists are empty.
    pub fn lists(&self) -> usize {
        self.lists.iter().rposition(|list| !list.is_empty()).map_or(1, |last| last + 1)
    }

    #[inline]
    pub fn add(&mut self, position: u32, posting: Posting) -> PostingPlace {
        let list = list_of(position) as usize;
        self.lists[list].push(posting.0);
        self.totals[list / LISTS_PER_BASE] += 1;
        PostingPlace(list, self.lists[list].len() - 1)
    }

    pub fn mark_core(&mut self, PostingPlace(list, place): PostingPlace) {
        self.lists[list][place] |= Posting::IS_CORE;
    }

    pub fn end_group(&mut self, group: usize) {
        if (group + 1).is_multiple_of(FINE_ROW) {
            let lists = self.lists[..self.lists()].iter();
            self.lengths.push(lists.map(|list| list.len() as u16).collect());
        }
    }

    /// The bases, and the directory up to where the postings start.
    pub fn directory(&self, entry: &SheetEntry) -> ([u32; BASES], Vec<u16>) {
        let (sections, mut bases, mut start) = (entry.sections(), [0; BASES], 0);
        let mut directory = vec![0; (sections.lines - sections.directory) as usize / 2];
        for (number, list) in self.lists[..entry.lists.into()].iter().enumerate() {
            if number.is_multiple_of(LISTS_PER_BASE) {
                bases[number / LISTS_PER_BASE] = start;
            }
            let first = (start - bases[number / LISTS_PER_BASE]) as u16;
            let per_row =
                if number < LONG_LISTS as usize { FINE_ROW << entry.row_shift } else { COARSE_ROW };
            directory[entry.row(0, 0).entry_of(number as u32)] = first;
            for row in 1..=usize::from(entry.groups).div_ceil(per_row) {
                let before = match self.lengths.get(row * per_row / FINE_ROW - 1) {
                    Some(lengths) => lengths.get(number).copied().unwrap_or(0),
                    None => list.len() as u16,
                };
                directory[entry.row(row, row).entry_of(number as u32)] = first + before;
            }
            start += list.len() as u32;
        }
        (bases, directory)
    }

    /// Appends the postings, and leaves all lists empty.
    pub fn drain_into(&mut self, out: &mut Vec<u8>) {
        for list in &mut self.lists {
            out.extend_from_slice(cast_slice(list));
            list.clear();
        }
        self.lengths.clear();
        self.totals.fill(0);
    }
}

//! The lists of the sheet that is being written. Postings are added in order of group.

use bytemuck::cast_slice;

use super::FINE_LISTS;
use super::bins::{BIN_STEP, first_bin_of, list_of};
use super::column::PeakColumn;
use super::layout::{COARSE_ROW, FINE_ROW, SheetEntry};
use super::posting::{Line, MIN_SINGLE_OFFSET, Posting};

#[derive(Default)]
pub(super) struct ListWriter {
    /// They keep their memory from sheet to sheet.
    lists: Vec<List>,
    lines: usize,
}

#[derive(Default)]
struct List {
    /// A line's first column is counted from the list's, until the sheet is written.
    lines: Vec<[u32; 16]>,
    columns: Vec<u8>,
    /// Its entries in the directory so far, with lines counted from its own first.
    rows: Vec<u16>,
    /// In the last line.
    free_slots: usize,
    first_group: u32,
    first_column: usize,
}

impl ListWriter {
    pub fn lines(&self) -> usize {
        self.lines
    }

    /// All later lists are empty.
    pub fn lists(&self) -> usize {
        self.lists.iter().rposition(|list| !list.lines.is_empty()).map_or(1, |last| last + 1)
    }

    pub fn column_bytes(&self) -> usize {
        self.lists.iter().map(|list| list.columns.len()).sum()
    }

    /// The bin in which a single at this position lies, if it can be one.
    pub fn bin_of_single(position: u32) -> Option<u32> {
        Some(position.checked_sub(MIN_SINGLE_OFFSET)? / BIN_STEP)
    }

    pub fn add_single(&mut self, group: u32, lane: usize, position: u32, value: u8) {
        let above = position - MIN_SINGLE_OFFSET;
        let (list, slot) = self.take_slot(above / BIN_STEP, group, false);
        let line = list.lines.last_mut().expect("it has a slot");
        line[slot] = Posting::single(above / BIN_STEP, group, lane, value).0;
        line[Line::OFFSETS] |= (above % BIN_STEP) << (2 * slot);
    }

    /// `peaks` are (offset, weight), one for each of `lanes`, and `share` is their highest.
    pub fn add_column(
        &mut self,
        group: u32,
        bin: u32,
        lanes: u16,
        share: u32,
        peaks: impl Iterator<Item = (u32, u8)>,
    ) {
        let (list, slot) = self.take_slot(bin, group, true);
        let place = list.columns.len() - list.first_column;
        list.lines.last_mut().expect("it has a slot")[slot] =
            Posting::column(bin, group, share, place).0;
        PeakColumn::write(lanes, peaks, &mut list.columns);
    }

    #[inline(always)]
    fn take_slot(&mut self, bin: u32, group: u32, is_column: bool) -> (&mut List, usize) {
        let number = list_of(bin);
        if self.lists.len() <= number as usize {
            self.lists.resize_with(number as usize + 1, List::default);
        }
        let list = &mut self.lists[number as usize];
        let is_too_far = is_column & (list.columns.len() - list.first_column > Posting::MAX_PLACE);
        if (list.free_slots == 0) | (group - list.first_group >= Line::GROUP_SPAN) | is_too_far {
            let mut line = [Posting::blank(first_bin_of(number)).0; 16];
            (line[Line::OFFSETS], line[Line::FIRST_COLUMN]) = (0, list.columns.len() as u32);
            list.lines.push(line);
            (list.free_slots, list.first_group) = (Line::POSTINGS, group);
            list.first_column = list.columns.len();
            self.lines += 1;
        }
        let slot = Line::POSTINGS - list.free_slots;
        list.free_slots -= 1;
        while list.rows.len() * groups_per_row(number) <= group as usize {
            list.rows.push(2 * (list.lines.len() as u16 - 1) + u16::from(slot > 0));
        }
        (list, slot)
    }

    /// Appends the directory, the lines and the columns to the sheet that starts at `start`, and
    /// leaves all lists empty.
    pub fn write(&mut self, entry: &SheetEntry, start: usize, out: &mut Vec<u8>) {
        let sections = entry.sections();
        let mut directory = vec![0u16; (sections.lines - sections.directory) as usize / 2];
        out.resize(start + sections.lines as usize, 0);
        let (mut first_line, mut first_column) = (0, sections.columns);
        for (list, number) in self.lists.iter_mut().zip(0..u32::from(entry.lists)) {
            let rows = usize::from(entry.groups).div_ceil(groups_per_row(number)) + 1;
            list.rows.resize(rows, 2 * list.lines.len() as u16);
            for (row, within) in list.rows.iter().enumerate() {
                directory[entry.row(row, row).entry_of(number)] = 2 * first_line + within;
            }
            list.lines.iter_mut().for_each(|line| line[Line::FIRST_COLUMN] += first_column);
            out.extend_from_slice(cast_slice(&list.lines));
            first_line += list.lines.len() as u16;
            first_column += list.columns.len() as u32;
        }
        let directory: &[u8] = cast_slice(&directory);
        out[start + sections.directory as usize..][..directory.len()].copy_from_slice(directory);
        for list in &mut self.lists {
            out.append(&mut list.columns);
            list.lines.clear();
            list.rows.clear();
            (list.free_slots, list.first_group, list.first_column) = (0, 0, 0);
        }
        self.lines = 0;
    }
}

fn groups_per_row(list: u32) -> usize {
    if list < FINE_LISTS { FINE_ROW } else { COARSE_ROW }
}

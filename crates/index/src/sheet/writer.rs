//! Turns groups into dense rows, postings and records, and lays them out as sheets.

use bytemuck::{Zeroable, cast_slice};
use spectra::MAX_PEAKS;

use super::axis::list_of;
use super::columns::GroupPeaks;
use super::dense::{DENSE_IONS, DenseIons, DenseRow};
use super::family::Family;
use super::family_writer::{FEWEST_REPLICATES, FamilyWriter};
use super::label::{self, Member};
use super::layout::{ALIGNMENT, KEY_LIMITS, MAX_GROUPS, PADDING, SheetEntry, UNIT};
use super::list_writer::{ListWriter, PostingPlace};
use super::posting::Posting;
use super::{CHUNK, GroupHeader, KeyLimits, LANES, TILE, record};

#[derive(Default)]
pub(super) struct SheetWriter {
    /// The next sheet that is opened takes these.
    pub next_dense_ions: DenseIons,
    written: Vec<SheetEntry>,
    written_bytes: u64,
    // The open sheet.
    charge: u8,
    dense_ions: DenseIons,
    groups: Vec<Group>,
    lists: ListWriter,
    records: Vec<u8>,
    rows: Vec<[DenseRow; DENSE_IONS]>,
    /// The first group of the last peptide.
    first_group: usize,
    peaks: GroupPeaks,
    /// Those of the last group's columns.
    postings: Vec<PostingPlace>,
    families: Vec<Family>,
    /// It is told of the last peptide's groups if that `has_many` replicates.
    family: FamilyWriter,
    has_many: bool,
}

struct Group {
    lowest_key: u32,
    highest_key: u32,
    lanes: usize,
    is_first: bool,
    /// Where its posted columns start, counted from the first record.
    columns: usize,
    dense_ions: u64,
}

impl SheetWriter {
    pub fn start_peptide(&mut self, replicates: usize) {
        self.end_family();
        self.has_many = replicates >= FEWEST_REPLICATES;
    }

    fn end_family(&mut self) {
        self.families.extend(self.family.finish(&mut self.lists, &mut self.records));
    }

    /// Adds a group, which `is_first` among its peptide's or not.
    pub fn push(
        &mut self,
        charge: u8,
        peptide: &[u8],
        members: &[Member<'_>],
        is_first: bool,
        out: &mut Vec<u8>,
    ) {
        let is_full = self.groups.len() == MAX_GROUPS || !self.lists.has_room(LANES * MAX_PEAKS);
        if is_full || charge != self.charge {
            self.close(out);
        }
        let group = self.groups.len();
        if group == 0 {
            (self.charge, self.dense_ions) = (charge, self.next_dense_ions.clone());
        }
        self.peaks.divide(members, &self.dense_ions);
        if self.peaks.columns.len() > Posting::COLUMNS {
            let (first, second) = members.split_at(members.len() / 2);
            self.push(charge, peptide, first, is_first, out);
            return self.push(charge, peptide, second, false, out);
        }
        if is_first || group == 0 {
            self.first_group = group;
        }
        let dense_ions = self.index_peaks(group);
        if self.has_many {
            self.family.add((group, peptide, members), &self.peaks, &self.postings);
        }
        let columns = record::write(&self.peaks, members, self.first_group, &mut self.records);
        label::write(group, peptide, members, &mut self.records);
        let keys = members.iter().map(|member| member.key);
        self.groups.push(Group {
            lowest_key: keys.clone().fold(u32::MAX, u32::min),
            highest_key: keys.fold(0, u32::max),
            lanes: members.len(),
            is_first,
            columns,
            dense_ions,
        });
    }

    pub fn finish(mut self, out: &mut Vec<u8>) -> Vec<SheetEntry> {
        self.close(out);
        self.written
    }

    /// Enters a group in the rows and the lists, and returns the set of its dense ions.
    fn index_peaks(&mut self, group: usize) -> u64 {
        self.postings.clear();
        for (number, column) in self.peaks.columns.iter().enumerate() {
            let posting = Posting::column(column.position, group, number, column.share);
            self.postings.push(self.lists.add(column.position, posting));
        }
        for &(position, lane, value) in &self.peaks.singles {
            self.lists.add(position, Posting::single(position, group, lane.into(), value));
        }
        self.lists.end_group(group);
        self.rows.resize_with(group / TILE + 1, Zeroable::zeroed);
        let mut dense_ions = 0;
        for (ion, column) in &self.peaks.dense {
            self.rows[group / TILE][*ion].set(group % TILE, column.share);
            dense_ions |= 1 << ion;
        }
        dense_ions
    }

    /// Appends the open sheet to `out`, unless it is empty.
    fn close(&mut self, out: &mut Vec<u8>) {
        if self.groups.is_empty() {
            return;
        }
        self.end_family();
        let (mut entry, start) = (self.entry(), out.len());
        let sections = entry.sections();
        let head = |group: &Group| {
            let keys = [group.lowest_key, group.highest_key].map(|key| entry.coarse(key));
            let columns = sections.records as usize + group.columns;
            GroupHeader::new(group.dense_ions, columns, group.lanes, keys)
        };
        let first_groups = |tile: &[Group]| {
            tile.iter().rev().fold(0, |set, group| set << 1 | u64::from(group.is_first))
        };
        let mut append_at = |section: u32, bytes: &[u8]| {
            out.resize(start + section as usize, 0);
            out.extend_from_slice(bytes);
        };
        let (bases, directory) = self.lists.directory(&entry);
        append_at(UNIT as u32, &[u8::MAX]);
        append_at(ALIGNMENT as u32, cast_slice(&bases));
        append_at(KEY_LIMITS, cast_slice(&self.key_limits()));
        let first_groups: Vec<u64> = self.groups.chunks(TILE).map(first_groups).collect();
        append_at(sections.first_groups, cast_slice(&first_groups));
        self.families.iter_mut().for_each(|family| family.core += sections.records);
        append_at(sections.families, cast_slice(&self.families));
        append_at(sections.heads, cast_slice(&self.groups.iter().map(head).collect::<Vec<_>>()));
        append_at(sections.dense_rows, cast_slice(&self.rows));
        append_at(sections.directory, cast_slice(&directory));
        self.lists.drain_into(out);
        out.resize(start + sections.records as usize, 0);
        out.append(&mut self.records);
        let bytes = (out.len() - start + PADDING).next_multiple_of(ALIGNMENT);
        out.resize(start + bytes, 0);

        entry.bytes = bytes as u32;
        self.written.push(entry);
        self.written_bytes += bytes as u64;
        self.groups.clear();
        self.rows.clear();
        self.families.clear();
    }

    /// All but its length.
    fn entry(&self) -> SheetEntry {
        let dense_ions = &self.dense_ions.positions;
        let spectra: usize = self.groups.iter().map(|group| group.lanes).sum();
        let mut entry = SheetEntry {
            offset: self.written_bytes,
            first_key: self.groups.iter().map(|group| group.lowest_key).fold(u32::MAX, u32::min),
            last_key: self.groups.iter().map(|group| group.highest_key).fold(0, u32::max),
            groups: self.groups.len() as u16,
            lists: self.lists.lists() as u16,
            lines: self.lists.lines() as u16,
            charge: self.charge,
            dense_ion_count: dense_ions.len() as u8,
            // A row takes 2 KB, which is too much for 32 small groups.
            row_shift: u16::from(spectra < 4 * self.groups.len()),
            families: self.families.len() as u16,
            ..SheetEntry::zeroed()
        };
        entry.dense_ions[..dense_ions.len()].copy_from_slice(dense_ions);
        for list in dense_ions.iter().map(|&position| list_of(position) as usize) {
            entry.dense_lists[list / 64 % 16] |= 1 << (list % 64);
        }
        entry
    }

    fn key_limits(&self) -> Vec<KeyLimits> {
        let mut limits = vec![KeyLimits::zeroed(); self.groups.len().div_ceil(CHUNK)];
        let (mut highest, mut lowest) = (0, u32::MAX);
        for (number, group) in self.groups.iter().enumerate() {
            highest = group.highest_key.max(highest);
            limits[number / CHUNK].highest_so_far = highest;
        }
        for (number, group) in self.groups.iter().enumerate().rev() {
            lowest = group.lowest_key.min(lowest);
            limits[number / CHUNK].lowest_to_come = lowest;
        }
        limits
    }
}

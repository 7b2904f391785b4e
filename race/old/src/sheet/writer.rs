//! Turns groups into dense rows, postings and records, and lays them out as sheets.

use bytemuck::{Zeroable, cast_slice};
use spectra::MAX_PEAKS;

use super::bins::{BIN_STEP, MAX_OFFSET};
use super::dense::{DENSE_BINS, DenseBins, SHARES_PER_BYTE};
use super::label::{self, Member};
use super::layout::{ALIGNMENT, MAX_GROUPS, MAX_LINES, PADDING, SheetEntry};
use super::list_writer::ListWriter;
use super::posting::{Length, MIN_SINGLE_OFFSET};
use super::{CHUNK, GroupHeader, KeyLimits, LANES, TILE, WHOLE_SHARE, ones, record};

/// In a group of this many lanes, a peak that only one has stays out of the dense bins. As a single
/// it is smaller, and bounds more tightly.
const LANES_FOR_SINGLES: usize = 5;

#[derive(Default)]
pub(super) struct SheetWriter {
    /// The next sheet that is opened takes these.
    pub next_dense_bins: DenseBins,
    written: Vec<SheetEntry>,
    written_bytes: u64,
    // The open sheet.
    charge: u8,
    dense_bins: DenseBins,
    groups: Vec<Group>,
    lists: ListWriter,
    records: Vec<u8>,
    // One group.
    /// The (offset, weight) in each slot of its record.
    dense_peaks: Vec<(u8, u8)>,
    /// Its other peaks, each as `position << 12 | lane << 8 | weight`.
    peaks: Vec<u64>,
}

struct Group {
    lowest_key: u32,
    highest_key: u32,
    lanes: usize,
    is_first: bool,
    /// Counted from the first record.
    label: usize,
    dense_bins: u64,
    /// Its byte in each dense row.
    bounds: [u8; DENSE_BINS],
}

impl SheetWriter {
    /// Adds a group, which `is_first` among its peptide's or not.
    pub fn push(
        &mut self,
        charge: u8,
        peptide: &[u8],
        members: &[Member<'_>],
        is_first: bool,
        out: &mut Vec<u8>,
    ) {
        let is_full =
            self.groups.len() == MAX_GROUPS || self.lists.lines() + LANES * MAX_PEAKS > MAX_LINES;
        if is_full || charge != self.charge {
            self.close(out);
        }
        if self.groups.is_empty() {
            (self.charge, self.dense_bins) = (charge, self.next_dense_bins.clone());
        }
        let mut lengths = [Length::of(0); LANES];
        lengths.iter_mut().zip(members).for_each(|(to, one)| *to = Length::of(one.squared_norm));
        let (dense_bins, bounds) = self.write_dense_peaks(members, &lengths);
        self.post_other_peaks(&lengths);
        let label = self.records.len();
        label::write(self.groups.len(), peptide, members, &mut self.records);
        let keys = members.iter().map(|member| member.key);
        self.groups.push(Group {
            lowest_key: keys.clone().fold(u32::MAX, u32::min),
            highest_key: keys.fold(0, u32::max),
            lanes: members.len(),
            is_first,
            label,
            dense_bins,
            bounds,
        });
    }

    pub fn finish(mut self, out: &mut Vec<u8>) -> Vec<SheetEntry> {
        self.close(out);
        self.written
    }

    /// Begins a group's record, and leaves its other peaks in `self.peaks`. Returns the set of its
    /// dense bins, and its byte in each row.
    fn write_dense_peaks(
        &mut self,
        members: &[Member<'_>],
        lengths: &[Length; LANES],
    ) -> (u64, [u8; DENSE_BINS]) {
        let (mut slots, mut lanes_of) = ([[(0, 0); LANES]; DENSE_BINS], [0u16; DENSE_BINS]);
        let mut dense_bins = 0u64;
        self.peaks.clear();
        for (lane, member) in members.iter().enumerate() {
            for (position, weight) in member.peaks.iter().map(|&peak| (peak >> 8, peak as u8)) {
                match self.dense_bins.place_of(position) {
                    Some(place) if weight > 0 && lanes_of[place] >> lane & 1 == 0 => {
                        let offset = position - BIN_STEP * self.dense_bins.bins[place];
                        slots[place][lane] = (offset as u8, weight);
                        lanes_of[place] |= 1 << lane;
                        dense_bins |= 1 << place;
                    }
                    _ => self.peaks.push(pack(position, lane, weight)),
                }
            }
        }

        let mut bounds = [0; DENSE_BINS];
        self.dense_peaks.clear();
        for place in ones(dense_bins.reverse_bits()).map(|from_last| DENSE_BINS - 1 - from_last) {
            let (lanes, slots) = (lanes_of[place], &slots[place][..members.len()]);
            if lanes.is_power_of_two() && members.len() >= LANES_FOR_SINGLES {
                let (lane, bin) = (lanes.ilog2() as usize, self.dense_bins.bins[place]);
                let (offset, weight) = slots[lane];
                self.peaks.push(pack(BIN_STEP * bin + u32::from(offset), lane, weight));
                dense_bins ^= 1 << place;
            } else {
                let shares = ones(lanes.into()).map(|lane| lengths[lane].share(slots[lane].1));
                let highest = shares.fold(0, u32::max).min(WHOLE_SHARE);
                bounds[place] = highest.div_ceil(SHARES_PER_BYTE) as u8;
                self.dense_peaks.extend_from_slice(slots);
            }
        }
        record::write(&self.dense_peaks, &mut self.records);
        (dense_bins, bounds)
    }

    fn post_other_peaks(&mut self, lengths: &[Length; LANES]) {
        self.peaks.sort_unstable();
        let group = self.groups.len() as u32;
        let (mut rest, mut by_lane) = (&self.peaks[..], [(0, 0); LANES]);
        let mut bins_of_last_singles = [None; LANES];
        while let Some((first, first_lane, first_weight)) = rest.first().copied().map(unpack) {
            // The next peaks that fit one column: near the first, and of different lanes.
            let limit = first - first % BIN_STEP + MAX_OFFSET;
            let (mut lanes, mut last) = (0u16, first);
            while let Some((position, lane, weight)) = rest.first().copied().map(unpack)
                && position <= limit
                && lanes >> lane & 1 == 0
            {
                (lanes, last, by_lane[lane]) = (lanes | 1 << lane, position, (position, weight));
                rest = &rest[1..];
            }
            // A search tells singles apart by their words, so a lane's second in one bin becomes
            // a column.
            if lanes.is_power_of_two()
                && let Some(value) = lengths[first_lane].value(first_weight)
                && let Some(bin) = ListWriter::bin_of_single(first)
                && bins_of_last_singles[first_lane].replace(bin) != Some(bin)
            {
                self.lists.add_single(group, first_lane, first, value);
                continue;
            }
            // The bin whose positions hold them nearest their middle.
            let bin = first.midpoint(last).saturating_sub(MIN_SINGLE_OFFSET) / BIN_STEP;
            let bin =
                bin.clamp(last.saturating_sub(MAX_OFFSET).div_ceil(BIN_STEP), first / BIN_STEP);
            let shares = ones(lanes.into()).map(|lane| lengths[lane].share(by_lane[lane].1));
            let peaks = ones(lanes.into()).map(|lane| by_lane[lane]);
            let peaks = peaks.map(|(position, weight)| (position - BIN_STEP * bin, weight));
            self.lists.add_column(group, bin, lanes, shares.fold(0, u32::max), peaks);
        }
    }

    /// Appends the open sheet to `out`, unless it is empty.
    fn close(&mut self, out: &mut Vec<u8>) {
        if self.groups.is_empty() {
            return;
        }
        let (mut entry, start) = (self.entry(), out.len());
        let sections = entry.sections();
        let first_record = sections.columns as usize + self.lists.column_bytes();
        let head = |group: &Group| {
            let keys = [group.lowest_key, group.highest_key].map(|key| entry.coarse(key));
            GroupHeader::new(group.dense_bins, first_record + group.label, group.lanes, keys)
        };
        let first_groups = |tile: &[Group]| {
            tile.iter().rev().fold(0, |set, group| set << 1 | u64::from(group.is_first))
        };
        let mut append_at = |section: u32, bytes: &[u8]| {
            out.resize(start + section as usize, 0);
            out.extend_from_slice(bytes);
        };
        append_at(0, cast_slice(&self.key_limits()));
        let first_groups: Vec<u64> = self.groups.chunks(TILE).map(first_groups).collect();
        append_at(sections.first_groups, cast_slice(&first_groups));
        append_at(sections.heads, cast_slice(&self.groups.iter().map(head).collect::<Vec<_>>()));
        for place in 0..self.dense_bins.bins.len() {
            let row: Vec<u8> = self.groups.iter().map(|group| group.bounds[place]).collect();
            append_at(sections.dense_rows + (place * entry.tiles() * TILE) as u32, &row);
        }
        self.lists.write(&entry, start, out);
        out.append(&mut self.records);
        let bytes = (out.len() - start + PADDING).next_multiple_of(ALIGNMENT);
        out.resize(start + bytes, 0);

        entry.bytes = bytes as u32;
        self.written.push(entry);
        self.written_bytes += bytes as u64;
        self.groups.clear();
    }

    /// All but its length.
    fn entry(&self) -> SheetEntry {
        let dense_bins = &self.dense_bins.bins;
        let mut entry = SheetEntry {
            offset: self.written_bytes,
            first_key: self.groups.iter().map(|group| group.lowest_key).fold(u32::MAX, u32::min),
            last_key: self.groups.iter().map(|group| group.highest_key).fold(0, u32::max),
            groups: self.groups.len() as u16,
            lists: self.lists.lists() as u16,
            lines: self.lists.lines() as u16,
            charge: self.charge,
            dense_bin_count: dense_bins.len() as u8,
            last_dense_bin: dense_bins.iter().copied().fold(0, u32::max),
            ..SheetEntry::zeroed()
        };
        entry.dense_bins[..dense_bins.len()].copy_from_slice(dense_bins);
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

fn pack(position: u32, lane: usize, weight: u8) -> u64 {
    u64::from(position) << 12 | (lane as u64) << 8 | u64::from(weight)
}

fn unpack(peak: u64) -> (u32, usize, u8) {
    ((peak >> 12) as u32, (peak >> 8) as usize % LANES, peak as u8)
}

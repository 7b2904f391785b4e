//! Turns groups into postings and columns, and lays them out as blocks.

use bytemuck::{Zeroable, bytes_of, cast_slice};
use spectra::MAX_PEAKS;

use super::block::ALIGNMENT;
use super::cells::{BIN_POSITIONS, cell_of};
use super::label::{self, Label, Member};
use super::posting::{Column, Line, MAX_OFFSET, MIN_SINGLE_OFFSET, Posting};
use super::{BlockEntry, GROUPS, Head, LANES, ones};

/// A directory's entries have 16 bits.
const MAX_LINES: usize = u16::MAX as usize / Line::SLOTS;
const MAX_POSTINGS: usize = MAX_LINES * Line::POSTINGS;
/// So has a line's base. Each line may need two bytes to align its first column.
const MAX_COLUMN_BYTES: usize = u16::MAX as usize * Line::COLUMN_ALIGNMENT - 2 * MAX_LINES;

#[derive(Default)]
pub(super) struct BlockWriter {
    written: Vec<BlockEntry>,
    written_bytes: u64,
    // The open block, in the order in which its groups came.
    charge: u8,
    groups: Vec<Group>,
    postings: Vec<Unsorted>,
    columns: Vec<u8>,
    labels: Vec<u8>,
    /// One group's peaks, each as `position << 12 | lane << 8 | weight`.
    peaks: Vec<u64>,
}

struct Group {
    lowest_key: u32,
    highest_key: u32,
    lanes: u16,
    scale: u8,
    is_first: bool,
    label_end: usize,
}

#[derive(Clone, Copy, Default)]
struct Unsorted {
    /// A column's has no place yet.
    posting: u32,
    cell: u16,
    /// 0 for a single.
    column_bytes: u16,
    column_start: u32,
}

impl BlockWriter {
    /// Adds a group, which `is_first` among its peptide's or not.
    pub fn push(
        &mut self,
        charge: u8,
        peptide: &[u8],
        members: &[Member<'_>],
        is_first: bool,
        out: &mut Vec<u8>,
    ) {
        let is_full = self.groups.len() == GROUPS
            || self.postings.len() + LANES * MAX_PEAKS > MAX_POSTINGS
            || self.columns.len() + 4 * LANES * MAX_PEAKS > MAX_COLUMN_BYTES;
        if is_full || charge != self.charge {
            self.close(out);
        }
        self.charge = charge;
        let group = self.groups.len() as u8;
        let scale = self.post(group, members);
        label::write(group, peptide, members, &mut self.labels);
        let keys = members.iter().map(|member| member.key);
        self.groups.push(Group {
            lowest_key: keys.clone().fold(u32::MAX, u32::min),
            highest_key: keys.fold(0, u32::max),
            lanes: members.len() as u16,
            scale,
            is_first,
            label_end: self.labels.len(),
        });
    }

    pub fn finish(mut self, out: &mut Vec<u8>) -> Vec<BlockEntry> {
        self.close(out);
        self.written
    }

    /// Makes a group's postings and columns, and returns its scale.
    fn post(&mut self, group: u8, members: &[Member<'_>]) -> u8 {
        let (scale, shares) = scale_and_shares(members);
        self.peaks.clear();
        for (member, lane) in members.iter().zip(0..) {
            let peaks = member.peaks.iter().map(|&peak| u64::from(peak));
            self.peaks.extend(peaks.map(|peak| peak >> 8 << 12 | lane << 8 | peak & 255));
        }
        self.peaks.sort_unstable();
        let unpack = |peak: u64| ((peak >> 12) as u32, (peak >> 8) as usize % LANES, peak as u8);

        let (mut rest, mut by_lane) = (&self.peaks[..], [(0, 0); LANES]);
        let mut last_single = None;
        while let Some(&first_peak) = rest.first() {
            // The next peaks that fit one column: near the first, and of different lanes.
            let (first, first_lane, first_weight) = unpack(first_peak);
            let limit = first - first % BIN_POSITIONS + MAX_OFFSET;
            let (mut lanes, mut last) = (0u16, first);
            while let Some((position, lane, weight)) = rest.first().copied().map(unpack)
                && position <= limit
                && lanes >> lane & 1 == 0
            {
                (lanes, last, by_lane[lane]) = (lanes | 1 << lane, position, (position, weight));
                rest = &rest[1..];
            }
            // The bin whose positions hold them nearest their middle.
            let bin = first.midpoint(last).saturating_sub(MIN_SINGLE_OFFSET) / BIN_POSITIONS;
            let lowest_bin = last.saturating_sub(MAX_OFFSET).div_ceil(BIN_POSITIONS);
            let bin = bin.clamp(lowest_bin, first / BIN_POSITIONS);
            let (start, column_start) = (bin * BIN_POSITIONS, self.columns.len());
            // A search tells singles apart by their positions, so a repeat becomes a column.
            let is_single = lanes.is_power_of_two()
                && first >= MIN_SINGLE_OFFSET
                && last_single.replace((first, first_lane)) != Some((first, first_lane));
            let (place, weight) = if is_single {
                (Posting::place_of_single(first_lane, first - start), first_weight)
            } else {
                let mut highest = 0;
                let peaks = ones(lanes.into()).map(|lane| {
                    let (position, weight) = by_lane[lane];
                    highest = highest.max(u32::from(weight) * shares[lane]);
                    (position - start, weight)
                });
                Column::write(lanes, peaks, &mut self.columns);
                (0, highest.div_ceil(WHOLE_SHARE) as u8)
            };
            self.postings.push(Unsorted {
                posting: Posting::new(bin as u8, group, place, weight).0,
                cell: cell_of(bin) as u16,
                column_bytes: (self.columns.len() - column_start) as u16,
                column_start: column_start as u32,
            });
        }
        scale
    }

    /// Appends the open block to `out`, unless it is empty.
    fn close(&mut self, out: &mut Vec<u8>) {
        if self.groups.is_empty() {
            return;
        }
        let (directory, sorted) = sort_by_cell(&self.postings);
        let mut entry = BlockEntry {
            offset: self.written_bytes,
            first_key: self.groups.iter().map(|group| group.lowest_key).fold(u32::MAX, u32::min),
            last_key: self.groups.iter().map(|group| group.highest_key).fold(0, u32::max),
            spectra: self.groups.iter().map(|group| group.lanes).sum(),
            groups: self.groups.len() as u16,
            cells: directory.len() as u16 - 1,
            lines: sorted.len().div_ceil(Line::POSTINGS) as u16,
            charge: self.charge,
            ..BlockEntry::default()
        };
        let start = out.len();
        out.resize(start + size_of::<Head>(), 0);
        out.extend_from_slice(cast_slice(&directory));
        out.resize(start + entry.columns_start(), 0);
        self.write_lines(&sorted, start + entry.lines_start(), out);
        let head = self.head(&entry, out.len() - start);
        out[start..][..size_of::<Head>()].copy_from_slice(bytes_of(&head));
        out.append(&mut self.labels);
        // The last label is read as far as any other.
        let bytes = (out.len() - start + Label::READ_BYTES).next_multiple_of(ALIGNMENT);
        out.resize(start + bytes, 0);

        entry.bytes = bytes as u32;
        self.written.push(entry);
        self.written_bytes += bytes as u64;
        self.groups.clear();
        self.postings.clear();
        self.columns.clear();
    }

    /// Fills in the lines at `lines_start`, and appends their columns.
    fn write_lines(&mut self, sorted: &[Unsorted], lines_start: usize, out: &mut Vec<u8>) {
        // So that every column can be copied as a fixed number of bytes.
        self.columns.extend([0; Column::MAX_BYTES]);
        let columns_start = out.len();
        for (nth, postings) in sorted.chunks(Line::POSTINGS).enumerate() {
            let base = (out.len() - columns_start).div_ceil(Line::COLUMN_ALIGNMENT);
            let (first_column, mut line) =
                (columns_start + base * Line::COLUMN_ALIGNMENT, Line::zeroed());
            out.resize(first_column, 0);
            line.0[Line::POSTINGS] = (base as u32) << 16;
            for (slot, unsorted) in line.0.iter_mut().zip(postings) {
                let (column, bytes) = (out.len(), usize::from(unsorted.column_bytes));
                let place = if bytes == 0 { 0 } else { (column - first_column) / 2 };
                *slot = unsorted.posting | Posting::new(0, 0, place as u8, 0).0;
                let source = &self.columns[unsorted.column_start as usize..];
                out.extend_from_slice(&source[..Column::MAX_BYTES]);
                out.truncate(column + bytes);
            }
            out[lines_start + nth * size_of::<Line>()..][..size_of::<Line>()]
                .copy_from_slice(bytes_of(&line));
        }
    }

    fn head(&self, entry: &BlockEntry, labels_start: usize) -> Head {
        let mut head = Head::zeroed();
        head.labels[0] = labels_start as u32;
        for (number, group) in self.groups.iter().enumerate() {
            head.lowest_keys[number] = entry.coarse(group.lowest_key);
            head.highest_keys[number] = entry.coarse(group.highest_key);
            head.scales[number] = group.scale;
            head.first_groups[number / 64] |= u64::from(group.is_first) << (number % 64);
            head.labels[number + 1] = (labels_start + group.label_end) as u32;
        }
        head
    }
}

const WHOLE_SHARE: u32 = 1 << 16;

/// The scale that a group's shortest spectrum needs, and the share of it that each lane needs.
fn scale_and_shares(members: &[Member<'_>]) -> (u8, [u32; LANES]) {
    let mut needed = [0.0; LANES];
    for (needed, member) in needed.iter_mut().zip(members).filter(|(_, one)| !one.peaks.is_empty())
    {
        *needed = f64::from(Head::UNIT_SCALE) / f64::from(member.squared_norm).sqrt();
    }
    let scale = needed.into_iter().fold(1.0, f64::max).ceil();
    (scale as u8, needed.map(|needed| (needed / scale * f64::from(WHOLE_SHARE)).ceil() as u32))
}

/// The directory, and the postings in order of cell and then of group.
fn sort_by_cell(postings: &[Unsorted]) -> (Vec<u16>, Vec<Unsorted>) {
    let cells = postings.iter().map(|unsorted| usize::from(unsorted.cell) + 1).max().unwrap_or(0);
    let mut starts = vec![0u16; cells + 1];
    postings.iter().for_each(|unsorted| starts[usize::from(unsorted.cell)] += 1);
    (1..=cells).for_each(|cell| starts[cell] += starts[cell - 1]);
    let mut sorted = vec![Unsorted::default(); postings.len()];
    for unsorted in postings.iter().rev() {
        let start = &mut starts[usize::from(unsorted.cell)];
        *start -= 1;
        sorted[usize::from(*start)] = *unsorted;
    }
    // Each line has one slot that holds no posting.
    starts.iter_mut().for_each(|start| *start += *start / Line::POSTINGS as u16);
    (starts, sorted)
}

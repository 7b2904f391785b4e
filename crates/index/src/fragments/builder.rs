//! Builds a block's fragment index.

use bytemuck::{Zeroable, bytes_of, cast_slice};
use spectra::MAX_PEAKS;

use super::{
    CELLS, Head, MAX_STRIP_SPAN, PostingLine, STRIP_SLOTS, StripLine, UNIT, cell_of, extent,
    phase_of,
};
use crate::row::Row;

/// From this many peaks on, a strip is quicker to add up than their postings, and hardly larger.
const MIN_STRIP_PEAKS: usize = 5;

/// Memory that is reused from block to block.
#[derive(Default)]
pub(crate) struct Builder {
    /// One strip's worth of slots: each peak's position, lane and number in its spectrum.
    peaks: Vec<u32>,
    strips: Vec<Strip>,
    postings: Vec<Posting>,
}

#[derive(Default)]
struct Strip {
    cell: u16,
    extent: u32,
    place: u8,
    weights: [u8; STRIP_SLOTS],
}

struct Posting {
    cell: u16,
    tag: u16,
    weight: u8,
}

impl Builder {
    /// Appends the index of `rows` to `out`, and returns the number of its strip lines. `peptides`
    /// holds each row's peptide.
    pub fn write(&mut self, rows: &[Row], peptides: &[&[u8]], out: &mut Vec<u8>) -> usize {
        let mut head = Head::zeroed();
        assign_slots(peptides, &mut head);
        self.strips.clear();
        self.postings.clear();
        for (place, slots) in head.rows[..rows.len()].chunks(STRIP_SLOTS).enumerate() {
            self.add(place, slots.iter().map(|&row| &rows[usize::from(row)]));
        }

        let (strips, postings) = self.sort_by_cell(&mut head);
        out.extend_from_slice(bytes_of(&head));
        out.extend_from_slice(cast_slice(&strips));
        out.extend_from_slice(cast_slice(&postings));
        strips.len()
    }

    /// A counting sort, whose counts end up as the directory.
    fn sort_by_cell(&self, head: &mut Head) -> (Vec<StripLine>, Vec<PostingLine>) {
        let directory = &mut head.directory;
        self.strips.iter().for_each(|strip| directory[usize::from(strip.cell)].strips += 1);
        self.postings.iter().for_each(|posting| directory[usize::from(posting.cell)].postings += 1);
        for cell in 1..=CELLS {
            directory[cell].strips += directory[cell - 1].strips;
            directory[cell].postings += directory[cell - 1].postings;
        }

        let mut strips = vec![StripLine::zeroed(); self.strips.len().div_ceil(StripLine::STRIPS)];
        for strip in self.strips.iter().rev() {
            let cursor = &mut directory[usize::from(strip.cell)].strips;
            let (line, lane) = step_back(cursor, &mut strips, StripLine::STRIPS);
            line.extents[lane] = strip.extent;
            (line.places[lane], line.weights[lane]) = (strip.place, strip.weights);
        }
        let lines = self.postings.len().div_ceil(PostingLine::POSTINGS);
        let mut postings = vec![PostingLine::zeroed(); lines];
        for posting in self.postings.iter().rev() {
            let cursor = &mut directory[usize::from(posting.cell)].postings;
            let (line, lane) = step_back(cursor, &mut postings, PostingLine::POSTINGS);
            (line.tags[lane], line.weights[lane]) = (posting.tag, posting.weight);
        }
        (strips, postings)
    }

    /// Files the peaks of the 16 slots at `place`.
    fn add<'a>(&mut self, place: usize, rows: impl Iterator<Item = &'a Row>) {
        let mut weights = [0; STRIP_SLOTS * 64];
        let mut peaks = std::mem::take(&mut self.peaks);
        peaks.clear();
        for (lane, row) in rows.enumerate() {
            let spectrum = row.peaks();
            let scale = f64::from(UNIT) / f64::from(spectrum.squared_norm()).sqrt();
            for ((position, weight), tag) in spectrum.iter().zip(lane as u32 * 64..) {
                weights[tag as usize] = (f64::from(weight) * scale) as u16 + 1;
                peaks.push(position << 10 | tag);
            }
        }
        peaks.sort_unstable();

        let parts =
            |peak: u32| (peak >> 10, peak as usize / 64 % 16, weights[peak as usize % 1024]);
        let mut rest = &peaks[..];
        while let Some(&first) = rest.first() {
            let (lowest, lane, weight) = parts(first);
            let Some(cluster) = leading_cluster(rest) else {
                self.post(place * STRIP_SLOTS + lane, weight, lowest);
                rest = &rest[1..];
                continue;
            };
            let cell = cell_of(lowest) as u16;
            let mut strip = Strip { cell, place: place as u8, ..Strip::default() };
            for (position, lane, weight) in cluster.iter().copied().map(parts) {
                let fitting = weight.min(u16::from(u8::MAX - strip.weights[lane]));
                strip.weights[lane] += fitting as u8;
                strip.extent = extent(lowest, position);
                self.post(place * STRIP_SLOTS + lane, weight - fitting, position);
            }
            self.strips.push(strip);
            rest = &rest[cluster.len()..];
        }
        self.peaks = peaks;
    }

    #[inline]
    fn post(&mut self, slot: usize, mut weight: u16, position: u32) {
        while weight > 0 {
            let part = weight.min(u8::MAX.into());
            let (cell, tag) = (cell_of(position) as u16, phase_of(position) | slot as u16);
            self.postings.push(Posting { cell, tag, weight: part as u8 });
            weight -= part;
        }
    }
}

// A spectrum has at most four peaks that are heavy enough to need a further posting or two.
const _: () = assert!(crate::row::BLOCK_ROWS * (MAX_PEAKS + 8) <= u16::MAX as usize);

/// The first of the sorted `peaks` and its close neighbours, if they should be a strip.
#[inline]
fn leading_cluster(peaks: &[u32]) -> Option<&[u32]> {
    let is_close = |first: u32, other: u32| (other >> 10) - (first >> 10) <= MAX_STRIP_SPAN;
    if !is_close(peaks[0], *peaks.get(MIN_STRIP_PEAKS - 1)?) {
        return None;
    }
    let length = peaks.iter().take_while(|&&peak| is_close(peaks[0], peak)).count();
    // A stray peak just below a cluster would cut it in two.
    let is_stray = peaks.get(length + 1).is_some_and(|&beyond| is_close(peaks[1], beyond));
    (!is_stray).then(|| &peaks[..length])
}

/// Orders peptides from their ends, so that even different ones in a strip share their y ions.
fn assign_slots(peptides: &[&[u8]], head: &mut Head) {
    let ending = |peptide: &[u8]| {
        let residues = peptide.iter().rev().chain(&[0; 8]).take(8);
        residues.fold(0u64, |ending, &residue| ending << 8 | u64::from(residue))
    };
    let mut order: Vec<_> = peptides
        .iter()
        .zip(0u16..)
        .map(|(&peptide, row)| (ending(peptide), peptide, row))
        .collect();
    order.sort_unstable();
    for (slot, &(_, peptide, row)) in order.iter().enumerate() {
        let starts_group = slot == 0 || order[slot - 1].1 != peptide;
        head.group_starts[slot / 64] |= u64::from(starts_group) << (slot % 64);
        head.rows[slot] = row;
    }
}

/// Moves `cursor` back by one item, and returns that item's line and its lane there.
#[inline]
fn step_back<'a, T>(cursor: &mut u16, lines: &'a mut [T], per_line: usize) -> (&'a mut T, usize) {
    *cursor -= 1;
    (&mut lines[usize::from(*cursor) / per_line], usize::from(*cursor) % per_line)
}

//! The dense rows and the lines of postings that a query must read in one range.
//!
//! They are listed first, so that they can be asked for ahead of time. It also makes the walk one
//! long loop: a loop for each run would end on a branch that cannot be foreseen.

use bytemuck::Zeroable;

use super::pairs::{Tag, room_for, vector_at};
use super::prefetch_queue::PrefetchQueue;
use super::query_bins::{MAX_RUNS, QueryBins};
use super::sheet_range::SheetRange;
use super::vectors::{PLACES, VECTOR, Vectors, Words, first, parts_of};
use crate::prefetch::{self, LINE};
use crate::sheet::bins::BIN_STEP;
use crate::sheet::dense::DENSE_BINS;
use crate::sheet::{FINE_LISTS, Sheet, ones};

/// A usual query has 200. Only peaks that crowd into a few daltons, in the query and in the library
/// alike, need more than this. The range is then scanned, which bounds a search's memory.
const MAX_VISITS: usize = 8192;

pub(super) struct Plan {
    tables: Box<Tables>,
    /// The set of the dense bins that the query reaches.
    pub dense_bins: u64,
    /// The tag of each line to visit. It only grows.
    visits: Vec<u32>,
    visit_count: usize,
}

#[derive(Zeroable)]
#[repr(C, align(64))]
struct Tables {
    /// For each dense bin, the tag of the run that holds it.
    dense_tags: [Words; DENSE_BINS / VECTOR],
    /// For each vector of runs, the places of their two entries in the directory.
    entries: [[Words; 2]; MAX_RUNS / VECTOR],
}

impl Default for Plan {
    fn default() -> Plan {
        Plan { tables: bytemuck::zeroed_box(), dense_bins: 0, visits: Vec::new(), visit_count: 0 }
    }
}

impl Plan {
    #[inline(always)]
    pub fn visits(&self) -> &[u32] {
        &self.visits[..self.visit_count]
    }

    #[inline(always)]
    pub fn dense_tag(&self, dense_bin: usize) -> &Tag {
        Tag::of(&self.tables.dense_tags.as_flattened()[dense_bin])
    }

    /// Finds the runs' entries in the directory, and asks for them.
    #[inline(always)]
    pub fn start(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        query: &QueryBins,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (entry, directory) = (range.sheet.entry(), range.sheet.directory());
        prefetch::whole(&entry.dense_bins);
        for (side, row) in entry.rows_around(&range.groups).into_iter().enumerate() {
            let mut lines_before = vectors.splat(u32::MAX);
            for part in 0..query.vectors() {
                let lists = vectors.load(&parts_of(&query.lists)[part]);
                let entries = lists + lists.if_at_most(FINE_LISTS - 1, row.fine, row.coarse);
                // A list that the sheet lacks gets the first entry twice, and so no lines.
                let entries = lists.if_at_most(u32::from(entry.lists) - 1, entries, 0);
                self.tables.entries[part][side] = entries.words();
                let lines = entries >> (LINE / size_of::<u16>()).ilog2();
                let new =
                    !lines.equal(lines.after(lines_before)) & first(query.runs - VECTOR * part);
                prefetch_queue.push(directory, lines, new);
                lines_before = lines;
            }
        }
    }

    /// Lists what must be read, and asks for it. Says no if that is too much.
    #[inline(always)]
    pub fn finish(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        query: &QueryBins,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        prefetch_queue.ask::<12>();
        if query.are_too_many || !self.list_visits(vectors, range.sheet.directory(), query) {
            return false;
        }
        prefetch_queue.ask::<12>();
        let padded = &self.visits[..self.visit_count.next_multiple_of(VECTOR)];
        for (part, visits) in parts_of(padded).iter().enumerate() {
            let lines = vectors.load(visits) >> Tag::LINE_SHIFT;
            let count = self.visit_count - VECTOR * part;
            prefetch_queue.push_first(range.sheet.lines(), lines, count.min(VECTOR));
        }
        prefetch_queue.ask::<12>();
        self.find_dense_bins(vectors, range.sheet, query);
        let (rows, tiles) = (range.sheet.dense_rows(), range.tiles());
        for dense_bin in ones(self.dense_bins) {
            let first_tile = dense_bin * range.sheet.entry().tiles() + tiles.start;
            prefetch_queue.push_run(vectors, rows, first_tile, tiles.len());
        }
        let [first, last] = [tiles.start, tiles.end - 1].map(|tile| tile * size_of::<u64>() / LINE);
        prefetch_queue.push_run(vectors, range.sheet.first_groups(), first, last + 1 - first);
        true
    }

    /// Writes a whole vector of visits for each run, and the next overwrites the surplus.
    #[inline(always)]
    fn list_visits(&mut self, vectors: impl Vectors, directory: &[u16], query: &QueryBins) -> bool {
        let steps = vectors.load(&PLACES) << Tag::LINE_SHIFT;
        let (runs, mut count) = (query.runs.min(MAX_RUNS), 0);
        let mut visits = room_for(&mut self.visits, VECTOR * (runs + 1));
        for run in 0..runs {
            let [first, last] = &self.tables.entries[run / VECTOR];
            let [first, last] = [first[run % VECTOR] as usize, last[run % VECTOR] as usize];
            let lines = Sheet::lines_between(directory[first], directory[last]);
            let tags = steps + ((lines.start as u32) << Tag::LINE_SHIFT | query.tags[run]);
            *vector_at(visits, count) = tags.words();
            if lines.len() > VECTOR {
                if count as usize + lines.len() > MAX_VISITS {
                    return false;
                }
                let room = count as usize + lines.len() + VECTOR * (runs + 1);
                visits = room_for(&mut self.visits, room);
                for done in (VECTOR as u32..lines.len() as u32).step_by(VECTOR) {
                    *vector_at(visits, count + done) = (tags + (done << Tag::LINE_SHIFT)).words();
                }
            }
            count += lines.len() as u32;
        }
        self.visit_count = count as usize;
        true
    }

    #[inline(always)]
    fn find_dense_bins(&mut self, vectors: impl Vectors, sheet: Sheet<'_>, query: &QueryBins) {
        let (entry, bins) = (sheet.entry(), parts_of(&sheet.entry().dense_bins));
        let last_position = entry.last_dense_bin.saturating_add(2).saturating_mul(BIN_STEP);
        let light_peaks = query.lowest.iter().filter(|&&lowest| lowest < last_position).count()
            - (query.lowest.len() - query.peak_count);
        let mut tags = [vectors.splat(0); DENSE_BINS / VECTOR];
        for runs in [0..light_peaks, query.peak_count..query.runs] {
            for run in runs.start..runs.end.min(MAX_RUNS) {
                for (tags, bins) in tags.iter_mut().zip(bins) {
                    let above = vectors.load(bins) - query.first_bins[run];
                    *tags = above.if_at_most(query.widths[run], query.tags[run], *tags);
                }
            }
        }
        let mut reached = 0;
        for (part, tags) in tags.into_iter().enumerate() {
            self.tables.dense_tags[part] = tags.words();
            reached |= u64::from(tags.at_least(1)) << (VECTOR * part);
        }
        self.dense_bins = reached & ((1u128 << entry.dense_bin_count) - 1) as u64;
    }
}

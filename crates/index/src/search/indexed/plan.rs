//! The dense rows and the postings that a query must read in one range. They are listed first, so that
//! they can be asked for ahead of time.

use bytemuck::Zeroable;

use super::pairs::{Tag, vector_at};
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::SheetRange;
use super::vectors::{PLACES, VECTOR, Vectors, Words, first, parts_of};
use crate::prefetch::{self, LINE};
use crate::sheet::axis::LONG_LISTS;
use crate::sheet::dense::DENSE_IONS;
use crate::sheet::{LISTS_PER_BASE, Sheet, ones};

/// A usual query reads 2,500. Only peaks that crowd into a few daltons, in the query and in the library
/// alike, need more than this. The range is then scanned, which bounds a search's memory.
const MAX_POSTINGS: usize = 1 << 17;
/// The unit, and the bases of fragments up to 1,700 m/z.
const USUAL_FIRST_LINES: usize = 7;

pub(super) struct Plan {
    tables: Box<Tables>,
    /// The set of the dense ions that the query reaches.
    pub dense_ions: u64,
    /// Those of all runs, each rounded up to whole lines.
    pub postings: usize,
}

#[derive(Zeroable)]
#[repr(C, align(64))]
struct Tables {
    /// For each dense ion, the tag of the run that holds it.
    dense_tags: [Words; DENSE_IONS / VECTOR],
    /// The members of [`Plan::dense_ions`].
    reached: [u32; DENSE_IONS + VECTOR],
    /// For each run, the places of its two entries in the directory.
    entries: [[u32; Tag::RUNS]; 2],
    stretches: Stretches,
}

/// For each run, the postings of its list that belong to the range.
#[derive(Zeroable)]
#[repr(C)]
pub(super) struct Stretches {
    /// Both count the sheet's words. They lie whole vectors apart, and at least one.
    pub starts: [u32; Tag::RUNS],
    pub ends: [u32; Tag::RUNS],
    /// How many of the last vector's words are its own.
    pub last_counts: [u32; Tag::RUNS],
}

impl Default for Plan {
    fn default() -> Plan {
        Plan { tables: bytemuck::zeroed_box(), dense_ions: 0, postings: 0 }
    }
}

impl Plan {
    #[inline(always)]
    pub fn stretches(&self) -> &Stretches {
        &self.tables.stretches
    }

    #[inline(always)]
    pub fn reached_ions(&self) -> &[u32] {
        &self.tables.reached[..self.dense_ions.count_ones() as usize]
    }

    #[inline(always)]
    pub fn dense_tag(&self, ion: usize) -> &Tag {
        Tag::of(&self.tables.dense_tags.as_flattened()[ion])
    }

    /// Finds the runs' entries in the directory, and asks for them.
    #[inline(always)]
    pub fn start(
        &mut self,
        vectors: impl Vectors,
        range: &SheetRange<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (entry, directory) = (range.sheet.entry(), range.sheet.directory());
        prefetch::whole(entry);
        prefetch_queue.push_run(vectors, range.sheet.bytes(), 0, USUAL_FIRST_LINES);
        prefetch_queue.touch(range.sheet.bytes(), 0);
        for (side, row) in entry.rows_around(&range.groups).into_iter().enumerate() {
            let mut lines_before = vectors.splat(u32::MAX);
            prefetch_queue.touch(directory, row.fine as usize);
            prefetch_queue.touch(directory, (row.coarse + 2 * LONG_LISTS) as usize);
            let mut queue = prefetch_queue.back(directory, query.runs);
            for part in 0..query.vectors() {
                let lists = vectors.load(&parts_of(&query.lists)[part]);
                let entries = lists + lists.if_at_most(LONG_LISTS - 1, row.fine, row.coarse);
                // A list that the sheet lacks gets the first entry twice, and so no lines.
                let entries = lists.if_at_most(u32::from(entry.lists) - 1, entries, 0);
                self.tables.entries[side].as_chunks_mut().0[part] = entries.words();
                let lines = entries >> (LINE / size_of::<u16>()).ilog2();
                let new =
                    !lines.equal(lines.after(lines_before)) & first(query.runs - VECTOR * part);
                queue.push(lines, new);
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
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        let (sheet, tiles) = (range.sheet, range.tiles());
        if query.are_too_many || !self.find_stretches(vectors, sheet, query, prefetch_queue) {
            return false;
        }
        prefetch_queue.ask::<8>();
        self.find_dense_ions(vectors, sheet, query);
        prefetch_queue.ask::<8>();
        let count = self.reached_ions().len();
        let first_rows = (vectors.load(&PLACES) + tiles.start as u32) << DENSE_IONS.ilog2();
        prefetch_queue.pages(sheet.dense_rows(), 0).push_first(first_rows, tiles.len());
        prefetch_queue.touch(sheet.dense_rows(), tiles.end);
        prefetch_queue.touch(sheet.heads(), range.groups.start);
        prefetch_queue.touch(sheet.heads(), range.groups.end);
        let mut queue = prefetch_queue.back(sheet.dense_rows(), count * tiles.len());
        for (part, ions) in
            parts_of(&self.tables.reached)[..count.div_ceil(VECTOR)].iter().enumerate()
        {
            for tile in tiles.clone() {
                let lines = vectors.load(ions) + (tile * DENSE_IONS) as u32;
                queue.push_first(lines, VECTOR.min(count - VECTOR * part));
            }
        }
        drop(queue);
        let [first, last] = [tiles.start, tiles.end - 1].map(|tile| tile * size_of::<u64>() / LINE);
        prefetch_queue.push_run(vectors, sheet.first_groups(), first, last + 1 - first);
        true
    }

    #[inline(always)]
    fn find_stretches(
        &mut self,
        vectors: impl Vectors,
        sheet: Sheet<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        prefetch_queue.ask::<16>();
        look_up(sheet, query, &mut self.tables);
        let Stretches { starts, ends, last_counts } = &mut self.tables.stretches;
        let [starts, ends, last_counts] = [starts, ends, last_counts].map(|it| it.as_chunks_mut().0);
        self.postings = 0;
        for part in 0..query.vectors() {
            prefetch_queue.ask::<8>();
            let runs = VECTOR.min(query.runs - VECTOR * part);
            let (bases, start) = (vectors.load(&last_counts[part]), vectors.load(&starts[part]));
            let lengths = (vectors.load(&ends[part]) - start) & 0xffff;
            let lengths = vectors.load(&PLACES).if_at_most(runs as u32 - 1, lengths, 0);
            // An empty stretch is the sheet's first line, which is read anyway.
            let start = lengths.if_at_most(0, 0, bases + start + sheet.first_posting());
            let before_last = (lengths.max(1) - 1) & !15;
            let end = start + before_last + 16;
            [starts[part], ends[part]] = [start.words(), end.words()];
            last_counts[part] = (lengths - before_last).words();

            let first_lines = start >> 4;
            let line_counts = lengths.if_at_most(0, 0, ((end + 15) >> 4) - first_lines);
            let line_counts = line_counts.min(MAX_POSTINGS as u32).words();
            let lines = line_counts.iter().sum::<u32>() as usize;
            self.postings += VECTOR * lines;
            if self.postings > MAX_POSTINGS {
                return false;
            }
            prefetch_queue.pages(sheet.bytes(), 0).push(first_lines, !lengths.equal(0));
            let mut queue = prefetch_queue.back(sheet.bytes(), lines);
            for (&first, &count) in first_lines.words().iter().zip(&line_counts) {
                queue.push_run(vectors, first, count as usize);
            }
        }
        true
    }

    #[inline(always)]
    fn find_dense_ions(&mut self, vectors: impl Vectors, sheet: Sheet<'_>, query: &QueryRuns) {
        let (entry, ions) = (sheet.entry(), parts_of(&sheet.entry().dense_ions));
        let mut tags = [vectors.splat(0); DENSE_IONS / VECTOR];
        for (nth, lists) in parts_of(&query.lists)[..query.vectors()].chunks(4).enumerate() {
            let mut near = 0;
            for (part, lists) in lists.iter().enumerate() {
                near |=
                    u64::from(vectors.load(lists).in_set(&entry.dense_lists)) << (VECTOR * part);
            }
            near &= u64::MAX >> (64 * (nth + 1)).saturating_sub(query.runs);
            for run in ones(near).map(|run| (64 * nth + run) % Tag::RUNS) {
                for (tags, ions) in tags.iter_mut().zip(ions) {
                    let above = vectors.load(ions) - query.firsts[run];
                    *tags = above.if_at_most(query.widths[run], query.tags[run], *tags);
                }
            }
        }
        let (all, mut count) = (((1u128 << entry.dense_ion_count) - 1) as u64, 0);
        self.dense_ions = 0;
        for (part, tags) in tags.into_iter().enumerate() {
            self.tables.dense_tags[part] = tags.words();
            let reached = !tags.equal(0) & (all >> (VECTOR * part)) as u16;
            let ions = vectors.load(&PLACES) + (VECTOR * part) as u32;
            count += ions.compress(reached, vector_at(&mut self.tables.reached, count));
            self.dense_ions |= u64::from(reached) << (VECTOR * part);
        }
    }
}

/// Finds what each run's two entries say, and puts its list's base in place of its last count. It is kept
/// apart from the vector code, where it would become gathers, which many processors do slowly.
#[inline(never)]
fn look_up(sheet: Sheet<'_>, query: &QueryRuns, Tables { entries, stretches, .. }: &mut Tables) {
    let (directory, bases) = (sheet.directory(), sheet.bases());
    for run in 0..VECTOR * query.vectors() {
        stretches.last_counts[run] = bases[query.lists[run] as usize / LISTS_PER_BASE % bases.len()];
        stretches.starts[run] = directory[entries[0][run] as usize].into();
        stretches.ends[run] = directory[entries[1][run] as usize].into();
    }
}

//! The dense rows and the lines of postings that a query must read in one range.
//! They are found first, so that they can be asked for ahead of time.

use bytemuck::Zeroable;

use super::pairs::{Tag, vector_at};
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::SheetRange;
use super::vectors::{PLACES, VECTOR, Vectors, Words, first, parts_of};
use crate::prefetch::{self, LINE};
use crate::sheet::axis::LONG_LISTS;
use crate::sheet::dense::DENSE_IONS;
use crate::sheet::{LINE_POSTINGS, LISTS_PER_BASE, Sheet, ones};

/// A usual query has 200. Only peaks that crowd into a few daltons, in the query and in the library
/// alike, need more than this. The range is then scanned, which bounds a search's memory.
const MAX_LINES: usize = 8192;
/// The unit, and the bases of fragments up to 1,700 m/z.
const USUAL_FIRST_LINES: usize = 7;

pub(super) struct Plan {
    tables: Box<Tables>,
    /// The set of the dense ions that the query reaches.
    pub dense_ions: u64,
    /// At most so many postings are read.
    pub postings: usize,
}

#[derive(Zeroable)]
#[repr(C, align(64))]
struct Tables {
    /// For each dense ion, the tag of the run that holds it.
    dense_tags: [Words; DENSE_IONS / VECTOR],
    /// The members of [`Plan::dense_ions`].
    reached: [u32; DENSE_IONS + VECTOR],
    /// For each run, where in the sheet's postings its own start and end.
    spans: [[u32; 2]; Tag::RUNS],
    /// For each run, the places of its two entries in the directory.
    entries: [[u32; Tag::RUNS]; 2],
}

impl Default for Plan {
    fn default() -> Plan {
        Plan { tables: bytemuck::zeroed_box(), dense_ions: 0, postings: 0 }
    }
}

impl Plan {
    #[inline(always)]
    pub fn span(&self, run: usize) -> [usize; 2] {
        self.tables.spans[run].map(|place| place as usize)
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
        prefetch_queue.touch(range.sheet.bytes());
        for (side, row) in entry.rows_around(&range.groups).into_iter().enumerate() {
            let mut lines_before = vectors.splat(u32::MAX);
            prefetch_queue.touch(directory.as_ptr().wrapping_add(row.fine as usize));
            prefetch_queue.touch(directory.as_ptr().wrapping_add((row.coarse + 2 * LONG_LISTS) as usize));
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
        if query.are_too_many || !self.find_spans(vectors, sheet, query, prefetch_queue) {
            return false;
        }
        prefetch_queue.ask::<8>();
        self.find_dense_ions(vectors, sheet, query);
        prefetch_queue.ask::<8>();
        let count = self.reached_ions().len();
        sheet.dense_rows()[tiles.clone()].iter().for_each(|rows| prefetch_queue.touch(rows));
        prefetch_queue.touch(&sheet.heads()[range.groups.start]);
        prefetch_queue.touch(&sheet.heads()[range.groups.end - 1]);
        let mut queue = prefetch_queue.back(sheet.dense_rows(), count * tiles.len());
        for (part, ions) in parts_of(&self.tables.reached)[..count.div_ceil(VECTOR)].iter().enumerate() {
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
    fn find_spans(
        &mut self,
        vectors: impl Vectors,
        sheet: Sheet<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        let (directory, bases, runs) = (sheet.directory(), sheet.bases(), query.runs.min(Tag::RUNS));
        let Tables { spans, entries: [start_entries, end_entries], .. } = &mut *self.tables;
        let (mut postings, mut queue) = (2 * LINE_POSTINGS * runs, prefetch_queue.front());
        for run in 0..runs {
            queue.ask::<1>();
            let base = bases[(query.lists[run] as usize / LISTS_PER_BASE).min(bases.len() - 1)] % (1 << 24);
            let (start, end) = (directory[start_entries[run] as usize], directory[end_entries[run] as usize]);
            let (start, length) = (base + u32::from(start), u32::from(end.wrapping_sub(start)));
            (spans[run], postings) = ([start, start + length], postings + length as usize);
        }
        drop(queue);
        self.postings = postings;
        if postings > MAX_LINES * LINE_POSTINGS {
            return false;
        }
        let all = sheet.lines().as_flattened().as_ptr();
        prefetch_queue.touch_all(spans[..runs].iter().map(|span| all.wrapping_add(span[0] as usize)));
        let mut queue = prefetch_queue.back(sheet.lines(), postings / LINE_POSTINGS);
        for &[start, end] in &spans[..runs] {
            let (first, end) = (start / LINE_POSTINGS as u32, (end + 15) / LINE_POSTINGS as u32);
            queue.push_run(vectors, first, end - first);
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
                near |= u64::from(vectors.load(lists).in_set(&entry.dense_lists)) << (VECTOR * part);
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
            ions.compress(reached, vector_at(&mut self.tables.reached, count));
            count += reached.count_ones();
            self.dense_ions |= u64::from(reached) << (VECTOR * part);
        }
    }
}

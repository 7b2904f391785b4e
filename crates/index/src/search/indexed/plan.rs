//! The dense rows and the lines of postings that a query must read in one range.
//!
//! They are listed first, so that they can be asked for ahead of time. It also makes the walk one
//! long loop: a loop for each run would end on a branch that cannot be foreseen.

use bytemuck::{Pod, Zeroable};

use super::pairs::{AT_ONCE, Tag, room_for, vector_at};
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::SheetRange;
use super::vectors::{PLACES, VECTOR, Vectors, Words, first, parts_of};
use crate::prefetch::{self, LINE};
use crate::sheet::axis::LONG_LISTS;
use crate::sheet::dense::DENSE_IONS;
use crate::sheet::{LISTS_PER_BASE, Sheet, ones};

/// A usual query has 200. Only peaks that crowd into a few daltons, in the query and in the library
/// alike, need more than this. The range is then scanned, which bounds a search's memory.
const MAX_VISITS: usize = 8192;
/// The unit, and the bases of fragments up to 1,700 m/z.
const USUAL_FIRST_LINES: usize = 7;

/// A line to read for one run. As a word, it is `line << 16 | postings`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(super) struct Visit {
    /// The set of those that belong to the run's list, and to the range.
    pub postings: [u8; 2],
    pub line: u16,
}

pub(super) struct Plan {
    tables: Box<Tables>,
    /// The set of the dense ions that the query reaches.
    pub dense_ions: u64,
    /// Each visit has the tag of its run. Both only grow.
    visits: Vec<u32>,
    tags: Vec<u32>,
    visit_count: usize,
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
}

impl Default for Plan {
    fn default() -> Plan {
        let (dense_ions, visits, tags, visit_count) = Default::default();
        Plan { tables: bytemuck::zeroed_box(), dense_ions, visits, tags, visit_count }
    }
}

impl Plan {
    /// The visits, and their tags. The last few may be empty.
    #[inline(always)]
    pub fn visits(&self) -> (&[[Visit; AT_ONCE]], &[[u32; AT_ONCE]]) {
        let padded = self.visit_count.next_multiple_of(AT_ONCE);
        let visits: &[Visit] = bytemuck::must_cast_slice(&self.visits[..padded]);
        (visits.as_chunks().0, self.tags[..padded].as_chunks().0)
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
        if query.are_too_many || !self.list_visits(vectors, sheet, query, prefetch_queue) {
            return false;
        }
        prefetch_queue.ask::<8>();
        self.finish_visits(vectors, sheet, prefetch_queue);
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

    /// Lists drafts of the visits. In place of its set, a draft has the places at which the run's postings
    /// end and start, counted from the line's first, as `end << 4 | start`.
    #[inline(always)]
    fn list_visits(
        &mut self,
        vectors: impl Vectors,
        sheet: Sheet<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        const FURTHEST: u32 = 4095;
        let (places, mut count) = (vectors.load(&PLACES), 0);
        let (steps, later) = ((places << 16) - (places << 8), places.if_at_most(0, !0, !15));
        for part in 0..query.vectors() {
            prefetch_queue.ask::<8>();
            let runs = VECTOR.min(query.runs - VECTOR * part);
            let [start_entries, end_entries] = self.tables.entries.each_ref().map(|all| &parts_of(all)[part]);
            let mut found = [[0; VECTOR]; 3];
            look_up(sheet, [&parts_of(&query.lists)[part], start_entries, end_entries], runs, &mut found);
            let (starts, ends) = (vectors.load(&found[1]), vectors.load(&found[2]));
            let (starts, lengths) = (vectors.load(&found[0]) + starts, (ends - starts) & 0xffff);
            let (first_lines, ends) = (starts >> 4, (starts & 15) + lengths);
            let drafts = first_lines << 16 | ends.if_at_most(FURTHEST, ends, FURTHEST) << 4 | starts & 15;
            let (drafts, line_counts) = (drafts.words(), lengths.if_at_most(0, 0, (ends + 15) >> 4).words());
            let total = (count + line_counts.iter().sum::<u32>()) as usize;
            if total > MAX_VISITS {
                return false;
            }
            prefetch_queue.pages(sheet.lines(), 0).push(first_lines, !lengths.equal(0));
            prefetch_queue.ask::<8>();
            let visits = room_for(&mut self.visits, total + VECTOR);
            let tags = room_for(&mut self.tags, total + VECTOR);
            // Each run gets a whole vector, and the next overwrites the surplus.
            for run in 0..runs {
                let tag = vectors.splat(parts_of(&query.tags)[part][run]).words();
                *vector_at(visits, count) = ((later & drafts[run]) + steps).words();
                *vector_at(tags, count) = tag;
                let mut done = VECTOR as u32;
                while done < line_counts[run] {
                    std::hint::cold_path();
                    let end = FURTHEST.min(ends.words()[run] - 16 * done);
                    let draft = (first_lines.words()[run] + done) << 16 | end << 4;
                    *vector_at(visits, count + done) = (steps + draft).words();
                    *vector_at(tags, count + done) = tag;
                    done += VECTOR as u32;
                }
                count += line_counts[run];
            }
        }
        self.visit_count = count as usize;
        true
    }

    /// Turns the drafts into visits, and asks for their lines.
    #[inline(always)]
    fn finish_visits(&mut self, vectors: impl Vectors, sheet: Sheet<'_>, prefetch_queue: &mut PrefetchQueue) {
        let count = self.visit_count;
        let visits = room_for(&mut self.visits, count + VECTOR);
        *vector_at(visits, count as u32) = vectors.splat(visits[0] & !0xffff).words();
        let mut queue = prefetch_queue.back(sheet.lines(), count);
        for visits in visits[..count.next_multiple_of(VECTOR)].as_chunks_mut().0 {
            let (drafts, one) = (vectors.load(visits), vectors.splat(1));
            let ends = drafts >> 4 & 0xfff;
            let postings = (one << ends.if_at_most(16, ends, 16)) - (one << (drafts & 15));
            *visits = (drafts & !0xffff | postings & 0xffff).words();
            queue.push_first(drafts >> 16, VECTOR);
        }
        queue.pop(count.wrapping_neg() % VECTOR);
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
            count += ions.compress(reached, vector_at(&mut self.tables.reached, count));
            self.dense_ions |= u64::from(reached) << (VECTOR * part);
        }
    }
}

/// Finds the bases of some runs' lists, and what their two entries say. It is kept apart from the vector
/// code, where it would become gathers, which many processors do slowly.
#[inline(never)]
fn look_up(sheet: Sheet<'_>, [lists, starts, ends]: [&Words; 3], runs: usize, found: &mut [Words; 3]) {
    let (directory, bases) = (sheet.directory(), sheet.bases());
    for run in 0..runs.min(VECTOR) {
        found[0][run] = bases[lists[run] as usize / LISTS_PER_BASE % bases.len()];
        found[1][run] = directory[starts[run] as usize].into();
        found[2][run] = directory[ends[run] as usize].into();
    }
}

//! The dense rows and the lines of postings that a query must read in one range.
//!
//! They are listed first, so that they can be asked for ahead of time. It also makes the walk one
//! long loop: a loop for each run would end on a branch that cannot be foreseen.

use bytemuck::{Pod, Zeroable};

use super::pairs::{Tag, room_for, vector_at};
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
const MAX_VISITS: usize = 8192;
/// The lines of the bases of fragments up to 1,700 m/z.
const USUAL_BASE_LINES: usize = 6;

/// A line to read for one run. As a word, it is `line << 16 | postings`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(4))]
pub(super) struct Visit {
    /// The set of those that belong to the run's list, and to the range.
    pub postings: u16,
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
    /// For each vector of runs, the places of their two entries in the directory.
    entries: [[Words; 2]; Tag::RUNS / VECTOR],
}

impl Default for Plan {
    fn default() -> Plan {
        let (dense_ions, visits, tags, visit_count) = Default::default();
        Plan { tables: bytemuck::zeroed_box(), dense_ions, visits, tags, visit_count }
    }
}

impl Plan {
    /// The visits, and their tags.
    #[inline(always)]
    pub fn visits(&self) -> (&[Visit], &[u32]) {
        let visits = bytemuck::must_cast_slice(&self.visits[..self.visit_count]);
        (visits, &self.tags[..self.visit_count])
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
        prefetch_queue.push_run(vectors, range.sheet.bases(), 0, USUAL_BASE_LINES);
        for (side, row) in entry.rows_around(&range.groups).into_iter().enumerate() {
            let mut lines_before = vectors.splat(u32::MAX);
            let mut queue = prefetch_queue.back(directory, query.runs);
            for part in 0..query.vectors() {
                let lists = vectors.load(&parts_of(&query.lists)[part]);
                let entries = lists + lists.if_at_most(LONG_LISTS - 1, row.fine, row.coarse);
                // A list that the sheet lacks gets the first entry twice, and so no lines.
                let entries = lists.if_at_most(u32::from(entry.lists) - 1, entries, 0);
                self.tables.entries[part][side] = entries.words();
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
        let padded = &self.visits[..self.visit_count.next_multiple_of(VECTOR)];
        let lines = parts_of(padded).iter().map(#[inline(always)] |visits| vectors.load(visits) >> u16::BITS);
        prefetch_queue.back(sheet.lines(), padded.len()).extend(lines, self.visit_count);

        self.find_dense_ions(vectors, sheet, query);
        prefetch_queue.ask::<8>();
        let count = self.reached_ions().len();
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

    /// Writes a whole vector of visits for each run, and the next overwrites the surplus.
    #[inline(always)]
    fn list_visits(
        &mut self,
        vectors: impl Vectors,
        sheet: Sheet<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        const LAST: u32 = LINE_POSTINGS as u32 - 1;
        const WHOLE: u32 = u16::MAX as u32;
        let (directory, bases) = (sheet.directory(), sheet.bases());
        let (steps, mut count) = (vectors.load(&PLACES) << u16::BITS, 0);
        for part in 0..query.vectors() {
            prefetch_queue.ask::<8>();
            let ([start_entries, end_entries], lists) =
                (&self.tables.entries[part], &parts_of(&query.lists)[part]);
            let (mut starts, mut ends) = ([0; VECTOR], [0; VECTOR]);
            let runs = VECTOR.min(query.runs - VECTOR * part);
            for run in 0..runs {
                let base = bases.get(lists[run] as usize / LISTS_PER_BASE).map_or(0, |&base| base);
                starts[run] = base.wrapping_add(directory[start_entries[run] as usize].into());
                ends[run] = base.wrapping_add(directory[end_entries[run] as usize].into());
            }
            prefetch_queue.ask::<8>();
            let (starts, ends) = (vectors.load(&starts), vectors.load(&ends));
            let [first_lines, last_lines] = [starts >> LAST.count_ones(), (ends - 1) >> LAST.count_ones()];
            let line_counts = ends.if_at_most(starts, 0, last_lines - first_lines + 1);
            let longest = line_counts.highest() as usize;
            let line_counts = line_counts.words();
            if longest > MAX_VISITS {
                return false;
            }
            let total = (count + line_counts.iter().sum::<u32>()) as usize;
            if total > MAX_VISITS {
                return false;
            }
            // What to keep of a run's first visit, and of its last.
            let heads = (vectors.splat(u32::MAX) << (starts & LAST)).words();
            let tails = ((vectors.splat(2) << ((ends - 1) & LAST)) - 1 | !WHOLE).words();
            let firsts = (first_lines << u16::BITS | WHOLE).words();
            let visits = room_for(&mut self.visits, total + VECTOR);
            let tags = room_for(&mut self.tags, total + VECTOR);
            for run in 0..runs {
                let (lines, tag) = (line_counts[run], parts_of(&query.tags)[part][run]);
                let mut done = 0;
                loop {
                    let some = steps + firsts[run] + (done << u16::BITS);
                    *vector_at(visits, count + done) = some.words();
                    *vector_at(tags, count + done) = vectors.splat(tag).words();
                    done += VECTOR as u32;
                    if done >= lines {
                        break;
                    }
                }
                visits[count as usize] &= heads[run];
                visits[(count + lines.saturating_sub(1)) as usize] &= tails[run];
                count += lines;
            }
        }
        self.visit_count = count as usize;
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

//! The dense rows and the postings that a query must read in one range. They are listed first, so that
//! they can be asked for ahead of time. It also makes the walk two long loops: a loop for each run
//! would end on a branch that cannot be foreseen.
//!
//! A run's postings are read as any number of *whole* vectors, and then its *tail* of at most 16.

use bytemuck::Zeroable;

use super::lists::{room_for, vector_at, window_mut};
use super::pairs::{AT_ONCE, Tag};
use super::prefetch_queue::{Mark, PrefetchQueue};
use super::query_runs::QueryRuns;
use super::sheet_range::SheetRange;
use super::vectors::{PLACES, VECTOR, Vector, Vectors, Words, first, parts_of};
use crate::prefetch::{self, LINE};
use crate::sheet::axis::LONG_LISTS;
use crate::sheet::dense::DENSE_IONS;
use crate::sheet::{LISTS_PER_BASE, Sheet, ones};

/// A usual query reads 130. Only peaks that crowd into a few daltons, in the query and in the library
/// alike, need more than this. The range is then scanned, which bounds a search's memory.
const MAX_WHOLES: usize = 8192;
/// The unit, and the bases of fragments up to 1,700 m/z.
const USUAL_FIRST_LINES: usize = 7;
/// Those of fragments up to 1,500 m/z.
const USUAL_SHORT_LISTS: u32 = 1700;

pub(super) struct Plan {
    tables: Box<Tables>,
    /// The set of the dense ions that the query reaches.
    pub dense_ions: u64,
    /// It only grows.
    wholes: Vec<u32>,
    whole_count: usize,
    /// Where the dense rows lie in the queue.
    pub rows: [Mark; 2],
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
    tails: Tails,
}

/// For each run, and empty for the rest of the last vector of runs.
#[derive(Zeroable)]
#[repr(C)]
pub(super) struct Tails {
    /// The place among the sheet's words of a vector that holds the tail.
    pub starts: [u32; Tag::RUNS],
    /// The set of those words that belong to it, in the low half of a word.
    pub sets: [[[u8; 2]; 2]; Tag::RUNS],
}

impl Default for Plan {
    fn default() -> Plan {
        Plan {
            tables: bytemuck::zeroed_box(),
            dense_ions: 0,
            wholes: Vec::new(),
            whole_count: 0,
            rows: Default::default(),
        }
    }
}

impl Plan {
    /// Each is its place among the sheet's words times [`Tag::RUNS`], plus its run. The last few may have
    /// the run after the query's last, and so have those that make up for the `skipped`, which are 16 at most.
    #[inline(always)]
    pub fn wholes(&self, skipped: usize) -> &[[u32; AT_ONCE]] {
        self.wholes[skipped..][..self.whole_count.next_multiple_of(AT_ONCE)].as_chunks().0
    }

    #[inline(always)]
    pub fn tails(&self) -> &Tails {
        &self.tables.tails
    }

    #[inline(always)]
    pub fn reached_ions(&self) -> &[u32] {
        &self.tables.reached[..self.dense_ions.count_ones() as usize]
    }

    #[inline(always)]
    pub fn dense_tags(&self) -> &[Tag; DENSE_IONS] {
        bytemuck::must_cast_ref(&self.tables.dense_tags)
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
        prefetch_queue.touch(vectors, range.sheet.before_heads());
        for (side, row) in entry.rows_around(&range.groups).into_iter().enumerate() {
            let mut lines_before = vectors.splat(u32::MAX);
            prefetch_queue.ask::<8>();
            for (start, lists) in
                [(row.fine, LONG_LISTS), (row.coarse + LONG_LISTS, USUAL_SHORT_LISTS)]
            {
                let rest = directory.get(start as usize..).unwrap_or_default();
                prefetch_queue.touch(vectors, &rest[..rest.len().min(lists as usize)]);
            }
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
        if query.are_too_many || !self.list_postings(vectors, sheet, query, prefetch_queue) {
            return false;
        }
        prefetch_queue.ask::<8>();
        self.find_dense_ions(vectors, sheet, query);
        prefetch_queue.ask::<8>();
        let count = self.reached_ions().len();
        let rows = &sheet.dense_rows()[tiles.clone()];
        prefetch_queue.touch(vectors, rows);
        prefetch_queue.touch(vectors, &sheet.heads()[range.groups.clone()]);
        let before_rows = prefetch_queue.mark();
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
        self.rows = [before_rows, prefetch_queue.mark()];
        let [first, last] = [tiles.start, tiles.end - 1].map(|tile| tile * size_of::<u64>() / LINE);
        prefetch_queue.push_run(vectors, sheet.first_groups(), first, last + 1 - first);
        let lines = size_of_val(sheet.families()).div_ceil(LINE);
        prefetch_queue.push_run(vectors, sheet.families(), 0, lines.min(VECTOR));
        true
    }

    #[inline(always)]
    fn list_postings(
        &mut self,
        vectors: impl Vectors,
        sheet: Sheet<'_>,
        query: &QueryRuns,
        prefetch_queue: &mut PrefetchQueue,
    ) -> bool {
        prefetch_queue.ask::<12>();
        look_up(sheet, query, &mut self.tables);
        let Tables { entries: [starts, ends], tails, .. } = &mut *self.tables;
        let one = vectors.splat(1);
        let mut count = 0;
        for part in 0..query.vectors() {
            prefetch_queue.ask::<8>();
            let (bases, start) =
                (&parts_of(&tails.starts)[part], vectors.load(&parts_of(starts)[part]));
            let lengths = (vectors.load(&parts_of(ends)[part]) - start) & 0xffff;
            // An empty tail lies in the sheet's first line, which is read anyway.
            let start =
                lengths.if_at_most(0, 0, vectors.load(bases) + start + sheet.first_posting());
            let (last, wholes) = (start + lengths.max(1) - 1, (lengths.max(1) - 1) >> 4);
            let tail = start + (wholes << 4);
            // Its vector must not reach into a line that is not needed.
            let read = tail.min(last & !15);
            tails.starts.as_chunks_mut().0[part] = read.words();
            tails.sets.as_chunks_mut::<VECTOR>().0[part] =
                bytemuck::cast((((one << (lengths - (wholes << 4))) - 1) << (tail - read)).words());

            // A line has 2^4 words, and a page 2^10.
            let (mut queue, mut pages) =
                prefetch_queue.back_and_pages(sheet.bytes(), VECTOR, VECTOR);
            pages.push(start >> 4, !lengths.equal(0));
            pages.push(last >> 4, (start >> 10).signed_below(last >> 10));
            queue.push(tail >> 4, !lengths.equal(0));
            queue.push(last >> 4, (tail >> 4).signed_below(last >> 4));
            let runs = vectors.load(&PLACES) + (VECTOR * part) as u32;
            let (mut firsts, mut left) = (start << Tag::RUNS.ilog2() | runs, wholes);
            loop {
                let some = left.min(VECTOR as u32);
                count = list_wholes(vectors, (firsts, some), &mut self.wholes, count);
                (firsts, left) = (firsts + (VECTOR * VECTOR * Tag::RUNS) as u32, left - some);
                if count > MAX_WHOLES {
                    return false;
                } else if left.equal(0) == u16::MAX {
                    break;
                }
            }
        }
        let list = room_for(&mut self.wholes, count + 2 * VECTOR);
        *window_mut(list, count) = [query.runs as u32; 2 * VECTOR];
        let mut queue = prefetch_queue.back(sheet.bytes(), count);
        for some in parts_of(&list[..count.next_multiple_of(VECTOR)]) {
            queue.push_first(vectors.load(some) >> (VECTOR * Tag::RUNS).ilog2(), VECTOR);
        }
        queue.pop(count.wrapping_neg() % VECTOR);
        self.whole_count = count;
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

/// Appends up to 16 wholes for each of 16 runs to the first `count` of `list`, and counts them all.
#[inline(always)]
fn list_wholes<V: Vectors>(
    vectors: V,
    (firsts, counts): (Vector<V>, Vector<V>),
    list: &mut Vec<u32>,
    count: usize,
) -> usize {
    const ROOM: usize = 2 * VECTOR * VECTOR;
    let (room, mut added) = (window_mut::<_, ROOM>(room_for(list, count + ROOM), count), 0);
    let steps = vectors.load(&PLACES) << (VECTOR * Tag::RUNS).ilog2();
    // Words come from memory more cheaply than from a vector.
    let both = [firsts.words(), counts.words()];
    let [firsts, counts] = std::hint::black_box(&both);
    for run in 0..VECTOR {
        // The next run overwrites the surplus.
        *vector_at(room, added) = (steps + firsts[run]).words();
        added += counts[run] as usize % (2 * VECTOR);
    }
    count + added
}

/// Replaces each run's two entries with what they say, and its tail's start with its list's base. It is kept
/// apart from the vector code, where it would become gathers, which many processors do slowly.
#[inline(never)]
fn look_up(sheet: Sheet<'_>, query: &QueryRuns, Tables { entries, tails, .. }: &mut Tables) {
    let (directory, bases) = (sheet.directory(), sheet.bases());
    for some in 0..query.runs.min(Tag::RUNS).div_ceil(AT_ONCE) {
        for run in AT_ONCE * some..AT_ONCE * (some + 1) {
            tails.starts[run] = bases[query.lists[run] as usize / LISTS_PER_BASE % bases.len()];
            entries[0][run] = directory[entries[0][run] as usize].into();
            entries[1][run] = directory[entries[1][run] as usize].into();
        }
    }
}
